//! What came first is known even while the log nodes' clocks are wrong.

use std::sync::Arc;

use serde_json::json;
use tidemark_api::ReceiptRequest;
use tidemark_check::Gateway;
use tidemark_core::{Index, PerIndex, Timestamp};
use tidemark_gateway::Caller;
use tidemark_log::LogClient;
use tidemark_map::receipt_keys;
use tidemark_sim::{Client, Cluster, Shape, filings, within};
use tidemark_wire::{
    log::{Awaited, RESTORED_BACKUP, RestoreTerms},
    map::Role,
};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::support::*;

const SKEW_MS: i64 = 600_000;

async fn started() -> (Arc<Cluster>, Client) {
    loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await
}

fn set_log_clocks(cluster: &Cluster, skew_ms: i64) {
    cluster.with_role(Role::Log).iter().for_each(|log| cluster.bed.clock(log).set_skew_ms(skew_ms));
}

#[tokio::test(start_paused = true)]
async fn a_recovery_names_times_from_before_the_loss_though_commit_times_are_ahead() {
    for last_skew_ms in [0, SKEW_MS] {
        let (cluster, client) = started().await;
        set_log_clocks(&cluster, SKEW_MS);
        sleep(seconds(25)).await;
        set_log_clocks(&cluster, last_skew_ms);
        sleep(seconds(5)).await;
        let (logs, env) = (cluster.with_role(Role::Log), cluster.bed.env("recovery:1"));
        cluster.kill(&logs[0]);
        let lost_from = env.now();
        sleep(seconds(5)).await;
        logs[1..].iter().for_each(|lost| cluster.retire(lost));
        sleep(seconds(20)).await;
        cluster.boot(&logs[0]);
        let whole = cluster.force_recovery(&logs[..1]).await;
        let whole = whole.unwrap().unwrap();

        let times_in_status = async || {
            let status = client.call(|gateway| async move { gateway.status().await }).await.map_err(drop)?;
            let message = status.closed.ok_or(())?.message;
            let times = message.split(" after ").skip(1).map(|rest| rest.split(',').next().unwrap());
            Ok::<_, ()>(Vec::from_iter(times.map(|time| time.parse::<Timestamp>().unwrap())))
        };
        let times =
            [within(seconds(20), times_in_status).await.unwrap(), vec![whole.seals, whole.writes]].concat();
        assert_eq!(times.len(), 4);
        for time in times {
            assert!((lost_from.minus_millis(15_000)..=lost_from).contains(&time), "{time} for {lost_from}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn commit_times_rise_while_the_clocks_are_set_back_and_leaders_change() {
    let (cluster, client) = started().await;
    set_log_clocks(&cluster, -SKEW_MS);
    sleep(seconds(2)).await;
    let mut times = Vec::new();
    for log in cluster.with_role(Role::Log) {
        cluster.kill(&log);
        for number in 100..103 {
            let put = async || {
                client.write(Index::Keyword, vec![filings::put(Index::Keyword, number, 1)].into()).await
            };
            times.push(within(seconds(20), put).await.unwrap().commit_time);
        }
        cluster.boot(&log);
        sleep(seconds(5)).await;
    }
    assert!(times.is_sorted_by(|earlier, later| earlier < later), "{times:?}");
}

/// Files a revision in a docket, and returns a receipt that cites it alone.
async fn cite(client: &Client, number: u64, revision: u64, docket: &str) -> String {
    let fields = json!({"docket": docket});
    let put =
        json!({"op": "put", "id": filings::id(number), "revision": revision, "text": "x", "fields": fields});
    write(client, Index::Keyword, serde_json::from_str(&put.to_string()).unwrap()).await.unwrap();
    for index in [Index::Dense, Index::Token] {
        write(client, index, filings::put(index, number, revision)).await.unwrap();
    }
    sleep(seconds(1)).await;
    let search = json!({"text": "x", "filter": fields, "receipt": true});
    let answer = client.search(serde_json::from_str(&search.to_string()).unwrap()).await.unwrap();
    assert_eq!(answer.hits.len(), 1);
    answer.receipt.unwrap()
}

async fn withhold(client: &Client, docket: &str) {
    let seal = serde_json::from_value(json!({"filter": {"docket": docket}, "through": 9})).unwrap();
    client.call(|gateway| async move { gateway.withhold(seal).await }).await.unwrap();
}

async fn is_withheld(client: &Client, receipt: &str) -> bool {
    let request = ReceiptRequest { receipt: receipt.into() };
    client
        .call(|gateway| async move { gateway.open_receipt(&Caller::local(), request).await })
        .await
        .unwrap()
        .hits
        .is_empty()
}

#[tokio::test(start_paused = true)]
async fn a_seal_binds_every_inherited_receipt_and_no_later_one_though_the_old_clocks_were_ahead() {
    let (old, old_client) = started().await;
    set_log_clocks(&old, SKEW_MS);
    sleep(seconds(25)).await;
    let inherited = [cite(&old_client, 100, 1, "a").await, cite(&old_client, 101, 1, "b").await];

    let (new, client) = started().await;
    withhold(&client, "a").await;
    // A restore does these two things for receipts.
    let (env, deadline) = (new.bed.env("restore:1"), Instant::now() + seconds(20));
    let map = watch::channel(Arc::new(new.map().await.unwrap()));
    let log = LogClient::new(env.clone(), new.operator.clone(), map.1);
    let offsets = PerIndex::from_fn(|_| 1 << 40);
    let terms = RestoreTerms {
        backup: "old".into(),
        ancestors: [].into(),
        offsets,
        complete_through: env.now(),
        awaited: Awaited::Admin,
    };
    log.begin_restore(Index::Keyword, terms, deadline).await.unwrap();
    log.end_restore(Index::Keyword, "old", deadline).await.unwrap();
    let logs = new.with_role(Role::Log);
    let keys =
        receipt_keys(&env, &old.operator, &old.with_role(Role::Log), Vec::new(), deadline).await.unwrap();
    receipt_keys(&env, &new.operator, &logs, keys, deadline).await.unwrap();
    assert!(is_withheld(&client, &inherited[0]).await && !is_withheld(&client, &inherited[1]).await);

    log.remove_writer(Index::Keyword, RESTORED_BACKUP, deadline).await.unwrap();
    set_log_clocks(&new, -SKEW_MS);
    withhold(&client, "b").await;
    assert!(is_withheld(&client, &inherited[1]).await);
    let later = cite(&client, 102, 1, "b").await;
    cite(&client, 102, 2, "c").await;
    assert!(!is_withheld(&client, &later).await);
}
