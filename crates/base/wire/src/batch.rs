//! The batch format: the same bytes on the network and on a log node's disk.
//!
//! ```text
//! head   header, directives
//! runs   for each slot that has puts, ascending: run header, the slot's puts in the order given
//! end    a run header for slot 4096, with no puts
//! ```
//!
//! A range of slots is therefore one stretch of bytes. Each run header also says where the empty slots before
//! it begin, so a [`Slice`] that ends with the *next* run's header proves that nothing in the range was left
//! out. Every checksum is made by the gateway and covers the batch's id, so a reader also notices damage
//! that a log node did, and runs of another batch.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_core::{
    Commit, DocKey, PutStamp, Revision, SLOTS, SlotRange, limits,
    record::{BatchId, Changes, Put},
};
use zerocopy::{
    FromBytes, Immutable, IntoBytes, KnownLayout,
    little_endian::{U16, U32, U64},
};

/// What every batch starts with.
pub const MAGIC: [u8; 4] = *b"TMBA";
const VERSION: u32 = tidemark_core::Formats::READABLE.batch as u32;
/// Its puts have no stamps. Each replaced any earlier put of its revision.
const UNSTAMPED_VERSION: u32 = 1;
/// Its puts have no stamps either, and replaced no put of their revision.
const YIELDING_VERSION: u32 = 2;

/// Encoding adds keys and headers to a request of the largest size, so it gets half as much again.
pub const MAX_BYTES: usize = limits::MAX_BATCH_BYTES / 2 * 3;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error("the batch is damaged: {0}")]
    Damaged(&'static str),
    #[error("the batch has format version {0}, newer than this program reads; upgrade tidemark")]
    Newer(u32),
    #[error("the batch takes {0} bytes when encoded, and the limit is {MAX_BYTES}; split it")]
    TooLarge(usize),
}

use BatchError::Damaged;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Header {
    magic: [u8; 4],
    version: U32,
    /// Of the rest of the head. Later versions keep the fields up to here.
    checksum: U32,
    head_bytes: U32,
    id: [u8; 16],
    expires: U64,
}

/// Where the part that `Header::checksum` covers begins.
const CHECKED_FROM: usize = std::mem::offset_of!(Header, head_bytes);

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct RunHeader {
    /// Of the rest of this header.
    checksum: U32,
    /// The slots from here up to `slot` have no puts.
    empty_from: U16,
    slot: U16,
    body_bytes: U32,
    body_checksum: U32,
}

impl RunHeader {
    fn expected_checksum(&self, id: BatchId) -> u32 {
        checksum(&id.0, &self.as_bytes()[size_of::<U32>()..])
    }
}

fn checksum(first: &[u8], second: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(first);
    hasher.update(second);
    hasher.finalize()
}

/// Encodes a batch that may be ordered into any commit up to `expires`.
pub fn encode(id: BatchId, expires: Commit, puts: &[Put], directives: &[Bytes]) -> Result<Bytes, BatchError> {
    let mut sorted: Vec<&Put> = puts.iter().collect();
    // The sort is stable: of two puts with one version, the later must still win.
    sorted.sort_by_key(|put| put.key.slot());

    let mut out = Vec::with_capacity(size_bound(puts, directives));
    out.resize(size_of::<Header>(), 0);
    append(&mut out, &directives);
    let mut header = Header {
        magic: MAGIC,
        version: u32::from(tidemark_core::Formats::in_force().batch).into(),
        checksum: 0.into(),
        head_bytes: (out.len() as u32).into(),
        id: id.0,
        expires: expires.0.into(),
    };
    out[..size_of::<Header>()].copy_from_slice(header.as_bytes());
    header.checksum = checksum(header.version.as_bytes(), &out[CHECKED_FROM..]).into();
    out[..size_of::<Header>()].copy_from_slice(header.as_bytes());

    let mut empty_from = 0;
    for run in sorted.chunk_by(|a, b| a.key.slot() == b.key.slot()) {
        let slot = run[0].key.slot();
        append_run(&mut out, id, empty_from..slot, run);
        empty_from = slot + 1;
    }
    append_run::<Put>(&mut out, id, empty_from..SLOTS, &[]);
    if out.len() > MAX_BYTES { Err(BatchError::TooLarge(out.len())) } else { Ok(out.into()) }
}

/// No less than the encoded size.
pub fn size_bound(puts: &[Put], directives: &[Bytes]) -> usize {
    const OVERHEAD: usize = 80;
    let puts: usize = puts.iter().map(|put| OVERHEAD + put.id.len() + put.content.len()).sum();
    let directives: usize = directives.iter().map(|directive| OVERHEAD + directive.len()).sum();
    OVERHEAD + puts + directives
}

fn append(out: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, out).expect("writing to memory cannot fail");
}

fn append_run<P: Serialize>(out: &mut Vec<u8>, id: BatchId, empty: Range<u16>, puts: &[&P]) {
    let start = out.len();
    let body_start = start + size_of::<RunHeader>();
    out.resize(body_start, 0);
    puts.iter().for_each(|put| append(out, put));
    let mut header = RunHeader {
        checksum: 0.into(),
        empty_from: empty.start.into(),
        slot: empty.end.into(),
        body_bytes: ((out.len() - body_start) as u32).into(),
        body_checksum: crc32fast::hash(&out[body_start..]).into(),
    };
    header.checksum = header.expected_checksum(id).into();
    out[start..body_start].copy_from_slice(header.as_bytes());
}

/// Checks the head at the start of `bytes`.
fn read_head(bytes: &[u8]) -> Result<&Header, BatchError> {
    let (header, _) = Header::ref_from_prefix(bytes).map_err(|_| Damaged("its header is cut short"))?;
    let checked = bytes
        .get(..header.head_bytes.get() as usize)
        .filter(|head| header.magic == MAGIC && head.len() >= size_of::<Header>())
        .ok_or(Damaged("its header is malformed"))?;
    if checksum(header.version.as_bytes(), &checked[CHECKED_FROM..]) != header.checksum.get() {
        return Err(Damaged("its head fails its checksum"));
    }
    if !(UNSTAMPED_VERSION..=VERSION).contains(&header.version.get()) {
        return Err(BatchError::Newer(header.version.get()));
    }
    Ok(header)
}

/// Checks that `runs` starts with every run of `slots`, and passes each one's slot and body to `visit`.
/// Returns how many bytes they take, with the header that closes them.
fn read_runs(
    id: BatchId,
    runs: &[u8],
    slots: SlotRange,
    mut visit: impl FnMut(u16, Range<usize>) -> Result<(), BatchError>,
) -> Result<usize, BatchError> {
    let (mut offset, mut wanted) = (0, slots.start);
    loop {
        let (header, _) =
            RunHeader::ref_from_prefix(&runs[offset..]).map_err(|_| Damaged("it is cut short"))?;
        if header.checksum.get() != header.expected_checksum(id) {
            return Err(Damaged("a run's header fails its checksum"));
        }
        let slot = header.slot.get();
        if !(header.empty_from.get()..=slot).contains(&wanted) {
            return Err(Damaged("a run is missing or out of place"));
        }
        offset += size_of::<RunHeader>();
        if slot >= slots.end {
            return Ok(offset);
        }
        let body = offset..offset + header.body_bytes.get() as usize;
        if runs.get(body.clone()).map(crc32fast::hash) != Some(header.body_checksum.get()) {
            return Err(Damaged("a run fails its checksum"));
        }
        (offset, wanted) = (body.end, slot + 1);
        visit(slot, body)?;
    }
}

/// Where the parts of a sound batch lie.
#[derive(Clone, Debug, PartialEq)]
pub struct Layout {
    pub id: BatchId,
    pub expires: Commit,
    /// Each run's slot and the offset of its header. The last is the closing header.
    runs: Vec<(u16, u32)>,
}

impl Layout {
    /// Checks the whole batch at the start of `bytes`. Anything after it is ignored.
    pub fn parse(bytes: &[u8]) -> Result<Self, BatchError> {
        let bytes = &bytes[..bytes.len().min(MAX_BYTES)];
        let header = read_head(bytes)?;
        let (id, head_bytes) = (BatchId(header.id), header.head_bytes.get() as usize);
        let header_before = |offset: usize| (head_bytes + offset - size_of::<RunHeader>()) as u32;
        let mut runs = Vec::new();
        let end = read_runs(id, &bytes[head_bytes..], SlotRange::ALL, |slot, body| {
            runs.push((slot, header_before(body.start)));
            Ok(())
        })?;
        runs.push((SLOTS, header_before(end)));
        runs.shrink_to_fit();
        Ok(Self { id, expires: Commit(header.expires.get()), runs })
    }

    /// The size of the whole batch.
    pub fn bytes(&self) -> usize {
        self.runs(SlotRange::ALL).end
    }

    /// Where [`Slice::head`] lies.
    pub fn head(&self) -> Range<usize> {
        0..self.runs[0].1 as usize
    }

    /// Where [`Slice::runs`] lies for `slots`.
    pub fn runs(&self, slots: SlotRange) -> Range<usize> {
        let first_from = |wanted: u16| {
            self.runs[self.runs.partition_point(|&(slot, _)| slot < wanted.min(SLOTS))].1 as usize
        };
        first_from(slots.start)..first_from(slots.end.max(slots.start)) + size_of::<RunHeader>()
    }

    /// Cuts `slots` out of the batch that this layout was parsed from, without copying.
    pub fn slice(&self, batch: &Bytes, slots: SlotRange) -> Slice {
        Slice { head: batch.slice(self.head()), runs: batch.slice(self.runs(slots)) }
    }
}

/// What a reader of some slots needs of a batch. For all slots, the two parts are the whole batch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Slice {
    pub head: Bytes,
    pub runs: Bytes,
}

impl Slice {
    pub fn bytes(&self) -> usize {
        self.head.len() + self.runs.len()
    }

    /// Checks that this is all that batch `id` has for `slots`.
    pub fn verify(&self, id: BatchId, slots: SlotRange) -> Result<(), BatchError> {
        self.read(id, slots, |_, _| Ok(())).map(drop)
    }

    /// Verifies the slice and returns its contents, which share its memory.
    pub fn decode(&self, id: BatchId, slots: SlotRange) -> Result<Decoded, BatchError> {
        let version = read_head(&self.head)?.version.get();
        let mut puts = Vec::new();
        let directives = self.read(id, slots, |_, body| {
            let mut rest = &self.runs[body];
            while !rest.is_empty() {
                // The fields of `Put`, borrowed.
                let (key, id, revision): (DocKey, &str, Revision) = take(&mut rest)?;
                let stamp = if version > YIELDING_VERSION { take(&mut rest)? } else { PutStamp::ZERO };
                let content = self.runs.slice_ref(take(&mut rest)?);
                puts.push(Put { key, id: id.into(), revision, stamp, content });
            }
            Ok(())
        })?;
        let directives = postcard::from_bytes(directives).map_err(|_| Damaged("a directive is malformed"))?;
        Ok(Decoded { changes: Changes { puts, directives }, version })
    }

    /// Visits the runs, and returns the encoded directives.
    fn read(
        &self,
        id: BatchId,
        slots: SlotRange,
        visit: impl FnMut(u16, Range<usize>) -> Result<(), BatchError>,
    ) -> Result<&[u8], BatchError> {
        let header = read_head(&self.head)?;
        if header.id != id.0 {
            return Err(Damaged("it is another batch"));
        }
        read_runs(id, &self.runs, slots, visit)?;
        Ok(&self.head[size_of::<Header>()..header.head_bytes.get() as usize])
    }
}

/// Reads a part of a put, and moves `rest` past it.
fn take<'a, T: Deserialize<'a>>(rest: &mut &'a [u8]) -> Result<T, BatchError> {
    let (value, after) = postcard::take_from_bytes(rest).map_err(|_| Damaged("a put is malformed"))?;
    *rest = after;
    Ok(value)
}

/// The contents of a [`Slice`]. The stamps of an old batch depend on its commit, which only the commit's record tells.
#[derive(Debug)]
pub struct Decoded {
    changes: Changes,
    version: u32,
}

impl Decoded {
    /// What the batch changes if it was ordered into `commit`.
    pub fn in_commit(mut self, commit: Commit) -> Changes {
        if self.version == UNSTAMPED_VERSION {
            self.changes.puts.iter_mut().for_each(|put| put.stamp = PutStamp::before(commit));
        }
        self.changes
    }
}

#[cfg(test)]
mod tests;
