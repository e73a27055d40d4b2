//! The files that `benchmarks/opinions.py` makes. Its header describes them.

use std::{fs::File, io, ops::Range, path::Path};

use memmap2::Mmap;
use zerocopy::{FromBytes, Immutable, KnownLayout};

/// A word piece's row has its weight, then this many values.
pub(super) const DIMENSIONS: usize = 384;
const PARAGRAPH: u32 = 1 << 23;

/// A run of characters between spaces, with its punctuation, as it stands at one place in the text.
#[derive(Clone, Copy)]
pub(super) struct Chunk(u32);

impl Chunk {
    pub fn starts_paragraph(self) -> bool {
        self.0 & PARAGRAPH != 0
    }

    fn number(self) -> usize {
        (self.0 & !PARAGRAPH) as usize
    }
}

#[derive(Clone, Copy, Default, FromBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Entry {
    spelling_end: u32,
    pieces_end: u32,
    rank: u32,
}

/// Mapped, so that the processes of one run share them.
pub(super) struct Folder {
    text: Mmap,
    opinions: Mmap,
    spellings: Mmap,
    entries: Mmap,
    pieces: Mmap,
    embeddings: Mmap,
}

fn values<T: FromBytes + Immutable>(file: &Mmap) -> &[T] {
    <[T]>::ref_from_prefix(file).expect("a mapping is aligned").0
}

impl Folder {
    pub fn open(folder: &Path) -> io::Result<Self> {
        let map = |name: &str| {
            let path = folder.join(name);
            // SAFETY: nothing writes these files once the script has made them.
            File::open(&path).and_then(|file| unsafe { Mmap::map(&file) }).map_err(|error| {
                let advice = "make the folder with benchmarks/opinions.py";
                io::Error::new(error.kind(), format!("cannot read {}: {error}; {advice}", path.display()))
            })
        };
        let files = Self {
            text: map("text.u24")?,
            opinions: map("opinions.u32")?,
            spellings: map("chunks.utf8")?,
            entries: map("chunks.u32")?,
            pieces: map("pieces.u16")?,
            embeddings: map("embeddings.f32")?,
        };
        let last = values::<Entry>(&files.entries).last().copied().unwrap_or_default();
        let is_whole = values::<u32>(&files.opinions).last() == Some(&(files.length() as u32))
            && last.spelling_end as usize == files.spellings.len()
            && last.pieces_end as usize == values::<u16>(&files.pieces).len()
            && !files.embeddings.is_empty()
            && values::<f32>(&files.embeddings).len().is_multiple_of(1 + DIMENSIONS);
        let cut_short = || io::Error::other(format!("a file in {} is cut short", folder.display()));
        is_whole.then_some(files).ok_or_else(cut_short)
    }

    /// The number of chunks in all the opinions.
    pub fn length(&self) -> usize {
        self.text.len() / 3
    }

    /// The number of the opinion that a place is in, and all of its places.
    pub fn opinion_at(&self, place: usize) -> (u32, Range<usize>) {
        let ends = values::<u32>(&self.opinions);
        let number = ends.partition_point(|&end| end as usize <= place);
        (
            number as u32,
            number.checked_sub(1).map_or(0, |before| ends[before] as usize)..ends[number] as usize,
        )
    }

    pub fn chunk(&self, place: usize) -> Chunk {
        let [low, middle, high] = self.text.as_chunks().0[place];
        Chunk(u32::from_le_bytes([low, middle, high, 0]))
    }

    fn span(&self, chunk: Chunk, end: fn(&Entry) -> u32) -> Range<usize> {
        let entries = values::<Entry>(&self.entries);
        let start = chunk.number().checked_sub(1).map_or(0, |before| end(&entries[before]));
        start as usize..end(&entries[chunk.number()]) as usize
    }

    pub fn spelling(&self, chunk: Chunk) -> &[u8] {
        let Range { start, end } = self.span(chunk, |entry| entry.spelling_end);
        &self.spellings[start..end - 1]
    }

    /// Its word's place among all words, commonest first. Punctuation alone has rank 0.
    pub fn rank(&self, chunk: Chunk) -> u32 {
        values::<Entry>(&self.entries)[chunk.number()].rank
    }

    /// The weight and the values of each of its word pieces.
    pub fn embeddings(&self, chunk: Chunk) -> impl Iterator<Item = (f32, &[f32])> {
        let rows = values::<[f32; 1 + DIMENSIONS]>(&self.embeddings);
        let pieces = &values::<u16>(&self.pieces)[self.span(chunk, |entry| entry.pieces_end)];
        pieces.iter().map(|&piece| &rows[usize::from(piece)]).map(|row| (row[0], &row[1..]))
    }
}
