"""Builds AHAB boot images with SPSDK's own commands."""

import json
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import count_spent_leaves, create_key, run_json

import leafsign

KEY_OPTIONS = ("--profile", "nxp-ahab", "--params", "h5w8")
LMS_SIGNATURE_LEN = 1292


def run_nxpimage(directory: Path, arguments: str) -> subprocess.CompletedProcess[str]:
    command = ["nxpimage", "ahab", *arguments.split()]
    return subprocess.run(
        command, cwd=directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False
    )


def create_srk_table(directory: Path, key: str, hash_algorithm: str) -> dict[str, object]:
    run_json("key", "public", key, "--output", str(directory / "srk.pub"))
    return {"hash_algorithm": hash_algorithm, "srk_array": ["srk.pub"] * 4}


def export_image(directory: Path, fields: dict[str, object]) -> subprocess.CompletedProcess[str]:
    (directory / "firmware.bin").write_bytes(b"firmware" * 512)
    image = {"image_path": "firmware.bin", "load_address": 0x1FFC0000, "entry_point": 0x1FFC0000}
    image |= {"image_type": "executable", "core_id": "cortex-m85", "hash_type": "sha256"}
    container = {"srk_set": "oem", "used_srk_id": 0, "images": [image], **fields}
    config = {"family": "mimxrt2662", "output": "image.bin", "containers": [{"container": container}]}
    (directory / "ahab.json").write_text(json.dumps(config))
    return run_nxpimage(directory, "export --config ahab.json")


def is_accepted(directory: Path) -> bool:
    return run_nxpimage(directory, "verify --family mimxrt2662 --binary image.bin").returncode == 0


@pytest.mark.parametrize("hash_algorithm", ["default", "sha512", "sha3_256"])
def test_spsdk_verifies_an_image_that_leafsign_has_signed(tmp_path: Path, hash_algorithm: str) -> None:
    key = create_key(*KEY_OPTIONS)
    fields = {"signer": f"type=leafsign;key={key}", "srk_table": create_srk_table(tmp_path, key, hash_algorithm)}
    result = export_image(tmp_path, fields)
    assert result.returncode == 0, result.stdout
    assert is_accepted(tmp_path)
    image = bytearray((tmp_path / "image.bin").read_bytes())

    assert export_image(tmp_path, fields).returncode == 0
    assert (tmp_path / "image.bin").read_bytes() == image
    assert count_spent_leaves(key) == 1

    # The signature starts with leaf 0 and the type code of w8.
    image[image.index(bytes.fromhex("0000000000000004"), image.index((tmp_path / "srk.pub").read_bytes())) + 100] ^= 1
    (tmp_path / "image.bin").write_bytes(image)
    assert not is_accepted(tmp_path)


@pytest.fixture
def vault(monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    address = f"127.0.0.1:{os.environ['VAULT_PORT']}"
    monkeypatch.setenv("VAULT_ADDR", f"http://{address}")
    monkeypatch.setenv("VAULT_TOKEN", "root")
    command = f"vault server -dev -dev-no-store-token -dev-root-token-id=root -dev-listen-address={address}"
    with subprocess.Popen(command.split(), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as server:
        try:
            assert server.stdout and any(line.startswith("Root Token") for line in server.stdout)
            subprocess.run(["vault", "secrets", "enable", "transit"], check=True)
            yield
        finally:
            server.kill()


@pytest.mark.usefixtures("vault")
def test_spsdk_verifies_ecdsa_from_vault_beside_lms(tmp_path: Path) -> None:
    key = create_key(*KEY_OPTIONS)
    status = subprocess.check_output(["vault", "write", "-format=json", "transit/keys/srk", "type=ecdsa-p384"])
    (tmp_path / "ecdsa.pub").write_text(json.loads(status)["data"]["keys"]["1"]["public_key"])
    srk_table = {"srk_array": ["ecdsa.pub"] * 4, "srk_table_#2": create_srk_table(tmp_path, key, "default")}
    fields = {"signer": "type=vault-transit;key=srk", "signer_#2": f"type=leafsign;key={key}", "srk_table": srk_table}
    result = export_image(tmp_path, fields)
    assert result.returncode == 0, result.stdout
    assert is_accepted(tmp_path)
    assert count_spent_leaves(key) == 1


@pytest.mark.usefixtures("vault")
def test_vault_signs_with_sha3_and_with_the_hash_of_its_configuration(tmp_path: Path) -> None:
    status = subprocess.check_output(["vault", "write", "-format=json", "transit/keys/srk", "type=ecdsa-p384"])
    (tmp_path / "ecdsa.pub").write_text(json.loads(status)["data"]["keys"]["1"]["public_key"])
    for option, hash_algorithm in [("", "sha3_384"), (";hash_alg=sha384", "default")]:
        srk_table = {"hash_algorithm": hash_algorithm, "srk_array": ["ecdsa.pub"] * 4}
        result = export_image(tmp_path, {"signer": f"type=vault-transit;key=srk{option}", "srk_table": srk_table})
        assert result.returncode == 0, result.stdout
        assert is_accepted(tmp_path)


def test_certificate_has_the_selected_hash_and_signs_only_with_the_expected_key(tmp_path: Path) -> None:
    key, image_key = create_key(*KEY_OPTIONS), create_key(*KEY_OPTIONS)
    run_json("key", "public", key, "--output", str(tmp_path / "srk.pub"))
    run_json("key", "public", image_key, "--output", str(tmp_path / "image.pub"))
    config = {"family": "mimxrt2662", "permissions": ["container"], "public_key_0": "image.pub"}
    for expected_file, expected_count in [("image.pub", 0), ("srk.pub", 1)]:
        fields = {"hash_algorithm_0": "sha384", "signer_0": f"type=leafsign;key={key};public_key={expected_file}"}
        (tmp_path / "certificate.json").write_text(json.dumps(config | fields))
        result = run_nxpimage(tmp_path, "certificate export -c certificate.json -o certificate.bin")
        assert (result.returncode == 0, count_spent_leaves(key)) == (expected_count == 1, expected_count), result.stdout
    certificate = (tmp_path / "certificate.bin").read_bytes()
    signature_offset = int.from_bytes(certificate[4:6], "little")
    signature = certificate[signature_offset + 8 :][:LMS_SIGNATURE_LEN]
    leafsign.verify((tmp_path / "srk.pub").read_bytes(), certificate[:signature_offset], signature, prehash="sha384")


def test_wrong_key_fails_the_export(tmp_path: Path) -> None:
    key, other_key = create_key(*KEY_OPTIONS), create_key(*KEY_OPTIONS)
    srk_table = create_srk_table(tmp_path, other_key, "default")
    for name, text in [
        (key, "does not match"),
        ("absent", "absent"),
        (create_key("--params", "h5w8/h5w8"), "one level"),
    ]:
        result = export_image(tmp_path, {"signer": f"type=leafsign;key={name}", "srk_table": srk_table})
        assert result.returncode != 0 and text in result.stdout, result.stdout
    assert count_spent_leaves(key) == 0
