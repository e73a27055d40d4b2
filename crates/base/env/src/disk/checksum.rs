//! Verifying a file that ends in the CRC-32 of all before it.

use std::io;

use bytes::Bytes;

use super::HUGE_PAGE_BYTES;

const CHUNK_BYTES: u64 = HUGE_PAGE_BYTES as u64;

/// The CRC-32 of a file's first bytes. `read` gives a part of the file, by its offset and length.
pub fn checksum_of(bytes: u64, read: impl Fn(u64, usize) -> io::Result<Bytes>) -> io::Result<u32> {
    let mut checksum = crc32fast::Hasher::new();
    for offset in (0..bytes).step_by(CHUNK_BYTES as usize) {
        checksum.update(&read(offset, CHUNK_BYTES.min(bytes - offset) as usize)?);
    }
    Ok(checksum.finalize())
}

pub fn ends_in_checksum(size: u64, read: impl Fn(u64, usize) -> io::Result<Bytes>) -> io::Result<bool> {
    let Some(covered) = size.checked_sub(4) else { return Ok(false) };
    Ok(checksum_of(covered, &read)?.to_le_bytes() == read(covered, 4)?[..])
}
