//! Errors that are safe to log.

use std::fmt::Display;

use object_store::RetryError;

/// No variant contains credentials. `store` is the store's URL.
#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum StoreError {
    /// The URL is left out, since a refused one may contain a secret.
    #[error("invalid store URL: {problem}")]
    InvalidUrl { problem: String },
    #[error("cannot configure {store}: {problem}")]
    Configuration { store: String, problem: String },
    /// A later request may succeed.
    #[error("request to {store} failed: {problem}")]
    Request { store: String, problem: String },
    #[error(
        "{store} does not honour conditional writes or serves stale reads ({problem}), so it cannot be a reservation \
         store; upgrade the server, or use another"
    )]
    Inconsistent { store: String, problem: &'static str },
    #[error(
        "{store} cannot hold a replica's head, since Google Cloud Storage allows one write per \
         second to an object; replace it by a postgres://, s3:// or az:// store with `leafsign \
         cluster move-stores`"
    )]
    CannotHoldHeads { store: String },
}

/// Parts of the messages for a missing server or bucket. The clients pass errors between
/// tasks as text, and an unknown message counts as a denial, which is the safe default.
const ABSENCE_MESSAGES: [&str; 14] = [
    "error connecting to server",
    "tcp connect error",
    "dns error",
    "failed to lookup address",
    "connection closed",
    "connection reset",
    "broken pipe",
    "handshake eof",
    "timed out",
    "no answer within",
    "status code: 404",
    "status code: 502",
    "status code: 503",
    "status code: 504",
];
/// ENOENT, EEXIST and ENOTDIR: the path is no directory. In any other store they concern a credential file.
const DIRECTORY_ABSENCE_MESSAGES: [&str; 3] = ["(os error 2)", "(os error 17)", "(os error 20)"];
/// A file of a directory store that no client can read, whatever its permissions.
const DIRECTORY_DAMAGE_MESSAGES: [&str; 2] = [" is damaged", " has no header \""];

impl StoreError {
    /// Returns whether the store may exist, and work with other permissions, credentials or TLS parameters.
    pub fn is_denial(&self) -> bool {
        let Self::Request { store, problem } = self else { return true };
        let problem = problem.to_lowercase();
        let shows_absence = |part: &str| {
            let contains_any = |messages: &[&str]| messages.iter().any(|it| part.contains(it));
            // A damaged probe fails every request, although the record and the heads are intact.
            let is_probe = part.contains(&format!("/{} ", crate::object::PROBE_NAME));
            contains_any(&ABSENCE_MESSAGES)
                || (part.contains("fatal: database \"") && part.contains("\" does not exist"))
                || (store.starts_with("file:") && contains_any(&DIRECTORY_ABSENCE_MESSAGES))
                || (store.starts_with("file:")
                    && contains_any(&DIRECTORY_DAMAGE_MESSAGES)
                    && !is_probe)
        };
        // A host with several addresses has one part for each distinct error.
        !problem.split("; ").all(shows_absence) || problem.contains("cannot obtain credentials")
    }

    pub(crate) fn from_configuration(url: &impl Display, problem: String) -> Self {
        Self::Configuration { store: url.to_string(), problem }
    }
}

/// Returns `error` and its causes on one line. Only the code of an XML response is kept, since
/// S3 and Azure echo the signed request, with its key ID and session token.
pub fn describe_error(error: &dyn std::error::Error) -> String {
    let mut text = error.to_string();
    for cause in std::iter::successors(error.source(), |cause| cause.source()) {
        let cause = cause.to_string();
        if !text.contains(&cause) {
            text = format!("{text}: {cause}");
        }
    }
    let (summary, body) = text.split_once('<').unwrap_or((&text, ""));
    let code = body.split_once("<Code>").and_then(|(_, rest)| rest.split('<').next());
    summary.split_whitespace().chain(code).collect::<Vec<_>>().join(" ")
}

/// Returns the HTTP response among the causes of a bucket's `error`.
pub(crate) fn find_response<'a>(
    error: &'a (dyn std::error::Error + 'static),
) -> Option<&'a RetryError> {
    std::iter::successors(Some(error), |error| error.source())
        .find_map(|error| error.downcast_ref())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_only_the_code_of_an_xml_response() {
        let error = std::io::Error::other(
            "status 403 Forbidden: <?xml version=\"1.0\"?>\n<Error><Code>SignatureDoesNotMatch\
             </Code><CanonicalRequest>x-amz-security-token:SECRET</CanonicalRequest></Error>",
        );
        assert_eq!(describe_error(&error), "status 403 Forbidden: SignatureDoesNotMatch");
    }
}
