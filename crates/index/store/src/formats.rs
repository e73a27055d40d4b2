//! The segment format of each index.

use std::{
    io,
    num::NonZeroU64,
    ops::Range,
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use tidemark_core::{Index, TextHash};
use tidemark_fields::FieldsSegment;
use tidemark_keyword::KeywordSegment;
use tidemark_requests::Content;
use tidemark_segment::{Damaged, Format, Origin, SectionWriter, Sections};
use tidemark_vector::{DenseSegment, TokenSegment};

use crate::{
    segment::{Keyed, Keys},
    view::WithheldRows,
};

pub trait IndexFormat: Keyed {
    const INDEX: Index;
    /// While nobody searches, a row is merged only into a segment this many times the size of its own.
    const GROWTH: u64;
    /// The same for the files of a large store.
    const LARGE_GROWTH: u64 = Self::GROWTH;
    /// Sections of which a search reads only a few scattered rows. They are the first to be left out of memory.
    const COLD_SECTIONS: &[&str];
    /// Sections that ordinary searches never read.
    const IDLE_SECTIONS: &[&str] = &["s.vcols", "s.vers", "s.revs", "s.ids", "s.id.at", "s.idends"];
    /// Merging this many bytes takes as long as one more segment adds to a search.
    const VISIT_BYTES: u64;

    /// The row as a client reads it.
    fn read(&self, row: u32) -> Content;

    /// The content of a put that would make this row again.
    fn encode(&self, row: u32) -> Bytes;

    /// Whether a client would read the same of two puts' contents.
    fn is_same(one: &[u8], other: &[u8]) -> bool;

    /// Whether two puts' contents differ in their fields, and in nothing else.
    fn is_patch(_one: &[u8], _other: &[u8]) -> bool {
        false
    }
}

/// Postings and field columns, in one row order.
pub struct KeywordFormat {
    pub text: KeywordSegment,
    pub fields: FieldsSegment,
    /// The size of `fields`, which rows share in proportion to their values.
    fields_bytes: usize,
    pub withheld: WithheldRows,
    /// By row, those that walled callers have needed, or 0.
    text_hashes: OnceLock<Box<[AtomicU64]>>,
}

/// Building takes up to 40 times the size of the texts and fields, if all their words or names differ. Merging takes
/// little more than its result. So more than this is built in parts.
pub(crate) const PART_BYTES: usize = 16 << 20;

impl KeywordFormat {
    pub fn text_hash(&self, row: u32) -> TextHash {
        let all = self.text_hashes.get_or_init(|| (0..self.text.rows()).map(|_| AtomicU64::new(0)).collect());
        let known = &all[row as usize];
        NonZeroU64::new(known.load(Relaxed)).map(TextHash).unwrap_or_else(|| {
            let hash = tidemark_segment::checked_apart(|| TextHash::of(&self.text.text(row)));
            known.store(hash.0.get(), Relaxed);
            hash
        })
    }

    fn build_whole(contents: &[Bytes], out: &mut SectionWriter<'_>) -> io::Result<Vec<u32>> {
        let order = KeywordSegment::build(contents, out)?;
        let fields = order.iter().map(|&place| tidemark_keyword::fields_of(&contents[place as usize]));
        FieldsSegment::build(fields.collect::<Result<Vec<_>, _>>().map_err(io::Error::other)?, out)?;
        Ok(order)
    }

    fn build_in_parts(
        contents: &[Bytes],
        part_bytes: usize,
        out: &mut SectionWriter<'_>,
    ) -> io::Result<Vec<u32>> {
        let ranges = cut(contents.iter().map(|content| tidemark_keyword::text_bytes(content)), part_bytes);
        if ranges.len() <= 1 {
            return Self::build_whole(contents, out);
        }
        let mut parts = Vec::new();
        for range in &ranges {
            let mut bytes = Vec::new();
            let mut part = SectionWriter::new(&mut bytes);
            let order = Self::build_whole(&contents[range.clone()], &mut part)?;
            part.finish()?;
            let opened = Sections::open(bytes.into_boxed_slice().into()).and_then(|it| Self::open(&it));
            parts.push((opened.map_err(io::Error::other)?, Vec::from_iter(0..order.len() as u32), order));
        }
        let origins =
            Self::merge(&Vec::from_iter(parts.iter().map(|(part, rows, _)| (part, &rows[..]))), out)?;
        let place = |Origin { segment, row }| {
            let (_, _, order) = &parts[segment as usize];
            ranges[segment as usize].start as u32 + order[row as usize]
        };
        Ok(origins.into_iter().map(place).collect())
    }
}

/// Runs of puts that each have at most `part_bytes`, or only one put.
pub(crate) fn cut(sizes: impl Iterator<Item = usize>, part_bytes: usize) -> Vec<Range<usize>> {
    let (mut parts, mut bytes) = (Vec::<Range<usize>>::new(), 0);
    for (place, size) in sizes.enumerate() {
        match parts.last_mut() {
            Some(part) if bytes + size <= part_bytes => (part.end, bytes) = (place + 1, bytes + size),
            _ => {
                parts.push(place..place + 1);
                bytes = size;
            }
        }
    }
    parts
}

impl Format for KeywordFormat {
    fn build(contents: &[Bytes], out: &mut SectionWriter<'_>) -> io::Result<Vec<u32>> {
        Self::build_in_parts(contents, PART_BYTES, out)
    }

    fn merge(inputs: &[(&Self, &[u32])], out: &mut SectionWriter<'_>) -> io::Result<Vec<Origin>> {
        let texts: Vec<_> = inputs.iter().map(|(input, rows)| (&input.text, *rows)).collect();
        let fields: Vec<_> = inputs.iter().map(|(input, _)| &input.fields).collect();
        let origins = KeywordSegment::merge_by_keys(&texts, || FieldsSegment::sort_keys(&fields), out)?;
        FieldsSegment::merge(&fields, &origins, out)?;
        Ok(origins)
    }

    fn open(sections: &Sections) -> Result<Self, Damaged> {
        let (text, fields) = (KeywordSegment::open(sections)?, FieldsSegment::open(sections)?);
        let fields_bytes = fields.sizes().map(|(name, bytes)| name.len() + bytes).sum();
        Ok(Self {
            text,
            fields,
            fields_bytes,
            withheld: WithheldRows::default(),
            text_hashes: OnceLock::new(),
        })
    }

    fn row_bytes(&self, row: u32) -> u64 {
        self.text.row_bytes(row) + (self.fields_bytes as f64 * self.text.share_of_fields(row)) as u64
    }
}

impl Keyed for KeywordFormat {
    /// Sorted pages, groups and samples go through them.
    const KEYS: Keys = Keys::Whole;
}

impl IndexFormat for KeywordFormat {
    const INDEX: Index = Index::Keyword;
    const COLD_SECTIONS: &[&str] = &["k.texts", "k.fields", "s.keys", "s.vcols", "s.vers", "s.ids"];
    const IDLE_SECTIONS: &[&str] = &["s.vcols", "s.vers", "s.revs"];
    const GROWTH: u64 = 7;
    /// The sum of searching and merging is least near this: see `journal/merging-by-demand.md`.
    const VISIT_BYTES: u64 = 8000;

    fn read(&self, row: u32) -> Content {
        Content::Keyword { text: self.text.text(row), fields: self.text.fields(row) }
    }

    fn encode(&self, row: u32) -> Bytes {
        tidemark_keyword::encode(&self.text.text(row), &self.text.fields(row))
    }

    fn is_same(one: &[u8], other: &[u8]) -> bool {
        tidemark_keyword::is_same(one, other)
    }

    fn is_patch(one: &[u8], other: &[u8]) -> bool {
        tidemark_keyword::is_patch(one, other)
    }
}

impl Keyed for DenseSegment {
    /// For moves between codebooks, and the ties of a zero vector.
    const KEYS: Keys = Keys::Marks;
}

impl IndexFormat for DenseSegment {
    const INDEX: Index = Index::Dense;
    const COLD_SECTIONS: &[&str] =
        &["s.keys", "s.marks", "s.vcols", "s.vers", "s.ids", "s.id.at", "s.idends"];
    /// Rows are small, and each segment adds to the cost of every probe.
    const GROWTH: u64 = 3;
    const VISIT_BYTES: u64 = 1000;

    fn read(&self, row: u32) -> Content {
        Content::Vectors(self.vector(row))
    }

    fn is_same(one: &[u8], other: &[u8]) -> bool {
        tidemark_vector::is_same_dense(one, other)
    }

    fn encode(&self, row: u32) -> Bytes {
        self.content(row)
    }
}

impl Keyed for TokenSegment {
    const KEYS: Keys = Keys::Nothing;
}

impl IndexFormat for TokenSegment {
    const INDEX: Index = Index::Token;
    const COLD_SECTIONS: &[&str] = &["t.data", "s.keys", "s.vcols", "s.vers", "s.ids", "s.id.at", "s.idends"];
    /// Rows are only looked up, which takes no longer with more segments.
    const GROWTH: u64 = 8;
    /// It spares each row one or two rewritings, for twice as many files: see `journal/bytes-of-a-write.md`.
    const LARGE_GROWTH: u64 = 32;
    const VISIT_BYTES: u64 = 0;

    fn read(&self, row: u32) -> Content {
        Content::Vectors(self.vectors(row))
    }

    fn is_same(one: &[u8], other: &[u8]) -> bool {
        tidemark_vector::is_same_tokens(one, other)
    }

    fn encode(&self, row: u32) -> Bytes {
        self.content(row)
    }
}

#[cfg(test)]
mod tests {

    use super::*;

    #[test]
    fn rows_with_large_fields_account_for_their_segment() {
        let fields = |row: usize| format!(r#"{{"summary":"{row} {}"}}"#, "so ordered ".repeat(10 * row));
        let contents = Vec::from_iter((0..100).map(|row| tidemark_keyword::encode("lien", &fields(row))));
        let mut file = Vec::new();
        let mut out = SectionWriter::new(&mut file);
        KeywordFormat::build(&contents, &mut out).unwrap();
        out.finish().unwrap();
        let bytes = file.len() as u64;
        let segment = KeywordFormat::open(&Sections::open(file.into()).unwrap()).unwrap();
        let accounted: u64 = (0..100).map(|row| segment.row_bytes(row)).sum();
        assert!((bytes * 95 / 100..=bytes).contains(&accounted), "{accounted} of {bytes}");
    }

    #[test]
    fn a_segment_is_the_same_whether_it_is_built_whole_or_in_parts() {
        let content = |row: usize| {
            let fields = format!(r#"{{"all": {}, "own{row}": ["a", "{row}"]}}"#, row % 3);
            tidemark_keyword::encode(&format!("w{row} {}", "lien ".repeat(row * 7 % 10)), &fields)
        };
        let contents = Vec::from_iter((0..100).map(content));
        assert!(cut(contents.iter().map(|content| tidemark_keyword::text_bytes(content)), 500).len() > 5);
        let [whole, in_parts] = [usize::MAX, 500].map(|part_bytes| {
            let mut file = Vec::new();
            let mut out = SectionWriter::new(&mut file);
            let order = KeywordFormat::build_in_parts(&contents, part_bytes, &mut out).unwrap();
            out.finish().unwrap();
            (order, file)
        });
        assert_eq!(whole.0, in_parts.0);
        assert!(whole.1 == in_parts.1);
    }
}
