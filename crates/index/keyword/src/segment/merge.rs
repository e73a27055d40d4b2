//! Joins segments word by word, without reading any text.
//!
//! Every input is sorted by length and so is the result, so an input's rows keep their order, and a word's new
//! list is a merge of sorted runs. Memory is some 20 bytes a row, the longest list, and 23 bytes a word.

use std::io;

use tidemark_segment::{Origin, SectionWriter};

use super::{
    Column, FIELDS, KeywordSegment, LENGTHS, Lengths, TEXTS,
    dictionary::{DictionaryWriter, Entry, Spelling},
    moving::Moving,
};
use crate::wide::wide;

pub(super) fn merge(
    inputs: &[(&KeywordSegment, &[u32])],
    out: &mut SectionWriter<'_>,
) -> io::Result<Vec<Origin>> {
    let source = |origin: &Origin| inputs[origin.segment as usize].0;
    let mut origins: Vec<Origin> = (0..)
        .zip(inputs)
        .flat_map(|(segment, (_, rows))| rows.iter().map(move |&row| Origin { segment, row }))
        .collect();
    origins.sort_by_key(|origin| source(origin).length(origin.row));
    let lengths = Lengths::from_sorted(origins.iter().map(|origin| source(origin).length(origin.row)));
    out.section(LENGTHS, lengths.stored())?;
    Column::write(FIELDS, origins.iter().map(|origin| source(origin).fields.get(origin.row)), out)?;
    Column::write(TEXTS, origins.iter().map(|origin| source(origin).texts.get(origin.row)), out)?;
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
    let mut heads = Heads::new(inputs.iter().map(|segment| segment.dictionary.starting_with(b"")));
    let (mut moving, mut least) = (Moving::new(inputs, origins), vec![0; inputs.len() + 1]);
    while let Some((word, holders)) = heads.least(&mut least) {
        for &input in holders {
            moving.add_list(input, heads.take(input));
        }
        if moving.end_word(word, holders.len()) {
            moving.write(&mut writer)?;
        }
    }
    moving.write(&mut writer)?;
    writer.finish()
}

/// Each input's next entry. Inputs are few, so looking at them all is quicker than keeping a heap.
struct Heads<'a, I> {
    unread: Vec<I>,
    entries: Vec<Option<Entry<'a>>>,
    /// [`Entry::start`], or `u64::MAX` at an input's end. No UTF-8 starts so.
    starts: Vec<u64>,
}

impl<'a, I: Iterator<Item = Entry<'a>>> Heads<'a, I> {
    fn new(inputs: impl Iterator<Item = I>) -> Self {
        let mut unread: Vec<I> = inputs.collect();
        let entries: Vec<_> = unread.iter_mut().map(Iterator::next).collect();
        Self { unread, starts: entries.iter().map(Self::start).collect(), entries }
    }

    fn start(entry: &Option<Entry<'_>>) -> u64 {
        entry.as_ref().map_or(u64::MAX, Entry::start)
    }

    /// The least word, and the inputs that have it. `room` has a place for each input and one more.
    #[inline(always)]
    fn least<'r>(&self, room: &'r mut [usize]) -> Option<(Spelling<'a>, &'r [usize])> {
        let least = self.starts.iter().copied().min().filter(|&least| least != u64::MAX)?;
        let mut count = 0;
        for (input, &start) in self.starts.iter().enumerate() {
            room[count] = input;
            count += usize::from(start == least);
        }
        let word = |input: usize| self.entries[input].expect("it has a start").word;
        // Only words that fill their start can differ after it.
        if least as u8 != 0 && count > 1 {
            room[..count].sort_unstable_by_key(|&input| word(input));
            count = room[..count].partition_point(|&input| word(input) == word(room[0]));
        }
        Some((self.entries[room[0]]?.spelling(), &room[..count]))
    }

    #[inline(always)]
    fn take(&mut self, input: usize) -> Entry<'a> {
        let taken = std::mem::replace(&mut self.entries[input], self.unread[input].next());
        self.starts[input] = Self::start(&self.entries[input]);
        taken.expect("it had a start")
    }
}
