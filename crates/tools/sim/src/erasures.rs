//! A load that seals filings and erases them, with the faults striking in any phase of the erasure.
//!
//! Afterwards no disk may have a trace of them, the other filings must all be there, the hold that kept them must be
//! gone, and the other hold must give the answer that it gave before. One of them was withheld before an admin sealed it. Another
//! filing stays withheld, so the erasure must name it, and it must be whole when it is released.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::try_join_all;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{from_value, json};
use tidemark_api::{
    DoubtQuery, ErasurePhase, Finding, HeldDocument, HoldRequest, Op, ReadRequest, SealRuleRequest,
    SearchRequest, Session, SettleRequest, Wait, WriteRequest,
};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_gateway::keys::Key;
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Client, Cluster, Secret, filings, rules::lift, run::RECOVERY_PATIENCE, within};

const FILINGS: u64 = 40;
const SECRETS: [Secret; 3] = [Secret(1001), Secret(1002), Secret(1003)];
/// A rule withholds both, and an admin seals the first.
const RULED: [Secret; 2] = [SECRETS[0], Secret(1004)];
/// From an erasure's beginning to its end, beyond the retention, on a cluster that is well.
const USUAL_TIME: Duration = Duration::from_secs(45);

/// Returns what went wrong, and a digest of the last answer.
pub(crate) async fn run(
    cluster: &Arc<Cluster>,
    seed: u64,
    faults: impl Future<Output = ()>,
) -> (Vec<String>, u64) {
    match erase(cluster, &mut StdRng::seed_from_u64(seed), faults).await {
        Ok(digest) => (Vec::new(), digest),
        Err(error) => (vec![format!("{error:#}")], 0),
    }
}

async fn write(client: &Client, index: Index, ops: Vec<Op>) -> Result<Session> {
    let request = WriteRequest { wait: Some(Wait::Searchable), ..ops.into() };
    Ok(client.write(index, request).await.map_err(|failure| anyhow!("{failure}"))?.session)
}

async fn settle(client: &Client, secret: Secret, finding: Finding) -> Result<Session> {
    let settled = client.call(move |gateway| async move {
        let listed =
            gateway.doubts(DoubtQuery { id: Some(secret.id()), ..DoubtQuery::default() }).await?.filings;
        let looks = listed.into_iter().map(|it| it.look).collect();
        gateway.settle(SettleRequest { finding, whole: false, looks }).await
    });
    let settled = settled.await.map_err(|failure| anyhow!("{failure}"))?;
    ensure!(settled.changed.is_empty(), "{secret:?} was not settled");
    Ok(settled.session)
}

async fn erase(cluster: &Arc<Cluster>, random: &mut StdRng, faults: impl Future<Output = ()>) -> Result<u64> {
    let client = cluster.clients().remove(0);
    let hold = async |query: SearchRequest| {
        let answer = client.search(query.clone()).await?;
        let request =
            HoldRequest { ttl_seconds: 100_000, label: String::new(), at: Some(answer.at()), session: None };
        Ok((client.place_hold(request).await?, SearchRequest { at: Some(answer.at()), ..query }, answer.hits))
    };
    let mut session = Session::default();
    for index in Index::ALL {
        let ops = (0..FILINGS).map(|number| filings::put(index, number, 1)).collect();
        session.0 = session.0.merge(write(&client, index, ops).await?.0);
    }
    let failed = |failure: tidemark_check::Failure| anyhow!("{failure}");
    let query = |session| SearchRequest { session: Some(session), ..filings::query(1) };
    let (untouched, repeat, hits) = hold(query(session)).await.map_err(failed)?;
    for index in Index::ALL {
        let ops = SECRETS.iter().chain(&RULED[1..]).map(|it| it.put(index)).collect();
        session.0 = session.0.merge(write(&client, index, ops).await?.0);
    }
    hold(query(session)).await.map_err(failed)?;
    sleep(Duration::from_secs(random.random_range(0..10))).await;
    let rule: SealRuleRequest = from_value(json!({"filter": {"home": RULED.map(Secret::field_value)}}))?;
    let make_rule = async || {
        let rule = rule.clone();
        let made =
            client.call(|gateway| async move { gateway.add_seal_rule(rule).await }).await.map_err(failed)?;
        made.rule.swept.then_some(made.rule.id).context("the rule is not swept")
    };
    // Its filter has a secret in clear, which the erasure must take too. A lift releases nothing.
    lift(&client, within(RECOVERY_PATIENCE, make_rule).await?).await.map_err(failed)?;
    settle(&client, RULED[0], Finding::Sealed).await?;
    for secret in SECRETS {
        let index = *Index::ALL.choose(random).expect("there is a choice");
        if secret.0 != RULED[0].0 {
            write(&client, index, vec![Op::delete(secret.id(), Revision(1))]).await?;
        }
        ensure!(secret.ensure_gone(cluster).is_err(), "{secret:?} cannot be found before the erasure");
    }
    client.call(|gateway| async move { gateway.erase().await }).await.map_err(failed)?;

    let longest = USUAL_TIME.max(cluster.shape.retention + USUAL_TIME / 3);
    let delay = longest.mul_f64(random.random::<f64>().sqrt());
    let edits = async {
        for revision in 2.. {
            for index in Index::ALL {
                let _ =
                    client.write(index, vec![filings::put(index, revision % FILINGS, revision)].into()).await;
            }
            sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        biased;
        () = async { sleep(delay).await; faults.await } => {}
        () = edits => {}
    }

    let client = cluster.clients().remove(0);
    let has_finished = async || {
        let erasure = client.call(|gateway| async move { gateway.erasure().await }).await.map_err(failed)?;
        ensure!(erasure.phase == ErasurePhase::Finished, "the erasure did not finish: {erasure:?}");
        Ok((erasure.withheld.context("the erasure does not count what is withheld")?, erasure.withheld_ids))
    };
    let left = within(2 * longest + RECOVERY_PATIENCE, has_finished).await?;
    ensure!(left == (1, vec![RULED[1].id()]), "the erasure says that it has left {left:?}");
    cluster.until_healthy(RECOVERY_PATIENCE).await?;
    // The map can show a node as it was before a restart, so each is searched the moment that it says it is ready.
    let searches = cluster.all().into_iter().map(async |node| {
        let until_ready = async {
            while !cluster.is_ready(&node) {
                sleep(Duration::from_millis(1)).await;
            }
        };
        timeout(RECOVERY_PATIENCE, until_ready).await.with_context(|| format!("{node} is not ready"))?;
        SECRETS.iter().try_for_each(|secret| secret.ensure_gone_from(cluster, &node))
    });
    try_join_all(searches).await?;

    let holds =
        client.call(|gateway| async move { gateway.holds(&Key::local()).await }).await.map_err(failed)?;
    ensure!(holds.holds.iter().map(|hold| &hold.id).eq([&untouched.id]), "the holds are {holds:?}");
    let again = serde_json::to_string(&client.search(repeat).await.map_err(failed)?.hits)?;
    ensure!(again == serde_json::to_string(&hits)?, "a hold's answer has changed");
    let session =
        Some(within(RECOVERY_PATIENCE, async || settle(&client, RULED[1], Finding::Public).await).await?);
    for index in Index::ALL {
        let ids = (0..FILINGS).chain([RULED[1].0]).map(filings::id).collect();
        let request = ReadRequest { ids, session, ..ReadRequest::default() };
        let documents = client.read(index, request).await.map_err(failed)?.documents;
        let has_content = |it: &HeldDocument| it.text.is_some() || it.vector.is_some() || it.tokens.is_some();
        ensure!(documents.iter().all(has_content), "the {index} index has lost a filing");
    }
    Ok(xxh3_64(again.as_bytes()))
}
