//! The log's files: numbered segments of checksummed frames.
//!
//! A segment starts with a versioned header. Each frame is synced before the next is written, and says how
//! much of its file was synced at that time. An empty frame follows every sync at once, to say so for the
//! frame before it. So a bad frame that a later one vouches for is damage, and any other is the torn end of
//! a write that was never acknowledged.

mod forgetting;

use std::{collections::VecDeque, io, sync::Arc};

use tidemark_env::{
    Disk, File,
    state_file::{self, StateFileError},
};

use self::forgetting::Closed;
use super::FORMAT_VERSION;

const FILE_HEADER_BYTES: usize = 12;
const FRAME_HEADER_BYTES: usize = 20;

struct FrameHeader {
    length: u32,
    synced: u64,
    checksum: u32,
}

impl FrameHeader {
    fn parse(file: &[u8], offset: usize) -> Option<Self> {
        let (length, rest) = file.get(offset..)?.split_first_chunk()?;
        let (synced, rest) = rest.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let header = Self {
            length: u32::from_le_bytes(*length),
            synced: u64::from_le_bytes(*synced),
            checksum: u32::from_le_bytes(*checksum),
        };
        // The range is far quicker to test than the checksum, and a search tries every offset.
        let plausible = (FILE_HEADER_BYTES as u64..=offset as u64).contains(&header.synced);
        (plausible && rest.starts_with(&header.own_checksum(offset as u64))).then_some(header)
    }

    fn fields(&self) -> Vec<u8> {
        [&self.length.to_le_bytes()[..], &self.synced.to_le_bytes(), &self.checksum.to_le_bytes()].concat()
    }

    /// Covers the offset too, so that a copy of a header inside a payload doesn't pass for one.
    fn own_checksum(&self, offset: u64) -> [u8; 4] {
        crc32fast::hash(&[&self.fields()[..], &offset.to_le_bytes()].concat()).to_le_bytes()
    }
}

fn payload_at(file: &[u8], offset: usize) -> Option<&[u8]> {
    let header = FrameHeader::parse(file, offset)?;
    let payload = file[offset + FRAME_HEADER_BYTES..].get(..header.length as usize)?;
    (crc32fast::hash(payload) == header.checksum).then_some(payload)
}

fn is_vouched_for(file: &[u8], offset: usize) -> bool {
    (offset..file.len())
        .filter_map(|at| FrameHeader::parse(file, at))
        .any(|later| later.synced > offset as u64)
}

/// The segment being written.
struct Tail {
    file: Arc<dyn File>,
    /// The file's size, unless `failed`.
    length: u64,
    synced: u64,
    /// A write or sync failed, so nothing past `synced` can be trusted.
    failed: bool,
}

impl Tail {
    fn append(&mut self, payload: &[u8]) -> io::Result<()> {
        let length = u32::try_from(payload.len()).expect("a frame is far below 4 GiB");
        let header = FrameHeader { length, synced: self.synced, checksum: crc32fast::hash(payload) };
        let frame = [&header.fields()[..], &header.own_checksum(self.length), payload].concat();
        self.file.append(&frame).inspect_err(|_| self.failed = true)?;
        self.length += frame.len() as u64;
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file.sync().inspect_err(|_| self.failed = true)?;
        self.synced = self.length;
        Ok(())
    }

    fn mend(&mut self) -> io::Result<()> {
        if self.failed {
            self.file.truncate(self.synced)?;
            (self.length, self.failed) = (self.synced, false);
        }
        Ok(())
    }

    fn vouch(&mut self) {
        // Without room for it, the next frame vouches instead.
        let _ = self.append(&[]);
    }
}

struct Segment {
    number: u64,
    /// One more than the highest index of any entry in it.
    end_index: u64,
}

pub(crate) struct Segments {
    disk: Arc<dyn Disk>,
    pub folder: String,
    segment_bytes: u64,
    /// Consecutive, oldest first.
    segments: VecDeque<Segment>,
    tail: Option<Tail>,
    /// How many entries the last frame written has as purged.
    purged: u64,
    closed: Option<Closed>,
}

impl Segments {
    pub fn empty(disk: Arc<dyn Disk>, folder: String, segment_bytes: u64) -> Self {
        Self { disk, folder, segment_bytes, segments: VecDeque::new(), tail: None, purged: 0, closed: None }
    }

    /// Reads the files, and drops a torn end. `replay` gets each payload and returns its end index, or `None`
    /// if it makes no sense. It needs no free space.
    pub fn load(&mut self, mut replay: impl FnMut(&[u8]) -> Option<u64>) -> Result<(), StateFileError> {
        let names = self.disk.list(&self.folder)?;
        let numbers: Vec<u64> =
            names.iter().filter_map(|name| name.strip_suffix(".log")?.parse().ok()).collect();
        // A newer format outranks damage, since files that are thought damaged are set aside.
        let errors = numbers.iter().filter_map(|&number| self.check_header(number).err());
        errors.min_by_key(|error| matches!(error, StateFileError::Damaged { .. })).map_or(Ok(()), Err)?;
        if let Some(&last) = numbers.last() {
            // After a failed sync the system keeps the bytes in its cache, but no later sync writes them.
            self.disk.open(&self.path(last))?.forget_cached()?;
        }
        for &number in &numbers {
            let path = self.path(number);
            let damaged = || StateFileError::Damaged { path: path.clone() };
            let file = self.disk.read(&path)?;
            let (mut offset, mut end_index, mut vouched) = (FILE_HEADER_BYTES, 0, true);
            while let Some(payload) = payload_at(&file, offset) {
                vouched = payload.is_empty();
                if !vouched {
                    end_index = end_index.max(replay(payload).ok_or_else(damaged)?);
                }
                offset += FRAME_HEADER_BYTES + payload.len();
            }
            let is_last = numbers.last() == Some(&number);
            let follows_gap = self.segments.back().is_some_and(|previous| previous.number + 1 != number);
            if follows_gap || (offset < file.len() && (!is_last || is_vouched_for(&file, offset))) {
                return Err(damaged());
            }
            self.segments.push_back(Segment { number, end_index });
            if is_last {
                self.resume(&path, offset as u64, vouched)?;
            }
        }
        Ok(())
    }

    fn check_header(&self, number: u64) -> Result<(), StateFileError> {
        let file = self.disk.open(&self.path(number))?;
        let header = file.read_at(0, FILE_HEADER_BYTES.min(file.size()? as usize))?;
        state_file::decode(&self.path(number), FORMAT_VERSION, &header)
    }

    /// What a killed process left unsynced can still be read, and is about to be relied on.
    fn resume(&mut self, path: &str, length: u64, vouched: bool) -> io::Result<()> {
        let mut tail = Tail { file: self.disk.open(path)?, length, synced: length, failed: true };
        tail.mend()?;
        tail.sync()?;
        self.disk.sync_dir(&self.folder)?;
        if !vouched {
            tail.vouch();
        }
        self.tail = Some(tail);
        Ok(())
    }

    /// Durably adds a frame. After an error it may be called again.
    pub fn write(&mut self, payload: &[u8], end_index: u64) -> io::Result<()> {
        if let Some(tail) = &mut self.tail {
            tail.mend()?;
            let is_closed = self.closed.map(|it| it.last_number) == self.segments.back().map(|it| it.number);
            if is_closed || tail.length >= self.segment_bytes {
                tail.sync()?;
                self.tail = None;
            }
        }
        let tail = match self.tail.take() {
            Some(tail) => tail,
            None => self.start_segment()?,
        };
        let tail = self.tail.insert(tail);
        tail.append(payload)?;
        tail.sync()?;
        tail.vouch();
        let segment = self.segments.back_mut().expect("the tail is a segment");
        segment.end_index = segment.end_index.max(end_index);
        Ok(())
    }

    fn start_segment(&mut self) -> io::Result<Tail> {
        let number = self.segments.back().map_or(1, |last| last.number + 1);
        self.disk.replace(&self.path(number), &state_file::encode(FORMAT_VERSION, &()))?;
        let file = self.disk.open(&self.path(number))?;
        self.segments.push_back(Segment { number, end_index: 0 });
        let length = FILE_HEADER_BYTES as u64;
        Ok(Tail { file, length, synced: length, failed: false })
    }

    /// Removes the oldest segments while all their entries are below `index`, but never the newest.
    pub fn remove_below(&mut self, index: u64) -> io::Result<()> {
        self.purged = index;
        while self.segments.len() > 1 && self.segments[0].end_index <= index {
            self.disk.remove(&self.path(self.segments[0].number))?;
            // One at a time, or a power loss could leave a gap, which would look like damage.
            self.disk.sync_dir(&self.folder)?;
            self.segments.pop_front();
        }
        Ok(())
    }

    /// Moves every file of the folder to a sibling, where the last such set is kept for an operator.
    pub fn set_aside(&mut self) -> io::Result<()> {
        *self = Self::empty(self.disk.clone(), self.folder.clone(), self.segment_bytes);
        let (marker, aside) = (format!("{}/{LEAVING}", self.folder), self.aside());
        if !self.is_half_set_aside()? {
            self.disk.remove(&aside)?;
            self.disk.create(&marker)?;
        }
        self.disk.sync_dir(&self.folder)?;
        for name in self.disk.list(&self.folder)?.into_iter().filter(|name| name != LEAVING) {
            self.disk.rename(&format!("{}/{name}", self.folder), &format!("{aside}/{name}"))?;
            self.disk.sync_dir(&aside)?;
        }
        self.disk.sync_dir(&self.folder)?;
        self.disk.remove(&marker)?;
        self.disk.sync_dir(&self.folder)
    }

    pub fn is_half_set_aside(&self) -> io::Result<bool> {
        Ok(self.disk.list(&self.folder)?.iter().any(|name| name == LEAVING))
    }

    fn aside(&self) -> String {
        format!("{}.aside", self.folder)
    }

    fn path(&self, number: u64) -> String {
        format!("{}/{number:012}.log", self.folder)
    }
}

/// While this file exists, the others are on their way out. Some of them alone could pass for a sound log.
const LEAVING: &str = "leaving";
