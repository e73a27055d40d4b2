//! A filing as it travels from the gateway: a version, its fields and its words, each after its length, and its
//! text as one zstd frame. Version 1 has no words.
//!
//! The gateway compresses and splits the text, once for all replicas. They store the frame as it is and merges
//! copy it.

use std::cell::RefCell;

use bytes::Bytes;
use tidemark_core::limits::MAX_TEXT_BYTES;
use tidemark_segment::Damaged;
use tidemark_text::{Boundary, Words};
use zstd::bulk::{Compressor, Decompressor};

use crate::encoding::{Reader, push_varint};

const BOUNDARIES: [Boundary; 3] = [Boundary::None, Boundary::Sentence, Boundary::Paragraph];
const VERSION: u8 = 2;
const MALFORMED: Damaged = Damaged::Malformed("keyword content");

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(1).expect("level 1 exists"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Makes the content of a put. `fields_json` is kept as it is.
pub fn encode(text: &str, fields_json: &str) -> Bytes {
    let frame =
        COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(text.as_bytes())).expect("any text compresses");
    let fields_length = (fields_json.len() as u32).to_le_bytes();
    let (mut reader, mut words) = (Words::new(text), Vec::with_capacity(text.len() + 1));
    while let Some((word, boundary)) = reader.next_with_boundary() {
        push_varint(&mut words, word.text.len() << 2 | boundary as usize);
        words.extend_from_slice(word.text.as_bytes());
    }
    let words_length = (words.len() as u32).to_le_bytes();
    [&[VERSION][..], &fields_length, fields_json.as_bytes(), &words_length, &words, &frame].concat().into()
}

/// The fields that [`encode`] was given.
pub fn fields_of(content: &[u8]) -> Result<&str, Damaged> {
    split(content).map(|parts| parts.fields)
}

pub(crate) struct Parts<'a> {
    pub fields: &'a str,
    pub words: Option<&'a [u8]>,
    pub frame: &'a [u8],
}

pub(crate) fn split(content: &[u8]) -> Result<Parts<'_>, Damaged> {
    let (&version, mut rest) = content.split_first().ok_or(MALFORMED)?;
    if version > VERSION {
        return Err(Damaged::Newer(version.into()));
    }
    let mut part = || {
        let (&length, after) = rest.split_first_chunk().ok_or(MALFORMED)?;
        rest = after;
        rest.split_off(..u32::from_le_bytes(length) as usize).ok_or(MALFORMED)
    };
    let fields = str::from_utf8(part()?).map_err(|_| MALFORMED)?;
    let words = (version > 1).then(part).transpose()?;
    match zstd::zstd_safe::find_frame_compressed_size(rest) {
        Ok(size) if size == rest.len() => Ok(Parts { fields, words, frame: rest }),
        _ => Err(MALFORMED),
    }
}

/// Each word as the bytes from its start on and its length, with what ends before it.
pub(crate) fn shipped_words(words: &[u8]) -> impl Iterator<Item = (&[u8], usize, Boundary)> {
    let mut reader = Reader(words);
    std::iter::from_fn(move || {
        let head = (!reader.0.is_empty()).then(|| reader.varint())?;
        let from_start = reader.0;
        reader.array::<u8>(head >> 2);
        Some((from_start, head >> 2, BOUNDARIES[head & 3]))
    })
}

pub(crate) fn decompress(frame: &[u8]) -> Result<String, Damaged> {
    let size = zstd::zstd_safe::get_frame_content_size(frame).ok().flatten();
    let size = size.filter(|&size| size <= MAX_TEXT_BYTES as u64).ok_or(MALFORMED)?;
    let text = DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(frame, size as usize));
    text.ok().and_then(|text| String::from_utf8(text).ok()).ok_or(MALFORMED)
}
