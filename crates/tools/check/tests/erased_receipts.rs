//! A lost batch whose receipt an erasure has deleted counts as saved only once its changes have been saved again.

use std::time::Duration;

use tidemark_api::*;
use tidemark_check::{Failure, Gateway, Options, history::Entry};
use tidemark_core::{Commit, Index, Revision, Timestamp, limits::MAX_REVISION};
use tokio::time::{Instant, sleep};

const FIRST_SAVED: Commit = Commit(20);

/// Commits once a second, loses every batch until [`FIRST_SAVED`], and shows every document as deleted for ever.
struct Erasing(Instant);

impl Erasing {
    fn commit(&self) -> Commit {
        Commit(self.0.elapsed().as_secs() + 1)
    }
}

fn refuse<T>() -> Result<T, Failure> {
    Err(ApiError::new(ErrorCode::Unavailable, "not now").into())
}

impl Gateway for Erasing {
    fn name(&self) -> String {
        "erasing".into()
    }

    async fn write(&self, _: Index, request: WriteRequest) -> Result<WriteResponse, Failure> {
        if self.commit() < FIRST_SAVED {
            return Err(Failure::Unknown("no answer".into()));
        }
        Ok(WriteResponse {
            commit: self.commit(),
            commit_time: Timestamp(1_000_000),
            session: request.session.unwrap_or_default(),
            superseded: None,
            withheld: Vec::new(),
            unchecked: Vec::new(),
            lost: Vec::new(),
        })
    }

    async fn read(&self, _: Index, request: ReadRequest) -> Result<ReadResponse, Failure> {
        let deleted =
            |id| HeldDocument { id, deleted_revision: Some(Revision(MAX_REVISION)), ..Default::default() };
        Ok(ReadResponse {
            commit: request.at.unwrap_or(self.commit()),
            commit_time: Timestamp(1_000_000),
            session: request.session.unwrap_or_default(),
            documents: request.ids.into_iter().map(deleted).collect(),
        })
    }

    async fn remove_writer(&self, _: Index, _: &str) -> Result<(), Failure> {
        Ok(())
    }

    async fn search(&self, _: SearchRequest) -> Result<SearchResponse, Failure> {
        refuse()
    }

    async fn document(&self, _: &str, _: Session) -> Result<DocumentResponse, Failure> {
        refuse()
    }

    async fn missing(&self, _: Index) -> Result<MissingResponse, Failure> {
        refuse()
    }

    async fn place_hold(&self, _: HoldRequest) -> Result<Hold, Failure> {
        refuse()
    }

    async fn release_hold(&self, _: &str) -> Result<(), Failure> {
        refuse()
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_batch_is_not_taken_for_saved_however_long_its_retry_takes() {
    let (gateways, mut landings) = ([Erasing(Instant::now())], Vec::new());
    let record = |entry| {
        if let Entry::Landed { latest, .. } = entry {
            landings.push(latest);
        }
    };
    tidemark_check::drive(&gateways, &Options::new(1, 4, 4), sleep(Duration::from_secs(30)), record).await;
    assert!(landings.iter().min() >= Some(&FIRST_SAVED), "{landings:?}");
}
