//! A handover does not make a corrected text pass for its revision's first.

use std::sync::Arc;

use serde_json::{from_value, json};
use tidemark_api::{Op, ReadRequest};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_gateway::{Caller, keys};
use tidemark_sim::{Shape, filings};
use tidemark_wire::map::Role;
use tokio::time::sleep;

use crate::{beyond_the_copies::force_recovery, corrections::stamped, support::*};

#[tokio::test(start_paused = true)]
async fn a_walled_drafts_vector_stays_hidden_once_its_corrected_text_is_handed_over() {
    let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
    let (logs, shards) = (cluster.with_role(Role::Log), cluster.with_role(Role::Shard));
    let behind = [&logs[0], &shards[0]];
    behind.into_iter().for_each(|node| cluster.kill(node));
    sleep(seconds(3)).await;
    for (number, matter) in [(200, "M-7"), (200, "M-1"), (201, "M-1")] {
        let fields = from_value(json!({"matter": matter})).unwrap();
        let text = Op::put_text(filings::id(number), Revision(1), matter, Some(fields));
        client.write(Index::Keyword, stamped(&client, vec![text].into()).await).await.unwrap();
    }
    let vectors = [200, 201].map(|number| filings::put(Index::Dense, number, 1));
    client.write(Index::Dense, vectors.to_vec().into()).await.unwrap();
    sleep(seconds(12)).await;

    let wall = r#"{"$not": {"matter": "M-7"}}"#.parse().unwrap();
    let ann = Caller::of(Arc::new(keys::Key::new("ann", &[keys::Role::Search]).with_filter(Some(wall))));
    let are_read = async || {
        let (ann, ids) = (ann.clone(), [200, 201].map(filings::id).into());
        let request = ReadRequest { ids, ..ReadRequest::default() };
        let read = client.call(|gateway| async move { gateway.read(&ann, Index::Dense, request).await });
        Vec::from_iter(read.await.unwrap().documents.iter().map(|it| it.vector.is_some()))
    };
    assert_eq!(are_read().await, [false, true]);

    [&logs[1], &logs[2], &shards[1]].into_iter().for_each(|node| cluster.kill(node));
    logs[1..].iter().for_each(|log| cluster.bed.disk(log).restore(&Default::default()));
    behind.into_iter().for_each(|node| cluster.boot(node));
    force_recovery(&cluster, &logs[..1]).await;
    // The shard that lacks the puts follows the new log first, so the other must hand them over.
    sleep(seconds(30)).await;
    cluster.all().iter().for_each(|node| cluster.boot(node));
    sleep(seconds(15)).await;
    cluster.until_healthy(seconds(60)).await.unwrap();
    assert_eq!(are_read().await, [false, true]);
}
