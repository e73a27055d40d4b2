//! Takes postings from a merge's inputs to its result, many words at a time.
//!
//! Finding a posting's new row misses the cache, and most lists are too short for their misses to overlap. So the
//! lists of many words are first laid end to end, and all their rows are looked up in one plain loop.

use std::io;

use tidemark_segment::Origin;

use super::{
    KeywordSegment,
    dictionary::{DictionaryWriter, Entry, Spelling},
    fates::{Fate, Fates},
    ranks::Ranks,
};
use crate::{
    encoding::{append, prefetch},
    postings::{BLOCK, NewList, NewShort, SHORT_POSITION_BYTES, SHORT_POSTINGS, Short},
    wide::wide,
};

/// Words are written once they have this many postings, which still fit the first-level cache.
const BATCH_POSTINGS: usize = 1024;
/// Nearly every posting's positions are this short, and a copy of a fixed size is far quicker than any other.
const SHORT_BYTES: usize = 32;
/// A batch whose postings average more bytes of positions than this is copied straight from the inputs. Gathering
/// would gain nothing there, and would hold the positions of a word that fills long texts twice.
const MOST_GATHERED_BYTES: usize = 64;

/// One input's list of one word.
struct List {
    input: usize,
    positions_at: usize,
    /// Where its postings start and end among the batch's.
    start: usize,
    end: usize,
}

struct Word<'a> {
    spelling: Spelling<'a>,
    end: usize,
    /// It has one list, whose postings are in order already.
    is_sorted: bool,
}

pub(super) struct Moving<'a> {
    inputs: &'a [&'a KeywordSegment],
    fates: Fates,
    ranks: Ranks,

    words: Vec<Word<'a>>,
    lists: Vec<List>,
    /// The batch's postings are the first `count` of these arrays.
    count: usize,
    /// The inputs' rows, until they are looked up; then fates.
    rows: Vec<u32>,
    tfs: Vec<u32>,
    /// Where each one's bytes start in `positions`, and then where the last one's end.
    starts: Vec<usize>,
    /// Empty if the batch's are too long to gather.
    positions: Vec<u8>,

    /// One word's postings that are kept, in their new order: their places among the word's, their rows and tfs.
    order: Vec<u32>,
    new_rows: Vec<u32>,
    new_tfs: Vec<u32>,
}

impl<'a> Moving<'a> {
    pub fn new(inputs: &'a [&'a KeywordSegment], origins: &[Origin]) -> Self {
        let fates = Fates::new(inputs, origins);
        let (words, lists, count, rows, tfs, starts, positions) = Default::default();
        let (order, new_rows, new_tfs) = Default::default();
        let ranks = Ranks::new(origins.len() as u32);
        Self {
            inputs,
            fates,
            ranks,
            words,
            lists,
            count,
            rows,
            tfs,
            starts,
            positions,
            order,
            new_rows,
            new_tfs,
        }
    }

    /// Adds an input's list of the word that [`Self::end_word`] will name.
    #[inline(always)]
    pub fn add_list(&mut self, input: usize, entry: Entry<'a>) {
        let Some(short) = Short::read(entry.record) else { return self.add_long_list(input, entry) };
        let (section, first_row) = (self.inputs[input].dictionary.section(), self.fates.first_rows[input]);
        section.note(short.postings());
        let start = self.add_room(input, short.count, short.positions_at(section));
        let tfs: &[u8; SHORT_POSTINGS] = short.tfs().first_chunk().expect("the section is padded");
        let rows = short.rows().map(|row| row.get().wrapping_add(first_row));
        self.rows[start..][..SHORT_POSTINGS].copy_from_slice(&rows);
        self.tfs[start..][..SHORT_POSTINGS].copy_from_slice(&tfs.map(u32::from));
    }

    #[inline(never)]
    fn add_long_list(&mut self, input: usize, entry: Entry<'a>) {
        wide(
            #[inline(always)]
            || {
                let (segment, first_row) = (self.inputs[input], self.fates.first_rows[input]);
                let list = segment.postings(entry);
                let positions_at = list.position_offset(0);
                // There are too many streams of positions for the processor to follow them itself.
                (0..3).for_each(|line| {
                    prefetch(segment.dictionary.section().unnoted(), positions_at + 64 * line)
                });
                let start = self.add_room(input, list.count(), positions_at);
                list.unpack_all(first_row, &mut self.rows[start..], &mut self.tfs[start..]);
            },
        )
    }

    /// Returns where the list's postings go. The arrays have room past them.
    #[inline(always)]
    fn add_room(&mut self, input: usize, postings: usize, positions_at: usize) -> usize {
        let (start, end) = (self.count, self.count + postings);
        if end + BLOCK > self.rows.len() {
            self.grow(end + BLOCK);
        }
        self.count = end;
        self.lists.push(List { input, positions_at, start, end });
        start
    }

    #[cold]
    fn grow(&mut self, postings: usize) {
        let Self { rows, tfs, order, new_rows, new_tfs, .. } = self;
        [rows, tfs, order, new_rows, new_tfs].into_iter().for_each(|array| array.resize(postings, 0));
        self.starts.resize(postings + 1, 0);
    }

    /// Returns whether it is time to [write](Self::write).
    #[inline(always)]
    pub fn end_word(&mut self, spelling: Spelling<'a>, lists: usize) -> bool {
        self.words.push(Word { spelling, end: self.count, is_sorted: lists == 1 && self.fates.keep_order });
        self.count >= BATCH_POSTINGS
    }

    #[inline(never)]
    pub fn write(&mut self, writer: &mut DictionaryWriter<'_, '_>) -> io::Result<()> {
        wide(
            #[inline(always)]
            || self.write_batch(writer),
        )
    }

    #[inline(always)]
    fn write_batch(&mut self, writer: &mut DictionaryWriter<'_, '_>) -> io::Result<()> {
        if self.count == 0 {
            return Ok(());
        }
        self.fates.look_up(&mut self.rows[..self.count]);
        self.gather_positions();
        let (mut words, mut start) = (std::mem::take(&mut self.words), 0);
        let mut short = NewShort::EMPTY;
        for word in words.drain(..) {
            let start = std::mem::replace(&mut start, word.end);
            let is_short = (word.end - start <= SHORT_POSTINGS)
                & (self.starts[word.end] - self.starts[start] <= SHORT_POSITION_BYTES);
            if is_short && !self.positions.is_empty() {
                self.write_short_word(start, &word, &mut short, writer)?;
            } else {
                self.write_long_word(start, &word, writer)?;
            }
        }
        (self.words, self.count) = (words, 0);
        self.lists.clear();
        Ok(())
    }

    #[inline(always)]
    fn gather_positions(&mut self) {
        let (postings, mut end) = (self.rows[..self.count].iter().zip(&self.tfs), 0);
        for ((&fate, &tf), next_start) in postings.zip(&mut self.starts[1..]) {
            end += Fate(fate).position_bytes(tf);
            *next_start = end;
        }
        self.positions.clear();
        let gathers = end <= self.count * MOST_GATHERED_BYTES;
        for &List { input, positions_at, start, end } in &self.lists {
            let (section, length) =
                (self.inputs[input].dictionary.section(), self.starts[end] - self.starts[start]);
            let stored = &section.unnoted()[positions_at..];
            section.note(&stored[..length]);
            if gathers {
                append::<SHORT_POSITION_BYTES>(&mut self.positions, stored, length);
            }
        }
        if gathers {
            self.positions.extend_from_slice(&[0; SHORT_POSITION_BYTES]);
        }
    }

    #[inline(always)]
    fn write_short_word(
        &self,
        start: usize,
        word: &Word<'_>,
        short: &mut NewShort,
        writer: &mut DictionaryWriter<'_, '_>,
    ) -> io::Result<()> {
        let window: &[u32; SHORT_POSTINGS] = self.rows[start..].first_chunk().expect("there is room");
        let own = (word.end - start) as u32;
        let fates: [u32; SHORT_POSTINGS] =
            std::array::from_fn(|at| if (at as u32) < own { window[at] } else { u32::MAX });
        let count_below =
            |fate: u32| fates.iter().map(|&other| u32::from(other < fate)).sum::<u32>() as usize;
        short.count = count_below(Fate::new(Fate::DROPPED, 1).0);
        if short.count == 0 {
            return Ok(());
        }
        // Dropped rows all go after the others.
        let mut order = [0; SHORT_POSTINGS];
        for (at, &fate) in (0_u8..).zip(&window[..own as usize]) {
            order[count_below(fate) % SHORT_POSTINGS] = at;
        }
        let (mut end, mut sizes) = (0, 0);
        for (rank, &at) in order[..short.count].iter().enumerate() {
            let place = start + usize::from(at);
            let (fate, tf) = (Fate(self.rows[place]), self.tfs[place]);
            (short.rows[rank], short.tfs[rank]) = (fate.row().into(), tf as u8);
            short.positions[end..][..SHORT_POSITION_BYTES]
                .copy_from_slice(&self.positions[self.starts[place]..][..SHORT_POSITION_BYTES]);
            end += fate.position_bytes(tf);
            sizes += NewShort::size(fate.position_bytes(tf), fate.width_log());
        }
        short.sizes = sizes;
        writer.add_short(word.spelling, short)
    }

    #[inline(always)]
    fn write_long_word(
        &mut self,
        start: usize,
        word: &Word<'_>,
        writer: &mut DictionaryWriter<'_, '_>,
    ) -> io::Result<()> {
        let postings = start..word.end;
        let (fates, tfs, starts) =
            (&self.rows[postings.clone()], &self.tfs[postings], &self.starts[start..=word.end]);
        let (new_rows, order, mut count) = (&mut self.new_rows[..fates.len()], &mut self.order[..], 0);
        if word.is_sorted {
            for (place, &fate) in (0..).zip(fates) {
                order[count] = place;
                count += usize::from(Fate(fate).row() != Fate::DROPPED);
            }
        } else {
            new_rows.iter_mut().zip(fates).for_each(|(row, &fate)| *row = Fate(fate).row());
            count = self.ranks.sort(new_rows, order);
        }

        let positions = writer.positions();
        let (new_rows, new_tfs, mut end) =
            (&mut new_rows[..count], &mut self.new_tfs[..count], positions.len());
        positions.resize(end + starts[fates.len()] - starts[0] + SHORT_BYTES, 0);
        let (from, to) = (&self.positions[..], &mut positions[..]);
        for ((&place, row), tf) in order.iter().zip(&mut *new_rows).zip(&mut *new_tfs) {
            let (fate, at) = (Fate(fates[place as usize]), starts[place as usize]);
            (*row, *tf) = (fate.row(), tfs[place as usize]);
            let length = fate.position_bytes(*tf);
            if from.is_empty() {
                let list = &self.lists[self.lists.partition_point(|list| list.end <= start + place as usize)];
                let stored = &self.inputs[list.input].dictionary.section().unnoted()[list.positions_at..];
                to[end..][..length].copy_from_slice(&stored[at - self.starts[list.start]..][..length]);
            } else {
                // As two arms of one `if`, these would be compiled into a single call of `memcpy`.
                to[end..][..SHORT_BYTES].copy_from_slice(&from[at..][..SHORT_BYTES]);
                if length > SHORT_BYTES {
                    to[end..][..length].copy_from_slice(&from[at..][..length]);
                }
            }
            end += length;
        }
        positions.truncate(end);
        writer.end_word(word.spelling, NewList { rows: new_rows, tfs: new_tfs })
    }
}
