//! A filing as it travels from the gateway: a version, the length of its fields, the fields, and its packed text.
//!
//! English is packed as the [codes of its words](coded). Any text that those don't suit is one zstd frame.
//! A short text's frame uses a fixed dictionary, and says so in its header. That brings its entropy tables along,
//! and making those was most of the cost of packing or unpacking it.
//!
//! The gateway packs a text once for all replicas. They store it as it is, and merges copy it.

pub(crate) mod code_book;
mod coded;

use std::{cell::RefCell, ops::RangeInclusive};

use bytes::Bytes;
use tidemark_core::{Digest, Formats, limits::MAX_TEXT_BYTES};
use tidemark_segment::Damaged;

pub(crate) use self::coded::Coded;
use zstd::{
    bulk::Compressor,
    zstd_safe::{DCtx, DDict},
};

/// In these versions, the number also precedes the frame, and is stored with it. No zstd frame begins with any of them.
const LABELLED: RangeInclusive<u8> = 2..=6;
pub(crate) const MALFORMED: Damaged = Damaged::Malformed("keyword content");
/// Part of the stored format, so it may never change. benchmarks/text_dictionary.py says what it was made from.
const DICTIONARY: &[u8] = include_bytes!("legal.dictionary");
/// A longer text pays for tables of its own, which suit any language.
const SHORT_TEXT_BYTES: usize = 4 << 10;
/// A text also goes without the dictionary if over one byte in this many is rare. Opinions have about one in a hundred.
const RARE_ONE_IN: usize = 12;
/// A longer text may repeat itself enough for zstd to beat the codes by far.
const SURELY_CODED_BYTES: usize = 2 << 10;

thread_local! {
    /// Without the dictionary, and with it.
    static COMPRESSORS: RefCell<[Compressor<'static>; 2]> =
        RefCell::new([&[], DICTIONARY].map(|it| Compressor::with_dictionary(1, it).expect("it is sound")));
    static UNPACKER: RefCell<Unpacker> = RefCell::new(Unpacker::new());
}

/// Unpacks a short text into the bytes just after a copy of the dictionary. zstd then takes the two for one text, and
/// copies each match inline. From a dictionary that lies elsewhere, each is a call that takes several times as long.
struct Unpacker {
    context: DCtx<'static>,
    /// Refers to the start of `bytes`, and is dropped before them.
    dictionary: DDict<'static>,
    bytes: Vec<u8>,
}

impl Unpacker {
    /// zstd is quickest with some room past the text.
    const ROOM_BYTES: usize = SHORT_TEXT_BYTES + 64;

    fn new() -> Self {
        let bytes = [DICTIONARY, &[0; Self::ROOM_BYTES]].concat();
        // SAFETY: this part of `bytes` is never written, the vector never grows, and `dictionary` is dropped before it.
        let copy = unsafe { std::slice::from_raw_parts(bytes.as_ptr(), DICTIONARY.len()) };
        Self { context: DCtx::create(), dictionary: DDict::create_by_reference(copy), bytes }
    }

    fn unpack(&mut self, frame: &[u8], size: usize) -> Option<Vec<u8>> {
        if zstd::zstd_safe::get_dict_id_from_frame(frame).is_none() {
            let mut text = Vec::with_capacity(size);
            return self.context.decompress(&mut text, frame).ok().map(|_| text);
        }
        // SAFETY: the room is the rest of `bytes`, which nothing else refers to.
        let room = unsafe {
            std::slice::from_raw_parts_mut(self.bytes.as_mut_ptr().add(DICTIONARY.len()), Self::ROOM_BYTES)
        };
        let size = self.context.decompress_using_ddict(room, frame, &self.dictionary).ok()?;
        Some(room[..size].to_vec())
    }
}

/// Makes the content of a put. `fields_json` is kept as it is.
pub fn encode(text: &str, fields_json: &str) -> Bytes {
    assemble(&pack(text), fields_json.as_bytes())
}

/// Codes spare each replica splitting the text twice, so they may be a little larger than the frame.
fn pack(text: &str) -> Vec<u8> {
    // zstd leaves a little under half of a short English text, and about two fifths of a long one.
    let is_surely_less = |codes: &[u8]| match text.len() {
        ..=SURELY_CODED_BYTES => 2 * codes.len() <= text.len(),
        _ => 5 * codes.len() <= 2 * text.len() && Coded::open(codes).is_some_and(|it| !it.repeats_itself()),
    };
    match coded::pack(text) {
        Some(codes) if is_surely_less(&codes) => codes,
        codes => {
            let frame = compress(text);
            codes.filter(|codes| codes.len() <= frame.len() + frame.len() / 12).unwrap_or(frame)
        }
    }
}

fn compress(text: &str) -> Vec<u8> {
    let frame = COMPRESSORS
        .with_borrow_mut(|zstd| zstd[usize::from(suits_dictionary(text))].compress(text.as_bytes()));
    frame.expect("any text compresses")
}

/// The content of a put whose text is packed already.
pub(crate) fn assemble(frame: &[u8], fields_json: &[u8]) -> Bytes {
    let fields_length = (fields_json.len() as u32).to_le_bytes();
    [&[Formats::in_force().text][..], &fields_length, fields_json, frame].concat().into()
}

/// zstd takes the dictionary's tables for a short text however badly they fit, and they give long codes to the bytes that
/// English seldom has. A text in another script would hardly shrink.
fn suits_dictionary(text: &str) -> bool {
    let is_rare =
        |&byte: &u8| b"jkqxz".iter().fold(!byte.is_ascii(), |is_rare, &rare| is_rare | (byte == rare));
    // Counts that fit a byte are added many at a time.
    let count = |part: &[u8]| usize::from(part.iter().map(|byte| u8::from(is_rare(byte))).sum::<u8>());
    let rare = || text.as_bytes().chunks(128).map(count).sum::<usize>();
    text.len() <= SHORT_TEXT_BYTES && rare() * RARE_ONE_IN <= text.len()
}

/// The fields that [`encode`] was given.
pub fn fields_of(content: &[u8]) -> Result<&str, Damaged> {
    split(content).map(|(fields, _)| fields)
}

/// The same text with other fields. It is not unpacked.
pub fn with_fields(content: &[u8], fields_json: &str) -> Result<Bytes, Damaged> {
    let ((_, frame), length) = (split(content)?, (fields_json.len() as u32).to_le_bytes());
    Ok([&content[..1], &length, fields_json.as_bytes(), frame].concat().into())
}

/// The text that [`encode`] was given.
pub fn text_of(content: &[u8]) -> Result<String, Damaged> {
    decompress(split(content)?.1)
}

/// The [`Digest`] of the text and fields that [`encode`] was given.
pub fn digest_of(content: &[u8]) -> Result<Digest, Damaged> {
    Ok(Digest::of(&text_of(content)?, fields_of(content)?))
}

/// Whether two contents have the same text and fields. Their bytes also depend on the level and the program that packed them.
pub fn is_same(one: &[u8], other: &[u8]) -> bool {
    has_same_text(one, other, |fields, other_fields| fields == other_fields)
}

/// Whether they have the same text, and other fields.
pub fn is_patch(one: &[u8], other: &[u8]) -> bool {
    has_same_text(one, other, |fields, other_fields| fields != other_fields)
}

fn has_same_text(one: &[u8], other: &[u8], fields_suit: fn(&str, &str) -> bool) -> bool {
    let (Ok((fields, frame)), Ok((other_fields, other_frame))) = (split(one), split(other)) else {
        return false;
    };
    fields_suit(fields, other_fields)
        && (frame == other_frame || decompress(frame) == decompress(other_frame))
}

/// The fields and the compressed text.
pub(crate) fn split(content: &[u8]) -> Result<(&str, &[u8]), Damaged> {
    let (&[version, length @ ..], rest) = content.split_first_chunk::<5>().ok_or(MALFORMED)?;
    if version > Formats::READABLE.text {
        return Err(Damaged::Newer(version.into()));
    }
    let (fields, frame) = rest.split_at_checked(u32::from_le_bytes(length) as usize).ok_or(MALFORMED)?;
    Ok((str::from_utf8(fields).map_err(|_| MALFORMED)?, frame))
}

/// The frame of a compressed text.
pub(crate) fn frame_of(stored: &[u8]) -> &[u8] {
    match stored {
        [label, frame @ ..] if LABELLED.contains(label) => frame,
        frame => frame,
    }
}

/// The size of a put's fields and unpacked text, which is what indexing it costs. Zero if the content is malformed.
pub fn text_bytes(content: &[u8]) -> usize {
    split(content).and_then(|(fields, stored)| Ok(fields.len() + unpacked_bytes(stored)?)).unwrap_or(0)
}

pub(crate) fn unpacked_bytes(stored: &[u8]) -> Result<usize, Damaged> {
    if let Some(coded) = Coded::open(frame_of(stored)) {
        return Ok(coded.text_bytes);
    }
    let size = zstd::zstd_safe::get_frame_content_size(frame_of(stored)).ok().flatten();
    size.filter(|&size| size <= MAX_TEXT_BYTES as u64).map(|size| size as usize).ok_or(MALFORMED)
}

/// Starts loading a packed text, or the start of a long one.
pub(crate) fn prefetch(stored: &[u8]) {
    (0..stored.len().min(1024) + 63).step_by(64).for_each(|at| crate::encoding::prefetch(stored, at));
}

/// A text, from the bytes that are stored for it.
pub fn decompress(stored: &[u8]) -> Result<String, Damaged> {
    if let Some(coded) = Coded::open(frame_of(stored)) {
        return coded.text().ok_or(MALFORMED);
    }
    let frame = frame_of(stored);
    let size = unpacked_bytes(frame)?;
    let text = UNPACKER.with_borrow_mut(|unpacker| unpacker.unpack(frame, size));
    text.and_then(|text| String::from_utf8(text).ok()).ok_or(MALFORMED)
}

#[cfg(test)]
mod tests;
