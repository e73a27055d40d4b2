//! Takes the system's randomness away from this process.
//!
//! The nodes draw theirs from the seed. But tokio picks the order in which it wakes a watch channel's readers,
//! and the standard library the order of a hash map, with keys from `getrandom`. The standard library links
//! that symbol weakly so that a program can supply its own. With this one, and a fresh process for each seed,
//! nothing differs between two runs.
//!
//! Each program that tests simulated clusters includes this file. tokio also counts the runtimes that a process has
//! made, so a test repeats exactly only if it has a process to itself, as under nextest.

use std::ffi::c_uint;

/// # Safety
///
/// `buffer` must be valid for writing `length` bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut u8, length: usize, _flags: c_uint) -> isize {
    // SAFETY: the caller vouches for the buffer.
    unsafe { buffer.write_bytes(0x5a, length) };
    length as isize
}
