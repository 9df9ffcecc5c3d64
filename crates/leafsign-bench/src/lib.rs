//! The library behind `leafsign bench`: [`workload`] creates keys and teams, [`load`] signs with
//! them and writes a [`history`], and [`check`] turns histories into a [`report`]. Other load
//! generators share its [`traffic`].

#![forbid(unsafe_code)]

pub mod check;
pub mod history;
pub mod issuer;
pub mod load;
pub mod report;
pub mod signature;
pub mod traffic;
mod violation;
pub mod workload;
