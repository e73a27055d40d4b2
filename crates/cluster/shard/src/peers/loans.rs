//! Checkpoints set aside for peers that are copying them.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_core::Commits;
use tidemark_env::LaneLoad;
use tidemark_store::Exported;
use tidemark_wire::{
    Refusal,
    replica::{CutLentFile, LentFile, ReadLentFile},
};
use tokio::time::Instant;

/// Keeps a source's link and disk mostly for searches. Each finished copy becomes a source in turn.
const MAX_LOANS: usize = 2;
/// A small copy ends long before its borrower is a source, so without this the first sources would serve most of a crowd.
const BETWEEN_LOANS: Duration = Duration::from_millis(500);
/// A loan keeps merged files on disk, so one whose borrower has gone quiet ends.
pub(crate) const IDLE_LIMIT: Duration = Duration::from_secs(20);
/// The most that a source sends for each of its cores while it has searches. It takes about a quarter of them.
const PACED_BYTES_PER_SECOND: f64 = 32e6;
/// A source counts as having searches for this long after the last.
const RECENT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Loans {
    open: Mutex<BTreeMap<u128, Loan>>,
    pace: Mutex<Pace>,
}

#[derive(Default)]
struct Pace {
    /// The search threads' total time at the last look, and when it last rose.
    searched: (Duration, Option<Instant>),
    next_turn: Option<Instant>,
    next_loan: Option<Instant>,
}

struct Loan {
    files: Vec<Exported>,
    /// The file that was last cut for a child, by its name.
    cut: Option<(String, Bytes)>,
    /// The cut of the last erasure that the files had been through.
    erased: Commits,
    used: Instant,
}

impl Loan {
    fn file(&self, name: &str) -> Result<&Exported, Refusal> {
        self.files.iter().find(|file| file.path == name).ok_or_else(ended)
    }
}

impl Loans {
    /// Cheap, since a crowd may be asking. A paced source has one borrower: sharing the pace would only put off
    /// the time when there is a second source.
    pub fn reserve(&self, loan: u128, erased: Commits) -> Result<(), Refusal> {
        let (mut pace, mut loans, now) = (self.pace.lock(), self.open.lock(), Instant::now());
        if !loans.contains_key(&loan) {
            if pace.next_turn.max(pace.next_loan) > Some(now) || loans.len() >= MAX_LOANS {
                return Err(Refusal::Overloaded);
            }
            pace.next_loan = Some(now + BETWEEN_LOANS);
        }
        loans.insert(loan, Loan { files: Vec::new(), cut: None, erased, used: Instant::now() });
        Ok(())
    }

    /// Fills a loan that has been reserved.
    pub fn lend(&self, loan: u128, files: Vec<Exported>) -> Result<Vec<LentFile>, Refusal> {
        let listing = files.iter().map(|file| describe(&file.path, &file.bytes)).collect();
        self.open.lock().get_mut(&loan).ok_or_else(ended)?.files = files;
        Ok(listing)
    }

    /// Takes as long as a merge of the file. Returns the size of the result, which is kept in memory until the next.
    pub fn cut(&self, request: &CutLentFile) -> Result<u64, Refusal> {
        let file = {
            let mut loans = self.open.lock();
            let loan = loans.get_mut(&request.loan).ok_or_else(ended)?;
            loan.cut = None;
            loan.file(&request.name)?.clone()
        };
        let part = file.cut().map_err(|error| Refusal::NotReady(error.to_string()))?;
        let bytes = part.len() as u64;
        self.open.lock().get_mut(&request.loan).ok_or_else(ended)?.cut = Some((file.path, part));
        Ok(bytes)
    }

    /// When so many bytes may be sent, given the load of this node's search threads.
    pub fn turn(&self, bytes: usize, searches: LaneLoad) -> Instant {
        let (mut pace, now) = (self.pace.lock(), Instant::now());
        if searches.busy != pace.searched.0 {
            pace.searched = (searches.busy, Some(now));
        }
        if pace.searched.1.is_none_or(|last| now - last > RECENT) {
            return now;
        }
        let (turn, rate) =
            (now.max(pace.next_turn.unwrap_or(now)), PACED_BYTES_PER_SECOND * searches.threads.max(1) as f64);
        pace.next_turn = Some(turn + Duration::from_secs_f64(bytes as f64 / rate));
        turn
    }

    pub fn read(&self, request: &ReadLentFile) -> Result<Bytes, Refusal> {
        let mut loans = self.open.lock();
        let loan = loans.get_mut(&request.loan).ok_or_else(ended)?;
        loan.used = Instant::now();
        let file = loan.file(&request.name)?;
        let bytes = match &loan.cut {
            Some((name, part)) if *name == request.name => part,
            // By an old map, a child can take its parent for a peer. It must not get its siblings' documents.
            _ if file.needs_cut() && request.length > 0 => {
                return Err(Refusal::NotReady("the file has not been cut".into()));
            }
            _ => &file.bytes,
        };
        let start = bytes.len().min(request.offset as usize);
        Ok(bytes.slice(start..bytes.len().min(start + request.length as usize)))
    }

    pub fn has_files_before(&self, cut: Commits) -> bool {
        self.open.lock().values().any(|loan| !loan.erased.reaches(&cut))
    }

    pub fn end(&self, loan: u128) {
        self.open.lock().remove(&loan);
    }

    pub fn expire(&self) {
        self.open.lock().retain(|_, loan| loan.used.elapsed() < IDLE_LIMIT);
    }
}

fn ended() -> Refusal {
    Refusal::NotReady("the loan of these files has ended".into())
}

fn describe(name: &str, bytes: &[u8]) -> LentFile {
    let end = bytes.len().min(4096);
    // The checksum of a file that ends in its own CRC is a constant, so the halves are swapped.
    let fingerprint = crc32fast::hash(&[&bytes[bytes.len() - end / 2..], &bytes[..end - end / 2]].concat());
    LentFile { name: name.into(), bytes: bytes.len() as u64, fingerprint }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidemark_core::{
        Commit, CommitStamp, DocKey, Index, Revision, SlotRange,
        record::{Changes, Delete, Record},
    };
    use tidemark_env::MemoryDisk;
    use tidemark_store::{Store, StoreConfig};

    use super::*;

    #[tokio::test]
    async fn a_child_reads_only_what_has_been_cut() {
        let store =
            Store::open(Arc::new(MemoryDisk::default()), StoreConfig::new(SlotRange::ALL, 4, 4)).unwrap();
        let deletes = (0..100).map(|id| Delete { key: DocKey::of(&id.to_string()), revision: Revision(1) });
        let stamp = CommitStamp { commit: Commit(1), ..CommitStamp::default() };
        store.apply(
            Index::Token,
            &[(Record { stamp, deletes: deletes.collect(), ..Record::default() }, Changes::default())],
        );
        store.checkpoint(Index::Token).unwrap();
        let loans = Loans::default();
        loans.reserve(1, Commits::default()).unwrap();
        let segment =
            loans.lend(1, store.export_for(SlotRange::of_partition(0, 2)).unwrap()).unwrap().remove(0);

        let read = ReadLentFile { loan: 1, name: segment.name.clone(), offset: 0, length: u32::MAX };
        assert!(loans.read(&read).is_err());
        let bytes = loans.cut(&CutLentFile { loan: 1, name: segment.name }).unwrap();
        assert!(bytes < segment.bytes);
        assert_eq!(loans.read(&read).unwrap().len() as u64, bytes);
    }

    #[tokio::test(start_paused = true)]
    async fn a_source_is_paced_and_has_one_borrower_only_while_it_has_searches() {
        let loans = Loans::default();
        let send = async |searches_ms: &dyn Fn(u64) -> u64| {
            let started = Instant::now();
            for chunk in 0..400 {
                let busy = Duration::from_millis(searches_ms(chunk));
                tokio::time::sleep_until(
                    loans.turn(1_600_000, LaneLoad { threads: 2, busy, ..LaneLoad::default() }),
                )
                .await;
            }
            started.elapsed().as_secs_f64().round()
        };
        let reserve = |loan| loans.reserve(loan, Commits::default());
        reserve(1).unwrap();
        assert_eq!(send(&|_| 0).await, 0.0);
        assert_eq!(send(&|chunk| chunk + 1).await, 10.0);
        assert_eq!((reserve(1), reserve(2)), (Ok(()), Err(Refusal::Overloaded)));
        assert_eq!(send(&|_| 400).await, 2.0);
        tokio::time::sleep(RECENT).await;
        assert_eq!((reserve(2), reserve(3)), (Ok(()), Err(Refusal::Overloaded)));
    }
}
