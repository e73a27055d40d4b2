//! Gives a root's document frequency from those of its words, which the tally knows at every recent commit.
//!
//! Their sum counts a row once for each of the words that it has. So a segment keeps, for the roots that are in use,
//! the rows that it counts too often. Those are a tenth of the postings, and only they need a test for visibility.

use std::{cmp::Reverse, sync::Arc};

use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use parking_lot::Mutex;
use tidemark_segment::{Stopped, verify_reads};
use tidemark_text::Term;

use crate::{KeywordSegment, Stop, bound::repeated_rows, word_key::WordKey};

/// The memory that a segment's overlaps may take for each word of its texts: some 12 bytes a short row.
const WORDS_A_BYTE: usize = 8;
/// A root may take one part in this many of that, or these few bytes. A wider one is counted from its postings.
const WIDEST_SHARE: usize = 16;
const NARROW_BYTES: usize = 4096;
/// What keeping an overlap takes beside its contents.
const ENTRY_BYTES: usize = 128;

/// One root in one segment.
pub(super) struct Overlap {
    pub words: Box<[WordKey]>,
    /// Each row once for each of its words but the first.
    repeated: Box<[u32]>,
}

impl Overlap {
    pub fn excess_in(&self, visible: &FixedBitSet) -> u64 {
        self.repeated.iter().map(|&row| u64::from(visible.contains(row as usize))).sum()
    }

    fn new(
        segment: &KeywordSegment,
        root: &Term,
        most_bytes: usize,
        stop: Stop<'_>,
    ) -> Result<Option<Self>, Stopped> {
        let words = segment.dictionary.of_root(root.text.as_bytes()).map(|entry| WordKey::of(entry.word));
        let words = Box::from_iter(words.take(most_bytes / size_of::<WordKey>() + 1));
        let Some(room) = most_bytes.checked_sub(size_of_val(&*words)) else { return Ok(None) };
        let repeated = match words.len() {
            0 | 1 => Some(Vec::new()),
            _ => repeated_rows(segment, root, room / size_of::<u32>(), stop)?,
        };
        Ok(repeated.map(|repeated| Self { words, repeated: repeated.into() }))
    }
}

struct Kept {
    /// Nothing, if the root is too wide.
    overlap: Option<Arc<Overlap>>,
    uses: u32,
}

impl Kept {
    fn bytes(&self) -> usize {
        ENTRY_BYTES
            + self.overlap.as_ref().map_or(0, |it| size_of_val(&*it.words) + size_of_val(&*it.repeated))
    }
}

/// A segment's overlaps by root, and their bytes.
#[derive(Default)]
pub(crate) struct Overlaps(Mutex<(HashMap<WordKey, Kept>, usize)>);

/// Nothing, if the root is too wide.
pub(super) fn overlap(
    segment: &KeywordSegment,
    root: &Term,
    stop: Stop<'_>,
) -> Result<Option<Arc<Overlap>>, Stopped> {
    let (key, room) = (WordKey::of(root.text.as_bytes()), segment.lengths.total() as usize / WORDS_A_BYTE);
    if let Some(kept) = segment.overlaps.0.lock().0.get_mut(&key) {
        kept.uses = kept.uses.saturating_add(1);
        return Ok(kept.overlap.clone());
    }
    stop()?;
    let overlap = Overlap::new(segment, root, NARROW_BYTES.max(room / WIDEST_SHARE), stop)?.map(Arc::new);
    verify_reads();
    let (all, bytes) = &mut *segment.overlaps.0.lock();
    let kept = Kept { overlap: overlap.clone(), uses: 1 };
    *bytes += kept.bytes();
    *bytes -= all.insert(key, kept).map_or(0, |made_meanwhile| made_meanwhile.bytes());
    if *bytes > room {
        *bytes = keep_most_used(all, room - room / 4);
    }
    Ok(overlap)
}

/// Returns the bytes that are left. Uses count for half from then on, so that a root which has gone out of use goes.
fn keep_most_used(all: &mut HashMap<WordKey, Kept>, room: usize) -> usize {
    let (mut ranked, mut bytes) = (Vec::from_iter(all.drain()), 0);
    ranked.sort_unstable_by_key(|(_, kept)| (Reverse(kept.uses), kept.bytes()));
    for (key, kept) in ranked {
        if bytes + kept.bytes() <= room {
            bytes += kept.bytes();
            all.insert(key, Kept { uses: kept.uses / 2, ..kept });
        }
    }
    bytes
}
