//! The check leaves no watermark on its way that could bring back a writer which it has removed.

use std::{cell::Cell, time::Duration};

use tidemark_api::*;
use tidemark_check::{Failure, Gateway, Options};
use tidemark_core::{Commit, Index, PerIndex, Timestamp};

/// Saves each batch in a commit of its own, but keeps every tenth watermark and does not answer it.
#[derive(Default)]
struct Keeping {
    commits: PerIndex<Cell<u64>>,
    watermarks: Cell<u32>,
    /// The last commit in which a kept one may land.
    kept_through: PerIndex<Cell<u64>>,
    removed: Cell<u32>,
}

fn refuse<T>() -> Result<T, Failure> {
    Err(ApiError::new(ErrorCode::Unavailable, "not now").into())
}

impl Gateway for Keeping {
    fn name(&self) -> String {
        "keeping".into()
    }

    async fn write(&self, index: Index, request: WriteRequest) -> Result<WriteResponse, Failure> {
        let session = request.session.unwrap_or_default();
        if request.complete_through.is_some()
            && self.watermarks.replace(self.watermarks.get() + 1).is_multiple_of(10)
        {
            let last = request.land_within.map_or(u64::MAX, |commits| session.0[index].0 + commits);
            self.kept_through[index].update(|kept| kept.max(last));
            return Err(Failure::Unknown("no answer".into()));
        }
        self.commits[index].update(|commit| commit + 1);
        let commit = self.commits[index].get();
        let commit_time = Timestamp(1_000_000 + commit as i64);
        Ok(WriteResponse {
            commit: Commit(commit),
            commit_time,
            session,
            superseded: None,
            withheld: Vec::new(),
            unchecked: Vec::new(),
            lost: Vec::new(),
        })
    }

    async fn remove_writer(&self, index: Index, _: &str) -> Result<(), Failure> {
        assert!(self.commits[index].get() >= self.kept_through[index].get(), "a watermark may still land");
        self.removed.update(|count| count + 1);
        Ok(())
    }

    async fn search(&self, _: SearchRequest) -> Result<SearchResponse, Failure> {
        refuse()
    }

    async fn read(&self, _: Index, _: ReadRequest) -> Result<ReadResponse, Failure> {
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
async fn writers_are_removed_only_once_no_watermark_can_land() {
    let (gateways, options) = ([Keeping::default()], Options { alone: true, ..Options::new(1, 4, 4) });
    tidemark_check::run(&gateways, &options, tokio::time::sleep(Duration::from_secs(5))).await;
    assert!(gateways[0].watermarks.get() > 10 && gateways[0].removed.get() > 0);
}
