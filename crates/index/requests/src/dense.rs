//! What the dense stage is asked.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_vector::{Probes, Vectors};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DenseStage {
    pub vector: Arc<Vectors>,
    /// Saves each partition from working out the same cells. It does so itself where they are absent.
    pub probes: Arc<[Probes]>,
    pub exact: bool,
}
