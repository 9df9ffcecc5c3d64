//! A library for `LD_PRELOAD`, with which every process gets the same random bytes from every call.
//! Calls for less than a secret's 32 bytes stay random, since release 0.3.0 refuses a key whose ID repeats too.
//! With `REPEAT_IDS` set, calls for 16 bytes repeat too.
//! `repeated_random.rs` compiles it; it is no module of the tests.

use std::io::Read;

#[unsafe(no_mangle)]
pub unsafe extern "C" fn getrandom(output: *mut u8, len: usize, _flags: u32) -> isize {
    if len == 0 {
        return 0;
    }
    // SAFETY: getrandom(2) requires `len` writable bytes at `output`.
    let output = unsafe { std::slice::from_raw_parts_mut(output, len) };
    if len >= 32 || len == 16 && std::env::var_os("REPEAT_IDS").is_some() {
        output.fill(7);
    } else {
        std::fs::File::open("/dev/urandom").unwrap().read_exact(output).unwrap();
    }
    len as isize
}
