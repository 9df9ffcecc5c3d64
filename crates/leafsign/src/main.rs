//! The `leafsign` binary.

fn main() {}
