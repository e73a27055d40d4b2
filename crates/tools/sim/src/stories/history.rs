//! What the clients have asked for, and when. A client knows only when it began a call and when it had an answer.

use std::{collections::BTreeMap, fmt};

use tidemark_core::{Commit, Index};

/// Orders the moments at which calls begin and end.
pub type Tick = u64;
pub const NEVER: Tick = Tick::MAX;
/// The `through` of a rule for ever.
pub const EVERY_REVISION: u64 = u64::MAX;

/// One call, with all its retries.
#[derive(Clone, Copy)]
pub struct Call {
    pub sent: Tick,
    pub saved: Tick,
    /// No attempt lands after this.
    pub settled: Tick,
}

/// One content for one index.
#[derive(Clone)]
pub struct Put {
    /// Unique in the run. A filing's later put has a higher number, and a higher stamp.
    pub number: u64,
    pub index: Index,
    pub revision: u64,
    pub docket: u64,
    pub stamp: Commit,
    /// That of its first delivery.
    pub commit: Option<Commit>,
    /// Its first delivery, and any later copies.
    pub calls: Vec<Call>,
    /// Whether the first answer listed it in `withheld`, unless that could not check it.
    pub was_listed: Option<bool>,
}

#[derive(Clone, Copy)]
pub struct Rule {
    pub docket: u64,
    pub through: u64,
    pub begun: Tick,
    /// The command had succeeded.
    pub swept: Tick,
    /// It tests every put that is saved before this.
    pub stands_until: Tick,
    /// It tests no put that is sent after this.
    pub gone: Tick,
    /// An attempt to make it got no answer, and may make a new rule after its lift.
    pub may_return: bool,
}

#[derive(Clone, Copy)]
pub struct Delete {
    pub through: u64,
    pub call: Call,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Word {
    Public,
    Whole,
    Sealed,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    /// It counts from this keyword commit at the latest.
    Done(Commit),
    Refused,
    /// The filing had changed since it was listed.
    Changed,
    Unknown,
}

/// An admin's word on a filing that was listed as withheld.
#[derive(Clone, Copy)]
pub struct Decision {
    pub word: Word,
    /// The one that was listed, or 0.
    pub revision: u64,
    pub only_vectors: bool,
    /// When the listing was asked for. Its answer came before the call.
    pub looked: Tick,
    /// A keyword commit from before the call.
    pub after: Commit,
    pub call: Call,
    pub outcome: Outcome,
}

#[derive(Default)]
pub struct Filing {
    pub puts: Vec<Put>,
    pub deletes: Vec<Delete>,
    pub decisions: Vec<Decision>,
    /// The numbers of puts that a hold keeps, and since when.
    pub held: BTreeMap<u64, Tick>,
}

#[derive(Default)]
pub struct History {
    pub filings: BTreeMap<String, Filing>,
    pub rules: Vec<Rule>,
    pub erasure_begun: Option<Tick>,
}

impl Call {
    pub fn sent_at(sent: Tick) -> Self {
        Self { sent, saved: NEVER, settled: NEVER }
    }
}

impl Put {
    pub fn version(&self) -> (u64, u64) {
        (self.revision, self.number)
    }

    pub fn first(&self) -> Call {
        self.calls[0]
    }

    /// No copy of it lands after this.
    pub fn settled(&self) -> Tick {
        self.calls.iter().map(|call| call.settled).max().unwrap_or(NEVER)
    }
}

impl Filing {
    /// Lists the calls in the order in which they began, each with its ticks.
    pub fn describe(&self, rules: &[Rule], f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut lines = BTreeMap::new();
        let mut add = |Call { sent, saved, settled }, what: String| {
            let late = if settled == NEVER { ", may land again" } else { "" };
            lines.insert(sent, format!("{sent}-{saved} {what}{late}"));
        };
        for put @ Put { number, index, revision, docket, commit, was_listed, .. } in &self.puts {
            let text = format!(" in docket {docket}, listed {was_listed:?}");
            let text = if *index == Index::Keyword { &text } else { "" };
            add(put.first(), format!("{index} {revision}{text}, commit {}", commit.map_or(NEVER, |it| it.0)));
            put.calls[1..].iter().for_each(|&call| add(call, format!("copy of {number}")));
        }
        self.deletes.iter().for_each(|it| add(it.call, format!("delete {}", it.through)));
        for Decision { word, revision, looked, call, outcome, .. } in &self.decisions {
            add(*call, format!("{word:?} {revision} as listed at {looked}, {outcome:?}"));
        }
        for &Rule { docket, through, begun, swept, stands_until, gone, may_return } in rules {
            let call = Call { sent: begun, saved: swept, settled: if may_return { NEVER } else { swept } };
            add(call, format!("rule on {docket} through {through}, lifted {stands_until}-{gone}"));
        }
        let lines = Vec::from_iter(lines.into_values()).join("; ");
        write!(f, "{}; held: {:?}", lines.replace(&NEVER.to_string(), "∞"), self.held)
    }
}
