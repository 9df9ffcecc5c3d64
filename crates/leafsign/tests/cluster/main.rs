//! Tests that run the `leafsign` binary as real processes on loopback.
