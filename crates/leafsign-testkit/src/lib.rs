//! Model, simulator and fault runner for leafsign.

pub mod cluster;
pub mod model;
pub mod simulator;
