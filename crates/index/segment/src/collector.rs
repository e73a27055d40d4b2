//! The boundary between scoring, which the formats do, and choosing, which the store does.

/// A row of one segment with its complete score.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Scored {
    pub row: u32,
    pub score: f32,
}

/// The search's deadline passed, or its caller went away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the search was stopped")]
pub struct Stopped;

/// Keeps the best eligible rows of one stage. It alone knows about commits, seals and ties.
pub trait Collector {
    /// A row whose score is strictly below this cannot be chosen. It only rises.
    fn threshold(&self) -> f32;

    /// Offers rows of one segment, named by its place in the list being searched. No row is offered twice.
    fn offer(&mut self, segment: usize, rows: &[Scored]);

    /// Scans call this about every 100 µs of work.
    fn check(&mut self) -> Result<(), Stopped>;
}
