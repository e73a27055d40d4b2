//! How stale each stage is, and what to say if that is past a request's limit. Nothing here waits or calls a node.

mod evidence;
mod history;
mod judged;
mod verdict;

pub use evidence::Evidence;
pub use history::{Diverged, History, Now, Sighting};
pub use judged::Judged;
pub use verdict::{Judge, Verdict};
