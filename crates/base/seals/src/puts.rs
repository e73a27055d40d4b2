//! The verdict on a writer's keyword put.
//!
//! | A put that would win, and matches | Gets |
//! | --- | --- |
//! | A rule, with a new revision | A delete for ever. If it may be old history, a veil and a doubt over all revisions |
//! | A rule, under a known revision | A veil |
//! | Another cluster's rule, which may have been lifted there | A doubt in place of each of those |
//! | A rule, by a value in doubt | The same |
//! | An ended order, during a refill | A doubt through its revision |
//! | Nothing, but it passes a veil and may be one of its drafts | The same |
//! | Nothing, but its filing was last seen in a rule's docket | A doubt over all revisions |

use std::cmp::Reverse;

use tidemark_core::{
    Cause, Digest, DocKey, Doubt, MatchedValues, PutStamp, PutVersion, Revision, Sealing, Settled, Timestamp,
};

use crate::{Orders, Row, Seals, StandingOrder, Veil, Verdict, order::short_hash, verdict::FOREVER};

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
    /// How far its writer has come, by the cluster's clock, if any says so.
    pub watermark: Option<Timestamp>,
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
        if filing.has_overtaken(row) {
            return if self.concern(row) { Verdict::LEFT_OUT } else { Verdict::ADMITTED };
        }
        let is_shown = filing.shown == Some(delivery.digest) && !filing.is_new_revision(row);
        let mut verdict = Verdict::ADMITTED;
        let mut orders = self.standing.matching(row.fields);
        // Only an admin's word shows a match after the sweep.
        orders.retain(|order| !(is_shown && order.is_swept));
        for order in &orders {
            self.seal_match(order, row, filing, delivery, &mut verdict);
        }
        // One veil hides the put, as in a sweep. A veil for each order would let overlapping rules multiply a batch's size.
        let widest = verdict.veils.into_iter().max_by_key(|veil| (veil.version, Reverse(veil.weight())));
        verdict.veils = Vec::from_iter(widest);
        if verdict.admits && !is_shown && !filing.seals.covers(row.version, || row.fields) {
            verdict.doubts.extend(self.other_doubts(row, filing, delivery.digest));
        }
        // An open doubt is no reason to drop these, since it may be settled before the put lands.
        verdict.doubts.sort_by_key(|doubt| Reverse(doubt.through));
        verdict.doubts.truncate(MOST_DOUBTS);
        verdict.beyond(filing.seals)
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
        let is_behind = delivery.watermark.is_some_and(|reached| reached < order.order.created);
        if awaits_sweep || filing.is_new_revision(row) {
            order.seal_latest(found, self.standing.is_refilling || (is_behind && !awaits_sweep), verdict);
        } else if order.may_be_lifted() && !filing.seals.covers(row.version, || row.fields) {
            verdict.doubts.push(row.doubt(Cause::Rule(order.order.id.into()), Sealing::Veil(found)));
        } else {
            verdict.veil(found, order.order.extent.through());
        }
    }

    /// Each other reason for which a put may be sealed. An admin may settle them one at a time.
    fn other_doubts(&self, row: &Row, filing: Filing, digest: Digest) -> Vec<Doubt> {
        let mut doubts = Vec::new();
        let was_public = filing.settled.iter().any(|it| it.public == Some(digest));
        let revision = row.version.revision;
        let has_unstored = crate::unstored::may_be_noted(filing.settled, row.key, revision, digest);
        let may_hide_it = |veil: &&Veil| {
            (veil.may_have_draft(revision, digest) && (veil.drafts.is_some() || !was_public))
                || (has_unstored
                    && !was_public
                    && veil.rests_on_stamps()
                    && veil.version.revision == revision)
        };
        if let Some(veil) = filing.seals.veils.iter().find(may_hide_it) {
            // This covers the put by its stamp, and leaves a later correction.
            let stamp = PutStamp(row.version.stamp.0.saturating_add(1));
            let version = PutVersion { stamp, ..row.version };
            doubts.push(row.doubt(
                Cause::EarlierText,
                Sealing::Veil(Veil { version, drafts: Some([digest].into()), ..veil.clone() }),
            ));
        }
        let deleted = filing.seals.deleted;
        if filing.held.is_none_or(|held| held.revision <= deleted)
            && filing.seals.vectors_through(false) <= deleted
            && let Some(rule) = self.standing.traced(filing.settled, deleted)
        {
            doubts.push(rule.doubt(row.key, row.version));
        }
        doubts.extend(self.standing.doubting(row.fields).into_iter().map(|rule| {
            let cause = Cause::Value(rule.order.id.into());
            match filing.is_new_revision(row) {
                true => doubt(row.key, row.version, FOREVER, cause, Sealing::Delete(FOREVER)),
                false => row.doubt(
                    cause,
                    Sealing::Veil(row.veil(MatchedValues::in_doubt(&rule.order.filter, row.fields))),
                ),
            }
        }));
        if self.standing.is_refilling {
            let is_cleared = |nonce| filing.settled.iter().any(|it| it.nonce == nonce);
            let ended = self
                .ended
                .covering_replayed(row)
                .filter(|(order, _)| !is_cleared(order.id.clearance(digest)));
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
