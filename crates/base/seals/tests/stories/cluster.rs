//! A cluster in miniature: one keyword index and one vector index, with no lag. The real book and verdicts decide.

use std::{collections::BTreeMap, sync::Arc};

use tidemark_core::{
    Commit, CommitStamp, Condition, Digest, DocKey, Doubt, FilingFact, Filter, HashedFilter, PutStamp,
    PutVersion, Revision, Scalar, Sealing, Settled, Timestamp,
};
use tidemark_seals::*;

#[derive(Clone, PartialEq)]
pub struct Text {
    pub key: DocKey,
    pub version: PutVersion,
    pub docket: String,
    fields: String,
}

impl Text {
    pub fn new(key: DocKey, version: PutVersion, docket: &str) -> Self {
        Self { key, version, docket: docket.into(), fields: format!(r#"{{"docket": "{docket}"}}"#) }
    }

    fn digest(&self) -> Digest {
        Digest::of("", &self.fields)
    }

    fn row(&self) -> Row<'_> {
        Row { key: self.key, version: self.version, fields: &self.fields }
    }
}

#[derive(Clone, Default)]
pub struct View {
    texts: BTreeMap<DocKey, Text>,
    vectors: BTreeMap<DocKey, Revision>,
}

pub struct Receipt {
    pub issuer: String,
    pub at: CommitStamp,
    pub text: Text,
}

#[derive(Clone, Default)]
pub struct Cluster {
    pub name: String,
    pub commit: u64,
    pub held: View,
    pub hold: View,
    /// The replaced rows that have yet to expire.
    pub recent: Vec<Text>,
    /// Every row that it has held. A veil lists those of its revision.
    stored: Vec<Text>,
    /// Each with the commit of the backup that was restored from it.
    ancestors: BTreeMap<String, u64>,
    first_commit: u64,
    book: OrderBook,
    deleted: BTreeMap<DocKey, Revision>,
    veils: BTreeMap<DocKey, Vec<Veil>>,
    /// Those that are open.
    doubts: BTreeMap<DocKey, Vec<Doubt>>,
    settled: BTreeMap<DocKey, Vec<Settled>>,
    pub is_refilling: bool,
    /// Its writer has a watermark from before every order.
    pub is_writer_behind: bool,
}

fn filter(docket: &str) -> Arc<Filter> {
    Arc::new(Filter(vec![("docket".into(), Condition::AnyOf(vec![Scalar::Text(docket.into())]))]))
}

fn raise(revisions: &mut BTreeMap<DocKey, Revision>, key: DocKey, revision: Revision) {
    let known = revisions.entry(key).or_default();
    *known = revision.max(*known);
}

impl Cluster {
    pub fn named(name: &str) -> Self {
        Self { name: name.into(), ..Self::default() }
    }

    pub fn at(&self) -> CommitStamp {
        CommitStamp { commit: Commit(self.commit), ..CommitStamp::default() }
    }

    fn change(&mut self, change: OrderChange) {
        self.commit += 1;
        let now = Moment {
            commit: Commit(self.commit),
            time: Timestamp(0),
            edition: self.commit,
            shown_through: None,
            is_earlier: false,
        };
        self.book.change(&change, now).unwrap();
    }

    fn seals(&self, key: DocKey) -> Seals<'_> {
        let veils = self.veils.get(&key).map_or(&[][..], Vec::as_slice);
        Seals { deleted: self.deleted.get(&key).copied().unwrap_or_default(), veils }
    }

    fn orders(&self) -> Orders {
        Screen {
            book: &self.book,
            refilling_since: self.is_refilling.then_some(Timestamp(0)),
            was_recovered: false,
        }
        .orders()
    }

    pub fn doubts(&self, key: DocKey) -> &[Doubt] {
        self.doubts.get(&key).map_or(&[], Vec::as_slice)
    }

    fn is_doubted(&self, text: &Text) -> bool {
        self.doubts(text.key).iter().any(|doubt| text.version.revision <= doubt.through)
    }

    pub fn settle(&mut self, key: DocKey, is_public: bool) {
        for doubt in self.doubts.remove(&key).into_iter().flatten().filter(|_| !is_public) {
            match doubt.if_sealed {
                Sealing::Delete(through) => raise(&mut self.deleted, key, through),
                Sealing::Veil(veil) => self.veils.entry(key).or_default().push(veil),
            }
        }
    }

    pub fn is_sealed(&self, text: &Text) -> bool {
        self.seals(text.key).covers(text.version, || &text.fields)
    }

    fn unsealed(&self, key: DocKey) -> Option<&Text> {
        self.held.texts.get(&key).filter(|text| !self.is_sealed(text))
    }

    pub fn hit<'a>(&self, key: DocKey, view: &'a View) -> Option<&'a Text> {
        let text = view.texts.get(&key).filter(|text| !self.is_sealed(text) && !self.is_doubted(text))?;
        (*view.vectors.get(&key)? > self.seals(key).vectors_through(true)).then_some(text)
    }

    /// Returns whether the verdict admits its row.
    fn save(&mut self, Verdict { admits, veils, delete, doubts, notes, .. }: Verdict) -> bool {
        doubts.into_iter().for_each(|doubt| self.doubts.entry(doubt.key).or_default().push(doubt));
        notes.into_iter().for_each(|note| self.settled.entry(note.key).or_default().push(note));
        self.commit += 1;
        for veil in veils {
            let is_draft = |it: &&Text| {
                (it.key, it.version.revision) == (veil.key, veil.version.revision)
                    && it.version < veil.version
            };
            let drafts = (!veil.spares_earlier)
                .then(|| self.stored.iter().filter(is_draft).map(Text::digest).collect());
            self.veils.entry(veil.key).or_default().push(Veil { drafts, ..veil });
        }
        delete.into_iter().for_each(|delete| raise(&mut self.deleted, delete.key, delete.revision));
        admits
    }

    fn receive(&mut self, text: &Text, verdict: Verdict) {
        if self.save(verdict) && self.held.texts.get(&text.key).is_none_or(|held| held.version < text.version)
        {
            self.stored.push(text.clone());
            self.recent.extend(self.held.texts.insert(text.key, text.clone()));
        }
    }

    pub fn stamp(&mut self) -> PutStamp {
        self.commit += 1;
        PutStamp::at(Commit(self.commit))
    }

    pub fn put_text(&mut self, text: &Text) {
        let unsealed = self.unsealed(text.key);
        let filing = Filing {
            seals: self.seals(text.key),
            doubts: self.doubts(text.key),
            settled: self.settled.get(&text.key).map_or(&[], Vec::as_slice),
            held: self.held.texts.get(&text.key).map(|held| held.version),
            is_unsealed: unsealed.is_some(),
            held_fields: unsealed.map(|held| &*held.fields),
            shown: unsealed.filter(|held| !self.is_doubted(held)).map(Text::digest),
        };
        let delivery = Delivery {
            digest: text.digest(),
            watermark: Some(Timestamp(-i64::from(self.is_writer_behind))),
            slowest: None,
        };
        self.receive(text, self.orders().judge(&text.row(), Source::Writer { filing, delivery }));
    }

    pub fn delete(&mut self, key: DocKey, revision: Revision) {
        raise(&mut self.deleted, key, revision);
    }

    pub fn put_vector(&mut self, key: DocKey, revision: Revision) {
        raise(&mut self.held.vectors, key, revision);
    }

    pub fn place(&mut self, docket: &str, extent: Extent, nonce: u64) {
        self.change(OrderChange::Place { filter: filter(docket), extent, nonce });
    }

    pub fn seal(&mut self, docket: &str, extent: Extent, nonce: u64) {
        self.place(docket, extent, nonce);
        self.sweep();
    }

    fn sweep(&mut self) {
        for order in self.book.orders().standing.iter().filter(|order| !order.is_swept) {
            let readable = self.recent.iter().chain(self.hold.texts.values()).chain(self.held.texts.values());
            let found = readable
                .filter(|text| order.order.filter.matches_json(&text.fields) && !self.is_sealed(text));
            let verdicts = Vec::from_iter(found.map(|text| {
                let veil =
                    Veil::new(text.key, text.version, MatchedValues::of(&order.order.filter, &text.fields));
                order.sweep(veil, self.held.texts[&text.key] == *text, self.is_refilling)
            }));
            for verdict in verdicts {
                self.save(verdict);
            }
            self.change(OrderChange::NoteSwept(vec![order.order.id]));
        }
    }

    pub fn lift(&mut self, docket: &str) {
        self.change(OrderChange::Lift(RuleId::of(&filter(docket))));
    }

    pub fn withhold(&mut self, docket: &str, nonce: u64) {
        let ended = vec![EndedOrder {
            id: OrderId { rule: RuleId::of(&filter(docket)), nonce },
            filter: Arc::new(HashedFilter::of(&filter(docket))),
            through: Extent::Forever.through(),
            binds_before: Commit::NEVER,
            end: End::Recorded,
        }];
        self.change(OrderChange::Unite { standing: Vec::new(), ended, kinship: Kinship::Related });
    }

    pub fn opens(&self, Receipt { issuer, at, text }: &Receipt) -> bool {
        let is_after_backup = self.ancestors.get(issuer).is_some_and(|&backup| backup < at.commit.0);
        let citation = Citation {
            at: *at,
            seals: self.seals(text.key),
            shown: self.hit(text.key, &self.held).map(Text::row),
            is_after_backup,
        };
        !self.is_doubted(text) && self.book.orders().judge(&text.row(), Source::Receipt(citation)).admits
    }

    pub fn import(&mut self, other: &Self) {
        self.unite(
            other,
            if self.ancestors.contains_key(&other.name) { Kinship::Related } else { Kinship::Stranger },
        );
        self.sweep();
        self.sweep_ended();
    }

    fn filing(&self, key: DocKey) -> OwnFiling<'_> {
        let held = self.held.texts.get(&key);
        let readable = self.recent.iter().chain(self.hold.texts.get(&key)).chain(held);
        let unsealed = readable.filter(|text| text.key == key && !self.is_sealed(text));
        let rows = unsealed.map(|text| {
            (text.version, OwnRow { row: text.row(), digest: text.digest(), is_held: held == Some(text) })
        });
        OwnFiling {
            key,
            id: None,
            rows: BTreeMap::from_iter(rows).into_values().collect(),
            held: held.map(|text| text.version),
            seals: self.seals(key),
            doubts: self.doubts(key),
            settled: self.settled.get(&key).map_or(&[], Vec::as_slice),
        }
    }

    fn sweep_ended(&mut self) {
        let ended = self.book.orders().ended;
        for key in Vec::from_iter(self.held.texts.keys().copied()) {
            let Additions { veils, facts } =
                self.filing(key).import_ends(&ended, |order, _| order.awaits_sweep());
            self.veils.entry(key).or_default().extend(veils);
            for fact in facts {
                let FilingFact::Doubt(doubt) = fact else { panic!("a sweep settles nothing") };
                self.doubts.entry(key).or_default().push(Doubt::clone(&doubt));
            }
        }
        let swept = ended.iter().filter(|order| order.awaits_sweep());
        self.change(OrderChange::NoteSwept(swept.map(|order| order.id).collect()));
    }

    fn unite(&mut self, other: &Self, kinship: Kinship) {
        self.is_refilling = true;
        other.deleted.iter().for_each(|(&key, &revision)| raise(&mut self.deleted, key, revision));
        for veil in other.veils.values().flatten() {
            let is_known = self.veils.get(&veil.key).is_some_and(|own| own.contains(veil));
            let is_own = kinship == Kinship::Restored || (kinship == Kinship::Related && is_known);
            let exported =
                if is_own || other.unsealed(veil.key).is_some() { veil.clone() } else { veil.widened() };
            let imported = if kinship == Kinship::Stranger { exported.unstamped() } else { exported };
            self.veils.entry(veil.key).or_default().push(imported);
        }
        let Orders { standing, ended } = other.book.orders();
        let standing = standing.iter().cloned().collect();
        let ended =
            ended.iter().map(|it| if kinship == Kinship::Restored { it.clone() } else { it.imported() });
        let union = OrderChange::Unite { standing, ended: ended.collect(), kinship };
        self.change(union.clone());
        let once = self.book.clone();
        self.change(union);
        assert_eq!(self.book, once, "a union that is repeated changes nothing");
    }

    /// One run of a restore, which may be the first or a later one.
    pub fn restore(&mut self, backup: &Self, old: &Self) {
        if self.first_commit == 0 {
            self.first_commit = old.commit + 1_000_000;
            self.commit = self.first_commit;
            self.ancestors = old.ancestors.clone();
            self.ancestors.insert(old.name.clone(), backup.commit);
        }
        self.unite(old, Kinship::Restored);
        for text in backup.held.texts.values() {
            let is_shown = old.unsealed(text.key) == Some(text);
            let old_cluster = if is_shown { OldCluster::Shows } else { OldCluster::HasReplaced };
            self.receive(
                text,
                self.book.orders().judge(&text.row(), Source::Backup { at: backup.at(), old_cluster }),
            );
        }
        backup.held.vectors.iter().for_each(|(&key, &revision)| self.put_vector(key, revision));
        self.sweep();
    }

    /// Takes the rows of a replica that has commits which a forced recovery lost.
    pub fn take_over(&mut self, replica: &Self) {
        for text in replica.held.texts.values() {
            self.receive(
                text,
                self.book.orders().judge(&text.row(), Source::Handover { last: replica.at() }),
            );
        }
        replica.held.vectors.iter().for_each(|(&key, &revision)| self.put_vector(key, revision));
    }
}
