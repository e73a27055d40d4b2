//! Which codebook each document is filed under, and the directives that change that.
//!
//! Directives travel in the dense index's commits, so every replica of every partition takes the same steps
//! at the same commits. One that does not fit the state is ignored: they may be lost, repeated or raced.
//! One from a newer program is refused instead, since the replicas that can read it will follow it.

use std::{fmt, ops::Range, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_core::DocKey;
use tidemark_segment::Damaged;

use super::{Codebook, Codebooks, Generation, Reach};
use crate::dense::{Place, Row, Sketcher};

/// An instruction to every partition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Directive {
    /// Starts the next generation, unless documents are still moving to the last.
    Install { codebook: Bytes, reach: Reach },
    /// Moves to the newest generation the documents whose last key byte is below `below`.
    Move { generation: Generation, below: u16 },
    /// Changes how far searches probe the newest generation.
    Tune { generation: Generation, reach: Reach },
}

/// Leads every directive with its format's version.
#[derive(Serialize, Deserialize)]
enum Versioned {
    First(Directive),
}

impl Directive {
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(&Versioned::First(self.clone())).expect("a directive is plain data").into()
    }
}

impl fmt::Display for Directive {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Install { codebook, .. } => write!(f, "install a codebook of {} bytes", codebook.len()),
            Self::Move { generation, below } => {
                write!(f, "move {below}/256 of the rows to codebook {}", generation.0)
            }
            Self::Tune { generation, .. } => write!(f, "change how far codebook {} is probed", generation.0),
        }
    }
}

/// What a directive did, and so what the store must do in the same commit.
#[derive(Clone, Debug)]
pub enum Effect {
    Ignored,
    Tuned,
    /// Keep this codebook.
    Installed(Arc<Codebook>),
    /// End these documents' live rows and insert them again.
    Moved(Moved),
    /// It has this newer format version. The commit must not be applied.
    Unreadable(u32),
}

/// The documents of one step of a move.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Moved(Range<u16>);

impl Moved {
    pub fn contains(&self, key: DocKey) -> bool {
        self.0.contains(&share(key))
    }
}

/// The last byte has no bearing on the slot, so each step of a move falls evenly on all partitions.
fn share(key: DocKey) -> u16 {
    key.0[15].into()
}

/// The generations in use at one commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    newest: Generation,
    reach: Reach,
    moving: Option<Moving>,
}

/// Documents whose share is `below` or more are still in the generation before the newest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Moving {
    below: u16,
    old_reach: Reach,
}

impl Assignment {
    /// A move is complete when it reaches this.
    pub const SHARES: u16 = 256;

    /// Oldest first.
    pub fn generations(&self) -> Vec<Generation> {
        self.reaches().map(|(generation, _)| generation).collect()
    }

    pub fn newest(&self) -> Generation {
        self.newest
    }

    /// How many shares have moved, if a move is under way.
    pub fn moved(&self) -> Option<u16> {
        self.moving.map(|moving| moving.below)
    }

    pub fn apply(&mut self, directive: &Bytes, dims: usize) -> Effect {
        if let Ok(variant @ 1..) = postcard::from_bytes::<u32>(directive) {
            return Effect::Unreadable(variant.saturating_add(1));
        }
        let Ok(Versioned::First(directive)) = postcard::from_bytes(directive) else { return Effect::Ignored };
        match (directive, self.moving) {
            (Directive::Install { codebook, reach }, None) => match Codebook::open(codebook) {
                Ok(codebook) if codebook.generation().0 == self.newest.0 + 1 && codebook.dims() == dims => {
                    let moving = Some(Moving { below: 0, old_reach: self.reach });
                    *self = Self { newest: codebook.generation(), reach, moving };
                    Effect::Installed(Arc::new(codebook))
                }
                Err(Damaged::Newer(version)) => Effect::Unreadable(version),
                _ => Effect::Ignored,
            },
            (Directive::Move { generation, below }, Some(moving))
                if generation == self.newest && below > moving.below =>
            {
                self.moving = (below < Self::SHARES).then_some(Moving { below, ..moving });
                Effect::Moved(Moved(moving.below..below))
            }
            (Directive::Tune { generation, reach }, _) if generation == self.newest => {
                self.reach = reach;
                Effect::Tuned
            }
            _ => Effect::Ignored,
        }
    }

    /// Files each dense content where it belongs at this commit, using the gateway's hint if that fits, and adds
    /// its sketch.
    pub fn file(&self, codebooks: &Codebooks, puts: &mut [(DocKey, Bytes)]) {
        let mut sketcher = Sketcher::default();
        for generation in self.generations() {
            let codebook = (generation != Generation(0)).then(|| &*codebooks[&generation]);
            // Building the segment reports malformed contents.
            let own = puts.iter().enumerate().filter(|(_, (key, _))| self.generation_of(*key) == generation);
            let rows: Vec<_> =
                own.filter_map(|(put, (_, content))| Some((put, Row::read(content)?))).collect();
            let unplaced = rows.iter().filter(|(_, row)| row.place_in(generation).is_none());
            let unplaced: Vec<&[u8]> = unplaced.map(|(_, row)| row.coarse).collect();
            let mut nearest =
                codebook.into_iter().flat_map(|codebook| codebook.centroids().nearest(&unplaced));

            let (mut contents, mut spans) = (Vec::new(), Vec::with_capacity(rows.len()));
            for (put, row) in &rows {
                let place =
                    row.place_in(generation).or_else(|| Some(Place::new(generation, nearest.next()?)));
                let (place, start) = (place.expect("every row has a cell"), contents.len());
                row.refile(place, &mut contents);
                if let Some(codebook) = codebook.filter(|codebook| codebook.has_sketches()) {
                    sketcher.sketch(row, codebook, place.cell(), &mut contents);
                }
                spans.push((*put, start..contents.len()));
            }
            let contents = Bytes::from(contents);
            spans.into_iter().for_each(|(put, span)| puts[put].1 = contents.slice(span));
        }
    }

    pub(crate) fn reach(&self) -> Reach {
        self.reach
    }

    pub(crate) fn reaches(&self) -> impl Iterator<Item = (Generation, Reach)> {
        let old = self.moving.map(|moving| (Generation(self.newest.0 - 1), moving.old_reach));
        old.into_iter().chain([(self.newest, self.reach)])
    }

    fn generation_of(&self, key: DocKey) -> Generation {
        Generation(self.newest.0 - u32::from(self.moving.is_some_and(|moving| share(key) >= moving.below)))
    }
}
