//! Joins segments word by word, without reading any text.
//!
//! Every input is sorted by length and so is the result, so an input's rows keep their order, and a word's new
//! list is a merge of sorted runs. Memory is some 20 bytes a row, the longest list, and 23 bytes a word.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    io,
};

use tidemark_segment::{Origin, SectionWriter};

use super::{
    Column, FIELDS, KeywordSegment, LENGTHS, Lengths, TEXTS,
    dictionary::{DictionaryWriter, Entry},
};
use crate::encoding::U40;

/// The new row of an old one that is left behind.
const DROPPED: u32 = u32::MAX;

/// A posting on its way to the new list.
struct Moved {
    row: u32,
    tf: u32,
    /// The place of its input, and where its positions are in that.
    input: u16,
    positions_at: U40,
}

pub(super) fn merge(
    inputs: &[(&KeywordSegment, &[u32])],
    out: &mut SectionWriter<'_>,
) -> io::Result<Vec<Origin>> {
    assert!(inputs.len() <= 1 << 16, "an input's place fits 16 bits");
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
    merge_words(inputs, &new_rows, DictionaryWriter::new(&lengths, out)?)?;
    Ok(origins)
}

fn merge_words<'a>(
    inputs: &[(&'a KeywordSegment, &[u32])],
    new_rows: &[Vec<u32>],
    mut writer: DictionaryWriter<'_, '_>,
) -> io::Result<()> {
    let mut unread: Vec<_> =
        inputs.iter().map(|(segment, _)| segment.dictionary.starting_with(b"").peekable()).collect();
    let head = |entry: &Entry<'a>, input: usize| Reverse((entry.sort_key(), input));
    let mut heads: BinaryHeap<_> = unread
        .iter_mut()
        .enumerate()
        .filter_map(|(input, entries)| Some(head(entries.peek()?, input)))
        .collect();
    let sections: Vec<_> = inputs.iter().map(|(segment, _)| segment.dictionary.section().unnoted()).collect();
    let mut moved = Vec::new();
    while let Some(&Reverse((key, first))) = heads.peek() {
        let word = unread[first].peek().expect("a head is an unread entry").word;
        while let Some(mut least) = heads.peek_mut().filter(|least| least.0.0 == key) {
            let input = least.0.1;
            let list = inputs[input].0.postings(unread[input].next().expect("a head is an unread entry"));
            let (new_rows, mut before) = (&new_rows[input], 0);
            list.for_each(|posting, old_row| {
                let (row, tf) = (new_rows[old_row as usize], list.tf(posting));
                if row != DROPPED {
                    moved.push(Moved {
                        row,
                        tf,
                        input: input as u16,
                        positions_at: U40::new(list.position_offset(before)),
                    });
                }
                before += tf as usize;
            });
            list.note_positions(before);
            match unread[input].peek() {
                Some(entry) => *least = head(entry, input),
                None => drop(PeekMut::pop(least)),
            }
        }
        // The standard stable sort finds the sorted runs and merges them.
        moved.sort_by_key(|posting| posting.row);
        for Moved { row, tf, input, positions_at } in moved.drain(..) {
            let positions = &sections[usize::from(input)][positions_at.get()..];
            writer.push(row, tf, |width, out| append(out, positions, width * tf as usize))?;
        }
        writer.end_word(word)?;
    }
    writer.finish()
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
