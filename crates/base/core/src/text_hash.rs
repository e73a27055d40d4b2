//! Names the text that vectors were made of, so that a wall can tell whether they belong to a text that passes it.
//!
//! From level 8 on, a vector put's content may begin with a mark and the hash. So logs, backups and handovers carry it unread.

use std::num::NonZeroU64;

use bytes::Bytes;
use sha2::{Digest, Sha256};

/// No vectors begin so: it has more dimensions than a token row can, and is no dense row's cell. Part of the stored format.
const MARK: &[u8; 8] = b"\xff\xff\xfftext\xff";

/// The first eight bytes of the text's SHA-256. Writers are trusted, so it need only tell one revision's drafts apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TextHash(pub NonZeroU64);

impl TextHash {
    pub fn of(text: &str) -> Self {
        Self::of_number(u64::from_be_bytes(*Sha256::digest(text).first_chunk().expect("a hash has 32 bytes")))
    }

    fn of_number(number: u64) -> Self {
        Self(NonZeroU64::new(number).unwrap_or(NonZeroU64::MIN))
    }

    /// A text's whole SHA-256, as the API takes it.
    pub fn hex_of(text: &str) -> String {
        Sha256::digest(text).iter().map(|byte| format!("{byte:02x}")).collect()
    }

    /// Nothing, unless it is 64 hexadecimal digits.
    pub fn from_hex(hex: &str) -> Option<Self> {
        let is_sound = hex.len() == 64 && hex.bytes().all(|digit| digit.is_ascii_hexdigit());
        is_sound.then(|| u64::from_str_radix(&hex[..16], 16).ok().map(Self::of_number))?
    }

    /// The content of a put of these vectors.
    pub fn join(hash: Option<Self>, vectors: Bytes) -> Bytes {
        match hash {
            Some(Self(hash)) => [&MARK[..], &hash.get().to_le_bytes(), &vectors].concat().into(),
            None => vectors,
        }
    }

    /// The reverse of [`Self::join`].
    pub fn split(content: &Bytes) -> (Option<Self>, Bytes) {
        match content.strip_prefix(MARK).and_then(<[u8]>::split_first_chunk) {
            Some((&hash, vectors)) => {
                (Some(Self::of_number(u64::from_le_bytes(hash))), content.slice_ref(vectors))
            }
            None => (None, content.clone()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_the_start_of_the_standard_hash() {
        let hex = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";
        assert_eq!(TextHash::hex_of("abc"), hex);
        assert_eq!(TextHash::from_hex(&hex.to_uppercase()), Some(TextHash::of("abc")));
        assert_eq!([&hex[1..], &hex.replace('b', "+")].map(TextHash::from_hex), [None; 2]);
    }
}
