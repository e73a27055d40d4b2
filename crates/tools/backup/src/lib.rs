//! Backs a cluster up to a folder or an S3-compatible store, and restores it.
//!
//! A backup is what each index holds and has deleted at one commit, as puts and deletes that suit any number
//! of partitions. A follower then adds the deletes, withholdings, releases and rules that come later, so that a restore
//! revives no hidden filing. `docs/backup.md` has the commands and the files.

mod age;
mod archive;

mod cluster;
mod contents;
mod copy;
mod error;
mod folder;
mod follow;
mod known;
mod offsets;
mod orders;
mod overtaken;
mod restore;
mod s3;
#[cfg(test)]
mod samples;
mod sealing;
mod window;

pub use archive::Archive;
pub use cluster::Cluster;
pub use contents::{Backup, Manifest, Seals};
pub use copy::create;
pub use error::Error;
pub use follow::{Follower, followers, remove_follower};
pub use restore::Restore;
