//! The second pass: reads the filings again, gives them the vectors that they lack, and cuts them into batches.

use std::{collections::HashMap, mem, sync::Arc};

use rayon::prelude::*;
use tidemark_client::api::{Op, Tokens, Vector};
use tidemark_core::{DocKey, Index, PerIndex, Revision, TextHash};

use crate::{BadInput, Error, Filing, Input, Place, blanks, conflicts, repeats::Replaced};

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
    /// Where each id stands in the input, for its last put to each index.
    pub places: HashMap<DocKey, PerIndex<Option<Place>>>,
    pub ops: PerIndex<Vec<Op>>,
    /// The places among `ops` of the zeros that stand in for vectors.
    pub blanks: PerIndex<Vec<usize>>,
    /// The ids that were compared with the cluster before the import began.
    pub compared: Vec<String>,
    bytes: usize,
}

impl Batch {
    fn new(from: Place) -> Self {
        Self {
            from,
            filings: 0,
            input_bytes: 0,
            places: HashMap::new(),
            ops: PerIndex::default(),
            blanks: PerIndex::default(),
            compared: Vec::new(),
            bytes: 0,
        }
    }

    /// `made` stands in for the vectors that the filing lacks. It has no put for an index in which it `is_replaced`.
    fn add(
        &mut self,
        mut filing: Filing,
        made: Option<(Vector, Tokens)>,
        is_replaced: PerIndex<bool>,
        Batcher { input, names_texts, .. }: &Batcher,
    ) {
        self.filings += 1;
        self.input_bytes += filing.bytes() as u64;
        let mut is_blank = PerIndex::<bool>::default();
        if let Some((vector, tokens)) = made {
            is_blank.dense = filing.vector.is_none() && blanks::is_blank(&vector.0);
            is_blank.token = filing.tokens.is_none() && blanks::is_blank(&tokens.values);
            filing.vector.get_or_insert(vector);
            filing.tokens.get_or_insert(tokens);
        }
        let has_vectors = filing.vector.is_some() || filing.tokens.is_some();
        let hash = filing.text.as_deref().filter(|_| *names_texts && has_vectors).map(TextHash::hex_of);
        let named = |put| Op { text_sha256: hash.clone(), ..put };
        filing.text.take_if(|_| is_replaced.keyword);
        filing.vector.take_if(|_| is_replaced.dense);
        filing.tokens.take_if(|_| is_replaced.token);
        self.bytes += filing.bytes();
        let places = self.places.entry(DocKey::of(&filing.id)).or_default();
        for index in Index::ALL.into_iter().filter(|&index| filing.has_content_for(index)) {
            places[index] = Some(filing.place.clone());
            if input.redact {
                self.ops[index].push(Op::delete(&filing.id, Revision(filing.revision.0 - 1)));
            }
            if is_blank[index] {
                self.blanks[index].push(self.ops[index].len());
            }
        }
        if conflicts::can_conflict(input, &filing) {
            self.compared.push(filing.id.clone());
        }
        let Filing { id, revision, text, fields, vector, tokens, .. } = filing;
        self.ops.dense.extend(vector.map(|vector| named(Op::put_vector(&id, revision, vector.0))));
        self.ops.token.extend(tokens.map(|tokens| named(Op::put_tokens(&id, revision, tokens))));
        self.ops.keyword.extend(text.map(|text| Op::put_text(id, revision, text, fields)));
    }

    fn is_full(&self) -> bool {
        self.bytes >= BATCH_BYTES || self.filings >= BATCH_FILINGS as u64
    }
}

pub struct Batcher<'a> {
    pub input: &'a Input,
    pub encode: Option<Encode>,
    /// Whether vectors go with the hash of their row's text. Before level 8, a gateway may refuse that.
    pub names_texts: bool,
    pub replaced: &'a Replaced,
    /// Takes each batch, and says whether more are wanted.
    pub send: &'a dyn Fn(Batch) -> bool,
    /// Takes the input bytes of each filing that an earlier run saved.
    pub skipped: &'a dyn Fn(u64),
}

impl Batcher<'_> {
    /// Sends all but the first `saved` filings, and checks that the input still has the hash `surveyed`. A filing
    /// that can't be read or encoded ends it, once all before that one are sent.
    pub fn run(&self, saved: u64, surveyed: blake3::Hash) -> Result<(), Error> {
        let mut hasher = blake3::Hasher::new();
        let (mut group, mut bytes, mut to_encode) = (Vec::new(), 0, 0);
        let enough_to_encode = TEXT_BYTES_PER_THREAD * rayon::current_num_threads();
        for (number, filing) in (0..).zip(self.input.filings()) {
            let filing = match filing {
                Ok(filing) => filing,
                Err(bad) => {
                    self.send_group(group)?;
                    return Err(bad.into());
                }
            };
            filing.hash_into(&mut hasher);
            if number < saved {
                (self.skipped)(filing.bytes() as u64);
                continue;
            }
            bytes += filing.bytes();
            to_encode += if self.encode.is_some() && filing.lacks_vectors() { filing.bytes() } else { 0 };
            group.push((number, filing));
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

    fn send_group(&self, group: Vec<(u64, Filing)>) -> Result<bool, BadInput> {
        let made: Vec<_> = match &self.encode {
            None => group.iter().map(|_| None).collect(),
            Some(encode) => (group.par_iter().with_max_len(1))
                .map(|(_, filing)| filing.text.as_deref().filter(|_| filing.lacks_vectors()).map(&**encode))
                .collect(),
        };
        let (mut open, mut fault) = (None, None);
        for ((number, filing), made) in group.into_iter().zip(made) {
            let made = match made.transpose() {
                Ok(made) => made,
                Err(cause) => {
                    fault = Some(filing.place.bad(cause));
                    break;
                }
            };
            open.get_or_insert_with(|| Batch::new(filing.place.clone())).add(
                filing,
                made,
                self.replaced.of(number),
                self,
            );
            if open.take_if(|batch| batch.is_full()).is_some_and(|batch| !(self.send)(batch)) {
                return Ok(false);
            }
        }
        let wants_more = open.is_none_or(self.send);
        fault.map_or(Ok(wants_more), Err)
    }
}
