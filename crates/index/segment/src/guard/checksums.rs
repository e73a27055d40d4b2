//! The running CRC-32 of a file at the start of each block, which lets any run of blocks be verified alone.
//!
//! A file stores them for all its other sections. They need no guard themselves, since a bad one can only cause a
//! mismatch. Those of the rest, which is everything in a file of 2dc3b9e, are made when the file is opened.

use std::ops::Range;

use bytes::Bytes;

use crate::{prefetch, sections};

/// A search reads many scattered rows of 64 bytes, so verifying costs about in proportion to this.
pub(crate) const BLOCK_BYTES: usize = 512;
pub(crate) const SECTION: &str = "crc.512";

pub(super) struct Checksums {
    /// Before each block.
    stored: Bytes,
    /// Before each later block, and then of the whole.
    later: Box<[u32]>,
}

fn extend(checksum: u32, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(checksum);
    hasher.update(bytes);
    hasher.finalize()
}

impl Checksums {
    /// Nothing, if they do not lead to the checksum that ends the file. `expect` is told what is about to be read.
    pub fn of(file: &Bytes, expect: impl Fn(&[u8])) -> Option<Self> {
        let (body, last) = file.split_last_chunk()?;
        // The section begins at a block, and ends with the checksum of all before that.
        let fits = |at: &Range<usize>| {
            at.start.is_multiple_of(BLOCK_BYTES) && at.len() == 4 * (at.start / BLOCK_BYTES + 1)
        };
        let (stored, mut checksum) = match sections::find_unverified(file, SECTION).filter(fits) {
            Some(at) => (file.slice(at.start..at.end - 4), u32::from_le_bytes(*file[..at.end].last_chunk()?)),
            None => (Bytes::new(), 0),
        };
        let rest = &body[stored.len() / 4 * BLOCK_BYTES..];
        let mut later = Vec::with_capacity(rest.len() / BLOCK_BYTES + 2);
        later.push(checksum);
        for window in rest.chunks(super::paging::WINDOW_BYTES) {
            expect(window);
            for block in window.chunks(BLOCK_BYTES) {
                checksum = extend(checksum, block);
                later.push(checksum);
            }
        }
        (checksum == u32::from_le_bytes(*last)).then(|| Self { stored, later: later.into() })
    }

    pub fn blocks(&self) -> usize {
        self.stored.len() / 4 + self.later.len() - 1
    }

    pub fn stored_before(&self, block: usize) -> Option<&[u8; 4]> {
        self.stored.as_chunks().0.get(block)
    }

    fn before(&self, block: usize) -> u32 {
        let later = || self.later[block - self.stored.len() / 4];
        self.stored_before(block).map_or_else(later, |bytes| u32::from_le_bytes(*bytes))
    }

    pub fn prefetch(&self, block: usize) {
        prefetch(self.stored.as_ptr().wrapping_add(4 * block));
    }

    /// Whether `bytes` are what these blocks should hold.
    pub fn agree(&self, blocks: Range<usize>, bytes: &[u8]) -> bool {
        extend(self.before(blocks.start), bytes) == self.before(blocks.end)
    }
}
