//! The values of token vectors, which stay as bytes for as long as nobody needs them all as floats.
//!
//! A batch of long filings has some tens of megabytes of floats. A gateway that makes one filing's at a time keeps
//! them in the processor's cache.

use std::{borrow::Cow, ops::Deref, sync::OnceLock};

use tidemark_core::wide::wide;

#[derive(Clone, Debug, Default)]
pub struct TokenValues {
    /// If they came so: signed bytes in equal rows, and a scale for each row.
    bytes: Vec<u8>,
    scales: Vec<f32>,
    floats: OnceLock<Vec<f32>>,
}

impl TokenValues {
    /// The number of scales must divide that of the bytes.
    pub(super) fn of_bytes(bytes: Vec<u8>, scales: Vec<f32>) -> Self {
        Self { bytes, scales, floats: OnceLock::new() }
    }

    pub(super) fn count(&self) -> usize {
        self.floats.get().map_or(self.bytes.len(), Vec::len)
    }

    /// The bytes and their scales, if the values came so.
    pub fn scaled_bytes(&self) -> Option<(&[u8], &[f32])> {
        (!self.scales.is_empty()).then_some((&self.bytes, &self.scales))
    }

    /// Unlike `deref`, it does not keep the floats that it makes.
    pub fn to_floats(&self) -> Cow<'_, [f32]> {
        self.floats.get().map_or_else(|| self.widened().into(), Into::into)
    }

    fn widened(&self) -> Vec<f32> {
        let mut floats = vec![0.0; self.bytes.len()];
        let dims = self.bytes.len().checked_div(self.scales.len()).unwrap_or(1);
        wide(
            #[inline(always)]
            || {
                for ((out, row), scale) in
                    floats.chunks_mut(dims).zip(self.bytes.chunks(dims)).zip(&self.scales)
                {
                    for (out, byte) in out.iter_mut().zip(row) {
                        *out = f32::from(byte.cast_signed()) * scale;
                    }
                }
            },
        );
        floats
    }
}

impl From<Vec<f32>> for TokenValues {
    fn from(floats: Vec<f32>) -> Self {
        Self { floats: floats.into(), ..Self::default() }
    }
}

impl Deref for TokenValues {
    type Target = [f32];

    fn deref(&self) -> &[f32] {
        self.floats.get_or_init(|| self.widened())
    }
}

impl PartialEq for TokenValues {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}
