//! URLs, certificates and files, each tried with psql and with the store's client.
//!
//! Both read the environment, so each case runs the test again as a child process.

use std::process::Command;

use leafsign_testkit::cluster::expect_success;
use leafsign_testkit::postgres::{PASSWORD, PostgresServer};

use crate::bucket_access::URL_VARIABLE;
use crate::{HEAD, open_store};

/// Defines `create NAME ARGUMENTS...` for a key and a certificate, and `issue NAME ISSUER ARGUMENTS...`.
const FUNCTIONS: &str = r#"
    create() { name=$1; shift; openssl req -noenc -newkey ec -pkeyopt ec_paramgen_curve:P-256 -keyout $name.key -out $name.crt "$@"; }
    issue() { name=$1; issuer=$2; shift 2; create $name -config /dev/null -CA $issuer.crt -CAkey $issuer.key "$@"; }
    serve() { cat $1.key > server.key; for name; do cat $name.crt; done > server.crt; }
    revoke() {
        issuer=$1; shift; : > index.txt
        printf '[ca]\ndefault_ca=a\n[a]\ndatabase=index.txt\ndefault_md=sha256\ndefault_crl_days=1\n' > ca.cnf
        for name; do openssl ca -config ca.cnf -cert $issuer.crt -keyfile $issuer.key -revoke $name.crt; done
        openssl ca -config ca.cnf -cert $issuer.crt -keyfile $issuer.key -gencrl
    }
    CA='-addext basicConstraints=critical,CA:TRUE' LEAF='-addext basicConstraints=CA:FALSE'
    umask 077
"#;

/// A server with the stores `store` and `certified`.
struct Comparison {
    server: PostgresServer,
    differences: Vec<String>,
}

impl Comparison {
    /// In a child process it tries the URL, and returns `None`.
    async fn start() -> Option<Self> {
        if let Ok(url) = std::env::var(URL_VARIABLE) {
            assert_eq!(open_store(&url).read(HEAD).await, Ok(None));
            return None;
        }
        let server = PostgresServer::start();
        server.create_store("store");
        server.create_store("certified");
        Some(Self { server, differences: Vec::new() })
    }

    /// Runs `script` in the server's directory, which is also the clients' home.
    fn run_script(&self, script: &str) {
        let mut command = Command::new("sh");
        command.args(["-ec", &format!("{FUNCTIONS}{script}")]).env("PASSWORD", PASSWORD);
        command.env("PORT", self.server.address.port().to_string());
        expect_success(command.current_dir(self.server.get_path("")));
    }

    /// `case` is a URL and then variables, with `{}` for the server's directory and `{port}`.
    /// Both clients must connect if `is_accepted`, and both must fail otherwise.
    fn compare_clients(&mut self, case: &str, is_accepted: bool) {
        let directory = self.server.get_path("");
        let case = case.replace("{}", directory.to_str().unwrap().trim_end_matches('/'));
        let case = case.replace("{port}", &self.server.address.port().to_string());
        let mut words = case.split(' ');
        let url = words.next().unwrap();
        let mut psql = Command::new("psql");
        psql.args(["--no-psqlrc", "--no-password", "--command", "TABLE leafsign_objects", url]);
        let mut child = Command::new(std::env::current_exe().unwrap());
        child.args(["--exact", std::thread::current().name().unwrap()]);
        for (name, mut command) in [("psql", psql), ("leafsign", child)] {
            command.env_clear().env("PATH", std::env::var_os("PATH").unwrap());
            command.env("HOME", &directory).env(URL_VARIABLE, url).current_dir(&directory);
            command.envs(words.clone().map(|word| word.split_once('=').unwrap()));
            let output = command.output().unwrap();
            let text =
                String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
            assert!(name == "psql" || text.contains("running 1 test"), "{text}");
            if output.status.success() != is_accepted {
                self.differences.push(format!("{name} with {case}: {text}"));
            }
        }
    }

    fn assert_no_difference(self) {
        assert!(self.differences.is_empty(), "{}", self.differences.join("\n"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn accepts_the_urls_and_variables_that_psql_does() {
    let Some(mut comparison) = Comparison::start().await else { return };
    comparison.run_script(
        r#"cp passwords .pgpass; cp server.crt 'a+b#c.crt'
        printf '# stores\n[east]\nport=1\n[west]\nhost=127.0.0.1\n port=%s\nuser=store\npassword=%s\npassfile=/absent\n' \
            $PORT $PASSWORD > .pg_service.conf"#,
    );
    let system_user = expect_success(Command::new("id").arg("-un"));
    let role = format!(
        r#"CREATE ROLE "{}" LOGIN IN ROLE store PASSWORD '{PASSWORD}'"#,
        system_user.trim()
    );
    comparison.server.run_sql("store", &[&role]);
    let server_user = expect_success(
        Command::new("stat").args(["-c", "%U"]).arg(comparison.server.get_path("data")),
    );
    for (case, is_accepted) in [
        ("postgresql://store@127.0.0.1:{port}", true),
        ("postgres://127.0.0.1:{port}/store", true),
        ("postgres://store:@127.0.0.1:{port}/store?", true),
        ("postgres://store@/store?host={}&port={port}", true),
        ("postgres://store@:{port}/store?hostaddr=127.0.0.1", true),
        ("postgres://store@absent.invalid:{port}/store?hostaddr=127.0.0.1", true),
        ("postgres:// PGHOST=127.0.0.1 PGPORT={port} PGUSER=store PGDATABASE=store", true),
        ("postgres://store@127.0.0.1/store PGPORT={port}", true),
        ("postgres:///store?service=west PGPORT=1", true),
        ("postgres:///store PGSERVICE=west", true),
        ("postgres://store@127.0.0.1:{port}/store?service=north", false),
        (
            &format!(
                "postgres://store@/?host={{}}&port={{port}}&requirepeer={}",
                server_user.trim()
            ),
            true,
        ),
        ("postgres://store@/?host={}&port={port}&requirepeer=other", false),
    ] {
        comparison.compare_clients(case, is_accepted);
    }
    for (query, is_accepted) in [
        ("ssl=true", true),
        ("requiressl=1", true),
        ("sslmode=disable&sslmode=require", true),
        ("sslmode=require&sslrootcert=&sslcert=&sslkey=&options=&", true),
        ("sslmode=verify-full&sslrootcert={}/a+b#c.crt", true),
        ("sslmode=verify-full&sslrootcert=server.crt", true),
        ("sslmode=require&sslrootcert={}/absent.crt&sslcert={}/absent.crt", true),
        ("sslmode=verify-ca&sslrootcert={}/absent.crt", false),
        ("client_encoding=UTF8&fallback_application_name=a&sslcompression=0&sslsni=0", true),
        ("gssencmode=disable&krbsrvname=postgres&gssdelegation=0&replication=false", true),
        ("gssencmode=require", false),
        (
            "target_session_attrs=primary&load_balance_hosts=random&max_protocol_version=latest",
            true,
        ),
        ("target_session_attrs=standby", false),
        (
            "keepalives=1&keepalives_idle=5&keepalives_interval=1&tcp_user_timeout=900&connect_timeout=-1",
            true,
        ),
        ("ssl_min_protocol_version=TLSv1.3", true),
        ("ssl_max_protocol_version=tlsv1.2", true),
        ("require_auth=scram-sha-256&channel_binding=require", true),
        ("require_auth=!password,!none&sslmode=require&sslnegotiation=direct", true),
        ("require_auth=md5,none", false),
        ("require_auth=scram-sha-256&host={}", false),
        ("require_auth=none&host={}", true),
        ("sslcertmode=require", false),
        (
            "user=certified&dbname=certified&sslcert=server.crt&sslkey=server.key&sslcertmode=disable",
            false,
        ),
        (" PGOPTIONS=--default_transaction_isolation=unknown", false),
        (" PGREQUIREAUTH=password", false),
    ] {
        comparison.compare_clients(
            &format!("postgres://store@127.0.0.1:{{port}}/store?{query}"),
            is_accepted,
        );
    }
    comparison.server.reload_setting("ssl_max_protocol_version", "TLSv1.2");
    let url = "postgres://store@127.0.0.1:{port}/store";
    comparison.compare_clients(&format!("{url}?ssl_min_protocol_version=TLSv1.3"), false);
    comparison.run_script(
        r"printf 'local all all trust\nhostnossl all all all scram-sha-256\n' > hba.conf",
    );
    comparison.server.restart();
    comparison.compare_clients(url, true);
    comparison.compare_clients(&format!("{url}?sslmode=require"), false);
    comparison.assert_no_difference();
}

#[tokio::test(flavor = "multi_thread")]
async fn accepts_the_password_files_and_client_keys_that_psql_does() {
    let Some(mut comparison) = Comparison::start().await else { return };
    for (line, host, is_accepted) in [
        (r"# caf\351\nlocalhost:PORT:store:store:PASSWORD\r\n", "localhost", true),
        ("LocalHost:*:*:*:PASSWORD", "LocalHost", true),
        ("127.0.0.1:*:*:*:PASSWORD:comment", "127.0.0.1", true),
        ("*:1:*:*:wrong\n*:*:*:store:PASSWORD\n*:*:*:*:wrong", "127.0.0.1", true),
        ("127.0.0.1:*:*:*:PASSWORD", "localhost", false),
        ("*:*:*:*:PASSWORD ", "127.0.0.1", false),
    ] {
        let line = line.replace("PASSWORD", &PASSWORD.replace(':', r"\\:"));
        let line = line.replace("PORT", &comparison.server.address.port().to_string());
        comparison.run_script(&format!("printf '{line}' > .pgpass"));
        comparison.compare_clients(&format!("postgres://store@{host}:{{port}}/store"), is_accepted);
    }
    let url = "postgres://certified@127.0.0.1:{port}/certified";
    comparison.compare_clients(url, false);
    comparison.run_script(
        "mkdir .postgresql; cp server.crt .postgresql/postgresql.crt; cat server.key > .postgresql/postgresql.key
        openssl pkey -in server.key -outform DER -out key.der; cat server.key server.crt > both.pem",
    );
    for query in [
        "",
        "sslcertmode=require",
        "sslcert=server.crt",
        "sslkey=key.der",
        "sslcert=both.pem&sslkey=both.pem",
    ] {
        comparison.compare_clients(&format!("{url}?{query}"), true);
    }
    comparison.run_script(
        r#"printf 'local all postgres trust\nlocal all all scram-sha-256\n' > hba.conf
        sed "s|^\*|$PWD|" passwords > .pgpass"#,
    );
    comparison.server.restart();
    comparison.compare_clients("postgres://store@/store?host={}&port={port}", true);
    comparison.assert_no_difference();
}

#[tokio::test(flavor = "multi_thread")]
async fn accepts_the_server_names_that_psql_does() {
    let Some(mut comparison) = Comparison::start().await else { return };
    comparison.run_script("cp passwords .pgpass");
    for (common_name, names, accepted_hosts, refused_hosts) in [
        ("a", "DNS:127.0.0.1", &["127.0.0.1"][..], &["localhost", "a"][..]),
        ("127.0.0.1", "DNS:a.test", &["127.0.0.1", "A.test"], &["127.0.0.2"]),
        ("127.0.0.1", "IP:127.0.0.2", &["127.0.0.2"], &["127.0.0.1"]),
        ("a.test", "IP:127.0.0.1,email:a@a.test", &["a.test", "127.0.0.1"], &["b.test"]),
        ("a", "DNS:*.test,DNS:my_store", &["a.test", "my_store"], &["a.b.test", "test"]),
    ] {
        comparison.run_script(&format!(
            "create own -x509 -subj /CN={common_name} -addext 'subjectAltName={names}'; serve own"
        ));
        comparison.server.restart();
        for host in accepted_hosts.iter().chain(refused_hosts) {
            let query = "hostaddr=127.0.0.1&sslmode=verify-full&sslrootcert=own.crt";
            let url = format!("postgres://store@{host}:{{port}}/store?{query}");
            comparison.compare_clients(&url, accepted_hosts.contains(host));
        }
    }
    comparison.assert_no_difference();
}

#[tokio::test(flavor = "multi_thread")]
async fn accepts_the_chains_and_revocation_lists_that_psql_does() {
    let Some(mut comparison) = Comparison::start().await else { return };
    comparison.run_script(
        "cp passwords .pgpass; mkdir .postgresql
        create root -x509 -subj /CN=root; create impostor -x509 -subj /CN=root; cp root.crt .postgresql
        issue middle root -subj /CN=middle $CA
        issue not_ca root -subj /CN=not_ca $LEAF
        issue no_signing root -subj /CN=no_signing $CA -addext keyUsage=digitalSignature
        issue last root -subj /CN=last -addext basicConstraints=critical,CA:TRUE,pathlen:0
        issue too_deep last -subj /CN=too_deep $CA
        issue constrained root -subj /CN=constrained $CA -addext 'nameConstraints=permitted;DNS:other.test'
        issue expired root -subj /CN=expired $CA -not_before 20000101000000Z -not_after 20010101000000Z",
    );
    let url = "postgres://store@localhost:{port}/store?sslmode=verify-full";
    for (issuer, options, chain, is_accepted) in [
        ("root", "$CA", "", true),
        ("middle", "$CA", "middle", true),
        ("middle", "-x509v1", "root middle", true),
        ("last", "-x509v1", "last", true),
        ("middle", "-x509v1", "", false),
        ("impostor", "$CA", "impostor", false),
        ("not_ca", "$CA", "not_ca", false),
        ("no_signing", "$CA", "no_signing", false),
        ("too_deep", "$CA", "too_deep last", false),
        ("expired", "$CA", "expired", false),
        ("constrained", "$CA -addext subjectAltName=DNS:localhost", "constrained", false),
        ("root", "$CA -addext extendedKeyUsage=clientAuth", "", false),
        ("root", "$CA -addext 1.2.3.4=critical,ASN1:NULL", "", false),
        ("root", "$CA -not_before 20000101000000Z -not_after 20010101000000Z", "", false),
        ("middle", "$LEAF", "middle", true),
    ] {
        comparison.run_script(&format!(
            "issue own {issuer} -subj /CN=localhost {options}; serve own {chain}"
        ));
        comparison.server.restart();
        comparison.compare_clients(&format!("{url}&application_name={issuer}"), is_accepted);
    }
    comparison.run_script(
        "(revoke root; revoke middle) > none.crl; (revoke root; revoke middle own) > own.crl
        (revoke root middle; revoke middle) > middle.crl; revoke root > partial.crl
        mkdir lists; revoke root > lists/root.crl; revoke middle own > lists/middle.crl; openssl rehash lists",
    );
    for (query, is_accepted) in [
        ("sslcrl=none.crl", true),
        ("sslcrl=absent.crl", true),
        ("sslcrl=own.crl", false),
        ("sslcrl=middle.crl", false),
        ("sslcrl=partial.crl", false),
        ("sslcrldir=lists", false),
    ] {
        comparison.compare_clients(&format!("{url}&{query}"), is_accepted);
    }
    comparison.assert_no_difference();
}
