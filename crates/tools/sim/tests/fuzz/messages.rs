//! What nodes send each other: frames, batches and codebooks.

use std::{future::ready, time::Duration};

use bytes::Bytes;
use rand::Rng;
use tidemark_check::Gateway;
use tidemark_core::{
    Commit, DocKey, Index, PutStamp, Revision, SlotRange,
    record::{BatchId, Put},
};
use tidemark_env::Testbed;
use tidemark_rpc::{MAX_MESSAGE_BYTES, Router, Rpc};
use tidemark_sim::{Cluster, Shape, block_on, filings, within};
use tidemark_vector::{Codebook, Generation, Vectors};
use tidemark_wire::{
    batch::{self, Layout},
    map::{Heartbeat, HeartbeatReply, Identity, Report, Role},
    shard::GetCodebook,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{Instant, timeout},
};

use crate::{
    guard::{Guard, cases},
    mutate::{self, EXTREMES},
};

#[tokio::test(start_paused = true)]
async fn frames() {
    let bed = Testbed::new(0);
    let identity =
        Identity { address: "shard:1".into(), role: Role::Shard, zone: Some("a".into()), spare: false };
    let request = Heartbeat {
        rehearsed: Default::default(),
        build: Default::default(),
        allegiance: Default::default(),
        identity,
        start: 1,
        map_version: 1,
        was_draining: false,
        report: Report::default(),
        vitals: None,
    };
    let (caller, router) = (Rpc::new(bed.env("caller:1")), Router::new());
    router.route(|_: Heartbeat, _| {
        ready(Ok(HeartbeatReply { version: 7, era: 0, trim_point: Default::default() }))
    });
    let server = Rpc::new(bed.env("server:1")).listen("server:1", router).await.unwrap();
    let call =
        async |to: &str| caller.call(&to.into(), &request, Instant::now() + Duration::from_secs(1)).await;

    // A relay records one sound conversation, greetings included.
    let network = bed.env("relay:1").network();
    let mut listener = network.listen("relay:1").await.unwrap();
    let (mut sent, mut replied) = (Vec::new(), Vec::new());
    let relay = async {
        let (mut near, mut far) = (listener.accept().await.unwrap(), network.connect(&server).await.unwrap());
        loop {
            let (sent_before, replied_before) = (sent.len(), replied.len());
            tokio::select! {
                biased;
                _ = near.read_buf(&mut sent) => far.write_all(&sent[sent_before..]).await.unwrap(),
                _ = far.read_buf(&mut replied) => near.write_all(&replied[replied_before..]).await.unwrap(),
            }
        }
    };
    tokio::select! { biased; reply = call("relay:1") => drop(reply.unwrap()), _ = relay => {} }

    let guard = Guard::new(MAX_MESSAGE_BYTES);
    for case in cases(3000) {
        let random = &mut mutate::random(case);
        let input = mutate::bytes(random, if case % 2 == 0 { &sent } else { &replied }, EXTREMES);
        let _case = guard.watch(case, &input);
        let say = async |mut stream: Box<dyn tidemark_env::Stream>| {
            let _ = stream.write_all(&input).await;
            let _ = timeout(Duration::from_millis(5), stream.read_to_end(&mut Vec::new())).await;
        };
        if case % 2 == 0 {
            say(network.connect(&server).await.unwrap()).await;
        } else {
            let caller = Rpc::new(bed.env("caller:1"));
            let (to, deadline) = ("relay:1".into(), Instant::now() + Duration::from_millis(10));
            let _ = tokio::join!(caller.call(&to, &request, deadline), async {
                say(listener.accept().await.unwrap()).await
            });
        }
    }
    assert_eq!(call(&server).await.unwrap().version, 7);
}

#[test]
fn batches() {
    let put = |number| {
        let id = filings::id(number);
        Put {
            key: DocKey::of(&id),
            id,
            revision: Revision(1),
            stamp: PutStamp::at(Commit(3)),
            content: vec![7; number as usize].into(),
        }
    };
    let (id, puts) = (BatchId([1; 16]), Vec::from_iter((0..12).map(put)));
    let sound = batch::encode(id, Commit(9), &puts, &[Bytes::from("directive")]).unwrap();
    let guard = Guard::new(1 << 20);
    for case in cases(50_000) {
        let random = &mut mutate::random(case);
        let input = Bytes::from(mutate::bytes(random, &sound, EXTREMES));
        let _case = guard.watch(case, &input);
        let slots = SlotRange::of_partition(random.random_range(0..3), 3);
        let decoded = |bytes: &Bytes, layout: Layout| {
            layout.slice(bytes, slots).decode(id, slots).ok().map(|it| it.in_commit(Commit(5)).puts)
        };
        let right = decoded(&sound, Layout::parse(&sound).unwrap());
        // A log node that damaged a batch after checking it still slices it by the sound layout.
        let by_old_layout = Layout::parse(&sound).ok().filter(|_| input.len() >= sound.len());
        for layout in [Layout::parse(&input).ok(), by_old_layout].into_iter().flatten() {
            let puts = decoded(&input, layout);
            assert!(puts.is_none() || puts == right, "damage passed for data");
        }
    }
}

async fn trained_codebook() -> Bytes {
    let shape = Shape { voters: 1, partitions: 1, replicas: 1, gateways: 1, ..Shape::default() };
    let cluster = Cluster::start(0, shape).await.unwrap();
    for first in (0..20_000).step_by(5000) {
        let ops = Vec::from_iter((first..first + 5000).map(|number| filings::put(Index::Dense, number, 1)));
        cluster.clients()[0].write(Index::Dense, ops.into()).await.unwrap();
    }
    let saved = async || {
        let (request, deadline) =
            (GetCodebook { generation: Generation(1) }, Instant::now() + Duration::from_secs(1));
        cluster
            .operator
            .call(&"shard0:1".into(), &request, deadline)
            .await
            .unwrap()
            .ok_or("nothing was trained")
    };
    within(Duration::from_secs(60), saved).await.unwrap()
}

#[test]
fn codebooks() {
    let sound = block_on(trained_codebook());
    let guard = Guard::new(16 << 20);
    for case in cases(10_000) {
        let input = mutate::bytes(&mut mutate::random(case), &sound, EXTREMES);
        let _case = guard.watch(case, &input);
        if let Ok(codebook) = Codebook::open(input.clone().into()) {
            codebook.probes(&Vectors::quantize(&vec![0.5; codebook.dims()], codebook.dims()).unwrap());
        }
    }
}
