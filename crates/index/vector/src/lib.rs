//! Int8 vectors: kernels, codebooks, dense cells and MaxSim.

use serde::{Deserialize, Serialize};

/// One or more int8 rows, each with its own scale.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Vectors {
    pub values: bytes::Bytes,
    pub scales: Vec<f32>,
}

/// Numbers an index's codebooks. Generation 0 has one cell, which holds every row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Generation(pub u32);

/// The cells of one codebook that lie nearest a query, best first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Probes {
    pub generation: Generation,
    pub cells: Vec<u16>,
}
