//! The README's known issues. Each test asserts the right behaviour, and is expected to fail.

mod status;
