//! A receipt must not withhold a hit that an admin has released. While an index lags, it waits or is refused.

use serde_json::{from_value, json};
use tidemark_api::{ErrorCode, ReceiptRequest};
use tidemark_check::{Failure, Gateway};
use tidemark_core::Index;
use tidemark_gateway::Caller;
use tidemark_sim::{Client, Shape};
use tidemark_wire::map::Role;
use tokio::time::{Instant, sleep};

use crate::{
    beyond_the_copies::force_recovery,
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

/// The rule matches the cited text, which may have been edited, or only a later one. The replica that is left lacks the release, or the hit's vector.
#[tokio::test(start_paused = true)]
async fn a_released_hit_is_not_withheld_once_only_a_lagging_replica_is_left() {
    let mut wrong = Vec::new();
    for (docket, is_edited, lagging) in [
        ("sealed", false, Index::Keyword),
        ("sealed", true, Index::Keyword),
        ("open", true, Index::Keyword),
        ("sealed", false, Index::Dense),
    ] {
        let (cluster, client) = loaded(shape()).await;
        let [quick, slow] = &replicas(&cluster, 0).await[..] else { unreachable!() };
        cluster.delay_applying(slow, lagging, seconds(12));
        sleep(seconds(15)).await;
        put_text(&client, NUMBER, 1, docket).await;
        put_vectors(&client, 1, 1).await;
        let receipt = cite(&client, docket).await;
        make_rule(&client).await;
        if is_edited {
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
            wrong.push((docket, is_edited, lagging, answers));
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

/// The cited put is neither the first of its text nor the last.
#[tokio::test(start_paused = true)]
async fn a_released_hit_whose_text_was_sent_again_is_shown_after_a_recovery() {
    release_a_text_that_was_sent_again_and_recover(false).await;
}

#[tokio::test(start_paused = true)]
async fn a_hit_that_was_released_whole_is_shown_after_a_recovery() {
    release_a_text_that_was_sent_again_and_recover(true).await;
}

async fn release_a_text_that_was_sent_again_and_recover(whole: bool) {
    let (cluster, client) = loaded(Shape { voters: 3, ..shape() }).await;
    put_text(&client, NUMBER, 1, "sealed").await;
    put_vectors(&client, 1, 1).await;
    put_text(&client, NUMBER, 1, "sealed").await;
    let receipt = cite(&client, "sealed").await;
    put_text(&client, NUMBER, 1, "sealed").await;
    make_rule(&client).await;
    settle_all(&client, "public", whole).await;
    assert!(is_shown(&client, &receipt).await.unwrap());

    sleep(seconds(5)).await;
    let logs = cluster.with_role(Role::Log);
    logs[1..].iter().for_each(|log| cluster.retire(log));
    force_recovery(&cluster, &logs[..1]).await;
    cluster.until_healthy(seconds(60)).await.unwrap();
    assert!(is_shown(&client, &cite(&client, "sealed").await).await.unwrap());
    assert!(is_shown(&client, &receipt).await.unwrap(), "the released hit is withheld again");
}
