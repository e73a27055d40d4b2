//! Checkpoints set aside for peers that are copying them.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_wire::{
    Refusal,
    replica::{LentFile, ReadLentFile},
};
use tokio::time::Instant;

/// Keeps a source's link and disk mostly for searches. Each finished copy becomes a source in turn.
const MAX_LOANS: usize = 2;
/// A loan keeps merged files on disk, so one whose borrower has gone quiet ends.
const IDLE_LIMIT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Loans(Mutex<BTreeMap<u128, Loan>>);

struct Loan {
    files: Vec<(String, Bytes)>,
    used: Instant,
}

impl Loans {
    /// Cheap, since a crowd may be asking.
    pub fn reserve(&self, loan: u128) -> Result<(), Refusal> {
        let mut loans = self.0.lock();
        if loans.len() >= MAX_LOANS && !loans.contains_key(&loan) {
            return Err(Refusal::Overloaded);
        }
        loans.insert(loan, Loan { files: Vec::new(), used: Instant::now() });
        Ok(())
    }

    /// Fills a loan that has been reserved.
    pub fn lend(&self, loan: u128, files: Vec<(String, Bytes)>) -> Result<Vec<LentFile>, Refusal> {
        let listing = files.iter().map(|(name, bytes)| describe(name, bytes)).collect();
        self.0.lock().get_mut(&loan).ok_or_else(ended)?.files = files;
        Ok(listing)
    }

    pub fn read(&self, request: &ReadLentFile) -> Result<Bytes, Refusal> {
        let mut loans = self.0.lock();
        let loan = loans.get_mut(&request.loan).ok_or_else(ended)?;
        loan.used = Instant::now();
        let (_, bytes) = loan.files.iter().find(|(name, _)| *name == request.name).ok_or_else(ended)?;
        let start = bytes.len().min(request.offset as usize);
        Ok(bytes.slice(start..bytes.len().min(start + request.length as usize)))
    }

    pub fn end(&self, loan: u128) {
        self.0.lock().remove(&loan);
    }

    pub fn expire(&self) {
        self.0.lock().retain(|_, loan| loan.used.elapsed() < IDLE_LIMIT);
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
