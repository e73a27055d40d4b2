//! Deletes that have reached the shards' cold stores survive restarts, bad sectors and copies.

use std::ops::Range;

use tidemark_api::{Op, ReadRequest, Wait, WriteRequest};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_env::disk::DiskImage;
use tidemark_sim::{Client, Shape, block_on, filings};
use tokio::time::sleep;

use crate::support::{FILINGS, loaded, replicas, seconds};

const DELETED: Range<u64> = FILINGS.start..FILINGS.start + 60;

async fn delete(client: &Client, numbers: Range<u64>) {
    for index in Index::ALL {
        let ops = numbers.clone().map(|number| Op::delete(filings::id(number), Revision(3)));
        client.write(index, Vec::from_iter(ops).into()).await.unwrap();
    }
    sleep(seconds(20)).await;
}

async fn assert_late_puts_lose(client: &Client) {
    for index in Index::ALL {
        let ops = Vec::from_iter(DELETED.map(|number| filings::put(index, number, 3)));
        let saved = client.write(index, WriteRequest { wait: Some(Wait::Searchable), ..ops.into() }).await;
        assert_eq!(saved.unwrap().superseded.unwrap().len(), DELETED.count());
        let request = ReadRequest { ids: DELETED.map(filings::id).collect(), ..ReadRequest::default() };
        for document in client.read(index, request).await.unwrap().documents {
            assert_eq!((document.revision, document.deleted_revision), (None, Some(Revision(3))));
        }
    }
}

#[test]
fn a_replica_with_a_bad_cold_file_copies_its_peers_and_then_serves_alone() {
    block_on(async {
        let shape = Shape { partitions: 1, replicas: 2, retention: seconds(5), ..Shape::default() };
        let (cluster, client) = loaded(shape).await;
        delete(&client, DELETED).await;
        delete(&client, 1000..1500).await;
        // The log must have let go of the deletes.
        sleep(seconds(90)).await;

        let shards = replicas(&cluster, 0).await;
        let disk = cluster.bed.disk(&shards[0]);
        let oldest = disk.snapshot().into_keys().find(|path| path.ends_with(".tombstones")).unwrap();
        disk.set_bad_sector(&oldest, Some(0)).unwrap();
        sleep(seconds(60)).await;
        for path in disk.snapshot().keys() {
            tidemark_env::Disk::read(&disk, path).unwrap();
        }

        shards.iter().for_each(|shard| cluster.cut_power(shard));
        cluster.boot(&shards[0]);
        sleep(seconds(10)).await;
        assert_late_puts_lose(&client).await;

        cluster.bed.disk(&shards[1]).restore(&DiskImage::default());
        cluster.boot(&shards[1]);
        cluster.until_healthy(seconds(60)).await.unwrap();
        cluster.cut_power(&shards[0]);
        sleep(seconds(10)).await;
        assert_late_puts_lose(&client).await;
    });
}
