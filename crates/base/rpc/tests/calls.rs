//! Calls between two nodes, under paused time unless a test needs real sockets.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use serde::{Deserialize, Serialize};
use tidemark_env::{Env, Listener, MemoryDisk, Stream, Testbed};
use tidemark_rpc::{CallError, ClusterKey, LinkError, ListenError, MAX_MESSAGE_BYTES, Router, Rpc, tls};
use tidemark_wire::{Address, Call, PROTOCOL_VERSION, Refusal};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{Instant, sleep, timeout},
};

const SERVER: &str = "server:1";
const CLIENT: &str = "client:1";

#[derive(Default, Serialize, Deserialize)]
struct Echo {
    payload: Bytes,
    after_ms: u64,
}

impl Call for Echo {
    const METHOD: u16 = 1;
    type Reply = Bytes;
}

#[derive(Serialize, Deserialize)]
struct RemainingMs;

impl Call for RemainingMs {
    const METHOD: u16 = 2;
    type Reply = u64;
}

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn slow(after_ms: u64) -> Echo {
    Echo { after_ms, ..Echo::default() }
}

fn new_key() -> ClusterKey {
    ClusterKey::from_pem(ClusterKey::generate_pem().unwrap().as_bytes()).unwrap()
}

/// Counts the calls that ran to their end.
fn echo_router(finished: Arc<AtomicUsize>) -> Router {
    let router = Router::new();
    router.route(move |request: Echo, _| {
        let finished = finished.clone();
        async move {
            if request.after_ms > 0 {
                sleep(ms(request.after_ms)).await;
            }
            finished.fetch_add(1, Relaxed);
            Ok(request.payload)
        }
    });
    router
}

struct Pair {
    bed: Testbed,
    client: Rpc,
    server: Rpc,
    router: Router,
    finished: Arc<AtomicUsize>,
}

impl Pair {
    async fn start() -> Self {
        Self::with_keys(None, None).await
    }

    async fn with_keys(client: Option<ClusterKey>, server: Option<ClusterKey>) -> Self {
        let bed = Testbed::new(1);
        let (client, server) =
            (Rpc::with_key(bed.env(CLIENT), client), Rpc::with_key(bed.env(SERVER), server));
        let finished = Arc::new(AtomicUsize::new(0));
        let router = echo_router(finished.clone());
        server.listen(SERVER, router.clone()).await.unwrap();
        Self { bed, client, server, router, finished }
    }

    async fn call<C: Call>(&self, request: C, limit_ms: u64) -> Result<C::Reply, CallError> {
        self.client.call(&Address::from(SERVER), &request, Instant::now() + ms(limit_ms)).await
    }
}

#[tokio::test(start_paused = true)]
async fn replies_find_their_callers_in_any_order_over_one_connection() {
    let pair = Pair::start().await;
    let payload = |number: u64| Bytes::from(vec![number as u8; number as usize * 997]);
    let calls =
        (0..100).map(|number| pair.call(Echo { payload: payload(number), ..slow(number * 37 % 50) }, 1000));
    assert_eq!(join_all(calls).await, (0..100).map(|number| Ok(payload(number))).collect::<Vec<_>>());

    let (client, server) = (pair.client.traffic(), pair.server.traffic());
    assert_eq!((client.connections_opened, server.incoming_connections), (1, 1));
    let (made, served) = (client.methods[&Echo::METHOD], server.methods[&Echo::METHOD]);
    assert_eq!((made.calls_made, served.calls_served), (100, 100));
    assert_eq!((made.bytes_sent, made.bytes_received), (served.bytes_received, served.bytes_sent));
}

#[tokio::test(start_paused = true)]
async fn a_method_is_not_ready_until_it_is_routed_and_then_sees_the_deadline() {
    let pair = Pair::start().await;
    assert!(matches!(pair.call(RemainingMs, 700).await, Err(CallError::Refused(Refusal::NotReady(_)))));
    pair.router.route(|_: RemainingMs, context| async move {
        Ok((context.deadline - Instant::now()).as_millis() as u64)
    });
    assert_eq!(pair.call(RemainingMs, 700).await, Ok(700));
}

#[tokio::test(start_paused = true)]
async fn a_handler_stops_at_the_deadline_on_cancel_and_when_the_caller_dies() {
    let pair = Pair::start().await;
    assert_eq!(pair.call(slow(500), 100).await, Err(CallError::Timeout));
    assert!(timeout(ms(100), pair.call(slow(500), 10_000)).await.is_err());
    sleep(ms(1000)).await;
    let kill = async {
        sleep(ms(100)).await;
        pair.bed.kill(CLIENT);
    };
    assert!(tokio::join!(pair.call(slow(500), 10_000), kill).0.is_err());
    sleep(ms(1000)).await;
    assert_eq!(pair.server.traffic().methods[&Echo::METHOD].calls_served, 3);
    assert_eq!(pair.finished.load(Relaxed), 0);
}

#[tokio::test(start_paused = true)]
async fn a_slow_handler_is_not_taken_for_a_silent_peer() {
    let pair = Pair::start().await;
    pair.bed.network.set_delay(ms(100));
    assert!(pair.call(slow(200_000), 300_000).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_cancel_that_follows_a_reply_does_not_leave_the_client_waiting() {
    let pair = Pair::start().await;
    for gap_ms in (0..400).step_by(30) {
        let _ = tokio::join!(
            pair.call(slow(gap_ms), 9000),
            timeout(ms(gap_ms + 20), pair.call(slow(8000), 9000))
        );
        sleep(ms(3000)).await;
    }
    assert_eq!(pair.client.traffic().connections_opened, 1);
}

#[tokio::test(start_paused = true)]
async fn a_cut_in_either_direction_fails_calls_early_and_a_new_connection_follows() {
    for (from, to) in [(CLIENT, SERVER), (SERVER, CLIENT)] {
        let pair = Pair::start().await;
        pair.call(slow(0), 100).await.unwrap();
        pair.bed.network.cut(from, to);
        let started = Instant::now();
        assert_eq!(pair.call(slow(0), 60_000).await, Err(LinkError::Silent.into()));
        assert!(started.elapsed() <= ms(1800), "{:?}", started.elapsed());

        pair.bed.network.heal();
        pair.call(slow(0), 100).await.unwrap();
        assert_eq!(pair.client.traffic().connections_opened, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn calls_with_short_deadlines_also_expose_a_dead_connection() {
    let pair = Pair::start().await;
    pair.call(slow(0), 100).await.unwrap();
    sleep(ms(1000)).await;
    pair.bed.network.isolate(SERVER);
    assert_eq!(pair.call(slow(0), 50).await, Err(CallError::Timeout));
    sleep(ms(1500)).await;
    assert_eq!(pair.client.traffic().outgoing_connections, 0);
}

#[tokio::test(start_paused = true)]
async fn a_restarted_server_is_reached_again() {
    let pair = Pair::start().await;
    pair.call(slow(0), 100).await.unwrap();
    pair.bed.kill(SERVER);
    for _ in 0..2 {
        assert!(matches!(pair.call(slow(0), 100).await, Err(CallError::Unreachable(_))));
    }
    Rpc::new(pair.bed.env(SERVER)).listen(SERVER, pair.router.clone()).await.unwrap();
    sleep(ms(50)).await;
    pair.call(slow(0), 100).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn both_ends_close_an_unused_connection_even_across_a_cut() {
    let pair = Pair::start().await;
    pair.call(slow(0), 100).await.unwrap();
    sleep(ms(1000)).await;
    pair.bed.network.isolate(CLIENT);
    sleep(ms(125_000)).await;
    assert_eq!(
        (pair.client.traffic().outgoing_connections, pair.server.traffic().incoming_connections),
        (0, 0)
    );
}

#[tokio::test(start_paused = true)]
async fn parts_arrive_as_they_are_sent_and_a_plain_call_takes_the_last() {
    let bed = Testbed::new(0);
    let router = Router::new();
    router.route_in_parts(|_: RemainingMs, _, parts| async move {
        parts.send(1);
        sleep(ms(100)).await;
        Ok(2)
    });
    let server = Rpc::new(bed.env(SERVER)).listen(SERVER, router).await.unwrap();
    let (client, started) = (Rpc::new(bed.env(CLIENT)), Instant::now());
    let mut parts = client.call_in_parts(&server, &RemainingMs, started + ms(1000)).unwrap();
    let mut next = async || {
        (std::future::poll_fn(|context| parts.poll_next(context)).await, started.elapsed() < ms(100))
    };
    assert_eq!([next().await, next().await], [(Ok(1), true), (Ok(2), false)]);
    assert_eq!(client.call(&server, &RemainingMs, started + ms(1000)).await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn too_large_a_message_or_too_many_calls_are_refused_at_once() {
    let pair = Pair::start().await;
    let huge = Echo { payload: vec![0; MAX_MESSAGE_BYTES].into(), ..Echo::default() };
    assert!(matches!(pair.call(huge, 100).await, Err(CallError::Refused(Refusal::Invalid(_)))));

    let replies = join_all((0..(1 << 15) + 5).map(|_| pair.call(slow(100), 1000))).await;
    assert_eq!(replies.iter().filter(|reply| **reply == Err(Refusal::Overloaded.into())).count(), 5);
    assert_eq!(pair.finished.load(Relaxed), 1 << 15);
}

#[tokio::test(start_paused = true)]
async fn nodes_that_join_different_clusters_stop_talking() {
    let pair = Pair::start().await;
    assert!(pair.client.set_cluster(7));
    pair.call(slow(0), 100).await.unwrap();
    assert!(pair.server.set_cluster(8));
    assert!(!pair.server.set_cluster(7));
    assert_eq!(pair.call(slow(0), 100).await, Err(LinkError::OtherCluster.into()));
    assert_eq!(pair.finished.load(Relaxed), 1);
}

#[tokio::test(start_paused = true)]
async fn another_version_or_another_program_is_named_as_the_cause() {
    let newer = [&b"TDMK"[..], &(PROTOCOL_VERSION + 1).to_le_bytes(), &[0]].concat();
    let cases =
        [(newer, LinkError::Version(PROTOCOL_VERSION + 1)), (b"HTTP/1.1 400".into(), LinkError::NotTidemark)];
    for (greeting, expected) in cases {
        let bed = Testbed::new(1);
        let mut listener = bed.env(SERVER).network().listen(SERVER).await.unwrap();
        let (client, address) = (Rpc::new(bed.env(CLIENT)), SERVER.into());
        let mock = async { listener.accept().await.unwrap().write_all(&greeting).await.unwrap() };
        let (reply, ()) = tokio::join!(client.call(&address, &RemainingMs, Instant::now() + ms(100)), mock);
        assert_eq!(reply, Err(expected.into()));
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_node_of_the_same_cluster_raises_the_level() {
    use tidemark_core::{Level, Program};

    let pair = Pair::start().await;
    let [client, server] = [CLIENT, SERVER].map(|name| pair.bed.env(name).running(Program::REHEARSAL));
    pair.client.set_cluster(7);
    client.learn_level(Level::REHEARSAL);
    pair.call(slow(0), 100).await.unwrap();
    // The caller may be of another cluster than the one that this node will join.
    pair.server.set_cluster(7);
    server.learn_level(Level::NEWEST);
    assert_eq!(server.level(), Level::NEWEST);
    pair.call(slow(0), 100).await.unwrap();
    assert_eq!(server.level(), Level::REHEARSAL);

    let stranger = async |name, program| {
        let rpc = Rpc::new(pair.bed.env(name).running(program));
        rpc.call(&SERVER.into(), &slow(0), Instant::now() + ms(100)).await
    };
    assert!(stranger("old:1", Program::RELEASE).await.unwrap_err().to_string().contains("too old"));
    stranger("new:1", Program::REHEARSAL).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_bad_frame_ends_only_its_own_connection() {
    let pair = Pair::start().await;
    let mut stream = pair.bed.env(CLIENT).network().connect(SERVER).await.unwrap();
    stream
        .write_all(&[&b"TDMK"[..], &PROTOCOL_VERSION.to_le_bytes(), &[0], &[0xff; 40]].concat())
        .await
        .unwrap();
    assert_eq!(timeout(ms(10), stream.read_to_end(&mut Vec::new())).await.unwrap().unwrap(), 9);
    pair.call(slow(0), 100).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn only_holders_of_the_same_key_are_served() {
    let key = new_key();
    let outcome = async |client, server| Pair::with_keys(client, server).await.call(slow(0), 100).await;
    assert_eq!(outcome(Some(key.clone()), Some(key.clone())).await, Ok(Bytes::new()));
    assert_eq!(outcome(None, Some(key.clone())).await, Err(LinkError::KeyMissingHere.into()));
    assert_eq!(outcome(Some(key.clone()), None).await, Err(LinkError::KeyMissingThere.into()));
    assert!(matches!(
        outcome(Some(new_key()), Some(key)).await,
        Err(CallError::Unreachable(LinkError::OtherKey(_)))
    ));
}

#[tokio::test(start_paused = true)]
async fn a_retired_key_loses_its_open_connections_and_gets_no_new_ones() {
    let [old, new] = [(); 2].map(|()| ClusterKey::generate_pem().unwrap());
    let key = |pems: &[&str]| ClusterKey::from_pem(pems.concat().as_bytes()).unwrap();
    let pair = Pair::with_keys(Some(key(&[&old, &new])), Some(key(&[&new, &old]))).await;
    assert_eq!(pair.call(slow(0), 100).await, Ok(Bytes::new()));

    assert!(pair.server.replace_key(key(&[&new])) && !pair.server.replace_key(key(&[&new])));
    for _ in 0..3 {
        assert!(matches!(pair.call(slow(0), 100).await, Err(CallError::Unreachable(_))));
        sleep(ms(1000)).await;
    }
    assert_eq!(pair.finished.load(Relaxed), 1);

    pair.client.replace_key(key(&[&new]));
    assert_eq!(pair.call(slow(0), 100).await, Ok(Bytes::new()));
}

#[tokio::test(start_paused = true)]
async fn a_client_that_trusts_the_server_but_has_no_key_is_turned_away() {
    use rustls::pki_types::{CertificateDer, pem::PemObject};

    let pem = ClusterKey::generate_pem().unwrap();
    let pair = Pair::with_keys(None, Some(ClusterKey::from_pem(pem.as_bytes()).unwrap())).await;
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(pem.as_bytes()).unwrap()).unwrap();
    let config =
        rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config = config
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();

    let mut stream = pair.bed.env(CLIENT).network().connect(SERVER).await.unwrap();
    stream.write_all(&[&b"TDMK"[..], &PROTOCOL_VERSION.to_le_bytes(), &[1]].concat()).await.unwrap();
    stream.read_exact(&mut [0; 9]).await.unwrap();
    let name = "cluster.tidemark.invalid".try_into().unwrap();
    let mut stream = tokio_rustls::TlsConnector::from(Arc::new(config)).connect(name, stream).await.unwrap();
    assert!(stream.read_u8().await.unwrap_err().to_string().contains("CertificateRequired"));
}

#[test]
fn key_files_survive_an_editor_and_wrong_ones_are_explained() {
    let pem = ClusterKey::generate_pem().unwrap();
    assert!(ClusterKey::from_pem(pem.replace('\n', "\r\n").as_bytes()).is_ok());

    let ((certificate, private_key), (_, other_key)) =
        (tls::self_signed(&["a"]).unwrap(), tls::self_signed(&["b"]).unwrap());
    let problem = |chain: &str, key: &str| tls::https_acceptor(chain.as_bytes(), key.as_bytes()).err();
    assert!(problem(&certificate, &private_key).is_none());
    assert!(matches!(problem("", &private_key), Some(tls::TlsError::Certificate(_))));
    assert!(matches!(problem(&certificate, &certificate), Some(tls::TlsError::PrivateKey(_))));
    assert!(matches!(problem(&certificate, &other_key), Some(tls::TlsError::Unusable(_))));
}

#[tokio::test]
async fn listening_beyond_loopback_needs_a_key() {
    struct Exposed;

    impl Listener for Exposed {
        fn accept(&mut self) -> BoxFuture<'_, std::io::Result<Box<dyn Stream>>> {
            Box::pin(std::future::pending())
        }

        fn address(&self) -> String {
            "exposed:1".into()
        }

        fn is_loopback(&self) -> bool {
            false
        }
    }

    let serve = |key| Rpc::with_key(Testbed::new(1).env(SERVER), key).serve(Box::new(Exposed), Router::new());
    assert!(matches!(serve(None), Err(ListenError::NeedsKey { .. })));
    assert!(serve(Some(new_key())).is_ok());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_messages_cross_real_sockets_with_and_without_tls() {
    let payload: Bytes = (0..20u32 << 20).map(|place| (place % 251) as u8).collect();
    for key in [None, Some(new_key())] {
        let rpc = Rpc::with_key(Env::real_with(Arc::new(MemoryDisk::default()), 1), key);
        let address = rpc.listen("127.0.0.1:0", echo_router(Arc::default())).await.unwrap();
        let request = Echo { payload: payload.clone(), ..Echo::default() };
        assert!(rpc.call(&address, &request, Instant::now() + ms(60_000)).await.unwrap() == payload);
    }
}

#[tokio::test(start_paused = true)]
async fn a_transfer_outlasts_its_deadline_only_while_it_moves() {
    let pair = Pair::start().await;
    pair.bed.network.set_bandwidth(CLIENT, Some(8_000_000));
    let large = |after_ms| Echo { payload: vec![7; 10_000_000].into(), ..slow(after_ms) };
    let transfer = async |request: Echo| {
        let began = Instant::now();
        let reply = pair.client.transfer(&SERVER.into(), &request, began + ms(500)).await;
        (reply.map(|payload| payload.len()), began.elapsed().as_secs())
    };
    assert_eq!(transfer(large(400)).await, (Ok(10_000_000), 20));
    assert_eq!(transfer(large(600)).await, (Err(Refusal::DeadlinePassed.into()), 10));
    assert_eq!(transfer(slow(600)).await.1, 0);

    let cut = async {
        sleep(ms(15_000)).await;
        pair.bed.network.isolate(CLIENT);
    };
    assert_eq!(tokio::join!(transfer(large(0)), cut).0, (Err(LinkError::Silent.into()), 16));
}
