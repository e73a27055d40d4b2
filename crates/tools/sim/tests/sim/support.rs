use std::{ops::Range, sync::Arc, time::Duration};

use tidemark_api::{Op, ReadRequest, SearchRequest, SearchResponse, Session, Wait, WriteRequest};
use tidemark_check::{Failure, Gateway};
use tidemark_core::{Index, Revision};
use tidemark_sim::{Client, Cluster, Shape, filings};
use tidemark_wire::Address;

pub const FILINGS: Range<u64> = 0..100;

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// A cluster in which [`FILINGS`] are searchable, and a client of its first gateway.
pub async fn loaded(shape: Shape) -> (Arc<Cluster>, Client) {
    let cluster = Cluster::start(1, shape).await.unwrap();
    let client = cluster.clients().remove(0);
    for index in Index::ALL {
        let ops = Vec::from_iter(FILINGS.map(|number| filings::put(index, number, 1)));
        client.write(index, WriteRequest { wait: Some(Wait::Searchable), ..ops.into() }).await.unwrap();
    }
    (cluster, client)
}

pub async fn replicas(cluster: &Cluster, partition: u16) -> Vec<Address> {
    cluster.map().await.unwrap().replicas(partition).map(|member| member.address.clone()).collect()
}

/// Sends the op once and without a stamp, which new revisions and retries must not need.
pub async fn write(client: &Client, index: Index, op: Op) -> Result<Session, Failure> {
    save(client, index, vec![op].into()).await
}

/// Gives a revision other content.
pub async fn correct(client: &Client, index: Index, op: Op) -> Result<Session, Failure> {
    let stamp = Some(client.write(index, WriteRequest::default()).await?.commit);
    save(client, index, WriteRequest { stamp, ..vec![op].into() }).await
}

async fn save(client: &Client, index: Index, request: WriteRequest) -> Result<Session, Failure> {
    let answer = client.write(index, request).await?;
    assert!(answer.lost.is_empty(), "a put to {index} lost: {answer:?}");
    Ok(answer.session)
}

pub async fn delete(client: &Client, number: u64) -> Result<Session, Failure> {
    write(client, Index::Keyword, Op::delete(filings::id(number), Revision(1))).await
}

/// How many of the filings the keyword index holds.
pub async fn count_held(client: &Client, numbers: Range<u64>, session: Session) -> usize {
    let request = ReadRequest {
        ids: numbers.map(filings::id).collect(),
        session: Some(session),
        ..ReadRequest::default()
    };
    let documents = client.read(Index::Keyword, request).await.unwrap().documents;
    documents.iter().filter(|document| document.text.is_some()).count()
}

/// Asks again at the answer's commits, and requires the same hits. Equal JSON is equal bits.
pub async fn assert_repeats(client: &Client, query: &SearchRequest, answer: &SearchResponse) {
    let again = client.search(SearchRequest { at: Some(answer.at()), ..query.clone() }).await.unwrap();
    assert!(!answer.hits.is_empty());
    assert_eq!(serde_json::to_string(&again.hits).unwrap(), serde_json::to_string(&answer.hits).unwrap());
}
