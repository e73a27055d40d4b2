//! Checks a cluster's promises from outside.
//!
//! The [`drive`]r runs writers and sessions against anything that is a [`Gateway`], and records a
//! [`history`]. The [`Oracle`] judges that history by a model written from the promises, which shares no
//! logic with the server. Both use only tokio's clock and a seed, so they also run in a simulation.

mod corpus;
mod driver;
mod gateway;
pub mod history;
mod oracle;
mod query;
mod random;
mod report;

pub use driver::{Options, drive};
pub use gateway::{Failure, Gateway};
pub use oracle::Oracle;
pub use report::{Availability, Promise, Report, Violation};

/// Drives the gateways until `stop`, audits what was written, and judges every answer on the way.
pub async fn run(gateways: &[impl Gateway], options: &Options, stop: impl Future<Output = ()>) -> Report {
    let mut oracle = Oracle::new(options.header(gateways));
    drive(gateways, options, stop, |entry| oracle.feed(entry)).await;
    oracle.finish()
}
