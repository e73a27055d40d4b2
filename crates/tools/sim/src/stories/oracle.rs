//! Says what must be hidden and what may be, by the rules of `docs/seals.md`. It shares no code with the cluster.
//!
//! A client knows only when it began a call and when it had an answer. So each rule has two forms: a put *must* be
//! hidden if every order of overlapping calls seals it, and *may* be hidden if some order does.

use std::{collections::BTreeMap, fmt};

use tidemark_core::{Commit, Index};

/// Orders the moments at which calls begin and end.
pub type Tick = u64;
pub const NEVER: Tick = Tick::MAX;
/// The `through` of a rule.
pub const EVERY_REVISION: u64 = u64::MAX;

/// One delivery to one index, with all its retries and copies.
#[derive(Clone, Copy, Debug)]
pub struct Put {
    /// Unique in the run. A filing's later put has a higher number, and a higher stamp.
    pub number: u64,
    pub index: Index,
    pub revision: u64,
    pub docket: u64,
    pub stamp: Commit,
    pub sent: Tick,
    pub saved: Tick,
    pub commit: Option<Commit>,
    /// No copy of it lands after this.
    pub settled: Tick,
    /// The answer listed it in `withheld`.
    pub is_withheld: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Order {
    pub docket: u64,
    pub through: u64,
    pub begun: Tick,
    pub swept: Tick,
    /// It tests every put that is saved before this.
    pub stands_until: Tick,
    /// It tests no put that is sent after this.
    pub gone: Tick,
}

#[derive(Clone, Copy, Debug)]
pub struct Delete {
    pub through: u64,
    pub sent: Tick,
    pub saved: Tick,
}

#[derive(Debug, Default)]
pub struct Filing {
    pub puts: Vec<Put>,
    pub deletes: Vec<Delete>,
    /// The numbers of puts that a hold keeps, and since when.
    pub held: BTreeMap<u64, Tick>,
}

/// All that the clients have asked for.
#[derive(Default)]
pub struct History {
    pub filings: BTreeMap<String, Filing>,
    pub orders: Vec<Order>,
    pub erasure_begun: Option<Tick>,
}

/// One filing, and what concerns it.
pub struct Case<'a> {
    pub filing: &'a Filing,
    orders: Vec<Order>,
    erasure_begun: Tick,
}

/// The `next` text is doubted if it meets the `rule` after the `seal` has deleted its filing for `matched`.
struct Sequel<'a> {
    matched: &'a Put,
    seal: &'a Order,
    rule: &'a Order,
    next: &'a Put,
}

impl Put {
    pub fn version(&self) -> (u64, u64) {
        (self.revision, self.number)
    }

    /// Whether a veil that `matched` leaves hides this put.
    fn is_under(&self, matched: &Put) -> bool {
        self.version() <= matched.version()
            || (self.revision, self.docket) == (matched.revision, matched.docket)
    }
}

impl History {
    pub fn cases(&self) -> BTreeMap<&str, Case<'_>> {
        let cases = self.filings.iter().map(|(id, filing)| {
            let concerns = |order: &&Order| filing.puts.iter().any(|put| put.docket == order.docket);
            let orders = self.orders.iter().filter(concerns).copied().collect();
            (id.as_str(), Case { filing, orders, erasure_begun: self.erasure_begun.unwrap_or(NEVER) })
        });
        cases.collect()
    }
}

/// Lists the calls in the order in which they began, each with its ticks.
impl fmt::Debug for Case<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let puts = self.filing.puts.iter().map(
            |Put { index, revision, docket, sent, saved, commit, settled, is_withheld, .. }| {
                let place =
                    if *index == Index::Keyword { format!(" in docket {docket}") } else { String::new() };
                let commit = commit.map_or(NEVER, |it| it.0);
                let copies =
                    if settled > saved { format!(", copies until {settled}") } else { String::new() };
                let remark = if *is_withheld { ", withheld" } else { "" };
                (*sent, format!("{saved} {index} {revision}{place}, commit {commit}{copies}{remark}"))
            },
        );
        let deletes =
            self.filing.deletes.iter().map(|it| (it.sent, format!("{} delete {}", it.saved, it.through)));
        let orders = self.orders.iter().map(|Order { docket, through, begun, swept, stands_until, gone }| {
            (*begun, format!("{swept} seal of {docket} through {through}, which ends {stands_until}-{gone}"))
        });
        let erasure = (self.erasure_begun < NEVER).then(|| (self.erasure_begun, "later erasure".into()));
        let calls = BTreeMap::from_iter(puts.chain(deletes).chain(orders).chain(erasure));
        let calls = Vec::from_iter(calls.iter().map(|(began, call)| format!("{began}-{call}")));
        write!(f, "{}; held: {:?}", calls.join("; ").replace(&NEVER.to_string(), "∞"), self.filing.held)
    }
}

impl Case<'_> {
    pub fn puts(&self, index: Index) -> impl Iterator<Item = &Put> {
        self.filing.puts.iter().filter(move |put| put.index == index)
    }

    pub fn texts(&self) -> impl Iterator<Item = &Put> {
        self.puts(Index::Keyword)
    }

    /// The highest put that the index had surely saved at a commit.
    pub fn saved_at(&self, index: Index, commit: Commit) -> Option<&Put> {
        self.puts(index)
            .filter(|put| put.commit.is_some_and(|it| it <= commit))
            .max_by_key(|put| put.version())
    }

    fn matches(&self) -> impl Iterator<Item = (&Put, &Order)> {
        let pairs = self.texts().flat_map(|put| self.orders.iter().map(move |order| (put, order)));
        pairs.filter(|(put, order)| put.docket == order.docket)
    }

    fn is_replaced(&self, put: &Put, by: Tick) -> bool {
        self.texts().any(|other| other.version() > put.version() && other.saved < by)
    }

    fn may_be_replaced(&self, put: &Put, by: Tick) -> bool {
        self.texts().any(|other| other.version() > put.version() && other.sent < by)
    }

    /// The matches that an order may have acted on. A put that had lost when it was sent is none.
    fn possible_matches(&self, by: Tick) -> impl Iterator<Item = (&Put, &Order)> {
        self.matches().filter(move |(put, order)| {
            order.begun < by && put.sent < by.min(order.gone) && !self.is_replaced(put, put.sent)
        })
    }

    fn may_be_veiled(&self, put: &Put, by: Tick) -> bool {
        self.possible_matches(by)
            .any(|(matched, order)| put.revision <= order.through && put.is_under(matched))
    }

    /// A doubt through a revision counts, since it hides what a delete would.
    pub fn may_be_deleted_through(&self, by: Tick) -> u64 {
        let by_id = self.filing.deletes.iter().filter(|delete| delete.sent < by).map(|delete| delete.through);
        let by_filter = self.possible_matches(by).filter(|(put, order)| {
            let is_only_veiled =
                order.swept < put.sent && put.saved < order.stands_until && !self.is_new(put);
            !self.is_replaced(put, order.begun) && !is_only_veiled
        });
        let doubted =
            self.matches().filter(|(put, order)| put.sent < by && self.may_follow_blind_sweep(put, order));
        (by_id.chain(by_filter.map(|(_, order)| order.through)))
            .chain(doubted.map(|(put, _)| put.revision))
            .max()
            .unwrap_or(0)
    }

    /// The order may have ended while another docket's veil hid the filing, and the match's writer was told or has no answer.
    fn may_follow_blind_sweep(&self, put: &Put, order: &Order) -> bool {
        put.revision <= order.through
            && order.stands_until < put.saved
            && (put.is_withheld || put.saved == NEVER)
            && self.possible_matches(put.saved).any(|(veiled, _)| veiled.docket != put.docket)
    }

    /// The filing's first text in the order's docket corrects one that was surely sealed all through the order.
    fn follows_blind_sweep(&self, put: &Put, order: &Order) -> bool {
        let earlier = || self.texts().filter(|it| it.number < put.number);
        (put.docket == order.docket && put.revision <= order.through)
            && order.swept.max(order.gone) < put.sent
            && earlier().all(|it| it.docket != put.docket)
            && self.sure_matches(order.begun).any(|(veiled, _)| {
                veiled.revision == put.revision && earlier().all(|it| it.version() <= veiled.version())
            })
    }

    /// An erasure removes the vectors through this revision, unless a public text had come to use them.
    pub fn vectors_may_be_erased_through(&self, by: Tick) -> u64 {
        let veiled = self.texts().filter(|put| {
            self.erasure_begun < by
                && self.may_be_veiled(put, by)
                && !self.is_replaced(put, self.erasure_begun)
        });
        veiled.map(|put| put.revision).max().unwrap_or(0)
    }

    /// The vector at a commit, if it may have given way to that of a text up to `revision`.
    pub fn replaced_vector(&self, index: Index, at: Commit, revision: u64, by: Tick) -> Option<&Put> {
        self.saved_at(index, at).filter(|held| {
            self.puts(index)
                .any(|put| put.version() > held.version() && put.revision <= revision && put.sent < by)
        })
    }

    fn possible_veils_over(&self, vector: &Put, by: Tick) -> impl Iterator<Item = (&Put, &Order)> {
        self.possible_matches(by).filter(|(put, order)| vector.revision <= put.revision.min(order.through))
    }

    pub fn may_be_a_drafts_vector(&self, vector: &Put, by: Tick) -> bool {
        self.possible_veils_over(vector, by).any(|(matched, _)| !self.follows_a_correction(vector, matched))
    }

    pub fn may_precede_its_veil(&self, vector: &Put, by: Tick) -> bool {
        self.possible_veils_over(vector, by).any(|(_, order)| vector.sent < order.swept)
    }

    /// Whether the vector was sent after a text that replaces `matched`. Under a lower revision than that text's, it is the draft's again.
    fn follows_a_correction(&self, vector: &Put, matched: &Put) -> bool {
        self.texts().any(|text| {
            !text.is_under(matched) && text.saved < vector.sent && text.revision <= vector.revision
        })
    }

    /// Whether a cluster that imports the seals may doubt the filing.
    pub fn has_match(&self) -> bool {
        self.matches().any(|(put, order)| put.revision <= order.through)
    }

    /// One erasure leaves such a vector, and names its filing.
    pub fn may_follow_a_veil(&self, put: &Put) -> bool {
        self.possible_matches(put.saved).next().is_some()
    }

    pub fn may_be_hidden(&self, put: &Put, by: Tick) -> bool {
        put.revision <= self.may_be_deleted_through(by)
            || self.may_be_veiled(put, by)
            || self.may_be_doubted(by)
    }

    /// Each match of a seal through a revision, with a rule for the same docket and the first text above that revision.
    fn sequels(&self) -> impl Iterator<Item = Sequel<'_>> {
        self.matches().filter(|(put, seal)| put.revision <= seal.through).flat_map(move |(matched, seal)| {
            let next = self.texts().find(|next| next.revision > seal.through);
            let rules =
                self.orders.iter().filter(|it| (it.docket, it.through) == (seal.docket, EVERY_REVISION));
            rules.filter_map(move |rule| Some(Sequel { matched, seal, rule, next: next? }))
        })
    }

    /// The seal may have deleted the filing, the next text may have met the rule, and its writer was told or has no answer.
    fn may_be_doubted(&self, by: Tick) -> bool {
        self.sequels().any(|Sequel { matched, seal, rule, next }| {
            let was_deleted = |it: &Delete| it.saved < seal.begun && matched.revision <= it.through;
            let may_be_found = matched.sent < seal.gone
                && !self.is_replaced(matched, seal.begun.max(matched.sent))
                && !self.filing.deletes.iter().any(was_deleted);
            let may_meet = next.sent.max(seal.begun).max(rule.begun) < next.saved.min(rule.gone).min(by);
            may_be_found && may_meet && (next.is_withheld || next.saved == NEVER)
        })
    }

    /// Its writer was told so, or the seal has surely deleted the filing, and the next text has surely met the rule.
    fn is_doubted(&self, put: &Put, by: Tick) -> bool {
        (put.is_withheld && put.saved < by)
            || self.orders.iter().any(|order| self.follows_blind_sweep(put, order))
            || self.sequels().any(|Sequel { matched, seal, rule, next }| {
                seal.swept.max(rule.swept) < next.sent
                    && next.saved < by.min(rule.stands_until)
                    && matched.saved < seal.begun
                    && !self.may_be_replaced(matched, seal.swept)
                    && !self.may_be_hidden_by_another(matched, seal)
                    && self.may_be_deleted_through(next.saved) == seal.through
            })
    }

    /// Whether its revision is above those of all the earlier puts.
    fn is_new(&self, put: &Put) -> bool {
        self.texts().all(|other| other.number >= put.number || other.revision < put.revision)
    }

    /// The matches that an order has surely tested, as they arrived or in its sweep.
    fn sure_matches(&self, by: Tick) -> impl Iterator<Item = (&Put, &Order)> {
        self.matches().filter(move |(put, order)| {
            let is_held = self.filing.held.get(&put.number).is_some_and(|&since| since < order.begun);
            let is_readable = !self.may_be_replaced(put, order.swept.max(put.saved))
                || (is_held && order.swept < self.erasure_begun);
            order.swept.max(put.saved) < by
                && put.saved < order.stands_until
                && put.revision <= order.through
                && is_readable
                && (order.swept < put.sent || !self.may_be_hidden_by_another(put, order))
        })
    }

    /// A sweep passes over what is sealed already.
    fn may_be_hidden_by_another(&self, put: &Put, order: &Order) -> bool {
        let orders = self.orders.iter().filter(|other| other.begun != order.begun).copied().collect();
        Case { orders, ..*self }.may_be_hidden(put, order.swept.max(put.saved))
    }

    pub fn deleted_through(&self, by: Tick) -> u64 {
        let by_id =
            self.filing.deletes.iter().filter(|delete| delete.saved < by).map(|delete| delete.through);
        let by_filter = self.sure_matches(by).filter(|(put, order)| {
            put.saved < order.begun
                && !self.may_be_replaced(put, order.swept)
                && !self.may_be_hidden_by_another(put, order)
        });
        let stayed =
            self.matches().filter(|(put, order)| order.swept < by && self.stays_for_the_sweep(put, order));
        by_id.chain(by_filter.chain(stayed).map(|(_, order)| order.through)).max().unwrap_or(0)
    }

    /// Whether a new revision has surely matched a rule. The whole filing is then withheld, though its later puts are stored.
    pub fn has_met_a_rule(&self, by: Tick) -> bool {
        self.sure_matches(by).any(|(put, order)| {
            order.through == EVERY_REVISION
                && self.is_new(put)
                && !self.may_be_replaced(put, order.swept.max(put.saved))
                && !self.may_be_hidden_by_another(put, order)
        })
    }

    /// Whether the filing matches a rule from before it is made until it is swept, whatever is put meanwhile.
    fn stays_for_the_sweep(&self, put: &Put, rule: &Order) -> bool {
        let mut since = self.texts().filter(|it| it.version() >= put.version() && it.sent < rule.swept);
        rule.through == EVERY_REVISION
            && put.saved < rule.begun
            && since.all(|it| it.docket == rule.docket && !self.may_be_hidden_by_another(it, rule))
    }

    /// Whether a delete or a veil surely covers a keyword put.
    pub fn is_sealed(&self, put: &Put, by: Tick) -> bool {
        put.revision <= self.deleted_through(by)
            || self.sure_matches(by).any(|(matched, _)| put.is_under(matched))
    }

    /// A veil covers the vectors through its revision, for as long as the filing has no public text.
    pub fn vectors_sealed_through(&self, by: Tick) -> u64 {
        let has_no_text = self.texts().all(|put| self.is_sealed(put, by));
        let veiled = self.sure_matches(by).filter(|_| has_no_text).map(|(matched, _)| matched.revision);
        veiled.fold(self.deleted_through(by), u64::max)
    }

    /// For a request that ran from `began` to `ended`. It includes a match that had expired before the sweep.
    pub fn must_be_hidden(&self, put: &Put, began: Tick, ended: Tick) -> bool {
        let covers = |order: &Order| {
            (order.docket == put.docket && put.revision <= order.through)
                && (order.swept < began && put.saved.min(ended) < order.stands_until)
        };
        self.is_sealed(put, began)
            || self.has_met_a_rule(began)
            || self.is_doubted(put, began)
            || self.orders.iter().any(covers)
    }
}
