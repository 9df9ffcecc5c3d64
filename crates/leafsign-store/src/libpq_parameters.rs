//! libpq's parameters, and the values of each that this client supports.

/// The values of a parameter that this client supports.
#[derive(Clone, Copy)]
pub(crate) enum Values {
    Any,
    Integer,
    OneOf(&'static [&'static str]),
}

use Values::{Any, Integer, OneOf};

const TLS_VERSIONS: Values = OneOf(&["TLSv1", "TLSv1.1", "TLSv1.2", "TLSv1.3"]);

/// Each parameter's name, its environment variable, and its values.
pub(crate) const PARAMETERS: [(&str, &str, Values); 47] = [
    ("host", "PGHOST", Any),
    ("hostaddr", "PGHOSTADDR", Any),
    ("port", "PGPORT", Integer),
    ("dbname", "PGDATABASE", Any),
    ("user", "PGUSER", Any),
    ("password", "PGPASSWORD", Any),
    ("passfile", "PGPASSFILE", Any),
    ("service", "PGSERVICE", Any),
    ("options", "PGOPTIONS", Any),
    ("application_name", "PGAPPNAME", Any),
    ("fallback_application_name", "", Any),
    ("connect_timeout", "PGCONNECT_TIMEOUT", Integer),
    ("keepalives", "", Integer),
    ("keepalives_idle", "", Integer),
    ("keepalives_interval", "", Integer),
    ("keepalives_count", "", Integer),
    ("tcp_user_timeout", "", Integer),
    ("requirepeer", "PGREQUIREPEER", Any),
    ("require_auth", "PGREQUIREAUTH", Any),
    ("channel_binding", "PGCHANNELBINDING", OneOf(&["disable", "prefer", "require"])),
    (
        "sslmode",
        "PGSSLMODE",
        OneOf(&["disable", "allow", "prefer", "require", "verify-ca", "verify-full"]),
    ),
    ("sslnegotiation", "PGSSLNEGOTIATION", OneOf(&["postgres", "direct"])),
    ("sslrootcert", "PGSSLROOTCERT", Any),
    ("sslcrl", "PGSSLCRL", Any),
    ("sslcrldir", "PGSSLCRLDIR", Any),
    ("sslcert", "PGSSLCERT", Any),
    ("sslkey", "PGSSLKEY", Any),
    ("sslcertmode", "PGSSLCERTMODE", OneOf(&["disable", "allow", "require"])),
    ("sslsni", "PGSSLSNI", Integer),
    ("ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION", TLS_VERSIONS),
    ("ssl_max_protocol_version", "PGSSLMAXPROTOCOLVERSION", OneOf(&["TLSv1.2", "TLSv1.3"])),
    // The others have no effect with these values. A standby is refused in any case.
    (
        "target_session_attrs",
        "PGTARGETSESSIONATTRS",
        OneOf(&["any", "read-write", "primary", "prefer-standby"]),
    ),
    ("gssencmode", "PGGSSENCMODE", OneOf(&["disable", "prefer"])),
    ("replication", "", OneOf(&["0", "off", "false", "no"])),
    ("min_protocol_version", "", OneOf(&["3.0"])),
    ("max_protocol_version", "", OneOf(&["3.0", "3.2", "latest"])),
    ("load_balance_hosts", "", OneOf(&["disable", "random"])),
    ("client_encoding", "", Any),
    ("sslcompression", "", Any),
    ("sslkeylogfile", "", Any),
    ("sslpassword", "", Any),
    ("krbsrvname", "", Any),
    ("gsslib", "", Any),
    ("gssdelegation", "", Any),
    ("oauth_issuer", "", Any),
    ("oauth_client_id", "", Any),
    ("oauth_scope", "", Any),
];

/// Each method's name, and its code in the server's request. The driver's only SASL mechanism is SCRAM.
pub(crate) const METHODS: [(&str, Option<u32>); 7] = [
    ("none", Some(0)),
    ("password", Some(3)),
    ("md5", Some(5)),
    ("scram-sha-256", Some(10)),
    ("gss", None),
    ("sspi", None),
    ("oauth", None),
];

/// The error does not quote `value`, which may be a misplaced secret.
pub(crate) fn check_parameter(name: &str, value: &str) -> Result<(), String> {
    let Some((_, _, values)) = PARAMETERS.iter().find(|(known_name, ..)| *known_name == name)
    else {
        return Err(format!("the parameter {name:?} is not one of libpq's"));
    };
    let number = value.trim().parse::<i32>();
    let problem = match (name, values) {
        _ if value.is_empty() => return Ok(()),
        ("host" | "hostaddr" | "port", _) if value.contains(',') => {
            "names several hosts; a store is one server, and a failover would roll it back".into()
        }
        ("port", _) if !matches!(number, Ok(1..=65_535)) => "is not a number in its range".into(),
        (_, Integer) if number.is_err() => "is not a number in its range".into(),
        (_, OneOf(values)) if !values.iter().any(|known| is_same_value(known, value)) => {
            format!("is not one of {}", values.join(", "))
        }
        ("require_auth", _) => return parse_methods(value).map(drop),
        _ => return Ok(()),
    };
    Err(format!("the parameter {name:?} {problem}"))
}

/// Only the names of TLS versions are case-insensitive.
fn is_same_value(known: &str, value: &str) -> bool {
    known == value || (known.starts_with("TLS") && known.eq_ignore_ascii_case(value))
}

/// Parses a list such as `md5,scram-sha-256` or `!password,!none`.
pub(crate) fn parse_methods(text: &str) -> Result<Vec<u32>, String> {
    let is_negated = text.starts_with('!');
    let parse_name = |item| match is_negated {
        true => str::strip_prefix(item, '!'),
        false => Some(item),
    };
    let is_known = |name: &&str| METHODS.iter().any(|(known_name, _)| known_name == name);
    let names: Option<Vec<_>> = text.split(',').map(|it| parse_name(it).filter(is_known)).collect();
    let names = names.ok_or(
        "the parameter \"require_auth\" is not a list of none, password, md5 and scram-sha-256, \
         with `!` before each or before none",
    )?;
    let methods = METHODS.iter().filter(|(name, _)| names.contains(name) != is_negated);
    Ok(methods.filter_map(|(_, code)| *code).collect())
}
