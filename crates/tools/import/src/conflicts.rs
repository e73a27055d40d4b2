//! Compares the input with what the cluster holds, before anything is written, where a write could do lasting harm.
//!
//! An id that is made from a file's name says nothing of its folder, so another `complaint.txt` may have it already.
//!
//! A redaction seals only lower revisions, so it must have a higher one than all text and vectors that it is to remove. That the
//! cluster already has the redacted text at that revision proves nothing: a plain put may have laid it over the old
//! text, which holds and receipts then still show. So an equal revision passes only as the repeat of a redaction that
//! this machine has checked, and only if nobody has put that revision since. To find out, the content is sent again with
//! its last stamp. That changes nothing, and the answer says whether a later put is held.

use std::{
    collections::{BTreeMap, HashSet},
    fs,
    path::Path,
};

use serde_json::json;
use tidemark_client::{
    Loader,
    api::{
        ErrorCode, Fields, HeldDocument, MadeBy, Op, OpKind, Status, Wait, WriteRequest, tokens_as_stored,
    },
};
use tidemark_core::{Commit, Index, PerIndex, Revision, TokenBits};

use crate::{
    BadInput, Error, Filing, Input,
    blanks::{held_values, is_blank},
    error::excerpt,
    memory::{Digest, Memory, Stamped, digest},
    survey::MAX_FAULTS,
};

/// In a cluster's history: each text that came from a text file, with that file. It tells a file that was edited from
/// another file of the same name.
const ORIGINS: &str = "origins";
/// Each redacted content that passed the check, since the last import into its index without `--redact`.
const REDACTIONS: PerIndex<&str> = PerIndex {
    keyword: "keyword-redaction-stamps",
    dense: "dense-redaction-stamps",
    token: "token-redaction-stamps",
};
/// Each of those texts that was found to leave no vectors. Under lag that is known only after the text is saved.
const CLEARED: &str = "cleared-redactions";
/// How far a stored vector may be from the one that was sent, as a share of its length, since the index rounds it.
const ROUNDING: f64 = 0.02;

fn origin(file: &Path, text: &str) -> Digest {
    let path = fs::canonicalize(file).unwrap_or_else(|_| file.into());
    digest("tidemark import origin, version 1", &[path.as_os_str().as_encoded_bytes(), text.as_bytes()])
}

fn version(id: &str, revision: Revision, text: &str, fields: Option<&Fields>) -> Digest {
    let start = json!([id, revision, fields]).to_string();
    digest("tidemark import version, version 1", &[start.as_bytes(), text.as_bytes()])
}

/// Tells a filing's id, revision, text and fields from any others. Nothing if it has no text.
fn version_of(filing: &Filing) -> Option<Digest> {
    Some(version(&filing.id, filing.revision, filing.text.as_ref()?, filing.fields.as_ref()))
}

/// The same for what the keyword index shows.
fn version_held(held: &HeldDocument) -> Option<Digest> {
    Some(version(&held.id, held.revision?, held.text.as_ref()?, held.fields.as_ref()))
}

fn own_values(filing: &Filing, index: Index) -> Option<&[f32]> {
    match index {
        Index::Keyword => None,
        Index::Dense => filing.vector.as_ref().map(|vector| &vector.0[..]),
        Index::Token => filing.tokens.as_ref().map(|tokens| &tokens.values[..]),
    }
}

/// Tells what a filing brings for an index from any other content. Nothing if it brings none.
fn content_of(filing: &Filing, index: Index) -> Option<Digest> {
    if index == Index::Keyword {
        return version_of(filing);
    }
    let start = json!([filing.id, filing.revision]).to_string();
    let values: Vec<_> = own_values(filing, index)?.iter().flat_map(|value| value.to_le_bytes()).collect();
    Some(digest("tidemark import vectors, version 1", &[start.as_bytes(), &values]))
}

fn put_of(filing: &Filing, index: Index) -> Option<Op> {
    let Filing { id, revision, text, fields, vector, tokens, .. } = filing;
    Some(match index {
        Index::Keyword => Op::put_text(id, *revision, text.clone()?, fields.clone()),
        Index::Dense => Op::put_vector(id, *revision, vector.clone()?.0),
        Index::Token => Op::put_tokens(id, *revision, tokens.clone()?),
    })
}

/// Whether the index shows what the filing brings for it, at its revision.
pub fn holds_same(filing: &Filing, index: Index, held: &HeldDocument) -> bool {
    if index == Index::Keyword {
        return version_held(held) == version_of(filing);
    }
    let values = own_values(filing, index).zip(held_values(held));
    let is_rounding = |(sent, stored): (&[f32], Vec<f32>)| {
        // After a restore, a cluster may hold vectors of fewer bits than its own.
        let in_bits = |dims| TokenBits::ROTATED.map(|bits| tokens_as_stored(bits, sent, dims));
        let dims = held.tokens.iter().flatten().map(Vec::len).next().filter(|_| sent.len() == stored.len());
        is_near(sent, &stored) || dims.into_iter().flat_map(in_bits).any(|rounded| is_near(&rounded, &stored))
    };
    held.revision == Some(filing.revision) && values.is_some_and(is_rounding)
}

fn is_near(sent: &[f32], stored: &[f32]) -> bool {
    let square = |value: f32| f64::from(value).powi(2);
    let distance: f64 = sent.iter().zip(stored).map(|(sent, stored)| square(sent - stored)).sum();
    let length: f64 = sent.iter().copied().map(square).sum();
    sent.len() == stored.len() && distance <= ROUNDING.powi(2) * length
}

/// Those of the documents for which no put among `ops` is meant to replace the revision that is held.
pub fn replacing_nothing(held: Vec<HeldDocument>, ops: &[Op]) -> HashSet<String> {
    let puts: HashSet<_> =
        ops.iter().filter(|op| op.op == OpKind::Put).map(|op| (&op.id, Some(op.revision))).collect();
    held.into_iter().filter(|held| !puts.contains(&(&held.id, held.revision))).map(|held| held.id).collect()
}

/// Whether what the cluster holds under the filing's id can be a reason not to write it.
pub fn can_conflict(input: &Input, filing: &Filing) -> bool {
    input.redact || (filing.is_whole_file && !input.replace)
}

/// A plain import may put other content at the revision of a redaction, whose repeat would then not remove it.
pub fn forget_redactions(history: &Path, index: Index) {
    let _ = fs::remove_file(history.join(REDACTIONS[index]));
    if index == Index::Keyword {
        let _ = fs::remove_file(history.join(CLEARED));
    }
}

/// What the comparison found.
#[derive(Default)]
pub struct Compared {
    /// How many text files replace, by a higher revision, a filing that is not known to come from them.
    pub strangers: u64,
    /// The versions that the cluster held, and those of the input.
    expected: HashSet<Digest>,
}

impl Compared {
    /// The ids that somebody else has written since. An import may take hours, so each batch asks.
    pub fn changed(&self, held: &[HeldDocument]) -> Vec<String> {
        let is_new = |held: &&HeldDocument| version_held(held).is_some_and(|it| !self.expected.contains(&it));
        held.iter().filter(is_new).map(|held| held.id.clone()).collect()
    }
}

/// The filings that have vectors which their redaction would leave.
#[derive(Default)]
pub struct Uncovered {
    pub ids: HashSet<String>,
    /// For the first few.
    pub faults: Vec<BadInput>,
}

pub struct Conflicts<'a> {
    input: &'a Input,
    origins: Memory,
    made_by: Option<&'a MadeBy>,
    redactions: PerIndex<Stamped>,
    /// The contents of the group in hand that each index has held unchanged since this machine's redaction.
    untouched: PerIndex<HashSet<Digest>>,
    cleared: Memory,
    /// The texts whose redaction the cluster holds already, and which left no vectors then.
    repeats: HashSet<Digest>,
}

impl<'a> Conflicts<'a> {
    pub fn new(input: &'a Input, history: Option<&Path>, made_by: Option<&'a MadeBy>) -> Self {
        let file = |name| history.map(|history| history.join(name));
        Self {
            input,
            origins: Memory::open(file(ORIGINS)),
            made_by,
            redactions: PerIndex::from_fn(|index| Memory::open(file(REDACTIONS[index]))),
            untouched: PerIndex::default(),
            cleared: Memory::open(file(CLEARED)),
            repeats: HashSet::new(),
        }
    }

    pub async fn check_texts(&mut self, loader: &Loader) -> Result<Compared, Error> {
        let (mut compared, mut faults) = (Compared::default(), Vec::new());
        let mut groups = self.input.groups(|input, filing| input.redact || filing.is_whole_file);
        while let Some(group) = groups.recv().await {
            let group = group.map_err(|bad| Error::Rejected(vec![bad]))?;
            let held = self.read_texts(loader, &group).await?;
            let untouched = self.find_untouched(loader, Index::Keyword, &group, &held).await;
            self.untouched.keyword = untouched.map_err(|error| Error::Uncompared(error.into()))?;
            for (filing, held) in group.iter().zip(&held) {
                faults.extend(self.fault(filing, held).map(|cause| filing.place.bad(cause)));
                let is_replaced = held.revision < Some(filing.revision);
                compared.strangers += u64::from(is_replaced && self.is_stranger(filing, held));
                compared.expected.extend(version_held(held).into_iter().chain(version_of(filing)));
                self.remember(filing, held);
                self.remember_redaction(loader, filing, Index::Keyword);
            }
            if faults.len() >= MAX_FAULTS {
                break;
            }
        }
        faults.truncate(MAX_FAULTS);
        if faults.is_empty() { Ok(compared) } else { Err(Error::Rejected(faults)) }
    }

    /// To be called before the first text is written.
    pub fn save_texts(&self) {
        self.origins.save();
        self.redactions.keyword.save();
    }

    /// Compares a redaction with the vectors that were saved at the time of `status`. `unread` makes the error of a read.
    pub async fn check_vectors(
        &mut self,
        loader: &Loader,
        status: &Status,
        unread: fn(Box<tidemark_client::Error>) -> Error,
    ) -> Result<Uncovered, Error> {
        let (mut uncovered, mut groups) = (Uncovered::default(), self.input.groups(|_, _| true));
        while let Some(group) = groups.recv().await {
            let group = group?;
            let ids: Vec<_> = group.iter().map(|filing| filing.id.clone()).collect();
            let read = |index| loader.read_as_of(index, &ids, status);
            let (dense, token) = tokio::try_join!(read(Index::Dense), read(Index::Token))
                .map_err(|error| unread(error.into()))?;
            (self.untouched.dense, self.untouched.token) = tokio::try_join!(
                self.find_untouched(loader, Index::Dense, &group, &dense),
                self.find_untouched(loader, Index::Token, &group, &token)
            )
            .map_err(|error| unread(error.into()))?;
            for (filing, (dense, token)) in group.iter().zip(dense.iter().zip(&token)) {
                let fault = self.redaction_fault(filing, Index::Dense, dense);
                if let Some(cause) = fault.or_else(|| self.redaction_fault(filing, Index::Token, token)) {
                    uncovered.ids.insert(filing.id.clone());
                    uncovered.faults.push(filing.place.bad(cause));
                    uncovered.faults.truncate(MAX_FAULTS);
                    continue;
                }
                version_of(filing).into_iter().for_each(|text| self.cleared.add(text));
                for index in [Index::Dense, Index::Token] {
                    self.remember_redaction(loader, filing, index);
                }
            }
        }
        Ok(uncovered)
    }

    /// To be called before the first vector is written.
    pub fn save_vectors(&self) {
        self.cleared.save();
        [&self.redactions.dense, &self.redactions.token].into_iter().for_each(Memory::save);
    }

    fn remember(&mut self, filing: &Filing, held: &HeldDocument) {
        if let Some(text) = filing.text.as_ref().filter(|_| filing.is_whole_file) {
            self.origins.add(origin(&filing.place.file, text));
        }
        let is_repeat = self.is_repeat(filing, Index::Keyword, held);
        self.repeats.extend(version_of(filing).filter(|text| is_repeat && self.cleared.knows(text)));
    }

    fn remember_redaction(&mut self, loader: &Loader, filing: &Filing, index: Index) {
        if self.input.redact
            && let Some((content, stamp)) = content_of(filing, index).zip(loader.stamp(index))
        {
            self.redactions[index].add(content, stamp);
        }
    }

    /// Whether a text file meets another text that is not known to come from it, with no leave to replace that.
    fn is_stranger(&self, filing: &Filing, held: &HeldDocument) -> bool {
        let is_from_elsewhere = |text: &String| !self.origins.knows(&origin(&filing.place.file, text));
        filing.is_whole_file
            && !self.input.replace
            && held.text != filing.text
            && held.text.as_ref().is_some_and(is_from_elsewhere)
    }

    fn fault(&self, filing: &Filing, held: &HeldDocument) -> Option<String> {
        if let Some(fault) =
            self.input.redact.then(|| self.redaction_fault(filing, Index::Keyword, held)).flatten()
        {
            return Some(fault);
        }
        // A redaction can't be undone, so there a warning afterwards would come too late.
        let is_lost = self.input.redact || held.revision == Some(filing.revision);
        (is_lost && self.is_stranger(filing, held)).then(|| {
            format!(
                "the cluster holds another text under the id {}, which is made from this file's name. To keep both, \
                 give --id-prefix or import the folder above; if this one corrects it, give --replace",
                excerpt(&filing.id)
            )
        })
    }

    /// Why the redaction would leave something that it is meant to remove.
    fn redaction_fault(&self, filing: &Filing, index: Index, held: &HeldDocument) -> Option<String> {
        let (id, below) = (excerpt(&filing.id), Revision(filing.revision.0 - 1));
        if index == Index::Keyword && held.revision.is_none() && held.deleted_revision.is_none() {
            let advice = match filing.is_whole_file {
                true => {
                    "An id is the file's path below the folder that is named, so name the same folder as at first, or give --id-prefix"
                }
                false => "Check the id",
            };
            return Some(format!(
                "the keyword index has never held {id}, so there is nothing to redact. {advice}. If the filing has yet \
                 to arrive, first run `tidemark seal ID --through {below}`"
            ));
        }
        let revision = self.uncovered(filing, index, held)?;
        let content = if index == Index::Keyword { "text" } else { "vectors" };
        let other_way = match filing.has_content_for(index) {
            true => String::new(),
            false => format!(
                ". If they were made from the redacted text, run `tidemark seal ID --through {below}` and import without --redact"
            ),
        };
        Some(format!(
            "the {index} index holds {id} at revision {revision}, and a redaction at revision {} would not remove any \
             {content} that this revision has had; give it revision {}{other_way}",
            filing.revision,
            revision.0 + 1
        ))
    }

    /// The revision that the index shows, if the redaction would leave content of it that should go.
    fn uncovered(&self, filing: &Filing, index: Index, held: &HeldDocument) -> Option<Revision> {
        let values = held_values(held);
        // Without content, what is held is sealed already. But what is withheld may be released.
        let has_content = held.text.is_some() || values.is_some() || held.veiled;
        let revision = held.revision.filter(|&it| it >= filing.revision && has_content)?;
        let is_harmless = if filing.has_content_for(index) {
            // The redaction of a text leaves zeros until its vectors come.
            self.is_repeat(filing, index, held)
                || (follows_a_seal(filing, held) && values.is_some_and(|values| is_blank(&values)))
        } else {
            // Vectors may tell of the old text, unless they came with a redaction or after this one.
            follows_a_seal(filing, held) || version_of(filing).is_none_or(|text| self.repeats.contains(&text))
        };
        (!is_harmless).then_some(revision)
    }

    fn is_repeat(&self, filing: &Filing, index: Index, held: &HeldDocument) -> bool {
        follows_a_seal(filing, held)
            && content_of(filing, index).is_some_and(|it| self.untouched[index].contains(&it))
    }

    async fn find_untouched(
        &self,
        loader: &Loader,
        index: Index,
        filings: &[Filing],
        held: &[HeldDocument],
    ) -> Result<HashSet<Digest>, tidemark_client::Error> {
        let mut by_stamp = BTreeMap::<Commit, Vec<&Filing>>::new();
        for (filing, held) in filings.iter().zip(held) {
            if self.input.redact
                && follows_a_seal(filing, held)
                && holds_same(filing, index, held)
                && let Some(stamp) =
                    content_of(filing, index).and_then(|it| self.redactions[index].stamp(&it))
            {
                by_stamp.entry(stamp).or_default().push(filing);
            }
        }
        let mut untouched = HashSet::new();
        for (stamp, filings) in by_stamp {
            let ops = Vec::from_iter(filings.iter().filter_map(|filing| put_of(filing, index)));
            let (stamp, wait, models) = (Some(stamp), Some(Wait::Searchable), self.made_by.cloned());
            let loaded = loader.load(index, WriteRequest { stamp, wait, models, ..ops.into() }).await?;
            let lost = HashSet::<String>::from_iter(loaded.superseded);
            untouched.extend(
                filings.iter().filter(|it| !lost.contains(&it.id)).filter_map(|it| content_of(it, index)),
            );
        }
        Ok(untouched)
    }

    async fn read_texts(&self, loader: &Loader, filings: &[Filing]) -> Result<Vec<HeldDocument>, Error> {
        let ids: Vec<_> = filings.iter().map(|filing| filing.id.clone()).collect();
        // It has been said that whatever is there may go.
        let may_go_unread = self.input.replace && !self.input.redact;
        match loader.read(Index::Keyword, &ids).await {
            Err(error) if error.code() == Some(ErrorCode::Forbidden) && may_go_unread => {
                Ok(vec![HeldDocument::default(); ids.len()])
            }
            held => held.map_err(|error| Error::Uncompared(error.into())),
        }
    }
}

fn follows_a_seal(filing: &Filing, held: &HeldDocument) -> bool {
    held.revision == Some(filing.revision) && held.deleted_revision >= Some(Revision(filing.revision.0 - 1))
}
