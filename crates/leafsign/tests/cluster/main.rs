//! Tests that run the `leafsign` binary as real processes on loopback.

mod bench;
mod cases;
mod commands;
mod commands_admin;
mod examples;
mod faults;
mod signing;
mod signing_fixture;
