//! Joins segments word by word, without reading any text.
//!
//! Memory is some 30 bytes a row, the longest list, and 23 bytes a word.

use std::io;

use tidemark_segment::{Origin, SectionWriter, Strings};

use super::{
    KeywordSegment, Lengths, StoredFields, TEXTS,
    dictionary::{DictionaryWriter, Entries, Entry, Spelling},
    moving::Moving,
    order::{self, LEAST_TILED_ROWS, SortKeys},
};
use crate::{encoding::ones, wide::wide};

/// The inputs whose next words are compared in one SIMD step.
const LANES: usize = 8;

pub(super) fn merge(
    inputs: &[(&KeywordSegment, &[u32])],
    keys: impl FnOnce() -> Option<SortKeys>,
    out: &mut SectionWriter<'_>,
) -> io::Result<Vec<Origin>> {
    let source = |origin: &Origin| inputs[origin.segment as usize].0;
    let mut origins: Vec<Origin> = (0..)
        .zip(inputs)
        .flat_map(|(segment, (_, rows))| rows.iter().map(move |&row| Origin { segment, row }))
        .collect();
    let length = |origin: &Origin| source(origin).length(origin.row);
    origins.sort_by_key(length);
    if origins.len() >= LEAST_TILED_ROWS
        && let Some(keys) = keys()
    {
        let lengths = Vec::from_iter(origins.iter().map(length));
        order::tile(&mut origins, &lengths, &keys);
    }
    let lengths = Lengths::write(&Vec::from_iter(origins.iter().map(length)), out)?;
    let fields = Vec::from_iter(inputs.iter().map(|&(input, rows)| (&input.fields, rows)));
    StoredFields::merge(&fields, &origins, out)?;
    Strings::merge(TEXTS, &origins, |origin| &source(origin).texts, out)?;
    let segments = Vec::from_iter(inputs.iter().map(|input| input.0));
    wide(
        #[inline(always)]
        || merge_words(&segments, &origins, &lengths, out),
    )?;
    Ok(origins)
}

#[inline(always)]
fn merge_words(
    inputs: &[&KeywordSegment],
    origins: &[Origin],
    lengths: &Lengths,
    out: &mut SectionWriter<'_>,
) -> io::Result<()> {
    let mut writer = DictionaryWriter::new(lengths, out)?;
    let mut heads = Heads::new(inputs.iter().map(|segment| segment.dictionary.entries()));
    let (mut moving, mut least) = (Moving::new(inputs, origins), vec![0; inputs.len()]);
    while let Some(holders) = heads.least(&mut least) {
        let mut word = Spelling { padded: &[], length: 0 };
        for &input in holders {
            let entry = heads.take(input);
            word = entry.spelling();
            moving.add_list(input, entry);
        }
        if moving.end_word(word, holders.len()) {
            moving.write(&mut writer)?;
        }
    }
    moving.write(&mut writer)?;
    writer.finish()
}

/// Each input's next entry. Inputs are few, so looking at them all is quicker than keeping a heap.
struct Heads<'a> {
    unread: Vec<Entries<'a>>,
    /// [`Entry::start`], or `u64::MAX` at an input's end and past the last input. No UTF-8 starts so.
    starts: Vec<[u64; LANES]>,
}

impl<'a> Heads<'a> {
    fn new(inputs: impl Iterator<Item = Entries<'a>>) -> Self {
        let unread = Vec::from_iter(inputs);
        let mut heads = Self { starts: vec![[u64::MAX; LANES]; unread.len().div_ceil(LANES)], unread };
        (0..heads.unread.len()).for_each(|input| heads.look_ahead(input));
        heads
    }

    #[inline(always)]
    fn look_ahead(&mut self, input: usize) {
        self.starts.as_flattened_mut()[input] =
            self.unread[input].peek().map_or(u64::MAX, |next| next.start());
    }

    /// The inputs that have the least word. `room` has a place for each input.
    #[inline(always)]
    fn least<'r>(&self, room: &'r mut [usize]) -> Option<&'r [usize]> {
        let mut least = [u64::MAX; LANES];
        for starts in &self.starts {
            least = std::array::from_fn(|lane| least[lane].min(starts[lane]));
        }
        let (least, mut count) = (least.into_iter().min().filter(|&least| least != u64::MAX)?, 0);
        for (first, some) in (0..).step_by(64).zip(self.starts.chunks(64 / LANES)) {
            let mut having = 0;
            for starts in some.iter().rev() {
                having = having << LANES
                    | (0..LANES).fold(0, |bits, lane| bits | u64::from(starts[lane] == least) << lane);
            }
            for input in ones(having) {
                room[count] = first + input as usize;
                count += 1;
            }
        }
        // Only words that fill their start can differ after it.
        if (least as u8 != 0) & (count > 1) {
            let word = |input: usize| self.unread[input].peek().expect("it has a start").word;
            room[..count].sort_unstable_by_key(|&input| word(input));
            count = room[..count].partition_point(|&input| word(input) == word(room[0]));
        }
        Some(&room[..count])
    }

    #[inline(always)]
    fn take(&mut self, input: usize) -> Entry<'a> {
        let taken = self.unread[input].next().expect("it had a start");
        self.look_ahead(input);
        taken
    }
}
