//! Model, simulator and fault runner for leafsign.
pub mod model;
