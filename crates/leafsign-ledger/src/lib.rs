//! The replicated ledger that binds each leafsign leaf to one message.

pub mod storage;
