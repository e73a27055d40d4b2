//! What a node finds on its disk: Raft's log and snapshot, batch files, segments, manifests and its membership.

use std::{sync::Arc, time::Duration};

use rand::seq::IteratorRandom;
use tidemark_check::Gateway;
use tidemark_consensus::Retention;
use tidemark_core::{Index, SlotRange};
use tidemark_env::{MemoryDisk, Testbed, disk::DiskImage};
use tidemark_log::LogNode;
use tidemark_map::{Identity, MapClient};
use tidemark_rpc::{Router, Rpc};
use tidemark_sim::{Cluster, DIMENSIONS, Shape, block_on, filings};
use tidemark_store::{Store, StoreConfig, StoreError};
use tidemark_wire::map::Role;
use tokio::time::sleep;

use crate::{
    guard::{Guard, cases},
    mutate::{self, EXTREMES},
};

async fn used_disk(address: &str) -> DiskImage {
    let raft_retention = Retention {
        entries_between_snapshots: 40,
        entries_kept: 10,
        segment_bytes: 2048,
        ..Retention::default()
    };
    let shape =
        Shape { voters: 1, partitions: 1, replicas: 1, gateways: 1, raft_retention, ..Shape::default() };
    let cluster = Cluster::start(0, shape).await.unwrap();
    for number in 0..36 {
        let index = Index::ALL[number as usize % 3];
        cluster.clients()[0]
            .write(index, vec![filings::put(index, number / 6, 1 + number)].into())
            .await
            .unwrap();
        sleep(Duration::from_millis(300)).await;
    }
    cluster.bed.disk(address).snapshot()
}

/// A copy of the disk with one file damaged, and that file's new contents.
fn damage(case: u64, sound: &DiskImage) -> (DiskImage, Vec<u8>) {
    let (random, mut image) = (&mut mutate::random(case), sound.clone());
    let file = image.values_mut().choose(random).unwrap();
    *file = mutate::bytes(random, file, EXTREMES);
    let input = file.clone();
    (image, input)
}

#[test]
fn a_shards_files() {
    let mut sound = block_on(used_disk("shard0:1"));
    sound.retain(|path, _| path.starts_with("store/"));
    assert!(
        sound.keys().any(|path| path.ends_with("manifest"))
            && sound.keys().any(|path| path.ends_with("segment"))
    );
    let guard = Guard::new(16 << 20);
    for case in cases(5000) {
        let ((image, input), disk) = (damage(case, &sound), MemoryDisk::default());
        disk.restore(&image);
        let _case = guard.watch(case, &input);
        match Store::open(Arc::new(disk), StoreConfig::new(SlotRange::ALL, DIMENSIONS, DIMENSIONS)) {
            Ok(_) => assert!(image == sound, "damage went unnoticed"),
            // Any other error would leave the shard down, where it should refill from a peer.
            Err(error) => assert!(matches!(error, StoreError::Damaged { .. }), "{error}"),
        }
    }
}

#[test]
fn a_log_nodes_files() {
    let sound = block_on(used_disk("log0:1"));
    for kind in ["snapshot", ".batches", "membership"] {
        assert!(sound.keys().any(|path| path.ends_with(kind)), "{:?}", sound.keys());
    }
    let guard = Guard::new(64 << 20);
    for case in cases(1000) {
        let (image, input) = damage(case, &sound);
        let _case = guard.watch(case, &input);
        block_on(async {
            let bed = Testbed::new(case);
            bed.disk("log0:1").restore(&image);
            let (env, router) = (bed.env("log0:1"), Router::new());
            let (rpc, me) = (
                Rpc::new(env.clone()),
                Identity { address: "log0:1".into(), role: Role::Log, zone: None, spare: false },
            );
            let map = MapClient::join(env.clone(), rpc.clone(), vec![me.address.clone()], me).await.unwrap();
            rpc.listen("log0:1", router.clone()).await.unwrap();
            // Damage must never keep a node from starting, since the others can refill it.
            LogNode::start(env, rpc, &router, map).await.unwrap();
            sleep(Duration::from_millis(100)).await;
            bed.kill("log0:1");
        });
    }
}
