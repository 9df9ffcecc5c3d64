# Sourced by scripts/test and .ci/run, in the repository's root: puts the tests' programs on the PATH.

tools=$PWD/target/tools
# Under root the databases run as `nobody`, who must reach their files.
database_tools=$tools
if [ "$(id -u)" = 0 ] && ! setpriv --reuid 65534 --regid 65534 --clear-groups test -x "$PWD"; then
    database_tools=/opt/leafsign-tests
fi
export LEAFSIGN_PYTHON=$PWD/.venv/bin/python
export PATH=$PWD/.venv/bin:$tools/conda/bin:$tools/java/bin:$database_tools/postgres/bin:$database_tools/pgbouncer/bin:$PATH:/usr/sbin

install_test_tools() {
    local program
    for program in cargo cc curl ip jq micromamba mkfs.ext4 openssl python3 unshare xz; do
        command -v $program >/dev/null ||
            { echo "the tests need $program; see docs/internals/testing.md" >&2 && return 1; }
    done
    [ -x .venv/bin/pip ] || python3 -m venv .venv
    .venv/bin/pip install --quiet --disable-pip-version-check --requirement scripts/requirements.txt
    # An S3 server, a copier of live backups, wrong clocks, the test runner, and an ECDSA signer.
    install_conda_packages "$tools/conda" minio-server=2025.01.20 rsync libfaketime cargo-nextest vault=2.0
    # It verifies certificates and CMS signatures.
    install_conda_packages "$tools/java" openjdk=25
    install_conda_packages "$database_tools/postgres" postgresql=18
    command -v pgbouncer >/dev/null || install_pgbouncer "$database_tools/pgbouncer"
    command -v chromium >/dev/null || install_chromium
}

# Usage: install_conda_packages PREFIX PACKAGE...
install_conda_packages() {
    local prefix=$1
    shift
    [ "$(cat "$prefix/packages.txt" 2>/dev/null)" != "$*" ] || return 0
    micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge "$@"
    echo "$*" >"$prefix/packages.txt"
}

# Usage: unpack_debian_packages DIRECTORY PACKAGE...
# Unlike an installation, this starts no service.
unpack_debian_packages() (
    mkdir -p "$1"
    cd "$1"
    shift
    apt-get download --quiet --quiet "$@"
    for package in *.deb; do dpkg-deb --extract "$package" .; done
)

# It tests the approvers' page.
install_chromium() {
    [ "$(id -u)" = 0 ] && command -v apt-get >/dev/null ||
        { echo "the tests need chromium; see docs/internals/testing.md" >&2 && return 1; }
    apt-get update --quiet --quiet
    DEBIAN_FRONTEND=noninteractive apt-get install --quiet --quiet --no-install-recommends --no-upgrade chromium
}

# conda-forge has no PgBouncer.
install_pgbouncer() {
    command -v apt-get >/dev/null || { echo "the tests need pgbouncer; see docs/internals/testing.md" >&2 && return 1; }
    [ "$(id -u)" != 0 ] || apt-get update --quiet --quiet
    unpack_debian_packages "$1" pgbouncer $(apt-cache depends pgbouncer | grep -oP 'Depends: \Klib(c-?ares|event)\S*')
    mkdir -p "$1/bin"
    printf '#!/bin/sh\nLD_LIBRARY_PATH=%s exec %s "$@"\n' "$(echo "$1"/usr/lib/*-linux-gnu)" "$1/usr/sbin/pgbouncer" >"$1/bin/pgbouncer"
    chmod +x "$1/bin/pgbouncer"
}
