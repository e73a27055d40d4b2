//! Writing a file of deleted documents, one group at a time.

use std::{
    io, mem,
    sync::{Arc, OnceLock},
};

use tidemark_core::DocKey;
use tidemark_env::{Disk, File, state_file};
use tidemark_segment::Guard;
use zerocopy::{IntoBytes, little_endian::U64};

use super::{BLOCK_DOCUMENTS, Block, Directory, GROUP_BLOCKS, Group, KEYS_A_WORD, Summary, TombstoneFile};
use crate::tombstones::{Deleted, cold, filter::probe};

/// What a file may take of the cache while it is written.
const PASSING_BYTES: u64 = 32 << 20;

pub struct FileWriter {
    number: u64,
    file: Arc<dyn File>,
    written: u64,
    checksum: crc32fast::Hasher,
    directory: Directory,
    summaries: Vec<Summary>,
    /// The rest are of the group in hand.
    keys: Vec<DocKey>,
    blocks: Vec<Block>,
    buffer: Vec<u8>,
}

impl FileWriter {
    pub fn create(disk: &dyn Disk, number: u64) -> io::Result<Self> {
        Ok(Self {
            number,
            file: disk.create(&cold::file_path(number))?,
            written: 0,
            checksum: crc32fast::Hasher::new(),
            directory: Directory::default(),
            summaries: Vec::new(),
            keys: Vec::new(),
            blocks: Vec::new(),
            buffer: Vec::new(),
        })
    }

    /// Keys must ascend.
    pub fn push(&mut self, deleted: &Deleted) -> io::Result<()> {
        let in_block = &self.keys[self.blocks.len() * BLOCK_DOCUMENTS..];
        deleted.encode(in_block.last().copied().unwrap_or(deleted.key), &mut self.buffer);
        self.keys.push(deleted.key);
        self.directory.documents += 1;
        self.directory.tombstones += deleted.tombstones.len() as u64;
        if self.keys.len().is_multiple_of(BLOCK_DOCUMENTS) {
            self.end_block();
        }
        if self.blocks.len() == GROUP_BLOCKS { self.end_group() } else { Ok(()) }
    }

    /// Syncs the file, but not its folder. The result has all its summaries.
    pub fn finish(mut self, guard: &Arc<Guard>) -> io::Result<TombstoneFile> {
        self.end_block();
        self.end_group()?;
        self.buffer = state_file::encode(cold::VERSION, &self.directory);
        self.buffer.extend((self.buffer.len() as u32).to_le_bytes());
        self.checksum.update(&self.buffer);
        self.buffer.extend(self.checksum.finalize().to_le_bytes());
        self.file.append(&self.buffer)?;
        self.file.sync()?;
        // Most of a stack's files are small, so leaving those cached spares applying most of its reads of the disk.
        if self.written >= PASSING_BYTES {
            self.file.forget_cached()?;
        }
        let file = TombstoneFile {
            number: self.number,
            bytes: self.written + self.buffer.len() as u64,
            file: self.file,
            guard: guard.clone(),
            directory: self.directory,
            summaries: self.summaries.iter().map(|_| OnceLock::new()).collect(),
        };
        for (group, summary) in self.summaries.into_iter().enumerate() {
            file.keep_if_room(group, summary);
        }
        Ok(file)
    }

    fn end_part(&mut self, start: usize) {
        let checksum = crc32fast::hash(&self.buffer[start..]);
        self.buffer.extend(checksum.to_le_bytes());
    }

    fn end_block(&mut self) {
        let Some(&first) = self.keys.get(self.blocks.len() * BLOCK_DOCUMENTS) else { return };
        self.end_part(self.blocks.last().map_or(0, |last| last.end.get() as usize));
        let end = u32::try_from(self.buffer.len()).expect("a group's tombstones take far less than 4 GiB");
        self.blocks.push(Block { first: first.0, end: end.into() });
    }

    fn end_group(&mut self) -> io::Result<()> {
        let Some(&first) = self.keys.first() else { return Ok(()) };
        let mut filter = vec![U64::ZERO; self.keys.len().div_ceil(KEYS_A_WORD)];
        for key in self.keys.drain(..) {
            let (word, bits) = probe(key, filter.len());
            filter[word] |= bits;
        }
        let blocks = mem::take(&mut self.blocks);
        let blocks_bytes = self.buffer.len();
        self.buffer.extend_from_slice(blocks.as_bytes());
        self.buffer.extend_from_slice(filter.as_bytes());
        self.end_part(blocks_bytes);

        let start = self.written;
        self.written += self.buffer.len() as u64;
        let summary = start + blocks_bytes as u64..self.written;
        self.directory.groups.push(Group { first, block_count: blocks.len() as u32, start, summary });
        self.summaries.push(Summary { blocks: blocks.into(), filter: filter.into() });
        self.checksum.update(&self.buffer);
        self.file.append(&self.buffer)?;
        self.buffer.clear();
        if start / PASSING_BYTES < self.written / PASSING_BYTES {
            self.file.sync().and_then(|()| self.file.forget_cached())?;
        }
        Ok(())
    }
}
