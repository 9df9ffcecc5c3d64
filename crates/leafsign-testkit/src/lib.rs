//! Model, simulator and fault runner for leafsign.
