//! Filings whose content nothing else shares, and a search of a disk for any trace of them.

use anyhow::{Result, ensure};
use bytes::Bytes;
use tidemark_api::Op;
use tidemark_core::{Index, Revision, SlotRange};
use tidemark_env::disk::DiskImage;
use tidemark_keyword::KeywordSegment;
use tidemark_segment::{Format, SectionWriter, Sections};
use tidemark_vector::{DenseSegment, TokenSegment};
use tidemark_wire::{Address, batch::Layout};

use crate::{Cluster, DIMENSIONS, filings};

/// Two random vectors are never this close, and a vector's stored forms are closer.
const SAME_DIRECTION: f32 = 0.9999;

/// The first revision of a filing.
#[derive(Clone, Copy, Debug)]
pub struct Secret(pub u64);

/// What a file holds, once it has been decoded.
#[derive(Default)]
struct Decoded {
    texts: Vec<String>,
    vectors: Vec<Vec<f32>>,
}

impl Secret {
    pub fn id(self) -> String {
        filings::id(self.0)
    }

    pub fn word(self) -> String {
        format!("informant{}x", self.0)
    }

    pub(crate) fn field_value(self) -> String {
        format!("address {} of the witness", self.0)
    }

    pub fn put(self, index: Index) -> Op {
        if index != Index::Keyword {
            return filings::put(index, self.0, 1);
        }
        let fields = serde_json::from_str(&format!(r#"{{"home": "{}"}}"#, self.field_value()));
        let text = format!("word1 word2 the name of the minor is {} ", self.word()).repeat(20);
        Op::put_text(self.id(), Revision(1), text, Some(fields.expect("it is an object")))
    }

    /// Each trace on a disk, as a path and what was found there.
    pub fn traces(self, disk: &DiskImage) -> Vec<String> {
        let (vector, mut traces) = (filings::vector_of(self.0, 1), Vec::new());
        let is_like = |other: &[f32]| cosine(&vector, other) > SAME_DIRECTION;
        for (path, bytes) in disk {
            let decoded = decode(path, bytes);
            let has = |needle: String| bytes.windows(needle.len()).any(|window| window == needle.as_bytes());
            let as_bytes = |window: &[u8]| {
                is_like(&std::array::from_fn::<_, DIMENSIONS, _>(|at| f32::from(window[at] as i8)))
            };
            let found = [
                // Dictionaries and fields are stored as they are.
                ("a word", has(self.word())),
                ("a field", has(self.field_value())),
                ("the text", decoded.texts.iter().any(|text| text.contains(&self.word()))),
                ("a vector", decoded.vectors.iter().any(|other| is_like(other))),
                // As in a centroid, or in a file that is only partly written.
                ("a vector's bytes", bytes.windows(DIMENSIONS).any(as_bytes)),
            ];
            traces
                .extend(found.iter().filter(|(_, found)| *found).map(|(kind, _)| format!("{path}: {kind}")));
        }
        traces
    }

    /// Fails if any machine that is not retired has a trace.
    pub fn ensure_gone(self, cluster: &Cluster) -> Result<()> {
        cluster.all().iter().try_for_each(|node| self.ensure_gone_from(cluster, node))
    }

    pub(crate) fn ensure_gone_from(self, cluster: &Cluster, node: &Address) -> Result<()> {
        let traces = self.traces(&cluster.bed.disk(node).snapshot());
        ensure!(traces.is_empty(), "{node} still has {}: {traces:?}", self.id());
        Ok(())
    }
}

fn cosine(a: &[f32], b: &[f32]) -> f32 {
    let dot = |a: &[f32], b: &[f32]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f32>();
    dot(a, b) / (dot(a, a) * dot(b, b)).sqrt()
}

/// Reads a file as a segment and as batches, wherever it lies.
fn decode(path: &str, bytes: &[u8]) -> Decoded {
    let (mut decoded, bytes) = (Decoded::default(), Bytes::copy_from_slice(bytes));
    if let Ok(sections) = Sections::open(bytes.clone()) {
        decoded.add_segment(&sections);
    }
    for start in (0..bytes.len()).filter(|&start| bytes[start..].starts_with(b"TMBA")) {
        let Ok(layout) = Layout::parse(&bytes[start..]) else { continue };
        let changes = layout.slice(&bytes.slice(start..), SlotRange::ALL).decode(layout.id, SlotRange::ALL);
        let puts = changes.expect("the batch is sound").in_commit(layout.expires).puts;
        let (contents, mut segment) = (Vec::from_iter(puts.into_iter().map(|put| put.content)), Vec::new());
        let mut out = SectionWriter::new(&mut segment);
        let built = match path.split('/').nth(1) {
            Some("keyword") => KeywordSegment::build(&contents, &mut out),
            Some("dense") => DenseSegment::build(&contents, &mut out),
            _ => TokenSegment::build(&contents, &mut out),
        };
        built.and_then(|_| out.finish()).expect("a gateway made the contents");
        decoded.add_segment(&Sections::open(segment.into()).expect("it was just written"));
    }
    decoded
}

impl Decoded {
    fn add_segment(&mut self, sections: &Sections) {
        if let Ok(segment) = KeywordSegment::open(sections) {
            self.texts.extend((0..segment.rows()).map(|row| segment.text(row)));
        } else if let Ok(segment) = DenseSegment::open(sections) {
            self.vectors.extend((0..segment.rows()).flat_map(|row| segment.vector(row).to_floats()));
        } else if let Ok(segment) = TokenSegment::open(sections) {
            self.vectors.extend((0..segment.rows()).flat_map(|row| segment.vectors(row).to_floats()));
        }
    }
}
