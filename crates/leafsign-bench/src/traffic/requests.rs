//! The ID and the annotations of a request. Both follow from its name, which is unique in a load
//! (see [`format_request_id`](crate::history::format_request_id)).

use leafsign_protocol::Attributes;

const FILE_EXTENSION: &str = ".bin";

#[derive(Clone, Copy, Debug, Eq, PartialEq, clap::ValueEnum)]
pub enum RequestStyle {
    /// As `leafsign sign` in CI: the ID is the message's SHA-256, with the annotations `file` and `commit`
    Cli,
    /// The same annotations, with an ID that the caller chooses
    ChosenId,
    /// A short ID that the caller chooses, and no annotations
    Minimal,
}

impl RequestStyle {
    /// Returns the ID that the caller sends. Without one, the signer derives it from the message.
    pub fn choose_request_id(self, name: &str) -> Option<&str> {
        (self != Self::Cli).then_some(name)
    }

    pub fn create_annotations(self, name: &str, commit: &str) -> Attributes {
        match self {
            Self::Minimal => Attributes::default(),
            Self::Cli | Self::ChosenId => {
                let file = [name, FILE_EXTENSION].concat();
                Attributes::from_iter([("commit", commit.to_owned()), ("file", file)])
            }
        }
    }
}

/// Returns the name of the request that an audit record shows, in any [`RequestStyle`].
pub fn find_request_name<'a>(request_id: &'a str, annotations: &'a Attributes) -> &'a str {
    let name = annotations.get("file").and_then(|file| file.strip_suffix(FILE_EXTENSION));
    name.unwrap_or(request_id)
}
