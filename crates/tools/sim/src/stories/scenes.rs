//! Stories that take so many particular steps that the tellers would hardly ever draw them.
//!
//! They expect nothing themselves. They run amid the faults, and the oracle judges what they show like any other answer.

use std::{ops::Range, time::Duration};

use tidemark_api::{Op, SearchRequest};
use tidemark_check::Failure;
use tidemark_core::{Index, Revision};
use tokio::time::sleep;

use super::{
    Stories,
    history::Word,
    readers::everything,
    sights::Hits,
    teller::{Edit, PUBLIC_DOCKET},
};
use crate::{filings, trace};

const LATE_COPIES: usize = 4;
/// A run with a longer retention would be over before a revision had expired.
const SHORT_RETENTION: Duration = Duration::from_secs(5);
/// Beyond the retention, until the log and the shards have let a revision go.
const EXPIRY_TIME: Duration = Duration::from_secs(4);
/// The tellers' holds keep some of them from expiring.
const CITED_FILINGS: usize = 4;
/// The numbers of enough filings for one partition to train a codebook. They are above every tick, and so all other filings'.
const CROWD: Range<u64> = 1 << 32..(1 << 32) + 18_000;
const CROWD_BATCH: usize = 3000;
const TRAINING_TIME: Duration = Duration::from_secs(8);
/// Of the runs with one partition. A crowd costs as much as a usual run.
const CROWDS_ONE_IN: u64 = 3;

fn draft(docket: u64) -> Edit {
    Edit { revision: 1, docket, has_vectors: true }
}

impl Stories {
    pub(super) async fn play_scenes(&self) -> Result<(), Failure> {
        self.callers.pause(6000).await;
        self.send_late_copies_during_a_sweep().await?;
        self.release_a_redaction().await?;
        if self.cluster.shape.partitions == 1 && self.callers.one_in(CROWDS_ONE_IN) {
            self.release_one_of_a_sealed_crowd().await?;
        }
        if self.cluster.shape.retention <= SHORT_RETENTION {
            self.seal_a_cited_revision_that_has_expired().await?;
        }
        Ok(())
    }

    /// They have lost to a correction, and must withhold it all the same once the rule is in force.
    async fn send_late_copies_during_a_sweep(&self) -> Result<(), Failure> {
        let story = self.new_story();
        let id = filings::id(self.tick());
        self.deliver(&id, Edit { has_vectors: false, ..draft(story.dockets[0]) }).await?;
        self.deliver(&id, draft(PUBLIC_DOCKET)).await?;
        let copies = async {
            for _ in 0..LATE_COPIES {
                self.send_late_copy(&id, 0).await?;
            }
            Ok(())
        };
        futures::try_join!(story.seal_docket(story.dockets[0], None), copies)?;
        self.send_late_copy(&id, 0).await?;
        self.search_all_written(everything()).await.map(drop)
    }

    /// The text is released before its vectors have come, and a hold and a receipt have the draft. A replay must change nothing.
    async fn release_a_redaction(&self) -> Result<(), Failure> {
        let (story, id) = (self.new_story(), filings::id(self.tick()));
        let (docket, search) = (story.dockets[0], SearchRequest { receipt: true, ..everything() });
        self.deliver(&id, draft(docket)).await?;
        self.hold().await?;
        self.search_all_written(search.clone()).await?;
        let receipt = self.receipts.borrow().last().cloned().expect("it was just given");
        story.seal_docket(docket, None).await?;
        for has_vectors in [false, true] {
            self.deliver(&id, Edit { revision: 2, docket, has_vectors }).await?;
            self.decide(&id, Word::Public).await?;
            self.search_all_written(search.clone()).await?;
        }
        self.send_late_copy(&id, 0).await?;
        self.repeat_text(&id).await?;
        self.callers.insist(async |client| self.open(client, receipt.clone()).await).await?;
        self.search_all_written(search).await.map(drop)
    }

    /// No sweep can find the revision, so only the rule itself can withhold it from the receipt.
    async fn seal_a_cited_revision_that_has_expired(&self) -> Result<(), Failure> {
        let story = self.new_story();
        let mut receipts = Vec::new();
        for _ in 0..CITED_FILINGS {
            let id = filings::id(self.tick());
            self.deliver(&id, draft(story.dockets[0])).await?;
            self.search_all_written(SearchRequest { receipt: true, ..everything() }).await?;
            receipts.extend(self.receipts.borrow().last().cloned());
            self.deliver(&id, Edit { revision: 2, ..draft(PUBLIC_DOCKET) }).await?;
        }
        sleep(self.cluster.shape.retention + EXPIRY_TIME).await;
        story.seal_docket(story.dockets[0], self.callers.one_in(2).then_some(1)).await?;
        story.lift().await?;
        trace::add("story seals of a cited revision that had expired".into(), 1);
        for receipt in receipts {
            self.callers.insist(async |client| self.open(client, receipt.clone()).await).await?;
        }
        Ok(())
    }

    /// Under a codebook, searches learn to skip the crowd's vectors, and must find one of them again.
    async fn release_one_of_a_sealed_crowd(&self) -> Result<(), Failure> {
        let docket = self.docket_under_a_rule().await?;
        let id = filings::id(self.tick());
        self.deliver(&id, draft(PUBLIC_DOCKET)).await?;
        self.write_for_the_crowd(Index::Dense, |number| filings::put(Index::Dense, number, 1)).await?;
        sleep(TRAINING_TIME).await;
        self.deliver(&id, Edit { has_vectors: false, ..draft(docket) }).await?;
        self.write_for_the_crowd(Index::Keyword, |number| Op::delete(filings::id(number), Revision(1)))
            .await?;

        let by_vector = SearchRequest { text: None, vector: filings::query(1).vector, ..everything() };
        for _ in 0..self.cluster.shape.replicas {
            self.search_all_written(by_vector.clone()).await?;
        }
        self.decide(&id, Word::Public).await?;
        trace::add("story releases in a sealed crowd".into(), 1);
        self.search_all_written(by_vector).await.map(drop)
    }

    async fn write_for_the_crowd(&self, index: Index, op: impl Fn(u64) -> Op) -> Result<(), Failure> {
        for batch in Vec::from_iter(CROWD.map(op)).chunks(CROWD_BATCH) {
            self.write(self.begin_call(), index, batch.to_vec().into()).await?;
        }
        Ok(())
    }

    /// An erasure must then remove the one from all three indexes, and keep and count the other.
    pub(super) async fn withhold_two_and_seal_one(&self) -> Result<(), Failure> {
        let docket = self.docket_under_a_rule().await?;
        let ids = [self.tick(), self.tick()].map(filings::id);
        for id in &ids {
            self.deliver(id, draft(docket)).await?;
        }
        self.decide(&ids[0], Word::Sealed).await
    }

    async fn docket_under_a_rule(&self) -> Result<u64, Failure> {
        let story = self.new_story();
        story.seal_docket(story.dockets[0], None).await?;
        Ok(story.dockets[0])
    }

    pub(super) async fn search_all_written(&self, request: SearchRequest) -> Result<Hits, Failure> {
        let request = SearchRequest { session: Some(self.session.get()), ..request };
        self.callers.insist(async |client| self.send_search(client, request.clone()).await).await
    }
}
