//! The verdict on a writer's keyword put.
//!
//! | A put that would win, and matches | Gets |
//! | --- | --- |
//! | A rule, with a new revision | A veil, and a doubt over all revisions. That is quiet unless old history is announced |
//! | The same, in a batch whose watermark has passed the rule | A delete for ever, except during a refill |
//! | A rule, under a known revision | A veil |
//! | Another cluster's rule, which may have been lifted there | A doubt in place of each of those |
//! | A rule, by a value in doubt | The same |
//! | An ended order, during a refill | A doubt through its revision |
//! | An order that ended while its filing was veiled | The same |
//! | Nothing, but it passes a veil and may be one of its drafts | The same |
//! | Nothing, but it was replaced while in doubt | The same |
//! | Nothing, but its filing was last seen in a rule's docket | A doubt over all revisions |

use std::cmp::Reverse;

use tidemark_core::{
    Cause, Digest, DocKey, Doubt, Filter, MatchedValues, PutStamp, PutVersion, Revision, Sealing, Settled,
    Timestamp, ValueHash, short_hash, unstored,
};

use crate::{
    EndedOrder, Orders, Row, Seals, StandingOrder, Veil, Verdict, import::was_shown_despite, traces,
    unjudged, verdict::FOREVER,
};

/// So that overlapping orders can't multiply a batch's size without bound.
const MOST_DOUBTS: usize = 16;

/// What the cluster has of a filing, apart from the put that is judged.
#[derive(Clone, Copy, Debug, Default)]
pub struct Filing<'a> {
    pub seals: Seals<'a>,
    /// Those that are open.
    pub doubts: &'a [Doubt],
    pub settled: &'a [Settled],
    /// The keyword version that it holds, sealed or not.
    pub held: Option<PutVersion>,
    /// No delete or veil covers that version.
    pub is_unsealed: bool,
    /// The fields of that version. They are needed only if it is unsealed, and an unswept order matches a put of its revision.
    pub held_fields: Option<&'a str>,
    /// The digest of that version, if it is shown.
    pub shown: Option<Digest>,
}

/// What else is known of the put.
#[derive(Clone, Copy, Debug, Default)]
pub struct Delivery {
    pub digest: Digest,
    /// Its batch's own, by the cluster's clock. No other shows that every edit from before a rule has been delivered.
    pub watermark: Option<Timestamp>,
    /// That of the index's slowest writer.
    pub slowest: Option<Timestamp>,
}

impl Filing<'_> {
    /// A copy that comes late changes nothing. A veil or a doubt would hide the filing's earlier revisions from receipts.
    fn has_overtaken(&self, row: &Row) -> bool {
        // A put that was veiled is not held, so its veil stands for it.
        let stands_for_it = |veil: &Veil| {
            let is_later = if veil.spares_earlier { !self.is_unsealed } else { veil.version >= row.version };
            is_later && veil.covers(row.version, || row.fields)
        };
        self.held >= Some(row.version)
            || row.version.revision <= self.seals.deleted
            || self.seals.veils.iter().any(stands_for_it)
    }

    fn is_cleared_of(&self, cause: Cause, row: &Row, digest: Digest) -> bool {
        self.settled.contains(&clearance(row.key, cause, row.version.revision, digest))
    }

    /// A sweep can't read a veiled put, so it passes over a filing that may have had the matched values all along. A veil by
    /// those very values shows that they were seen.
    fn may_have_escaped(&self, order: &EndedOrder, matched: &MatchedValues) -> bool {
        let veils = || self.seals.veils.iter();
        (!self.is_unsealed || !self.doubts.is_empty())
            && veils().all(|veil| veil.matched != *matched)
            && veils()
                .map(|veil| veil.version.stamp)
                .any(|it| it <= PutStamp::at(order.binds_before) || it == PutStamp::MAX)
    }

    fn is_new_revision(&self, row: &Row) -> bool {
        row.version.revision > self.seals.vectors_through(false).max(self.held.unwrap_or_default().revision)
    }
}

impl Orders {
    /// Whether some order matches the put, or might have meant it.
    pub fn concern(&self, row: &Row) -> bool {
        !self.standing.matching(row.fields).is_empty()
            || !self.standing.doubting(row.fields).is_empty()
            || (self.standing.is_refilling && self.ended.covering_replayed(row).next().is_some())
    }

    pub(crate) fn judge_put(&self, row: &Row, filing: Filing, delivery: Delivery) -> Verdict {
        let revision = row.version.revision;
        if filing.has_overtaken(row) {
            let mut verdict = if self.concern(row) { Verdict::LEFT_OUT } else { Verdict::ADMITTED };
            // The index notes the losers that reach it.
            if !verdict.admits && filing.is_unsealed && filing.held.is_some_and(|it| it.revision == revision)
            {
                verdict.notes.push(unstored::note(row.key, revision, Some(delivery.digest)));
            }
            return verdict;
        }
        let is_shown = filing.shown == Some(delivery.digest) && !filing.is_new_revision(row);
        let mut verdict = Verdict::ADMITTED;
        let mut orders = self.standing.matching(row.fields);
        // Only an admin's word shows a match after the sweep.
        orders.retain(|order| !(is_shown && order.is_swept));
        let own = Vec::from_iter(
            orders.iter().filter(|it| it.is_own && it.order.is_rule()).map(|it| it.order.rule()),
        );
        let is_decided = |rule: &StandingOrder| {
            own.contains(&rule.order.rule())
                || filing.is_cleared_of(Cause::Rule(rule.order.id.into()), row, delivery.digest)
        };
        orders.retain(|order| !(order.may_be_lifted() && is_decided(order)));
        for order in &orders {
            self.seal_match(order, row, filing, delivery, &mut verdict);
        }
        // One veil hides the put, as in a sweep. A veil for each order would let overlapping rules multiply a batch's size.
        let widest = verdict.veils.into_iter().max_by_key(|veil| (veil.version, Reverse(veil.weight())));
        verdict.veils = Vec::from_iter(widest);
        let is_new_text = verdict.admits && !is_shown && !filing.seals.covers(row.version, || row.fields);
        if is_new_text {
            verdict.doubts.extend(self.other_doubts(row, filing, delivery.digest));
        }
        // An open doubt is no reason to drop these, since it may be settled before the put lands.
        verdict.doubts.sort_by_key(|doubt| Reverse(doubt.through));
        verdict.doubts.truncate(MOST_DOUBTS);
        // A restore may have brought the settlement of this very put's doubt, and the finding may have been of another text.
        for doubt in &mut verdict.doubts {
            while filing.settled.iter().any(|it| it.nonce == doubt.nonce) {
                doubt.nonce = short_hash(&doubt.nonce);
            }
        }
        let mut verdict = verdict.beyond(filing.seals);
        verdict.repeat_notes(filing.settled);
        if is_new_text {
            verdict.notes.extend(traces::ends(filing.settled, filing.seals.vectors_through(false)));
        }
        verdict
    }

    fn seal_match(
        &self,
        order: &StandingOrder,
        row: &Row,
        filing: Filing,
        delivery: Delivery,
        verdict: &mut Verdict,
    ) {
        let found = row.veil_for(order);
        let is_remade = || {
            order.order.is_rule()
                && self
                    .standing
                    .matching(row.fields)
                    .iter()
                    .any(|it| it.may_be_lifted() && it.order.rule() == order.order.rule())
        };
        // A sweep passes over a veiled filing, so an edit that overtakes it must get the verdict that the filing would have had.
        let awaits_sweep = !order.is_swept
            && filing.is_unsealed
            && !(filing.held.is_some_and(|held| is_doubted_edit(filing.doubts, held.revision))
                && is_remade())
            && filing.held_fields.is_some_and(|fields| order.order.filter.matches_json(fields));
        if awaits_sweep {
            order.seal_latest(found, self.standing.is_refilling, verdict);
        } else if filing.is_new_revision(row) {
            let is_announced = self.standing.is_refilling
                || delivery
                    .watermark
                    .or(delivery.slowest)
                    .is_some_and(|reached| reached < order.order.created);
            verdict.is_quiet |= order.is_own && order.order.is_rule() && !is_announced;
            order.seal_latest(found, is_announced || delivery.watermark.is_none(), verdict);
        } else if order.may_be_lifted() && !filing.seals.covers(row.version, || row.fields) {
            verdict.doubts.push(row.doubt(Cause::Rule(order.order.id.into()), Sealing::Veil(found)));
        } else {
            verdict.veil(found, order.order.extent.through());
        }
    }

    /// Each other reason for which a put may be sealed. An admin may settle them one at a time.
    fn other_doubts(&self, row: &Row, filing: Filing, digest: Digest) -> Vec<Doubt> {
        let mut doubts = Vec::new();
        let revision = row.version.revision;
        // This covers the put by its stamp, and leaves a later correction.
        let version = PutVersion { stamp: PutStamp(row.version.stamp.0.saturating_add(1)), revision };
        if let Some(veil) =
            filing.seals.veils.iter().find(|it| may_be_draft(it, filing.settled, revision, digest))
        {
            let veil = Veil { version, drafts: Some([digest].into()), ..veil.clone() };
            doubts.push(row.doubt(Cause::EarlierText, Sealing::Veil(veil)));
        } else if unjudged::may_have_text(filing.settled, revision, digest)
            && !filing.is_cleared_of(Cause::EarlierText, row, digest)
        {
            let values = ValueHash::all_of(&Filter::read_fields(row.fields)).into_iter().collect();
            let veil = Veil::of_one_put(row.key, version, values, digest);
            doubts.push(row.doubt(Cause::EarlierText, Sealing::Veil(veil)));
        }
        if !filing.is_unsealed
            && let Some(rule) = self.standing.traced(filing.settled, filing.seals.vectors_through(false))
        {
            doubts.push(rule.doubt(row.key, row.version));
        }
        let mut doubting = self.standing.doubting(row.fields);
        doubting.retain(|rule| !filing.is_cleared_of(rule.cause_of_values(), row, digest));
        doubts.extend(doubting.into_iter().map(|rule| {
            let cause = rule.cause_of_values();
            match filing.is_new_revision(row) {
                true => doubt(row.key, row.version, FOREVER, cause, Sealing::Delete(FOREVER)),
                false => row.doubt(
                    cause,
                    Sealing::Veil(row.veil(MatchedValues::in_doubt(&rule.order.filter, row.fields))),
                ),
            }
        }));
        if self.standing.is_refilling || !filing.seals.veils.is_empty() {
            let is_cleared = |nonce| filing.settled.iter().any(|it| it.nonce == nonce);
            let ended = self
                .ended
                .covering_replayed(row)
                .filter(|(order, matched)| {
                    self.standing.is_refilling || filing.may_have_escaped(order, matched)
                })
                .filter(|(order, _)| !is_cleared(order.id.clearance(digest)))
                .filter(|(order, _)| !filing.is_cleared_of(Cause::EndedSeal(order.id.into()), row, digest));
            doubts.extend(ended.map(|(order, matched)| {
                row.doubt(Cause::EndedSeal(order.id.into()), Sealing::Veil(row.veil(matched)))
            }));
        }
        doubts
    }
}

impl Row<'_> {
    fn doubt(&self, cause: Cause, if_sealed: Sealing) -> Doubt {
        doubt(self.key, self.version, self.version.revision, cause, if_sealed)
    }
}

/// Whether a put that a veil does not cover may be one of its drafts. No earlier finding clears it, since the veil may be of a later one.
pub(crate) fn may_be_draft(veil: &Veil, settled: &[Settled], revision: Revision, digest: Digest) -> bool {
    let is_unstored = veil.rests_on_stamps()
        && veil.version.revision == revision
        && unstored::may_be_noted(settled, veil.key, revision, digest);
    (veil.may_have_draft(revision, digest) || is_unstored) && !was_shown_despite(veil, settled, digest)
}

/// The note that an admin has found one text public despite one cause. Unlike the settlement, whose nonce comes from a stamp, it holds in any cluster.
pub fn clearance(key: DocKey, cause: Cause, revision: Revision, digest: Digest) -> Settled {
    Settled { key, nonce: short_hash(&("found public", cause, revision, digest)), public: None }
}

/// Whether an imported rule has doubted this revision in place of a veil. Making it this cluster's own must not delete the filing.
pub fn is_doubted_edit(doubts: &[Doubt], revision: Revision) -> bool {
    let of_rules = doubts.iter().filter(|doubt| matches!(doubt.cause, Cause::Rule(_)));
    of_rules.map(|doubt| doubt.through).max() == Some(revision)
}

/// A retry of the put or sweep that `raised` it raises the same doubt, and a later put raises another.
pub(crate) fn doubt(
    key: DocKey,
    raised: PutVersion,
    through: Revision,
    cause: Cause,
    if_sealed: Sealing,
) -> Doubt {
    Doubt { key, nonce: short_hash(&(raised, through, cause)), id: None, through, cause, if_sealed }
}
