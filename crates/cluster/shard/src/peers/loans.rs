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
use tokio::time::{Instant, sleep, sleep_until};

/// Keeps a source's link and disk mostly for searches. Each finished copy becomes a source in turn.
const MAX_LOANS: usize = 2;
/// A small copy ends long before its borrower is a source, so without this the first sources would serve most of a crowd.
const BETWEEN_LOANS: Duration = Duration::from_millis(500);
/// A loan keeps files from being merged, so one whose borrower has gone quiet ends.
pub(crate) const IDLE_LIMIT: Duration = Duration::from_secs(20);
/// The most that a source sends for each of its cores while it has searches, and for each peer that it stands in for. It
/// takes up to a quarter of them.
const PACED_BYTES_PER_SECOND: f64 = 32e6;
const MOST_SHARERS: f64 = 4.0;
/// A chunk gives way to a queue of searches that is longer than this, which is well short of where they are shed...
const SHORT_QUEUE: Duration = Duration::from_millis(15);
/// ...but no longer than this.
const LONGEST_GIVING_WAY: Duration = Duration::from_millis(250);
/// A queue that lasts this long shows that the replicas are too few, which only the end of the copy will mend.
const LASTING_QUEUE: Duration = Duration::from_secs(1);
const QUEUE_POLL: Duration = Duration::from_millis(5);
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
    /// Since when every look has found a queue.
    queued_since: Option<Instant>,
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
    /// A borrower takes the files in order, so this lets go of those before, and merges may rewrite them.
    fn go_on_to(&mut self, name: &str) -> Result<&Exported, Refusal> {
        let place = self.files.iter().position(|file| file.path == name).ok_or_else(ended)?;
        self.files.drain(..place);
        Ok(&self.files[0])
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
            loan.go_on_to(&request.name)?.clone()
        };
        let part = file.cut().map_err(|error| Refusal::NotReady(error.to_string()))?;
        let bytes = part.len() as u64;
        self.open.lock().get_mut(&request.loan).ok_or_else(ended)?.cut = Some((file.path, part));
        Ok(bytes)
    }

    /// Waits until so many bytes may be sent. `searches` gives the load of this node's search threads.
    ///
    /// Gateways move searches from a busy replica to its peers, so all of them bear the cost, and a source also sends for those
    /// that don't: `sharers` is the ready replicas for each that is sending.
    pub async fn until_turn(&self, bytes: usize, sharers: f64, searches: impl Fn() -> LaneLoad) {
        sleep_until(self.turn((bytes as f64 / sharers.clamp(1.0, MOST_SHARERS)) as usize, searches())).await;
        let latest = Instant::now() + LONGEST_GIVING_WAY;
        while self.gives_way(searches()) && Instant::now() < latest {
            sleep(QUEUE_POLL).await;
        }
    }

    fn gives_way(&self, searches: LaneLoad) -> bool {
        let since = &mut self.pace.lock().queued_since;
        *since = (searches.wait > SHORT_QUEUE).then(|| since.unwrap_or_else(Instant::now));
        since.is_some_and(|since| since.elapsed() < LASTING_QUEUE)
    }

    fn turn(&self, bytes: usize, searches: LaneLoad) -> Instant {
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
        let file = loan.go_on_to(&request.name)?.clone();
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

        let read =
            ReadLentFile { loan: 1, name: segment.name.clone(), length: u32::MAX, ..Default::default() };
        assert!(loans.read(&read).is_err());
        let bytes = loans.cut(&CutLentFile { loan: 1, name: segment.name }).unwrap();
        assert!(bytes < segment.bytes);
        assert_eq!(loans.read(&read).unwrap().len() as u64, bytes);
    }

    #[tokio::test]
    async fn a_loan_lets_go_of_each_file_once_the_next_is_read() {
        let store =
            Store::open(Arc::new(MemoryDisk::default()), StoreConfig::new(SlotRange::ALL, 4, 4)).unwrap();
        let loans = Loans::default();
        loans.reserve(1, Commits::default()).unwrap();
        let files = loans.lend(1, store.export_for(SlotRange::ALL).unwrap()).unwrap();
        let has = |place: usize| {
            loans
                .read(&ReadLentFile {
                    loan: 1,
                    name: files[place].name.clone(),
                    length: 1,
                    ..Default::default()
                })
                .is_ok()
        };
        assert_eq!([0, 0, 2, 1, 2].map(has), [true, true, true, false, true]);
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

    #[tokio::test(start_paused = true)]
    async fn a_source_sends_for_its_peers_too_and_gives_way_to_a_queue_unless_that_lasts() {
        // The seconds that 320 MB take, and how many of their 200 chunks go while searches queue.
        let send = async |sharers, is_queued: fn(u128) -> bool| {
            let (loans, started, mut in_the_way) = (Loans::default(), Instant::now(), 0);
            let searches = || {
                let wait =
                    if is_queued(started.elapsed().as_millis()) { 4 * SHORT_QUEUE } else { Duration::ZERO };
                LaneLoad { threads: 1, busy: RECENT + started.elapsed(), wait, ..LaneLoad::default() }
            };
            for _ in 0..200 {
                loans.until_turn(1_600_000, sharers, searches).await;
                in_the_way += usize::from(!searches().wait.is_zero());
            }
            (started.elapsed().as_secs_f64().round(), in_the_way)
        };
        assert_eq!(send(1.0, |_| false).await, (10.0, 0));
        assert_eq!(send(2.0, |_| false).await, (5.0, 0));
        assert_eq!(send(2.0, |millis| millis % 400 < 200).await, (9.0, 0));
        assert_eq!(send(2.0, |_| true).await, (6.0, 200));
    }
}
