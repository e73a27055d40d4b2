//! An erasure removes the rows that veils hide, and loses no correction by that.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use serde_json::{from_value, json};
use tidemark_api::{ErasurePhase, MissingQuery, Op, ReadRequest};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_gateway::Caller;
use tidemark_sim::{Client, Shape, block_on, filings, within};
use tokio::time::sleep;

use crate::support::{FILINGS, loaded, replicas, seconds};

fn in_docket(number: u64, docket: &str) -> Op {
    let fields = from_value(json!({"docket": docket})).unwrap();
    Op::put_text(filings::id(number), Revision(1), "a motion", Some(fields))
}

async fn veil_all(client: &Client) {
    let rule = from_value(json!({"filter": {"docket": "sealed"}, "imported": true})).unwrap();
    client.call(|gateway| async move { gateway.add_seal_rule(rule).await }).await.unwrap();
    let drafts = Vec::from_iter(FILINGS.map(|number| in_docket(number, "sealed")));
    client.write(Index::Keyword, crate::corrections::stamped(client, drafts.into()).await).await.unwrap();
}

#[test]
fn a_correction_that_races_an_erasure_is_kept_and_has_its_vectors_or_is_listed_as_missing() {
    block_on(async {
        let (cluster, client) = loaded(Shape { partitions: 1, gateways: 2, ..Shape::default() }).await;
        let writers = cluster.clients();
        veil_all(&client).await;
        let correct = async |number: u64| {
            let correction = crate::corrections::stamped(&client, vec![in_docket(number, "open")].into());
            let (correction, ()) = tokio::join!(correction, sleep(Duration::from_millis(10 * number)));
            writers[number as usize % 2].write(Index::Keyword, correction).await.unwrap()
        };
        let erase = async {
            sleep(Duration::from_millis(100)).await;
            client.call(|gateway| async move { gateway.erase().await }).await.unwrap();
        };
        let (answers, ()) = tokio::join!(join_all(FILINGS.map(correct)), erase);
        sleep(seconds(20)).await;

        assert!(answers.iter().all(|answer| answer.superseded.is_none()));
        let lacked_by = async |index| {
            let request = ReadRequest { ids: FILINGS.map(filings::id).collect(), ..ReadRequest::default() };
            let documents = client.read(index, request).await.unwrap().documents;
            assert!(documents.iter().all(|it| it.deleted_revision.is_none() && !it.veiled));
            BTreeSet::from_iter(documents.into_iter().filter(|it| it.revision.is_none()).map(|it| it.id))
        };
        assert_eq!(lacked_by(Index::Keyword).await, BTreeSet::new());
        for index in [Index::Dense, Index::Token] {
            let lacked = lacked_by(index).await;
            assert!((1..FILINGS.count()).contains(&lacked.len()), "the erasure missed the race");
            // These were saved before the erasure began.
            assert!((0..5).all(|number| !lacked.contains(&filings::id(number))));
            let list = client
                .call(|it| async move { it.missing(Caller::Operator, index, MissingQuery::default()).await });
            assert_eq!(
                BTreeSet::from_iter(list.await.unwrap().documents.into_iter().map(|it| it.id)),
                lacked
            );

            let again = FILINGS.map(|number| filings::put(index, number, 1));
            client.write(index, Vec::from_iter(again).into()).await.unwrap();
            sleep(seconds(2)).await;
            assert_eq!(lacked_by(index).await, BTreeSet::new());
        }
    });
}

#[test]
fn an_erasure_of_veiled_filings_ends_while_any_index_stays_a_minute_behind() {
    for index in Index::ALL {
        block_on(async move {
            let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
            veil_all(&client).await;
            for shard in replicas(&cluster, 0).await {
                cluster.delay_applying(&shard, index, seconds(60));
            }
            sleep(seconds(70)).await;
            client.call(|gateway| async move { gateway.erase().await }).await.unwrap();
            let has_finished = async || {
                let phase =
                    client.call(|gateway| async move { gateway.erasure().await }).await.unwrap().phase;
                if phase == ErasurePhase::Finished { Ok(()) } else { Err(phase) }
            };
            within(seconds(600), has_finished).await.unwrap();
        });
    }
}
