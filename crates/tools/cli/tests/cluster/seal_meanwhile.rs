//! Filings come and go while a seal by filter runs.

use serde_json::json;
use tidemark_wire::map::Settings;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy},
    net::{TcpListener, TcpStream},
    sync::{mpsc, oneshot},
};

use crate::{
    analyst::{Desk, assert_says},
    harness::*,
    seals::{in_docket, settle_as_public, shown},
};

const SMALL: Settings = Settings { partitions: 1, replicas: 1, ..SETTINGS };
const ORDER: &str = "POST /v1/seal-orders";

/// Passes requests on. One that begins with `call` waits until the sender that it gives to `held` is dropped.
async fn relay(client: TcpStream, gateway: String, call: &str, held: mpsc::Sender<oneshot::Sender<()>>) {
    let (mut requests, mut to_client) = client.into_split();
    let (mut answers, mut to_gateway) = TcpStream::connect(gateway).await.unwrap().into_split();
    let forward = async {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = requests.read(&mut buffer).await {
            if buffer.starts_with(call.as_bytes()) {
                let (hold, released) = oneshot::channel();
                held.send(hold).await.ok();
                released.await.ok();
            }
            to_gateway.write_all(&buffer[..length]).await.ok();
        }
    };
    tokio::select! { () = forward => {}, _ = copy(&mut answers, &mut to_client) => {} }
}

/// Runs a command, and `meanwhile` before each request of it that begins with `call`.
pub async fn run_held_up(cluster: &Cluster, line: &str, call: &'static str, meanwhile: impl AsyncFnMut()) {
    try_held_up(cluster, line, call, meanwhile).await.unwrap();
}

async fn try_held_up(
    cluster: &Cluster,
    line: &str,
    call: &'static str,
    mut meanwhile: impl AsyncFnMut(),
) -> Result<String, String> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy = Gateway::new(format!("http://{}", listener.local_addr().unwrap()));
    let (desk, (hold, mut held)) = (Desk::new(), mpsc::channel(1));
    let serve = async {
        loop {
            tokio::select! {
                Ok((client, _)) = listener.accept() => {
                    tokio::spawn(relay(client, cluster.url.replace("http://", ""), call, hold.clone()));
                }
                Some(_request) = held.recv() => meanwhile().await,
            }
        }
    };
    tokio::select! { said = desk.run(&proxy, line) => said, () = serve => unreachable!() }
}

#[tokio::test]
async fn a_filing_that_leaves_the_docket_after_the_first_list_keeps_its_later_revisions() {
    let seal = async |extent| {
        let cluster = Cluster::start_with(SMALL, |_| {}).await;
        cluster.load(&[0, 1, 2].map(|rank| in_docket(rank, 1, "sealed"))).await;
        let edit_and_redact = async || {
            cluster.write("keyword", deletes([1], 1)).await;
            cluster.load(&[0, 1].map(|rank| in_docket(rank, 2, "open"))).await;
        };
        run_held_up(&cluster, &format!("seal --where docket=sealed {extent}"), ORDER, edit_and_redact).await;
        assert_eq!(shown(&cluster).await, names([1]), "{extent}");
        settle_as_public(&cluster, &[0]).await;
        assert_eq!(shown(&cluster).await, names([0, 1]), "{extent}");
    };
    tokio::join!(seal("--forever"), seal("--through 5"));
}

#[tokio::test]
async fn a_seal_that_matches_nothing_warns_and_says_whether_it_made_a_rule() {
    let (cluster, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    let line = "seal --where docket=none --through 1";
    let said = desk.run(&cluster, &format!("{line} --dry-run")).await.unwrap();
    assert_says(&said, &["would withhold", "no unsealed filing matches"]);
    assert_eq!(cluster.get("/v1/seal-rules").await.unwrap()["rules"], json!([]));
    let said = desk.run(&cluster, line).await.unwrap();
    assert_says(&said, &["as they arrive", "no unsealed filing matches"]);
}

#[tokio::test]
async fn a_seal_warns_if_its_last_match_goes_after_the_first_list() {
    let cluster = Cluster::start_with(SMALL, |_| {}).await;
    cluster.load(&[in_docket(0, 1, "sealed")]).await;
    let redact = async || drop(cluster.write("keyword", deletes([0], 1)).await);
    let said = try_held_up(&cluster, "seal --where docket=sealed --through 5", ORDER, redact);
    assert_says(&said.await.unwrap(), &["no unsealed filing matches"]);
}

#[tokio::test]
async fn a_rule_that_seals_a_late_arrival_does_not_say_that_nothing_matches() {
    let cluster = Cluster::start_with(SMALL, |_| {}).await;
    // Once only, or the rule would seal it before the sweep.
    let mut arrivals = vec![in_docket(0, 1, "sealed")];
    let arrive = async || drop(cluster.load(&std::mem::take(&mut arrivals)).await);
    let said = try_held_up(&cluster, "seal --where docket=sealed --forever", ORDER, arrive);
    let said = said.await.unwrap();
    assert!(said.contains("Withheld 1 filing") && !said.contains("no unsealed filing"), "{said}");
}

#[tokio::test]
async fn an_import_sweeps_for_every_rule_and_waits_for_no_revision_to_expire() {
    const RULES: usize = 9;
    let (source, target) = tokio::join!(
        Cluster::start_with(SMALL, |_| {}),
        Cluster::start_with(Settings { retention_ms: 600_000, ..SMALL }, |_| {})
    );
    let desk = Desk::new();
    for rank in 0..RULES {
        source.post("/v1/seal-rules", json!({"filter": {"docket": format!("d{rank}")}})).await.unwrap();
    }
    desk.run(&source, "seals export seals.jsonl").await.unwrap();
    let two_in_each = (0..2 * RULES).map(|rank| in_docket(rank, 1, &format!("d{}", rank % RULES)));
    target.load(&Vec::from_iter(two_in_each)).await;
    target.load(&Vec::from_iter((0..RULES).map(|rank| in_docket(rank, 2, "open")))).await;

    desk.run(&target, "seals import seals.jsonl").await.unwrap();
    assert_eq!(shown(&target).await, names([]));
    settle_as_public(&target, &Vec::from_iter(0..RULES)).await;
    assert_eq!(shown(&target).await, names(0..RULES));
}
