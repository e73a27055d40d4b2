//! A backup that is under way when the cluster is split.

use std::{future::poll_fn, pin::pin, sync::Arc, task::Poll};

use indicatif::ProgressBar;
use tidemark_backup::Archive;
use tidemark_env::{Env, MemoryDisk};
use tidemark_rpc::Rpc;

use super::*;
use crate::splits::{split_in_two, with_free_shards};

/// One call copies 10,000 at most, so the rest come from both children.
const VECTORS: usize = 24_000;

#[tokio::test]
async fn a_backup_goes_on_from_the_children_where_it_left_their_parent() {
    let source = with_free_shards().await;
    let ledger = Ledger::default();
    for first in (0..VECTORS).step_by(8000) {
        ledger.put(&source, Index::Token, first..first + 8000, 1).await;
    }
    let folder = tempfile::tempdir().unwrap();
    let place = Place::folder(folder.path());
    let env = Env::real_with(Arc::new(MemoryDisk::new(0)), 1);
    let seeds = source.local.layout.seeds().split(',').map(Into::into).collect();
    let caller =
        tidemark_backup::Cluster::connect(env.clone(), Rpc::new(env), seeds, 4 * PATIENCE).await.unwrap();
    let progress = ProgressBar::hidden();
    let mut backup = pin!(tidemark_backup::create(
        &caller,
        Archive::create(&place.location, PATIENCE).unwrap(),
        &progress
    ));
    poll_fn(|context| {
        assert!(backup.as_mut().poll(context).is_pending());
        if progress.position() > 0 { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
    split_in_two(&source).await;
    backup.await.unwrap();
    assert_eq!(progress.position(), VECTORS as u64);
    drop(source);

    let target = Cluster::start_with(Settings { partitions: 1, replicas: 1, ..SETTINGS }, |_| {}).await;
    place.run("restore --accept-missing-seals", Some(&target)).await.unwrap();
    let is_whole = async || {
        (target.get("/v1/status").await.ok()?["indexes"]["token"]["documents"] == VECTORS).then_some(())
    };
    eventually("every vector is restored", is_whole).await;
}
