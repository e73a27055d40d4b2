//! Joins segments word by word, without reading any text.
//!
//! Every input is sorted by length and so is the result, so an input's rows keep their order, and a word's new
//! list is a merge of sorted runs. Memory is some 20 bytes a row, the longest list, and 23 bytes a word.

use std::io;

use tidemark_segment::{Origin, SectionWriter};

use super::{
    Column, FIELDS, KeywordSegment, LENGTHS, Lengths, TEXTS,
    dictionary::{DictionaryWriter, Entry},
    ranks::Ranks,
};
use crate::{encoding::prefetch, postings::NewList};

/// How far ahead each input's positions are prefetched. There are too many streams for the processor to follow them itself.
const AHEAD_BYTES: usize = 128;
/// The new row of an old one that is left behind.
const DROPPED: u32 = u32::MAX;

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
    let mut new_rows: Vec<_> =
        inputs.iter().map(|(segment, _)| vec![DROPPED; segment.rows() as usize]).collect();
    for (row, origin) in (0..).zip(&origins) {
        new_rows[origin.segment as usize][origin.row as usize] = row;
    }

    let lengths = Lengths::from_sorted(origins.iter().map(|origin| source(origin).length(origin.row)));
    out.section(LENGTHS, lengths.stored())?;
    Column::write(FIELDS, origins.iter().map(|origin| source(origin).fields.get(origin.row)), out)?;
    Column::write(TEXTS, origins.iter().map(|origin| source(origin).texts.get(origin.row)), out)?;
    merge_words(inputs, &new_rows, &lengths, out)?;
    Ok(origins)
}

fn merge_words(
    inputs: &[(&KeywordSegment, &[u32])],
    new_rows: &[Vec<u32>],
    lengths: &Lengths,
    out: &mut SectionWriter<'_>,
) -> io::Result<()> {
    let mut writer = DictionaryWriter::new(lengths, out)?;
    let mut heads = Heads::new(inputs.iter().map(|(segment, _)| segment.dictionary.starting_with(b"")));
    let (mut gathered, mut sorted, mut ranks) =
        (Moved::default(), Moved::default(), Ranks::new(lengths.rows()));
    let mut least = vec![0; inputs.len() + 1];
    while let Some((word, holders)) = heads.least(&mut least) {
        gathered.count = 0;
        for &input in holders {
            gathered.add(inputs[input].0, heads.take(input), &new_rows[input]);
        }
        let moved = if holders.len() == 1 { &gathered } else { sorted.fill_in_order(&gathered, &mut ranks) };
        let list = NewList { rows: &moved.rows[..moved.count], tfs: &moved.tfs[..moved.count] };
        let positions = writer.positions();
        for ((&row, &tf), stored) in list.rows.iter().zip(list.tfs).zip(&moved.positions) {
            append(positions, stored, lengths.position_width(row) * tf as usize);
        }
        writer.end_word(word, list)?;
    }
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
    fn least<'r>(&self, room: &'r mut [usize]) -> Option<(&'a [u8], &'r [usize])> {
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
        Some((word(room[0]), &room[..count]))
    }

    #[inline(always)]
    fn take(&mut self, input: usize) -> Entry<'a> {
        let taken = std::mem::replace(&mut self.entries[input], self.unread[input].next());
        self.starts[input] = Self::start(&self.entries[input]);
        taken.expect("it had a start")
    }
}

/// One word's postings on their way to the new list: the first `count` of each array.
#[derive(Default)]
struct Moved<'a> {
    count: usize,
    rows: Vec<u32>,
    tfs: Vec<u32>,
    /// From each posting's positions to the end of their section.
    positions: Vec<&'a [u8]>,
}

impl<'a> Moved<'a> {
    #[inline(always)]
    fn make_room(&mut self, postings: usize) {
        if postings > self.rows.len() {
            self.rows.resize(postings, 0);
            self.tfs.resize(postings, 0);
            self.positions.resize(postings, &[]);
        }
    }

    /// Adds the postings of an input's rows that are kept.
    #[inline(always)]
    fn add(&mut self, input: &'a KeywordSegment, entry: Entry<'a>, new_rows: &[u32]) {
        let list = input.postings(entry);
        let added = self.count..self.count + list.count();
        self.make_room(added.end);
        let (rows, tfs) = (&mut self.rows[added.clone()], &mut self.tfs[added.clone()]);
        let positions = &mut self.positions[added];
        let mut stored = &input.dictionary.section().unnoted()[list.position_offset(0)..];
        prefetch(stored, AHEAD_BYTES);
        list.for_each(
            #[inline(always)]
            |posting, old_row| {
                let tf = list.tf(posting);
                (rows[posting], tfs[posting], positions[posting]) = (new_rows[old_row as usize], tf, stored);
                stored = &stored[tf as usize * input.lengths.position_width(old_row)..];
            },
        );
        // In a pass of its own, so that no look-up of a new row waits for the one before.
        let (mut kept, mut occurrences) = (0, 0);
        for posting in 0..rows.len() {
            let (row, tf) = (rows[posting], tfs[posting]);
            (rows[kept], tfs[kept], positions[kept]) = (row, tf, positions[posting]);
            kept += usize::from(row != DROPPED);
            occurrences += tf as usize;
        }
        self.count += kept;
        list.note_positions(occurrences);
    }

    #[inline(always)]
    fn fill_in_order(&mut self, from: &Self, ranks: &mut Ranks) -> &Self {
        self.count = from.count;
        self.make_room(from.count);
        ranks.each(
            &from.rows[..from.count],
            #[inline(always)]
            |place, rank| {
                (self.rows[rank], self.tfs[rank]) = (from.rows[place], from.tfs[place]);
                self.positions[rank] = from.positions[place];
            },
        );
        self
    }
}

/// Appends the first `length` bytes. Nearly always they are few, and a copy of a fixed size is far quicker.
#[inline(always)]
fn append(out: &mut Vec<u8>, bytes: &[u8], length: usize) {
    match bytes.first_chunk::<16>() {
        Some(chunk) if length <= chunk.len() => {
            out.extend_from_slice(chunk);
            out.truncate(out.len() - chunk.len() + length);
        }
        _ => out.extend_from_slice(&bytes[..length]),
    }
}
