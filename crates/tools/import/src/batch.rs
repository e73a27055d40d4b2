//! The second pass: reads the filings again, gives them the vectors that they lack, and cuts them into batches.

use std::{collections::HashSet, mem, sync::Arc};

use rayon::prelude::*;
use tidemark_client::api::{Op, Tokens, Vector};
use tidemark_core::{DocKey, Index, PerIndex, Revision};

use crate::{BadInput, Error, Filing, Input, Place};

/// Makes both kinds of vector from a text.
pub type Encode = Arc<dyn Fn(&str) -> Result<(Vector, Tokens), String> + Send + Sync>;

/// Even as JSON with every byte escaped, and with one more filing, a batch stays under the API's limit.
const BATCH_BYTES: usize = 2 << 20;
const BATCH_FILINGS: usize = 2000;
/// A few seconds' work for a thread, so that filings become searchable as the import goes.
const TEXT_BYTES_PER_THREAD: usize = 32 << 10;

/// Consecutive filings, as the puts of each index.
pub struct Batch {
    pub from: Place,
    pub filings: u64,
    /// Of the input, before any vectors were added.
    pub input_bytes: u64,
    pub keys: HashSet<DocKey>,
    pub ops: PerIndex<Vec<Op>>,
    bytes: usize,
}

impl Batch {
    fn new(from: Place) -> Self {
        Self { from, filings: 0, input_bytes: 0, keys: HashSet::new(), ops: PerIndex::default(), bytes: 0 }
    }

    fn add(&mut self, filing: Filing, input_bytes: usize, redacts: bool) {
        self.filings += 1;
        self.input_bytes += input_bytes as u64;
        self.bytes += filing.bytes();
        for index in Index::ALL.into_iter().filter(|&index| redacts && filing.has_content_for(index)) {
            self.ops[index].push(Op::delete(&filing.id, Revision(filing.revision.0 - 1)));
        }
        let Filing { id, revision, text, fields, vector, tokens, .. } = filing;
        self.keys.insert(DocKey::of(&id));
        self.ops.dense.extend(vector.map(|vector| Op::put_vector(&id, revision, vector.0)));
        self.ops.token.extend(tokens.map(|tokens| Op::put_tokens(&id, revision, tokens)));
        self.ops.keyword.extend(text.map(|text| Op::put_text(id, revision, text, fields)));
    }

    fn is_full(&self) -> bool {
        self.bytes >= BATCH_BYTES || self.filings >= BATCH_FILINGS as u64
    }
}

pub struct Batcher<'a> {
    pub input: &'a Input,
    pub encode: Option<Encode>,
    /// Takes each batch, and says whether more are wanted.
    pub send: &'a dyn Fn(Batch) -> bool,
    /// Takes the input bytes of each filing that an earlier run saved.
    pub skipped: &'a dyn Fn(u64),
}

impl Batcher<'_> {
    /// Sends all but the first `saved` filings, and checks that the input still has the hash `surveyed`.
    pub fn run(&self, saved: u64, surveyed: blake3::Hash) -> Result<(), Error> {
        let mut hasher = blake3::Hasher::new();
        let (mut group, mut bytes, mut to_encode) = (Vec::new(), 0, 0);
        let enough_to_encode = TEXT_BYTES_PER_THREAD * rayon::current_num_threads();
        for (number, filing) in (0..).zip(self.input.filings()) {
            let filing = filing?;
            filing.hash_into(&mut hasher);
            if number < saved {
                (self.skipped)(filing.bytes() as u64);
                continue;
            }
            bytes += filing.bytes();
            to_encode += if self.encode.is_some() && filing.lacks_vectors() { filing.bytes() } else { 0 };
            group.push(filing);
            if bytes >= BATCH_BYTES || group.len() >= BATCH_FILINGS || to_encode >= enough_to_encode {
                (bytes, to_encode) = (0, 0);
                if !self.send_group(mem::take(&mut group))? {
                    return Ok(());
                }
            }
        }
        if hasher.finalize() != surveyed {
            return Err(Error::Changed);
        }
        Ok(self.send_group(group).map(drop)?)
    }

    fn send_group(&self, mut group: Vec<Filing>) -> Result<bool, BadInput> {
        let input_bytes: Vec<_> = group.iter().map(Filing::bytes).collect();
        if let Some(encode) = &self.encode {
            group.par_iter_mut().with_max_len(1).filter(|filing| filing.lacks_vectors()).try_for_each(
                |filing| {
                    let (vector, tokens) = encode(filing.text.as_deref().unwrap_or_default())
                        .map_err(|cause| filing.place.bad(cause))?;
                    filing.vector.get_or_insert(vector);
                    filing.tokens.get_or_insert(tokens);
                    Ok(())
                },
            )?;
        }
        let mut open = None;
        for (filing, input_bytes) in group.into_iter().zip(input_bytes) {
            open.get_or_insert_with(|| Batch::new(filing.place.clone())).add(
                filing,
                input_bytes,
                self.input.redact,
            );
            if open.take_if(|batch| batch.is_full()).is_some_and(|batch| !(self.send)(batch)) {
                return Ok(false);
            }
        }
        Ok(open.is_none_or(self.send))
    }
}
