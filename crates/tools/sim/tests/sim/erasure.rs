//! Sealed content leaves every node's files, and nothing else changes.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tidemark_api::{
    Erasure, ErasureNode, ErasurePhase, ErasureState, ErrorCode, Hold, HoldRequest, Op, ReadRequest,
    ReceiptRequest, SearchRequest, SearchResponse, Wait, WriteRequest,
};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_gateway::Caller;
use tidemark_map::NodeAction;
use tidemark_sim::{Client, Cluster, Load, Secret, Shape, block_on, filings, simulate, within};
use tidemark_wire::{
    Address,
    map::{NodeState, Role},
};
use tokio::time::{sleep, timeout};

use crate::support::{FILINGS, assert_repeats, count_held, loaded, replicas, seconds};

const SECRET: Secret = Secret(1001);

fn small() -> Shape {
    Shape { partitions: 1, replicas: 3, gateways: 1, ..Shape::default() }
}

async fn write(client: &Client, index: Index, op: Op) {
    let stamp = Some(client.write(index, WriteRequest::default()).await.unwrap().commit);
    client
        .write(index, WriteRequest { stamp, wait: Some(Wait::Searchable), ..vec![op].into() })
        .await
        .unwrap();
}

/// Puts a filing, and waits until the shards have it in their files.
async fn file(client: &Client, secret: Secret) {
    for index in Index::ALL {
        write(client, index, secret.put(index)).await;
    }
    sleep(seconds(7)).await;
}

async fn seal(client: &Client, index: Index, secret: Secret) {
    write(client, index, Op::delete(secret.id(), Revision(1))).await;
}

async fn begin(client: &Client) -> Erasure {
    client.call(|gateway| async move { gateway.erase().await }).await.unwrap()
}

async fn latest(client: &Client) -> Erasure {
    client.call(|gateway| async move { gateway.erasure().await }).await.unwrap()
}

async fn finished(client: &Client) -> Erasure {
    let has_finished = async || match latest(client).await {
        erasure if erasure.phase == ErasurePhase::Finished => Ok(erasure),
        erasure => Err(erasure),
    };
    within(seconds(100), has_finished).await.unwrap()
}

async fn held(client: &Client, query: &SearchRequest) -> (Hold, SearchResponse) {
    let answer = client.search(query.clone()).await.unwrap();
    let request =
        HoldRequest { ttl_seconds: 100_000, label: "cited".into(), at: Some(answer.at()), session: None };
    (client.place_hold(request).await.unwrap(), answer)
}

fn traces(cluster: &Cluster, node: &Address) -> Vec<String> {
    SECRET.traces(&cluster.bed.disk(node).snapshot())
}

fn assert_found(cluster: &Cluster, node: &Address, places: &[(&str, &str)]) {
    let traces = traces(cluster, node);
    for (folder, kind) in places {
        assert!(
            traces.iter().any(|it| it.starts_with(folder) && it.ends_with(kind)),
            "{folder} {kind}: {traces:?}"
        );
    }
}

/// The node must have no trace from the moment that it says it is ready.
async fn assert_cleans_itself_first(cluster: &Arc<Cluster>, node: &Address) {
    for _ in 0..6000 {
        if cluster.is_ready(node) {
            return assert_eq!(traces(cluster, node), [""; 0]);
        }
        sleep(Duration::from_millis(5)).await;
    }
    panic!("{node} did not become ready");
}

#[test]
fn no_file_has_a_trace_after_an_erasure_and_nodes_that_were_away_clean_themselves_first() {
    block_on(async {
        let (cluster, client) = loaded(small()).await;
        file(&client, SECRET).await;
        let (shards, logs) = (replicas(&cluster, 0).await, cluster.with_role(Role::Log));
        let kinds =
            [("keyword", "the text"), ("keyword", "a field"), ("dense", "a vector"), ("token", "a vector")];
        let assert_in = |node, folder| {
            kinds.iter().for_each(|(index, kind)| {
                assert_found(&cluster, node, &[(&format!("{folder}/{index}"), kind)])
            })
        };
        logs.iter().for_each(|log| assert_in(log, "batches"));
        let old_disk = cluster.bed.disk(&shards[1]).snapshot();

        // The log archives the second delivery for the shard that is away.
        let away = [shards[0].clone(), logs[2].clone()];
        away.iter().for_each(|node| cluster.cut_power(node));
        file(&client, SECRET).await;
        // The keyword and dense indexes are never told.
        seal(&client, Index::Token, SECRET).await;
        sleep(seconds(90)).await;
        assert_in(&logs[0], "archive");
        for shard in &shards {
            assert_in(shard, "store");
            assert_found(
                &cluster,
                shard,
                &[("store/keyword", "a word"), ("store/dense", "a vector's bytes")],
            );
        }

        begin(&client).await;
        for node in finished(&client).await.nodes {
            let address = node.address.into();
            let is_away = away.contains(&address);
            assert_eq!(node.state, if is_away { ErasureState::Away } else { ErasureState::Erased });
            // What was removed must not come back after a power loss.
            if !is_away && address != client.address {
                cluster.cut_power(&address);
            }
            assert_eq!(traces(&cluster, &address).is_empty(), !is_away, "{address}");
        }
        cluster.all().iter().for_each(|node| cluster.boot(node));
        futures::future::join_all(away.iter().map(|node| assert_cleans_itself_first(&cluster, node))).await;
        cluster.until_healthy(seconds(30)).await.unwrap();

        cluster.cut_power(&shards[1]);
        cluster.bed.disk(&shards[1]).restore(&old_disk);
        cluster.boot(&shards[1]);
        assert_cleans_itself_first(&cluster, &shards[1]).await;
        SECRET.ensure_gone(&cluster).unwrap();

        // The tombstone stays.
        write(&client, Index::Keyword, SECRET.put(Index::Keyword)).await;
        let request = ReadRequest { ids: vec![SECRET.id()], ..ReadRequest::default() };
        let answer = client.read(Index::Keyword, request).await.unwrap();
        let document = &answer.documents[0];
        assert_eq!((document.revision, document.deleted_revision), (None, Some(Revision(1))));
        assert_eq!(count_held(&client, FILINGS, answer.session).await, FILINGS.count());
    });
}

#[test]
fn the_holds_that_an_erasure_would_end_are_listed_while_an_index_lags() {
    block_on(async {
        let (cluster, client) = loaded(small()).await;
        file(&client, SECRET).await;
        let (hold, _) = held(&client, &filings::query(0)).await;
        for shard in replicas(&cluster, 0).await {
            cluster.delay_applying(&shard, Index::Token, seconds(30));
        }
        sleep(seconds(40)).await;
        client.write(Index::Token, vec![Op::delete(SECRET.id(), Revision(1))].into()).await.unwrap();
        let listed = client.call(|gateway| async move { gateway.holds_to_erase().await }).await.unwrap();
        assert_eq!(Vec::from_iter(listed.holds.into_iter().map(|it| it.id)), [hold.id]);
    });
}

#[test]
fn a_shard_that_misses_only_the_rewriting_keeps_its_files_and_cleans_them_before_it_serves() {
    block_on(async {
        let (cluster, client) = loaded(Shape { replicas: 4, ..small() }).await;
        file(&client, SECRET).await;
        seal(&client, Index::Keyword, SECRET).await;
        let shards = replicas(&cluster, 0).await;
        begin(&client).await;
        while latest(&client).await.phase != ErasurePhase::Cleaning {
            sleep(Duration::from_millis(200)).await;
        }
        cluster.cut_power(&shards[2]);
        cluster.bed.speed(&shards[3]).pause();
        finished(&client).await;
        assert!(!traces(&cluster, &shards[2]).is_empty() && !traces(&cluster, &shards[3]).is_empty());
        cluster.boot(&shards[2]);
        assert_cleans_itself_first(&cluster, &shards[2]).await;

        // Only the paused one is left to answer.
        shards[..3].iter().for_each(|shard| cluster.cut_power(shard));
        cluster.bed.speed(&shards[3]).resume();
        within(seconds(30), async || client.search(filings::query(1)).await).await.unwrap();
        assert_eq!(traces(&cluster, &shards[3]), [""; 0]);
    });
}

#[test]
fn an_erasure_lists_and_ends_the_holds_that_keep_the_content_and_no_others() {
    block_on(async {
        let (cluster, client) = loaded(Shape::default()).await;
        let query = SearchRequest { text: Some("word1 minor".into()), limit: Some(200), ..filings::query(1) };
        let (_, before) = held(&client, &query).await;
        file(&client, SECRET).await;
        let (keeping, cited) = held(&client, &SearchRequest { receipt: true, ..query.clone() }).await;
        let rank = cited.hits.iter().position(|hit| hit.id == SECRET.id()).unwrap();
        seal(&client, Index::Keyword, SECRET).await;
        // This one sees the filing's vectors, but they have no part in its scores.
        let (_, between) = held(&client, &query).await;
        // A redaction: the second revision stays.
        for index in Index::ALL {
            write(&client, index, filings::put(index, SECRET.0, 2)).await;
        }
        let (_, after) = held(&client, &query).await;

        let listed = client.call(|gateway| async move { gateway.holds_to_erase().await }).await.unwrap();
        assert_eq!(Vec::from_iter(listed.holds.iter().map(|hold| &hold.id)), [&keeping.id]);
        begin(&client).await;
        // The commit can still be read, so it can be held again.
        sleep(seconds(20)).await;
        let request =
            HoldRequest { ttl_seconds: 100_000, label: "again".into(), at: Some(cited.at()), session: None };
        client.place_hold(request).await.unwrap();
        let mut labels = Vec::from_iter(finished(&client).await.ended_holds.into_iter().map(|it| it.label));
        labels.sort();
        assert_eq!(labels, ["again", "cited"]);
        SECRET.ensure_gone(&cluster).unwrap();

        let at_cited = SearchRequest { at: Some(cited.at()), ..query.clone() };
        let refused = client
            .call(|gateway| async move { Ok(gateway.search(&Caller::local(), at_cited).await) })
            .await
            .unwrap();
        let error = refused.unwrap_err();
        assert!(error.code == ErrorCode::ViewExpired && error.message.contains("erasure"), "{error}");
        for restarts in [false, true] {
            if restarts {
                cluster.with_role(Role::Shard).iter().for_each(|shard| cluster.cut_power(shard));
                cluster.all().iter().for_each(|node| cluster.boot(node));
                sleep(seconds(5)).await;
            }
            for answer in [&before, &between, &after] {
                assert_repeats(&client, &query, answer).await;
            }
        }
        assert!(after.hits.iter().any(|hit| hit.id == SECRET.id()));

        let request = ReceiptRequest { receipt: cited.receipt.clone().unwrap() };
        let opened = client
            .call(|gateway| async move { gateway.open_receipt(&Caller::local(), request).await })
            .await
            .unwrap();
        let mut hits = cited.hits;
        hits.remove(rank);
        assert_eq!(serde_json::to_string(&opened.hits).unwrap(), serde_json::to_string(&hits).unwrap());
    });
}

#[test]
fn unasked_the_cluster_erases_what_no_hold_keeps_and_the_rest_once_the_hold_ends() {
    block_on(async {
        let (cluster, client) = loaded(Shape { retention: seconds(5), ..small() }).await;
        let (query, unheld) = (filings::query(1), Secret(1002));
        file(&client, SECRET).await;
        let (hold, _) = held(&client, &query).await;
        file(&client, unheld).await;
        seal(&client, Index::Dense, SECRET).await;
        seal(&client, Index::Dense, unheld).await;
        let answer = client.search(SearchRequest { at: Some(hold.at), ..query.clone() }).await.unwrap();
        assert!(unheld.ensure_gone(&cluster).is_err());

        cluster.erase_every(seconds(60));
        sleep(seconds(120)).await;
        assert!(latest(&client).await.automatic);
        unheld.ensure_gone(&cluster).unwrap();
        assert!(SECRET.ensure_gone(&cluster).is_err());
        assert_repeats(&client, &query, &answer).await;

        client.release_hold(&hold.id).await.unwrap();
        sleep(seconds(120)).await;
        SECRET.ensure_gone(&cluster).unwrap();
    });
}

#[test]
fn a_drained_shard_that_still_runs_gives_up_its_files() {
    block_on(async {
        let (cluster, client) =
            loaded(Shape { replicas: 2, spare_shards: 1, retention: seconds(5), ..small() }).await;
        file(&client, SECRET).await;
        let drained = replicas(&cluster, 0).await.remove(0);
        cluster.administer(&drained, NodeAction::Drain).await.unwrap();
        while replicas(&cluster, 0).await.contains(&drained) {
            sleep(seconds(1)).await;
        }
        seal(&client, Index::Keyword, SECRET).await;
        assert!(!traces(&cluster, &drained).is_empty());
        begin(&client).await;
        finished(&client).await;
        SECRET.ensure_gone(&cluster).unwrap();
    });
}

#[test]
fn a_drained_shard_that_starts_on_an_old_disk_cleans_itself_first() {
    block_on(async {
        let (cluster, client) =
            loaded(Shape { replicas: 2, spare_shards: 1, retention: seconds(5), ..small() }).await;
        file(&client, SECRET).await;
        let drained = replicas(&cluster, 0).await.remove(0);
        let old_disk = cluster.bed.disk(&drained).snapshot();
        cluster.administer(&drained, NodeAction::Drain).await.unwrap();
        seal(&client, Index::Keyword, SECRET).await;
        begin(&client).await;
        finished(&client).await;
        sleep(seconds(2)).await;
        cluster.cut_power(&drained);
        cluster.bed.disk(&drained).restore(&old_disk);
        cluster.boot(&drained);
        assert_cleans_itself_first(&cluster, &drained).await;
    });
}

#[test]
fn a_drained_shard_that_was_cut_off_through_an_erasure_cleans_itself_first() {
    block_on(async {
        let (cluster, client) =
            loaded(Shape { replicas: 2, spare_shards: 1, retention: seconds(5), ..small() }).await;
        file(&client, SECRET).await;
        sleep(seconds(10)).await;
        let drained = replicas(&cluster, 0).await.remove(0);
        cluster.administer(&drained, NodeAction::Drain).await.unwrap();
        sleep(seconds(20)).await;
        assert!(!replicas(&cluster, 0).await.contains(&drained));
        cluster.bed.network.isolate(&drained);
        seal(&client, Index::Keyword, SECRET).await;
        begin(&client).await;
        finished(&client).await;
        // With a replica down, the drained shard's copy is needed, and it may not simply be removed.
        let other = replicas(&cluster, 0).await.remove(0);
        cluster.cut_power(&other);
        sleep(seconds(6)).await;
        cluster.bed.network.reconnect(&drained);
        sleep(seconds(5)).await;
        let status = client.call(|gateway| async move { gateway.status().await }).await.unwrap();
        let returned = status.nodes.iter().find(|node| *node.address == *drained).unwrap();
        assert_ne!(returned.state, tidemark_api::NodeState::Ready);
        cluster.boot(&other);
        assert_cleans_itself_first(&cluster, &drained).await;
    });
}

#[test]
fn a_log_node_that_was_cut_off_through_an_erasure_cleans_itself_first() {
    block_on(async {
        let (cluster, client) = loaded(Shape { retention: seconds(5), ..small() }).await;
        let (shards, logs) = (replicas(&cluster, 0).await, cluster.with_role(Role::Log));
        cluster.cut_power(&shards[0]);
        file(&client, SECRET).await;
        seal(&client, Index::Keyword, SECRET).await;
        sleep(seconds(90)).await;
        let leader = keyword_leader(&client).await;
        let away = logs.iter().find(|log| **log != leader).unwrap();
        assert_found(&cluster, away, &[("archive/keyword", "the text")]);
        cluster.bed.network.isolate(away);
        sleep(seconds(5)).await;
        begin(&client).await;
        finished(&client).await;
        // Each of the leader's roll calls waits for a silent node.
        cluster.bed.network.isolate(&shards[0]);
        sleep(seconds(1)).await;
        cluster.bed.network.reconnect(away);
        assert_cleans_itself_first(&cluster, away).await;
    });
}

#[test]
fn a_log_node_that_restarts_on_an_old_disk_before_the_map_misses_it_cleans_itself_first() {
    block_on(async {
        let (cluster, client) = loaded(Shape { retention: seconds(5), ..small() }).await;
        let logs = cluster.with_role(Role::Log);
        file(&client, SECRET).await;
        let images = Vec::from_iter(logs.iter().map(|log| cluster.bed.disk(log).snapshot()));
        seal(&client, Index::Keyword, SECRET).await;
        begin(&client).await;
        finished(&client).await;
        for (log, image) in logs.iter().zip(&images) {
            cluster.cut_power(log);
            cluster.bed.disk(log).restore(image);
            sleep(seconds(2)).await;
            cluster.boot(log);
            assert_found(&cluster, log, &[("batches/keyword", "the text")]);
            let until_status_says_ready = async {
                loop {
                    let status = client.call(|gateway| async move { gateway.status().await }).await.unwrap();
                    if status
                        .nodes
                        .iter()
                        .any(|it| *it.address == **log && it.state == tidemark_api::NodeState::Ready)
                    {
                        return assert_eq!(traces(&cluster, log), [""; 0]);
                    }
                }
            };
            tokio::join!(assert_cleans_itself_first(&cluster, log), until_status_says_ready);
            sleep(seconds(5)).await;
        }
    });
}

async fn keyword_leader(client: &Client) -> Address {
    let status = client.call(|gateway| async move { gateway.status().await }).await.unwrap();
    status.indexes.keyword.leader.unwrap().into()
}

#[test]
fn a_shard_that_is_cut_from_the_leaders_alone_cleans_itself_when_an_erasure_finishes_without_it() {
    block_on(async {
        let (cluster, client) = loaded(Shape { retention: seconds(5), ..small() }).await;
        file(&client, SECRET).await;
        seal(&client, Index::Keyword, SECRET).await;
        let (shard, leader) = (replicas(&cluster, 0).await.remove(0), keyword_leader(&client).await);
        // No call says which node leads the map.
        for other in cluster.with_role(Role::Log).into_iter().filter(|log| *log != leader) {
            cluster.bed.network.heal();
            for log in [&leader, &other] {
                cluster.bed.network.cut(&shard, log);
                cluster.bed.network.cut(log, &shard);
            }
            sleep(seconds(7)).await;
            if cluster.map().await.unwrap().member(&shard).unwrap().state == NodeState::Down {
                break;
            }
        }
        begin(&client).await;
        finished(&client).await;
        assert!(!traces(&cluster, &shard).is_empty());
        sleep(seconds(3)).await;
        assert_cleans_itself_first(&cluster, &shard).await;
    });
}

#[test]
fn an_erasure_leaves_the_archive_to_a_replica_that_is_up_but_behind() {
    block_on(async {
        let (cluster, client) = loaded(Shape { retention: seconds(5), ..small() }).await;
        let slow = replicas(&cluster, 0).await.remove(2);
        cluster.delay_applying(&slow, Index::Token, seconds(60));
        file(&client, SECRET).await;
        seal(&client, Index::Keyword, SECRET).await;
        cluster.until_healthy(seconds(200)).await.unwrap();
        begin(&client).await;
        for revision in 2..600 {
            client.write(Index::Token, vec![filings::put(Index::Token, 0, revision)].into()).await.unwrap();
            sleep(seconds(1) / 2).await;
            assert!(cluster.is_ready(&slow), "{revision}");
        }
        finished(&client).await;
        SECRET.ensure_gone(&cluster).unwrap();
    });
}

#[test]
fn an_erasure_that_waits_for_a_partition_names_its_shards() {
    block_on(async {
        let (cluster, client) = loaded(Shape { partitions: 2, replicas: 1, ..small() }).await;
        let away = replicas(&cluster, 1).await.remove(0);
        cluster.cut_power(&away);
        begin(&client).await;
        sleep(seconds(10)).await;
        let nodes = Vec::from_iter(latest(&client).await.nodes.into_iter().map(|it| (it.address, it.state)));
        assert_eq!(nodes, [(away.to_string(), ErasureState::Away)]);
    });
}

#[test]
fn a_shard_that_lacked_room_to_rewrite_holds_nothing_up_once_it_has_copied_clean_files() {
    block_on(async {
        let (cluster, client) = loaded(Shape { retention: seconds(5), ..small() }).await;
        file(&client, SECRET).await;
        seal(&client, Index::Keyword, SECRET).await;
        // Its turn to rewrite comes last.
        let shard = replicas(&cluster, 0).await.into_iter().max().unwrap();
        let disk = cluster.bed.disk(&shard);
        let until = async |holds: fn(&ErasureNode) -> bool| {
            while !latest(&client).await.nodes.iter().any(|node| node.address == *shard && holds(node)) {
                sleep(Duration::from_millis(20)).await;
            }
        };
        begin(&client).await;
        timeout(seconds(100), until(|node| node.state == ErasureState::Rewriting)).await.unwrap();
        disk.fill();
        let lacks_room = until(|node| node.cause.as_ref().is_some_and(|cause| cause.contains("free bytes")));
        timeout(seconds(30), lacks_room).await.unwrap();

        let damaged = disk.snapshot().into_keys().find(|path| path.ends_with(".segment")).unwrap();
        disk.flip_bit(&damaged, 0).unwrap();
        within(seconds(60), async || if cluster.is_ready(&shard) { Err("it serves") } else { Ok(()) })
            .await
            .unwrap();
        disk.unfill();
        finished(&client).await;
        SECRET.ensure_gone(&cluster).unwrap();
    });
}

async fn state_of(client: &Client, node: &Address) -> ErasureState {
    latest(client).await.nodes.into_iter().find(|it| *it.address == **node).unwrap().state
}

#[test]
fn a_log_node_whose_disk_refuses_writes_is_away_and_cleans_itself_first() {
    block_on(async {
        let (cluster, client) = loaded(Shape { spare_logs: 1, retention: seconds(5), ..small() }).await;
        file(&client, SECRET).await;
        let map = cluster.map().await.unwrap();
        let spare = map.with_role(Role::Log).find(|log| !log.voter).unwrap().address.clone();
        cluster.bed.disk(&spare).fail_after(0);
        seal(&client, Index::Keyword, SECRET).await;
        begin(&client).await;
        finished(&client).await;
        assert_eq!(state_of(&client, &spare).await, ErasureState::Away);
        assert!(!cluster.is_ready(&spare));
        cluster.bed.disk(&spare).stop_failing();
        assert_cleans_itself_first(&cluster, &spare).await;
    });
}

#[test]
fn a_log_node_whose_disk_stays_full_holds_up_no_erasure() {
    block_on(async {
        let (cluster, client) = loaded(Shape { spare_logs: 1, retention: seconds(5), ..small() }).await;
        file(&client, SECRET).await;
        let map = cluster.map().await.unwrap();
        let spare = map.with_role(Role::Log).find(|log| !log.voter).unwrap().address.clone();
        cluster.bed.disk(&spare).set_capacity(0);
        seal(&client, Index::Keyword, SECRET).await;
        begin(&client).await;
        finished(&client).await;
        SECRET.ensure_gone(&cluster).unwrap();
    });
}

#[test]
fn a_node_that_holds_up_an_erasure_does_not_keep_later_seals_on_the_others() {
    block_on(async {
        let (cluster, client) = loaded(Shape { retention: seconds(5), ..small() }).await;
        let (shards, later) = (replicas(&cluster, 0).await, Secret(1002));
        file(&client, SECRET).await;
        seal(&client, Index::Keyword, SECRET).await;
        cluster.bed.disk(&shards[0]).fill();
        begin(&client).await;
        cluster.erase_every(seconds(60));
        sleep(seconds(60)).await;
        file(&client, later).await;
        seal(&client, Index::Keyword, later).await;
        let is_gone = |node: &Address| later.traces(&cluster.bed.disk(node).snapshot()).is_empty();
        assert!(!is_gone(&shards[1]));
        sleep(seconds(150)).await;
        assert!(is_gone(&shards[1]) && is_gone(&shards[2]));
        assert!(cluster.with_role(Role::Log).iter().all(is_gone));
        let held_up = latest(&client).await;
        assert_eq!((held_up.number, held_up.phase), (1, ErasurePhase::Cleaning));
        assert_eq!(state_of(&client, &shards[0]).await, ErasureState::Waiting);

        cluster.erase_every(seconds(3600));
        cluster.bed.disk(&shards[0]).unfill();
        finished(&client).await;
        SECRET.ensure_gone(&cluster).unwrap();
        later.ensure_gone(&cluster).unwrap();
    });
}

#[test]
fn an_erasure_that_took_in_later_seals_finishes_once_its_own_are_gone() {
    block_on(async {
        let (cluster, client) = loaded(Shape { voters: 1, retention: seconds(5), ..small() }).await;
        let shards = replicas(&cluster, 0).await;
        file(&client, SECRET).await;
        seal(&client, Index::Keyword, SECRET).await;
        cluster.bed.disk(&shards[0]).fill();
        begin(&client).await;
        cluster.erase_every(seconds(60));
        sleep(seconds(100)).await;
        // With one replica, the log can't let go of later batches.
        shards[1..].iter().for_each(|shard| cluster.cut_power(shard));
        sleep(seconds(100)).await;
        assert_eq!(state_of(&client, &shards[0]).await, ErasureState::Waiting);

        cluster.erase_every(seconds(3600));
        cluster.bed.disk(&shards[0]).unfill();
        assert_eq!(finished(&client).await.number, 1);
    });
}

#[test]
fn a_replica_whose_disk_fails_serves_again_as_the_last_unless_an_erasure_has_finished_without_it() {
    for replica_count in [2, 3] {
        block_on(async {
            let (cluster, client) =
                loaded(Shape { replicas: replica_count, voters: 1, retention: seconds(5), ..small() }).await;
            let shards = replicas(&cluster, 0).await;
            file(&client, SECRET).await;
            let hits = async || {
                let every = SearchRequest { limit: Some(1000), ..filings::query(1) };
                let answer = client.search(every).await.ok()?;
                Some(BTreeSet::from_iter(answer.hits.into_iter().map(|hit| hit.id)))
            };
            let mut public = hits().await.unwrap();
            assert!(public.remove(&SECRET.id()));
            assert_eq!(public, FILINGS.map(filings::id).collect());
            seal(&client, Index::Keyword, SECRET).await;
            cluster.bed.disk(&shards[0]).use_up_inodes();
            begin(&client).await;
            sleep(seconds(70)).await;
            let has_finished = latest(&client).await.phase == ErasurePhase::Finished;
            assert_eq!(has_finished, replica_count == 3);
            assert!(!cluster.is_ready(&shards[0]));

            shards[1..].iter().for_each(|shard| cluster.cut_power(shard));
            sleep(seconds(15)).await;
            assert_eq!(cluster.is_ready(&shards[0]), !has_finished);
            assert_eq!(hits().await, (!has_finished).then_some(public));
        });
    }
}

#[test]
fn an_erasure_does_not_finish_while_the_log_keeps_batches_for_a_replica_whose_disk_is_full() {
    block_on(async {
        let (cluster, client) =
            loaded(Shape { replicas: 2, voters: 1, retention: seconds(5), ..small() }).await;
        let disk = cluster.bed.disk(&replicas(&cluster, 0).await[0]);
        // A full disk soon has puts refused, so it fills between these and the checkpoint that would save them.
        futures::future::join_all(Index::ALL.map(|index| write(&client, index, SECRET.put(index)))).await;
        disk.set_capacity(0);
        sleep(seconds(7)).await;
        assert_eq!(SECRET.traces(&disk.snapshot()), [""; 0]);
        seal(&client, Index::Keyword, SECRET).await;
        begin(&client).await;
        cluster.erase_every(seconds(60));
        sleep(seconds(200)).await;
        let held_up = latest(&client).await;
        assert_eq!((held_up.number, held_up.phase), (1, ErasurePhase::Cleaning));
        for log in cluster.with_role(Role::Log) {
            assert_found(&cluster, &log, &[("batches/keyword", "the text")]);
            assert_eq!(state_of(&client, &log).await, ErasureState::Waiting);
        }
        cluster.erase_every(seconds(3600));
        disk.set_capacity(1 << 40);
        finished(&client).await;
        SECRET.ensure_gone(&cluster).unwrap();
    });
}

#[test]
fn erasures_survive_the_faults_of_a_few_seeds() {
    // In seed 6, a log node returns with a file that has both erased batches and later ones.
    for seed in [1, 6] {
        assert_eq!(block_on(simulate(seed, Load::Erasure)).failures, [""; 0], "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_erasure_ends_after_both_replicas_have_moved_to_the_third_zone() {
    let (cluster, client) = loaded(Shape { zones: 3, replicas: 2, ..small() }).await;
    for shard in replicas(&cluster, 0).await {
        cluster.move_shard(&shard, Some("zone2".into()));
        sleep(seconds(5)).await;
    }
    file(&client, SECRET).await;
    seal(&client, Index::Keyword, SECRET).await;
    begin(&client).await;
    finished(&client).await;
    for node in cluster.all() {
        assert_eq!(traces(&cluster, &node), [""; 0], "{node}");
    }
}

#[test]
fn an_erasure_finishes_however_often_the_next_is_asked_for() {
    block_on(async {
        let (cluster, client) = loaded(small()).await;
        file(&client, SECRET).await;
        seal(&client, Index::Keyword, SECRET).await;
        begin(&client).await;
        let mut calls = 1;
        while latest(&client).await.previous.is_none() {
            assert!(calls < 20, "no erasure has finished");
            sleep(seconds(10)).await;
            calls += 1;
            assert_eq!(begin(&client).await.number, calls);
        }
        assert!(calls > 2);
        for node in [Role::Shard, Role::Log].into_iter().flat_map(|role| cluster.with_role(role)) {
            assert_eq!(traces(&cluster, &node), [""; 0]);
        }
    });
}
