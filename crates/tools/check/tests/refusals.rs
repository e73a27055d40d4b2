//! A cluster that gives no wrong answer only because it gives none does not pass.

use std::time::Duration;

use tidemark_api::*;
use tidemark_check::{
    Failure, Gateway, Options,
    history::{FileError, Reader},
};
use tidemark_core::Index;

struct Refusing(ErrorCode);

impl Refusing {
    fn refuse<T>(&self) -> Result<T, Failure> {
        Err(ApiError::new(self.0, "not now").into())
    }
}

impl Gateway for Refusing {
    fn name(&self) -> String {
        "refusing".into()
    }

    async fn write(&self, _: Index, _: WriteRequest) -> Result<WriteResponse, Failure> {
        self.refuse()
    }

    async fn search(&self, _: SearchRequest) -> Result<SearchResponse, Failure> {
        self.refuse()
    }

    async fn read(&self, _: Index, _: ReadRequest) -> Result<ReadResponse, Failure> {
        self.refuse()
    }

    async fn document(&self, _: &str, _: Session) -> Result<DocumentResponse, Failure> {
        self.refuse()
    }

    async fn missing(&self, _: Index) -> Result<MissingResponse, Failure> {
        self.refuse()
    }

    async fn place_hold(&self, _: HoldRequest) -> Result<Hold, Failure> {
        self.refuse()
    }

    async fn release_hold(&self, _: &str) -> Result<(), Failure> {
        self.refuse()
    }

    async fn remove_writer(&self, _: Index, _: &str) -> Result<(), Failure> {
        self.refuse()
    }
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_refuses_everything_fails() {
    for code in [ErrorCode::Unavailable, ErrorCode::Overloaded] {
        let stop = tokio::time::sleep(Duration::from_secs(20));
        let report = tidemark_check::run(&[Refusing(code)], &Options::new(1, 4, 4), stop).await;
        assert!(report.violations.is_empty() && !report.passed(), "{report}");
        for shortfall in ["keyword writes were answered", "searches were answered", "could not read back"] {
            assert!(report.shortfalls.iter().any(|it| it.contains(shortfall)), "{report}");
        }
        assert!(report.availability.search_gap.seconds >= 20.0, "{report}");
    }
}

#[test]
fn a_history_of_a_newer_version_is_refused() {
    let file = tempfile::NamedTempFile::new().unwrap();
    zstd::stream::copy_encode(&b"{\"tidemark_history\": 5}\n"[..], &file, 0).unwrap();
    assert!(matches!(Reader::open(file.path()), Err(FileError::Newer(5))));
}
