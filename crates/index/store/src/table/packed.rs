//! Unsigned integers of six or seven bytes, which keep versions and tombstones small.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use tidemark_core::{Commit, Revision, Timestamp};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

macro_rules! packed {
    ($(#[$comment:meta])* $name:ident, $bytes:literal, $value:ident) => {
        $(#[$comment])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        #[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
        #[repr(transparent)]
        pub struct $name([u8; $bytes]);

        impl $name {
            #[inline]
            pub fn checked(value: u64) -> Option<Self> {
                (value < 1 << (8 * $bytes)).then(|| $value(value as _).into())
            }

            #[inline]
            pub fn get(self) -> $value {
                let mut wide = [0; 8];
                wide[..$bytes].copy_from_slice(&self.0);
                $value(u64::from_le_bytes(wide) as _)
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                (self.get().0 as u64).serialize(to)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                Self::checked(u64::deserialize(from)?).ok_or_else(|| D::Error::custom("it is out of range"))
            }
        }

        impl From<$value> for $name {
            fn from(value: $value) -> Self {
                assert!((0..1 << (8 * $bytes)).contains(&value.0), "{value:?} is out of range");
                Self(*value.0.to_le_bytes().first_chunk().expect("at most eight bytes"))
            }
        }
    };
}

packed! {
    /// Lasts 8,900 years at a commit every millisecond.
    PackedCommit, 6, Commit
}
packed! {
    /// Reaches the year 10,889.
    PackedTime, 6, Timestamp
}
packed! {
    /// The API allows 53 bits.
    PackedRevision, 7, Revision
}
