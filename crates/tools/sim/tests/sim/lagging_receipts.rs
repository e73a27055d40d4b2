//! While an index lags, a receipt waits or is refused. It never withholds a hit that an admin has released.

use serde_json::{from_value, json};
use tidemark_api::{ErrorCode, ReceiptRequest};
use tidemark_check::{Failure, Gateway};
use tidemark_core::Index;
use tidemark_gateway::Caller;
use tidemark_sim::{Client, Shape};
use tokio::time::{Instant, sleep};

use crate::{
    support::*,
    withheld_rows::{NUMBER, make_rule, put_text, put_vectors, settle_all},
};

fn shape() -> Shape {
    Shape { partitions: 1, replicas: 2, voters: 1, gateways: 1, ..Shape::default() }
}

async fn cite(client: &Client, docket: &str) -> String {
    let search = from_value(json!({"filter": {"docket": docket}, "receipt": true})).unwrap();
    client.search(search).await.unwrap().receipt.unwrap()
}

async fn is_shown(client: &Client, receipt: &str) -> Result<bool, Failure> {
    let request = ReceiptRequest { receipt: receipt.into() };
    Ok(client
        .call(|gateway| async move { gateway.open_receipt(&Caller::local(), request).await })
        .await?
        .withheld
        .is_empty())
}

/// The rule matches the cited text, or only a later one. The replica that is left lacks the release, or the hit's vector.
#[tokio::test(start_paused = true)]
async fn a_released_hit_is_not_withheld_once_only_a_lagging_replica_is_left() {
    let mut wrong = Vec::new();
    for (docket, lagging) in [("sealed", Index::Keyword), ("open", Index::Keyword), ("sealed", Index::Dense)]
    {
        let (cluster, client) = loaded(shape()).await;
        let [quick, slow] = &replicas(&cluster, 0).await[..] else { unreachable!() };
        cluster.delay_applying(slow, lagging, seconds(12));
        sleep(seconds(15)).await;
        put_text(&client, NUMBER, 1, docket).await;
        put_vectors(&client, 1, 1).await;
        let receipt = cite(&client, docket).await;
        make_rule(&client).await;
        if docket == "open" {
            put_text(&client, NUMBER, 2, "sealed").await;
        }
        assert!(!is_shown(&client, &receipt).await.unwrap());
        settle_all(&client, "public", true).await;
        assert!(is_shown(&client, &receipt).await.unwrap());

        cluster.kill(quick);
        let (mut answers, end) = (Vec::new(), Instant::now() + seconds(24));
        while Instant::now() < end {
            answers.push(is_shown(&client, &receipt).await.map_err(|refusal| refusal.code()));
            sleep(seconds(1)).await;
        }
        answers.dedup();
        if answers != [Err(Some(ErrorCode::Unavailable)), Ok(true)] {
            wrong.push((docket, lagging, answers));
        }
        cluster.all().iter().for_each(|node| cluster.kill(node));
    }
    assert_eq!(wrong, []);
}

#[tokio::test(start_paused = true)]
async fn a_receipt_with_a_hit_that_nobody_has_released_does_not_wait() {
    let (cluster, client) = loaded(shape()).await;
    let [quick, slow] = &replicas(&cluster, 0).await[..] else { unreachable!() };
    put_text(&client, NUMBER, 1, "sealed").await;
    put_vectors(&client, 1, 1).await;
    let receipt = cite(&client, "sealed").await;
    cluster.delay_applying(slow, Index::Keyword, seconds(12));
    sleep(seconds(15)).await;
    make_rule(&client).await;
    cluster.kill(quick);
    sleep(seconds(2)).await;
    assert!(!is_shown(&client, &receipt).await.unwrap());
}
