//! The orders as the keyword sequencer keeps them: a pure function of the changes in its log.
//!
//! A sequencer never sees a put's fields. A gateway tests them, and names the [`RulesVersion`] that it used. A write that
//! names another is rejected. So every put lands either before an order, where the sweep finds it, or after having been
//! tested against it.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, DocKey, Filter, Timestamp, ValueHash, record::Delete, short_hash};

use crate::{
    Edition, End, EndedOrder, EndedOrders, Extent, OrderId, Orders, RuleId, SealOrder, StandingOrder,
    StandingOrders, conversions::Conversions,
};

/// A cluster that takes over another's rules sweeps for each of them.
const MAX_STANDING: usize = 10_000;
/// The standing orders travel in one message, and are in every snapshot.
const MAX_STANDING_BYTES: usize = 8 << 20;
/// Before 0.6.0 an order that ended with its sweep could pass those limits by a tenth. Such a cluster's orders must all fit here.
const SPARE_PART: usize = 10;
/// Room for about 600,000 ended orders of one docket each.
const MAX_ENDED_BYTES: usize = 32 << 20;
/// Orders are taken beyond that, while there is this much room for all ends, theirs included. So none is ever too large to lift.
const ROOM_WITH_RULES: usize = 48 << 20;
/// A restore or an import has room for all that a full cluster holds.
const ROOM_WITH_IMPORTS: usize = 64 << 20;

/// Names the orders that puts must be tested against. It is no count, so it keeps its meaning even if a forced recovery takes
/// the log back. The default is that of no orders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RulesVersion(pub(crate) u64);

impl RulesVersion {
    pub(crate) fn of(standing: Edition, ended: Edition) -> Self {
        // One commit may change both lists, and give them the same edition.
        Self(standing ^ ended.rotate_left(1))
    }
}

/// Part of the log's format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum OrderChange {
    /// An operator's order. If the same one stands already, this changes nothing.
    Place { filter: Arc<Filter>, extent: Extent, nonce: u64 },
    /// Ends the sweeps of those of these orders that still stand, or are [`End::Imported`].
    NoteSwept(Vec<OrderId>),
    /// Ends every order that makes up a rule. Only in the logs of earlier releases.
    Lift(RuleId),
    /// Adds the orders and ends of another cluster, or of lost commits. Repeating it changes nothing.
    Unite { standing: Vec<StandingOrder>, ended: Vec<EndedOrder>, kinship: Kinship },
    /// Only in the logs of earlier releases: see [`crate::conversions`].
    Reserve { reservation: u64, keys: Vec<DocKey> },
    /// Likewise. It deletes some of the reserved filings, and is refused unless that reservation still stands.
    Convert { reservation: u64, deletes: Vec<Delete> },
    /// Only in the logs of 0.4.0. It adds ends as [`Self::Unite`] does, unless analysts can read an index whose writers are
    /// behind `began`.
    ImportEnds { ended: Vec<EndedOrder>, kinship: Kinship, began: Timestamp },
    /// Lifts those of these orders and [old seals](EndedOrder::stands) that still stand. It is refused if none does.
    LiftOrders(Vec<OrderId>),
    /// Only in the logs of 0.5.0. It is a [`Self::Unite`] that began no refill.
    Record { standing: Vec<StandingOrder>, ended: Vec<EndedOrder>, kinship: Kinship },
}

/// How far the commit numbers of united orders hold here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kinship {
    /// They come with a restore, before which this cluster has shown nothing.
    Restored,
    /// They are this cluster's or an ancestor's. Their sweeps keep their commits, but this cluster may have shown a match
    /// until now.
    Related,
    /// They mean nothing here.
    Stranger,
}

/// The commit that makes a change.
#[derive(Clone, Copy, Debug)]
pub struct Moment {
    /// As clients see it.
    pub commit: Commit,
    pub time: Timestamp,
    /// Not 0, and not a count, which two histories could share after a forced recovery.
    pub edition: Edition,
    /// How far the slowest keyword writer has come, unless the cluster is closed or no writer sends watermarks.
    pub shown_through: Option<Timestamp>,
    /// A release before 0.5.0 made the commit, so its limits hold.
    pub is_earlier: bool,
    /// False before 0.6.0, when a sweep ended an order with `through`, and no end was [`End::Lifted`].
    pub lifts_for_good: bool,
}

/// A union that is refused keeps what it had added until then.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refused {
    NoSuchRule,
    NotReserved,
    WritersBehind,
    TooManyStanding { limit: u32, bytes: u32 },
    TooManyEnded { bytes: u32 },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OrderBook {
    pub(crate) standing: BTreeMap<OrderId, StandingOrder>,
    /// No id is in both maps.
    pub(crate) ended: BTreeMap<OrderId, EndedOrder>,
    /// Only for the ticks of releases before 0.6.0.
    version: RulesVersion,
    pub(crate) standing_edition: Edition,
    pub(crate) ended_edition: Edition,
    standing_bytes: usize,
    ended_bytes: usize,
    conversions: Conversions,
    /// Some `swept_at` is [`Commit::NEVER`], because earlier releases noted none.
    pub(crate) has_undated_sweeps: bool,
}

fn encoded_size(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).expect("it is plain data")
}

/// About what an order with this filter takes once it has ended.
fn bytes_of_end(filter: &Filter) -> usize {
    let values = filter.0.iter().map(|(_, condition)| condition.values()).sum::<usize>();
    (values + 3) * size_of::<ValueHash>()
}

impl OrderChange {
    pub fn bytes(&self) -> usize {
        encoded_size(self)
    }

    /// What the change adds to its commit's record, unless it is refused.
    pub fn deletes(&self) -> &[Delete] {
        if let Self::Convert { deletes, .. } = self { deletes } else { &[] }
    }

    /// Unions that add all these orders, each of about `bytes` at most. The ends come first, since they make room.
    pub fn unions(
        standing: Vec<StandingOrder>,
        ended: Vec<EndedOrder>,
        kinship: Kinship,
        bytes: usize,
    ) -> Vec<Self> {
        let of_ended = |ended| Self::Unite { standing: Vec::new(), ended, kinship };
        let of_standing = |standing| Self::Unite { standing, ended: Vec::new(), kinship };
        parts(ended, bytes).map(of_ended).chain(parts(standing, bytes).map(of_standing)).collect()
    }
}

fn parts<T: Serialize>(all: Vec<T>, bytes: usize) -> impl Iterator<Item = Vec<T>> {
    let mut rest = all.into_iter();
    std::iter::from_fn(move || {
        let mut part = Vec::new();
        let mut size = 0;
        while size < bytes
            && let Some(next) = rest.next()
        {
            size += encoded_size(&next);
            part.push(next);
        }
        (!part.is_empty()).then_some(part)
    })
}

impl OrderBook {
    /// That of [`Self::orders`].
    pub fn version(&self) -> RulesVersion {
        RulesVersion::of(self.standing_edition, self.ended_edition)
    }

    /// What the ticks of releases before 0.5.0 took for it.
    pub fn earlier_version(&self) -> RulesVersion {
        self.version
    }

    /// What those of 0.5.0 did.
    pub fn version_of_refills(
        &self,
        refilling_since: Option<Timestamp>,
        was_recovered: bool,
    ) -> RulesVersion {
        let has_ended = !self.ended.is_empty() || was_recovered;
        let salt = refilling_since.map_or(has_ended.into(), |since| short_hash(&(since, self.ended_edition)));
        RulesVersion(self.version.0 ^ salt)
    }

    /// For the first commit of 0.6.0. Earlier sweeps passed over other spellings, so each is made again. Voters may have
    /// different editions, if one has replayed an old log and another has read a snapshot.
    pub fn upgrade(&mut self, edition: Edition) {
        self.standing.values_mut().for_each(|it| it.is_swept = false);
        self.standing_edition = if self.standing.is_empty() { 0 } else { edition };
        self.renew_ended_edition(edition);
    }

    /// Whether a put may be withheld.
    pub fn tests_puts(&self) -> bool {
        !self.standing.is_empty() || self.ended.values().any(EndedOrder::stands)
    }

    /// How many orders have ended, and how many there are in all.
    pub fn counts(&self) -> (usize, usize) {
        (self.ended.len(), self.ended.len() + self.standing.len())
    }

    pub fn standing(&self) -> impl ExactSizeIterator<Item = &StandingOrder> {
        self.standing.values()
    }

    /// A copy of the standing orders, unless the caller has their edition.
    pub fn standing_unless(&self, known: Edition) -> Option<Arc<StandingOrders>> {
        let copy = || StandingOrders::new(self.standing_edition, self.standing().cloned().collect());
        (known != self.standing_edition).then(copy).map(Arc::new)
    }

    /// A copy of the ended orders, unless the caller has their edition.
    pub fn ended_unless(&self, known: Edition) -> Option<Arc<EndedOrders>> {
        let copy = || EndedOrders::new(self.ended_edition, self.ended.values().cloned().collect());
        (known != self.ended_edition).then(copy).map(Arc::new)
    }

    pub fn orders(&self) -> Orders {
        Orders {
            standing: self.standing_unless(0).unwrap_or_default(),
            ended: self.ended_unless(0).unwrap_or_default(),
        }
    }

    /// The orders with one filter. Their version is that of them all.
    pub fn orders_of(&self, rule: RuleId) -> Orders {
        Orders {
            standing: StandingOrders::new(self.standing_edition, self.standing_of(rule).cloned().collect())
                .into(),
            ended: EndedOrders::new(self.ended_edition, self.ended_of(rule).cloned().collect()).into(),
        }
    }

    pub fn change(&mut self, change: &OrderChange, now: Moment) -> Result<(), Refused> {
        match change {
            OrderChange::Place { filter, extent, nonce } => {
                self.place(SealOrder::new(filter.clone(), *extent, now.time, *nonce), now)
            }
            OrderChange::NoteSwept(ids) => {
                ids.iter().for_each(|&id| self.note_swept(id, now));
                Ok(())
            }
            OrderChange::Reserve { reservation, keys } => {
                self.conversions.reserve(*reservation, keys);
                self.version.0 ^= reservation;
                self.standing_edition = now.edition;
                Ok(())
            }
            OrderChange::Convert { reservation, .. } => {
                self.conversions.reservation().filter(|it| it == reservation).ok_or(Refused::NotReserved)?;
                self.conversions.convert();
                self.standing_edition = now.edition;
                Ok(())
            }
            OrderChange::Lift(rule) => self.lift(self.rule(*rule).map(StandingOrder::ended).collect(), now),
            OrderChange::LiftOrders(ids) if now.lifts_for_good => {
                let old_seal = |id| self.ended.get(id).filter(|it| it.stands()).map(EndedOrder::lifted);
                let lifted = |id| self.standing.get(id).map(StandingOrder::lifted).or_else(|| old_seal(id));
                self.lift(ids.iter().filter_map(lifted).collect(), now)
            }
            OrderChange::LiftOrders(ids) => self.lift(
                ids.iter().filter_map(|id| self.standing.get(id)).map(StandingOrder::ended).collect(),
                now,
            ),
            OrderChange::ImportEnds { ended, kinship, began } => {
                if now.shown_through.is_some_and(|reached| reached < *began) {
                    return Err(Refused::WritersBehind);
                }
                // Two imports in one commit must not cancel out.
                self.version.0 = self.version.0.wrapping_add(now.edition);
                self.standing_edition = now.edition;
                ended.iter().try_for_each(|order| self.unite_ended(order, *kinship, now))
            }
            OrderChange::Unite { standing, ended, kinship }
            | OrderChange::Record { standing, ended, kinship } => {
                ended.iter().try_for_each(|order| self.unite_ended(order, *kinship, now))?;
                standing.iter().try_for_each(|order| self.unite_standing(order, *kinship, now))
            }
        }
    }

    /// A restore has added `offset` to this cluster's commit numbers. An order from before must bind what the restore brings.
    pub fn offset_by(&mut self, offset: u64, edition: Edition) {
        let raise = |commit: &mut Commit| commit.0 = commit.0.saturating_add(offset);
        for swept_at in self.standing.values_mut().filter_map(|it| it.swept_at.as_mut()) {
            raise(swept_at);
            self.standing_edition = edition;
        }
        for order in self.ended.values_mut() {
            raise(&mut order.binds_before);
            match &mut order.end {
                End::Swept(commit) | End::Imported(Some(commit)) => raise(commit),
                End::Earlier(past) | End::Lifted(Some(past)) => past.reach.commit.iter_mut().for_each(raise),
                End::Withdrawn | End::Unswept | End::Recorded | End::Imported(None) | End::Lifted(None) => {}
            }
            self.ended_edition = edition;
        }
    }

    fn place(&mut self, order: SealOrder, now: Moment) -> Result<(), Refused> {
        if self.knows(order.id)
            || self.standing_of(order.rule()).any(|it| it.is_own && it.order.extent == order.extent)
        {
            return Ok(());
        }
        match order.is_forever() || now.lifts_for_good {
            true if now.is_earlier => {}
            true => self.check_room_for_ends(ROOM_WITH_RULES, now)?,
            false => self.check_room_for_ends(MAX_ENDED_BYTES, now)?,
        }
        self.insert_standing(StandingOrder { is_own: true, ..StandingOrder::foreign(order) }, now)
    }

    fn lift(&mut self, ends: Vec<EndedOrder>, now: Moment) -> Result<(), Refused> {
        ends.first().ok_or(Refused::NoSuchRule)?;
        if now.is_earlier {
            self.check_room_for_ends(MAX_ENDED_BYTES, now)?;
        }
        ends.into_iter().for_each(|end| self.insert_ended(end, now));
        Ok(())
    }

    pub(crate) fn note_swept(&mut self, id: OrderId, now: Moment) {
        if let Some(ended) = self.ended.get_mut(&id)
            && let End::Imported(swept_at) = ended.end
        {
            ended.end = swept_at.map_or(End::Unswept, End::Swept);
            self.ended_edition = now.edition;
        }
        let Some(standing) = self.standing.get_mut(&id).filter(|it| !it.is_swept) else { return };
        standing.is_swept = true;
        standing.swept_at.get_or_insert(now.commit);
        self.standing_edition = now.edition;
        if !standing.order.is_forever() && !now.lifts_for_good {
            let ended = standing.ended();
            self.insert_ended(ended, now);
        }
    }

    fn unite_standing(
        &mut self,
        theirs: &StandingOrder,
        kinship: Kinship,
        now: Moment,
    ) -> Result<(), Refused> {
        let is_restored = kinship == Kinship::Restored;
        let swept_at = theirs.swept_at.filter(|_| is_restored).map(|at| at.min(now.commit));
        if let Some(own) = self.standing.get_mut(&theirs.order.id) {
            if swept_at.is_some() && !own.is_swept_by_ancestor {
                own.is_swept_by_ancestor = true;
                own.swept_at = own.swept_at.or(swept_at);
                self.standing_edition = now.edition;
            }
            return Ok(());
        }
        // A backup's own past seals may only look like the lift of a rule that it still has.
        let ends_it =
            |end: &EndedOrder| end.id == theirs.order.id || (!is_restored && end.ends(&theirs.order));
        if self.ended_of(theirs.order.rule()).any(ends_it) {
            return Ok(());
        }
        if !now.is_earlier {
            self.check_room_for_ends(ROOM_WITH_IMPORTS, now)?;
        }
        let created = if is_restored { theirs.order.created.min(now.time) } else { now.time };
        let order = SealOrder { created, ..theirs.order.clone() };
        let is_swept_by_ancestor = swept_at.is_some();
        self.insert_standing(
            StandingOrder { swept_at, is_swept_by_ancestor, ..StandingOrder::foreign(order) },
            now,
        )
    }

    fn unite_ended(&mut self, theirs: &EndedOrder, kinship: Kinship, now: Moment) -> Result<(), Refused> {
        let is_lift = matches!(theirs.end, End::Lifted(_));
        if let Some(own) = self.ended.get(&theirs.id).filter(|own| is_lift && own.stands()) {
            self.insert_ended(own.lifted(), now);
            return Ok(());
        }
        let adds_nothing = |own: &EndedOrder| own.end != End::Withdrawn || theirs.end == End::Withdrawn;
        if self.ended.get(&theirs.id).is_some_and(adds_nothing) || self.has_joined_earlier(theirs) {
            return Ok(());
        }
        if now.is_earlier || !self.standing.contains_key(&theirs.id) {
            self.check_room_for_ends(ROOM_WITH_IMPORTS, now)?;
        }
        // Theirs may be an earlier release's, which lacks the other spellings.
        let own = self.standing.get(&theirs.id).filter(|_| now.lifts_for_good);
        let own_filter = own.map(StandingOrder::hashed_filter);
        // An order that has been swept here has hidden every match since.
        if let Some(own) = self.standing.get(&theirs.id).filter(|own| own.swept_at.is_some()) {
            let end = if now.lifts_for_good && !theirs.stands() { own.lifted() } else { own.ended() };
            self.insert_ended(EndedOrder { filter: own_filter.unwrap_or(end.filter), ..end }, now);
            return Ok(());
        }
        let end = match (theirs.end, kinship) {
            (End::Lifted(past), _) => End::Lifted(past.filter(|_| kinship == Kinship::Restored)),
            (end @ (End::Withdrawn | End::Recorded), _) => end,
            (End::Imported(_), Kinship::Stranger) => End::Imported(None),
            (End::Imported(swept_at), _) => End::Imported(swept_at.map(|at| at.min(now.commit))),
            (End::Unswept, _) | (_, Kinship::Stranger) => End::Unswept,
            (End::Swept(commit), _) => End::Swept(commit.min(now.commit)),
            (End::Earlier(past), Kinship::Restored) => End::Earlier(past),
            (End::Earlier(past), Kinship::Related) => {
                past.swept_at().map_or(End::Unswept, |commit| End::Swept(commit.min(now.commit)))
            }
        };
        let binds_before = match kinship {
            Kinship::Restored => theirs.binds_before.min(now.commit),
            Kinship::Related | Kinship::Stranger => now.commit,
        };
        let filter = own_filter.unwrap_or_else(|| theirs.filter.clone());
        self.insert_ended(EndedOrder { filter, binds_before, end, ..*theirs }, now);
        Ok(())
    }

    pub(crate) fn insert_standing(&mut self, standing: StandingOrder, now: Moment) -> Result<(), Refused> {
        let order = &standing.order;
        let bytes = self.standing_bytes + encoded_size(&order.filter);
        let has_spare = if now.lifts_for_good { !standing.is_own } else { !order.is_forever() };
        let limit = |usual: usize| if has_spare { usual + usual / SPARE_PART } else { usual };
        if self.standing.len() >= limit(MAX_STANDING) || bytes > limit(MAX_STANDING_BYTES) {
            return Err(Refused::TooManyStanding {
                limit: MAX_STANDING as u32,
                bytes: MAX_STANDING_BYTES as u32,
            });
        }
        self.toggle_version(order);
        self.standing_bytes = bytes;
        self.standing_edition = now.edition;
        self.standing.insert(order.id, standing);
        Ok(())
    }

    pub(crate) fn remove_standing(&mut self, id: OrderId, now: Moment) {
        let Some(StandingOrder { order, .. }) = self.standing.remove(&id) else { return };
        self.toggle_version(&order);
        self.standing_bytes -= encoded_size(&order.filter);
        self.standing_edition = now.edition;
    }

    /// Accounts for an order that is about to be added, or has just been removed. A rule counts once, by its public id, as
    /// in the logs of earlier releases.
    fn toggle_version(&mut self, order: &SealOrder) {
        if !order.is_forever() {
            self.version.0 ^= order.id.nonce;
        } else if self.rule(order.rule()).next().is_none() {
            self.version.0 ^= order.rule().0;
        }
    }

    pub(crate) fn insert_ended(&mut self, order: EndedOrder, now: Moment) {
        self.remove_standing(order.id, now);
        self.ended_bytes += encoded_size(&order);
        self.ended_edition = now.edition;
        if let Some(replaced) = self.ended.insert(order.id, order).filter(|_| now.lifts_for_good) {
            self.ended_bytes -= encoded_size(&replaced);
        }
    }

    fn check_room_for_ends(&self, room: usize, now: Moment) -> Result<(), Refused> {
        let room = if now.is_earlier { MAX_ENDED_BYTES } else { room };
        let reserved = || self.standing().map(|it| bytes_of_end(&it.order.filter)).sum::<usize>();
        match self.ended_bytes < MAX_ENDED_BYTES || self.ended_bytes + reserved() < room {
            true => Ok(()),
            false => Err(Refused::TooManyEnded { bytes: room as u32 }),
        }
    }

    fn knows(&self, id: OrderId) -> bool {
        self.standing.contains_key(&id) || self.ended.contains_key(&id)
    }

    pub(crate) fn standing_of(&self, rule: RuleId) -> impl Iterator<Item = &StandingOrder> {
        self.standing.range(rule.orders()).map(|(_, order)| order)
    }

    pub(crate) fn ended_of(&self, rule: RuleId) -> impl Iterator<Item = &EndedOrder> {
        self.ended.range(rule.orders()).map(|(_, order)| order)
    }

    /// The orders that make up a rule: this cluster's own, and those that it has taken from others.
    pub(crate) fn rule(&self, rule: RuleId) -> impl Iterator<Item = &StandingOrder> {
        self.standing_of(rule).filter(|it| it.order.is_forever())
    }
}
