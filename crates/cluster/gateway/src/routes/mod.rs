//! The routes, each as a method of [`Gateway`](crate::Gateway) that knows nothing of HTTP.

mod changes;
mod check;
mod closure;
mod doubts;
mod erasure;
mod fields;
mod headroom;
mod holds;
mod landing;
mod lost_batches;
mod metrics;
mod nodes;
mod read;
pub(crate) mod readiness;
pub(crate) mod reading;
mod rules;
mod seal_transfer;
mod search;
mod sessions;
mod shown;
pub(crate) mod status;
mod waivers;
mod write;

pub(crate) use check::findings_without_filings;
