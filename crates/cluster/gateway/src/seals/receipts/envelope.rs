//! How a receipt's contents become text that only the cluster can read.
//!
//! A receipt is `tmr1_` and, in URL-safe base64, a nonce, the contents and a checksum. The contents are
//! compressed, padded, and encrypted with AES-256-GCM-SIV, whose tag is what refuses an altered receipt. The
//! checksum only tells a damaged receipt from another cluster's. People keep receipts for years, so every later
//! version must open this format.

use std::io::{Read, Write};

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use tidemark_api::ApiError;
use tidemark_wire::receipts::ReceiptKey;

const PREFIX: &str = "tmr1_";
const MAX_RECEIPT_BYTES: usize = 1 << 20;
/// Bounds the memory that opening takes, however well an answer compresses.
const MAX_CONTENTS_BYTES: usize = 16 << 20;
/// Lengths are multiples of this, so that a length does not confirm a guess at the contents.
const PADDING_BYTES: usize = 256;
const COMPRESSION_LEVEL: i32 = 3;

fn cipher(key: &ReceiptKey) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, &key.secret).expect("a secret has 32 bytes"))
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

fn too_large() -> ApiError {
    ApiError::too_large(format!(
        "this answer does not fit a receipt, which holds {MAX_RECEIPT_BYTES} bytes, or {MAX_CONTENTS_BYTES} before \
         compression; lower `limit`, and ask for a receipt with each page, or check a draft in parts"
    ))
}

/// A receipt whose contents are compressed but for their last few bytes. What is left to do is quick.
pub struct Unfinished {
    encoder: zstd::Encoder<'static, Vec<u8>>,
    end_bytes: usize,
}

impl Unfinished {
    pub fn new(start: &[u8], end_bytes: usize) -> Result<Self, ApiError> {
        if start.len() + end_bytes > MAX_CONTENTS_BYTES {
            return Err(too_large());
        }
        let encoder = zstd::Encoder::new(Vec::new(), COMPRESSION_LEVEL).and_then(|mut encoder| {
            // An encoder that knows the size takes only the memory that it needs.
            encoder.set_pledged_src_size(Some((start.len() + end_bytes) as u64))?;
            encoder.write_all(start)?;
            encoder.flush()?;
            Ok(encoder)
        });
        Ok(Self { encoder: encoder.expect("compressing in memory works"), end_bytes })
    }

    /// `end` is filled up with spaces to the length that was left for it.
    pub fn close(mut self, end: &str, key: &ReceiptKey, nonce: [u8; NONCE_LEN]) -> Result<String, ApiError> {
        let written = self.encoder.write_all(format!("{end:0$}", self.end_bytes).as_bytes());
        let mut body = written.and_then(|()| self.encoder.finish()).expect("the end fits its room");
        body.resize(body.len().next_multiple_of(PADDING_BYTES), 0);
        cipher(key)
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(PREFIX), &mut body)
            .expect("the body is within the cipher's limit");
        let mut bytes = [&nonce[..], &body].concat();
        bytes.extend(checksum(&bytes));
        let receipt = format!("{PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes));
        if receipt.len() > MAX_RECEIPT_BYTES { Err(too_large()) } else { Ok(receipt) }
    }
}

/// A receipt that has arrived whole, and may be any cluster's.
pub struct Envelope {
    nonce: [u8; NONCE_LEN],
    body: Vec<u8>,
}

impl Envelope {
    /// White space is ignored, since mail and word processors break long lines.
    pub fn parse(receipt: &str) -> Result<Self, ApiError> {
        let parse = || {
            let joined: String = receipt.split_whitespace().collect();
            let bytes = URL_SAFE_NO_PAD.decode(joined.strip_prefix(PREFIX)?).ok()?;
            let (rest, sum) = bytes.split_last_chunk()?;
            let (&nonce, body) = rest.split_first_chunk()?;
            (*sum == checksum(rest)).then(|| Self { nonce, body: body.into() })
        };
        parse().ok_or_else(|| {
            ApiError::invalid(
                "this receipt is damaged: it has been cut short or changed. Copy it again, whole",
            )
        })
    }

    /// The contents, if `key` closed this receipt and it has not been changed.
    pub fn open(&self, key: &ReceiptKey) -> Option<Vec<u8>> {
        let (mut body, nonce) = (self.body.clone(), Nonce::assume_unique_for_key(self.nonce));
        let padded: &[u8] = cipher(key).open_in_place(nonce, Aad::from(PREFIX), &mut body).ok()?;
        let frame = zstd::Decoder::with_buffer(padded).ok()?.single_frame();
        let mut contents = Vec::new();
        frame.take(MAX_CONTENTS_BYTES as u64).read_to_end(&mut contents).ok()?;
        Some(contents)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tidemark_api::ErrorCode;

    use super::*;

    fn key(byte: u8) -> ReceiptKey {
        ReceiptKey::new([byte; 32])
    }

    fn close(contents: &[u8], key: &ReceiptKey, nonce: [u8; NONCE_LEN]) -> Result<String, ApiError> {
        Unfinished::new(contents, 0)?.close("", key, nonce)
    }

    fn open(receipt: &str, key: &ReceiptKey) -> Option<Vec<u8>> {
        Envelope::parse(receipt).ok()?.open(key)
    }

    #[test]
    fn only_its_key_opens_a_receipt_and_a_mended_checksum_hides_no_change() {
        let receipt = close(b"Harlow", &key(1), [7; _]).unwrap();
        assert_eq!(
            open(&format!(" {}\r\n{}\n", &receipt[..70], &receipt[70..]), &key(1)).unwrap(),
            b"Harlow"
        );
        assert_eq!(open(&receipt, &key(2)), None);
        let mut changed = Envelope::parse(&receipt).unwrap();
        changed.body[200] ^= 1;
        assert_eq!(changed.open(&key(1)), None);
    }

    #[test]
    fn an_answer_that_does_not_fit_is_refused() {
        let mut noise = vec![0; MAX_RECEIPT_BYTES];
        blake3::Hasher::new().finalize_xof().fill(&mut noise);
        for contents in [&noise, &vec![0; MAX_CONTENTS_BYTES + 1]] {
            assert_eq!(close(contents, &key(1), [7; _]).unwrap_err().code, ErrorCode::TooLarge);
        }
        let fitting = &noise[..MAX_RECEIPT_BYTES * 7 / 10];
        assert_eq!(open(&close(fitting, &key(1), [7; _]).unwrap(), &key(1)).unwrap(), fitting);
    }

    proptest! {
        #[test]
        fn a_changed_or_cut_receipt_is_damaged(at in any::<prop::sample::Index>(), text in "[!-~]{0,3}") {
            let receipt = close(b"Harlow", &key(1), [7; _]).unwrap();
            let (mut changed, at) = (receipt.clone(), at.index(receipt.len()));
            changed.replace_range(at..=at, &text);
            prop_assert_eq!(Envelope::parse(&changed).is_ok(), changed == receipt);
            prop_assert!(Envelope::parse(&receipt[..at]).is_err());
        }
    }
}
