//! A library for `LD_PRELOAD`, which kills its process just after a chosen write.
//!
//! While the file `crash-path` exists in the working directory, the first sync or rename of a file whose
//! path contains that text removes it, and kills the process. `crashes.rs` compiles this; it is no module
//! of the tests.

use std::ffi::{CStr, c_char, c_int, c_void};

const RTLD_NEXT: *mut c_void = -1isize as *mut c_void;
const SIGKILL: c_int = 9;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
    fn raise(signal: c_int) -> c_int;
}

fn crash_if_chosen(path: &str) {
    // A temporary file takes effect only with its rename.
    let is_chosen = |text: String| path.contains(&text) && !path.ends_with(".tmp");
    if std::fs::read_to_string("crash-path").is_ok_and(is_chosen)
        && std::fs::remove_file("crash-path").is_ok()
    {
        // SAFETY: raise(3) has no precondition.
        unsafe { raise(SIGKILL) };
    }
}

unsafe fn sync_file(name: &CStr, descriptor: c_int) -> c_int {
    // SAFETY: `name` is a function of the C library with this signature.
    let sync: extern "C" fn(c_int) -> c_int =
        unsafe { std::mem::transmute(dlsym(RTLD_NEXT, name.as_ptr())) };
    let result = sync(descriptor);
    if let Ok(path) = std::fs::read_link(format!("/proc/self/fd/{descriptor}")) {
        crash_if_chosen(&path.to_string_lossy());
    }
    result
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fsync(descriptor: c_int) -> c_int {
    unsafe { sync_file(c"fsync", descriptor) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    unsafe { sync_file(c"fdatasync", descriptor) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn rename(from: *const c_char, to: *const c_char) -> c_int {
    // SAFETY: the C library's function has this signature, and its caller passes two C strings.
    unsafe {
        let rename: extern "C" fn(*const c_char, *const c_char) -> c_int =
            std::mem::transmute(dlsym(RTLD_NEXT, c"rename".as_ptr()));
        let result = rename(from, to);
        crash_if_chosen(&CStr::from_ptr(to).to_string_lossy());
        result
    }
}
