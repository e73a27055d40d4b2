//! Another program fills the log nodes' disks.

use tidemark_core::{Commit, Commits, Index};
use tidemark_env::Disk;
use tidemark_log::LogError;
use tokio::time::sleep;

use crate::harness::*;

const SMALL: u64 = 64 << 20;

async fn cluster_on_disks_of(bytes: u64, voters: usize) -> Cluster {
    let cluster = Cluster::start(1, voters, 0).await;
    for node in &cluster.logs {
        cluster.bed.disk(node).set_capacity(bytes);
        cluster.restart(node).await;
    }
    sleep(seconds(5)).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn deletes_are_saved_while_another_program_takes_every_free_byte() {
    for (bytes, voters) in [(SMALL, 3), (1 << 40, 1)] {
        let cluster = cluster_on_disks_of(bytes, voters).await;
        let disks = Vec::from_iter(cluster.logs.iter().map(|node| cluster.bed.disk(node)));
        for number in 0..60 {
            disks.iter().for_each(|disk| disk.fill());
            cluster.submit(delete(number)).await;
            if number == 30 {
                cluster.restart(&cluster.logs[0]).await;
            }
            sleep(seconds(1)).await;
        }
        assert_eq!(cluster.client.submit(INDEX, puts([1], 100), soon()).await, Err(LogError::DiskFull));
        assert_eq!(cluster.history().await.iter().map(|record| record.deletes.len()).sum::<usize>(), 60);

        // The reserve grows back, and serves again.
        disks.iter().for_each(|disk| disk.unfill());
        sleep(seconds(1)).await;
        cluster.submit(puts([1], 100)).await;
        assert!(disks.iter().all(|disk| tidemark_consensus::reserved_bytes(disk) == SMALL.min(bytes / 8)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_disk_takes_puts_and_once_full_goes_on_for_as_long_as_the_log_is_trimmed() {
    let cluster = cluster_on_disks_of(SMALL, 1).await;
    let disk = cluster.bed.disk(&cluster.logs[0]);
    let mut saved = Commit::ZERO;
    for number in 0..40 {
        saved = cluster.submit(puts([number], 1 << 20)).await.commit;
    }
    cluster.checkpoint(saved);
    eventually(seconds(40), "the batches go", async || disk.list("batches/keyword").unwrap().is_empty())
        .await;

    disk.fill();
    for number in 0..180 {
        sleep(seconds(10)).await;
        cluster.submit(delete(number)).await;
        let newest = async |index| cluster.client.status(index, soon()).await.unwrap().saved.commit;
        let checkpointed = Commits {
            keyword: newest(Index::Keyword).await,
            dense: newest(Index::Dense).await,
            token: newest(Index::Token).await,
        };
        cluster.checkpoint_all(checkpointed);
    }
    assert!(tidemark_consensus::reserved_bytes(&disk) > 1 << 20);
}
