//! An erasure deletes the filings that veils hide, and loses no correction by that.

use std::time::Duration;

use futures::future::join_all;
use serde_json::{from_value, json};
use tidemark_api::{Op, ReadRequest};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_sim::{Client, Shape, block_on, filings};
use tokio::time::sleep;

use crate::support::{FILINGS, loaded, seconds};

fn in_docket(number: u64, docket: &str) -> Op {
    let fields = from_value(json!({"docket": docket})).unwrap();
    Op::put_text(filings::id(number), Revision(1), "a motion", Some(fields))
}

async fn veil_all(client: &Client) {
    let rule = from_value(json!({"filter": {"docket": "sealed"}, "imported": true})).unwrap();
    client.call(|gateway| async move { gateway.add_seal_rule(rule).await }).await.unwrap();
    let drafts = Vec::from_iter(FILINGS.map(|number| in_docket(number, "sealed")));
    client.write(Index::Keyword, drafts.into()).await.unwrap();
}

#[test]
fn a_correction_that_races_an_erasure_keeps_its_vectors_or_its_writer_is_told_that_it_lost() {
    block_on(async {
        let (cluster, client) = loaded(Shape { partitions: 1, gateways: 2, ..Shape::default() }).await;
        let writers = cluster.clients();
        veil_all(&client).await;
        let correct = async |number: u64| {
            sleep(Duration::from_millis(10 * number)).await;
            let correction = vec![in_docket(number, "open")].into();
            writers[number as usize % 2].write(Index::Keyword, correction).await.unwrap()
        };
        let erase = async {
            sleep(Duration::from_millis(100)).await;
            client.call(|gateway| async move { gateway.erase().await }).await.unwrap();
        };
        let (answers, ()) = tokio::join!(join_all(FILINGS.map(correct)), erase);
        sleep(seconds(20)).await;

        let is_confirmed = Vec::from_iter(answers.iter().map(|answer| answer.superseded.is_none()));
        for index in Index::ALL {
            let request = ReadRequest { ids: FILINGS.map(filings::id).collect(), ..ReadRequest::default() };
            let documents = client.read(index, request).await.unwrap().documents;
            let is_held = Vec::from_iter(documents.iter().map(|it| it.revision.is_some()));
            assert_eq!(is_held, is_confirmed, "{index}");
            assert!(documents.iter().all(|it| it.revision.is_some() != it.deleted_revision.is_some()));
        }
        assert!(is_confirmed.contains(&true) && is_confirmed.contains(&false), "the erasure missed the race");
    });
}
