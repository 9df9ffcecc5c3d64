//! Mutual-TLS message links between leafsign nodes.
