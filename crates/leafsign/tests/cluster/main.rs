//! Tests that run the `leafsign` binary as real processes on loopback.

mod cases;
mod commands;
mod commands_admin;
mod examples;
mod signing;
mod signing_fixture;
