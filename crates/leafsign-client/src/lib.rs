//! Client for leafsign with retries, failover and local verification.
