//! Documents that are windows of real court opinions, with vectors that follow their words.

mod folder;
mod queries;

use std::{cmp::Reverse, io, ops::Range, path::Path};

use rand::{Rng, seq::SliceRandom};

use self::folder::{Chunk, DIMENSIONS, Folder};
use crate::{
    CorpusShape, Version,
    random::{Random, Stream, add_scaled, normalize, vary},
};

/// One opinion in this many is kept out of the documents, for searches to be made from.
const HELD_OUT: u32 = 50;
/// This share of the documents are exact copies of one of a few windows, as boilerplate is.
const COPIES: f64 = 0.01;
const COPIED_WINDOWS: u64 = 200;

pub(crate) struct Opinions {
    shape: CorpusShape,
    folder: Folder,
}

impl Opinions {
    pub fn open(shape: CorpusShape, folder: &Path) -> io::Result<Self> {
        if shape.dense_dims.max(shape.token_dims) > DIMENSIONS {
            return Err(io::Error::other(format!(
                "real text's vectors have at most {DIMENSIONS} dimensions"
            )));
        }
        Ok(Self { shape, folder: Folder::open(folder)? })
    }

    pub fn length(&self) -> u64 {
        self.folder.length() as u64
    }

    pub fn text(&self, version: Version) -> String {
        self.spell(&self.chunks(version))
    }

    pub fn case(&self, version: Version) -> u32 {
        self.window(version).0
    }

    pub fn vector(&self, version: Version) -> Vec<f32> {
        self.dense_vector(&self.chunks(version), self.shape.era(version))
    }

    pub fn tokens(&self, version: Version) -> Vec<f32> {
        let chunks = self.chunks(version);
        self.token_vectors(self.shape.token_count(chunks.len()), chunks)
    }

    /// The opinion that a document is from, and its places in the text.
    fn window(&self, version: Version) -> (u32, Range<usize>) {
        let version =
            if self.shape.is_near_duplicate(version.document) { Version::ORIGINAL } else { version };
        let mut random = self.shape.random(Stream::Window, version);
        if random.random_bool(COPIES) {
            random = Stream::Window.open(self.shape.seed, random.random_range(0..COPIED_WINDOWS), 0);
        }
        let length = self.shape.draw_length(&mut random);
        self.draw_window(&mut random, length, false)
    }

    /// Every place is as likely as any other. A window is shorter than `length` only if its opinion is.
    fn draw_window(&self, random: &mut Random, length: usize, held_out: bool) -> (u32, Range<usize>) {
        loop {
            let (case, places) = self.folder.opinion_at(random.random_range(0..self.folder.length()));
            if case.is_multiple_of(HELD_OUT) == held_out {
                let length = length.min(places.len());
                let start = random.random_range(places.start..=places.end - length);
                return (case, start..start + length);
            }
        }
    }

    fn chunks(&self, version: Version) -> Vec<Chunk> {
        let mut chunks: Vec<Chunk> = self.window(version).1.map(|place| self.folder.chunk(place)).collect();
        if self.shape.is_near_duplicate(version.document) {
            let any = |random: &mut Random| self.folder.chunk(random.random_range(0..self.folder.length()));
            vary(&mut self.shape.random(Stream::Words, version), &mut chunks, any);
        }
        chunks
    }

    fn spell(&self, chunks: &[Chunk]) -> String {
        let mut text = Vec::with_capacity(chunks.len() * 8);
        for &chunk in chunks {
            if !text.is_empty() {
                text.extend(if chunk.starts_paragraph() { &b"\n\n"[..] } else { b" " });
            }
            text.extend(self.folder.spelling(chunk));
        }
        String::from_utf8(text).expect("the script writes UTF-8")
    }

    /// Makes `vector`, which is zero, the direction of the weighted mean of the chunks' word pieces.
    fn embed(&self, chunks: &[Chunk], vector: &mut [f32]) {
        // The model drops some characters, and a chunk of only those still needs a direction.
        vector[0] = 1e-6;
        for (weight, values) in chunks.iter().flat_map(|&chunk| self.folder.embeddings(chunk)) {
            add_scaled(vector, weight, values);
        }
        normalize(vector);
    }

    /// Each era of a drift shuffles and mirrors the axes, which moves the same shape to a new region.
    fn dense_vector(&self, chunks: &[Chunk], era: Option<u64>) -> Vec<f32> {
        let mut vector = vec![0.0; self.shape.dense_dims];
        self.embed(chunks, &mut vector);
        if let Some(era) = era {
            let random = &mut Stream::Drift.open(self.shape.seed, era, 0);
            vector.shuffle(random);
            vector.iter_mut().filter(|_| random.random()).for_each(|value| *value = -*value);
        }
        vector
    }

    /// One vector for each of the `count` rarest words, which repeat if there are fewer.
    fn token_vectors(&self, count: usize, chunks: Vec<Chunk>) -> Vec<f32> {
        let mut words: Vec<_> = chunks.into_iter().map(|chunk| (self.folder.rank(chunk), chunk)).collect();
        words.sort_by_key(|&(rank, _)| Reverse(rank));
        words.dedup_by_key(|&mut (rank, _)| rank);
        let mut rows = vec![0.0; count * self.shape.token_dims];
        for (row, &(_, chunk)) in rows.chunks_exact_mut(self.shape.token_dims).zip(words.iter().cycle()) {
            self.embed(&[chunk], row);
        }
        rows
    }
}
