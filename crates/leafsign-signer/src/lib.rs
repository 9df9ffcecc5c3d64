//! The leafsign signer: HTTPS API, batching, tree jobs and signing.
