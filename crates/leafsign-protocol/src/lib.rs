//! Identifiers, messages and API types that leafsign nodes and clients share.
