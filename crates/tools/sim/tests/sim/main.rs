//! Whole clusters on simulated time.

mod bad_disks;
mod beyond_the_copies;
mod crowds;
mod cut_links;
mod drains;
mod erasure;
mod failover;
mod forced_recovery;
mod full_disks;
mod growth;
mod lag;
mod last_copies;
mod old_disks;
mod one_log;
mod paused_gateway;
mod placement;
mod readiness;
mod recovered_voters;
mod returning;
mod seeds;
mod staleness;
mod support;
mod thin_links;
mod training;
mod voter_changes;
mod waves;
