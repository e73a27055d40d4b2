//! Veils: how a seal by filter hides a filing without deleting it.
//!
//! A delete takes a whole revision from all three indexes. That is too much for a draft in a sealed docket, because its
//! correction may keep the revision, or the vectors. A veil hides the draft and all that came before it, and leaves the
//! correction. Like a delete, it is never withdrawn.

mod form;

use std::{cell::LazyCell, collections::BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Digest, DocKey, Filter, PutStamp, PutVersion, Revision, ValueHash};

/// Hashes of the field values by which a row matched a filter. Part of the stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MatchedValues(Vec<ValueHash>);

impl MatchedValues {
    /// Takes one value of `fields`, a JSON object, for each condition that they meet.
    pub fn of(filter: &Filter, fields: &str) -> Self {
        ValueHash::meeting(filter, &Filter::read_fields(fields)).flatten().collect()
    }

    /// For a filter that no value surely meets: all values of the fields that it names. With none, a veil would cover corrections too.
    pub fn in_doubt(filter: &Filter, fields: &str) -> Self {
        let mut fields = Filter::read_fields(fields);
        fields.retain(|name, _| filter.0.iter().any(|(field, _)| field == name));
        ValueHash::all_of(&fields).into_iter().collect()
    }

    pub fn values(&self) -> &[ValueHash] {
        &self.0
    }
}

impl FromIterator<ValueHash> for MatchedValues {
    fn from_iter<I: IntoIterator<Item = ValueHash>>(hashes: I) -> Self {
        Self(hashes.into_iter().collect())
    }
}

/// Seals a filing's lower keyword versions, and those of its own revision that have the matched values. Part of the
/// stored format.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Veil {
    pub key: DocKey,
    /// The version of the keyword row that matched.
    pub version: PutVersion,
    /// If there are none, the whole revision is sealed.
    pub matched: MatchedValues,
    /// The lower versions are left alone. A restore uses this for a row that had been replaced and had expired before the
    /// seal: the old cluster never hid that filing's earlier revisions, so the new one must not.
    pub spares_earlier: bool,
    /// The earlier puts of its own revision, which a writer could send again with a higher stamp. It is `None` if there may
    /// be one that could not be read any more.
    pub drafts: Option<BTreeSet<Digest>>,
}

impl Veil {
    pub fn new(key: DocKey, version: PutVersion, matched: MatchedValues) -> Self {
        Self { key, version, matched, spares_earlier: false, drafts: None }
    }

    /// Seals every version through `revision`.
    pub fn whole(key: DocKey, revision: Revision) -> Self {
        Self::new(key, PutVersion::whole(revision), MatchedValues::default())
    }

    /// Seals one put, and the earlier ones of its revision with the matched values. A later put with those may be public, as
    /// after the end of a seal, so it is left unless it may be this one sent again.
    pub fn of_one_put(key: DocKey, version: PutVersion, matched: MatchedValues, digest: Digest) -> Self {
        Self { key, version, matched, spares_earlier: true, drafts: Some([digest].into()) }
    }

    pub fn is_of_one_put(&self) -> bool {
        self.spares_earlier && self.drafts.is_some()
    }

    /// Whether it seals a keyword row of its filing. `fields` gives the row's fields as JSON, and is called only if they
    /// decide.
    pub fn covers<F: AsRef<str>>(&self, version: PutVersion, fields: impl FnOnce() -> F) -> bool {
        Self::first_covering([self], version, fields).is_some()
    }

    /// The place of the first veil that [covers](Self::covers) a row. The fields are read once at most.
    pub fn first_covering<'a, F: AsRef<str>>(
        veils: impl IntoIterator<Item = &'a Self>,
        version: PutVersion,
        fields: impl FnOnce() -> F,
    ) -> Option<usize> {
        let hashes = LazyCell::new(|| ValueHash::all_of(&Filter::read_fields(fields().as_ref())));
        veils.into_iter().position(|veil| {
            version < veil.covers_below()
                || (version.revision == veil.version.revision
                    && (version <= veil.version || !veil.is_of_one_put())
                    && veil.matched.0.iter().all(|hash| hashes.contains(hash)))
        })
    }

    /// It seals every version below this one, whatever the row's fields are.
    pub fn covers_below(&self) -> PutVersion {
        if self.spares_earlier { PutVersion::default() } else { self.version }
    }

    /// Whether it seals some rows by their stamps alone, so that it would leave one that was sent anew.
    pub fn rests_on_stamps(&self) -> bool {
        !self.spares_earlier && !self.matched.0.is_empty()
    }

    /// Whether a put that it does not cover may be one of its drafts, sent again.
    pub fn may_have_draft(&self, revision: Revision, digest: Digest) -> bool {
        (self.rests_on_stamps() || self.is_of_one_put())
            && revision == self.version.revision
            && self.drafts.as_ref().is_none_or(|drafts| drafts.contains(&digest))
    }

    /// Whether it seals all that `other` does, so that `other` need not be kept.
    pub fn includes(&self, other: &Self) -> bool {
        if self.key != other.key || self.version.revision < other.version.revision {
            return false;
        }
        if self.version.revision > other.version.revision {
            return !self.spares_earlier;
        }
        if self.is_of_one_put() || (other.is_of_one_put() && !self.matched.0.is_empty()) {
            return self == other;
        }
        let reaches_its_stamp = self.version >= other.version || self.matched.0.is_empty();
        let has_its_earlier = other.spares_earlier || (!self.spares_earlier && reaches_its_stamp);
        let has_its_drafts = !self.rests_on_stamps()
            || !other.rests_on_stamps()
            || self
                .drafts
                .as_ref()
                .is_none_or(|own| other.drafts.as_ref().is_some_and(|it| it.is_subset(own)));
        has_its_earlier && has_its_drafts && self.matched.0.iter().all(|hash| other.matched.0.contains(hash))
    }

    /// The same veil over its whole revision. It is imported so unless a correction was shown, since the importer may have
    /// stamped that revision's puts in any way.
    pub fn widened(&self) -> Self {
        Self { spares_earlier: self.spares_earlier, ..Self::whole(self.key, self.version.revision) }
    }

    /// The same veil in a cluster whose stamps can't be compared with its own.
    pub fn unstamped(&self) -> Self {
        let stamp = if self.version.stamp == PutStamp::MAX { PutStamp::MAX } else { PutStamp::ZERO };
        Self { version: PutVersion { stamp, ..self.version }, ..self.clone() }
    }

    /// Its size, in units of one delete.
    pub fn weight(&self) -> usize {
        2 + self.matched.0.len() + self.drafts.as_ref().map_or(0, BTreeSet::len)
    }
}

/// All that seals one filing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Seals<'a> {
    /// The highest revision that any index has deleted, or 0.
    pub deleted: Revision,
    pub veils: &'a [Veil],
}

impl Seals<'_> {
    /// Whether a keyword row is sealed. Searches, holds, receipts and erasures all go by this.
    pub fn covers<F: AsRef<str>>(&self, version: PutVersion, fields: impl FnOnce() -> F) -> bool {
        version.revision <= self.deleted || Veil::first_covering(self.veils, version, fields).is_some()
    }

    /// The revision through which a view's vectors are sealed. Veils count only while the view has no unsealed keyword
    /// row, so a public correction uses the draft's vectors again.
    pub fn vectors_through(&self, has_unsealed_text: bool) -> Revision {
        let veils = self.veils.iter().filter(|_| !has_unsealed_text);
        veils.map(|veil| veil.version.revision).fold(self.deleted, Ord::max)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Bound;

    use super::*;
    use crate::{Condition, Scalar};

    fn version(revision: u64, stamp: u64) -> PutVersion {
        PutVersion { revision: Revision(revision), stamp: PutStamp(stamp) }
    }

    fn fields(docket: &str) -> String {
        format!(r#"{{"court": "ca1", "docket": ["other", "{docket}"]}}"#)
    }

    fn veil(version: PutVersion, docket: &str) -> Veil {
        let filter = Filter(vec![("docket".into(), Condition::AnyOf(vec![Scalar::Text(docket.into())]))]);
        Veil::new(DocKey::default(), version, MatchedValues::of(&filter, &fields(docket)))
    }

    #[test]
    fn a_veil_hides_a_draft_and_what_came_before_but_not_its_correction() {
        let veil = veil(version(2, 5), "D");
        let narrow = Veil { spares_earlier: true, ..veil.clone() };
        for (row, docket, expected) in [
            (version(1, 9), "E", [true, false]),
            (version(2, 4), "E", [true, false]),
            (version(2, 4), "D", [true, true]),
            (version(2, 5), "D", [true, true]),
            (version(2, 9), "D", [true, true]),
            (version(2, 6), "E", [false, false]),
            (version(3, 0), "D", [false, false]),
        ] {
            assert_eq!(
                [&veil, &narrow].map(|it| it.covers(row, || fields(docket))),
                expected,
                "{row:?} {docket}"
            );
        }
    }

    #[test]
    fn a_day_that_met_a_range_of_times_does_not_stand_for_its_times() {
        let [day, afternoon] =
            ["2024-03-05", "2024-03-05T15:00:00Z"].map(|it| format!(r#"{{"filed": "{it}"}}"#));
        let before =
            |end: &str| Condition::Range(Bound::Unbounded, Bound::Excluded(Scalar::Text(end.into())));
        for (condition, expected) in [
            (before("2024-03-05T12:00:00Z"), [true, false]),
            (before("2024-03-06"), [true, true]),
            (before("2024-04-01T00:00:00Z"), [true, true]),
            (Condition::AnyOf(vec![Scalar::Text("2024-03-05".into())]), [true, true]),
        ] {
            let matched = MatchedValues::of(&Filter(vec![("filed".into(), condition)]), &day);
            let veil = Veil::new(DocKey::default(), version(1, 5), matched);
            assert_eq!([&day, &afternoon].map(|fields| veil.covers(version(1, 6), || fields)), expected);
        }
    }

    #[test]
    fn a_veil_that_includes_another_covers_all_its_rows() {
        let versions = (1..=2).flat_map(|revision| (0..3).map(move |stamp| version(revision, stamp)));
        let rows = Vec::from_iter(versions.flat_map(|version| [(version, "D"), (version, "E")]));
        let veils = rows.iter().map(|&(version, docket)| veil(version, docket));
        let veils = veils.flat_map(|it| [Veil { spares_earlier: true, ..it.clone() }, it]);
        let draft = Digest::of("draft", "{}");
        let drafts = || [None, Some(BTreeSet::new()), Some([draft].into())];
        let veils = veils.flat_map(|it| drafts().map(|drafts| Veil { drafts, ..it.clone() }));
        let veils = Vec::from_iter(veils.flat_map(|it| [it.widened(), it]));
        for wide in &veils {
            assert!(wide.includes(wide) && wide.widened().includes(wide));
            assert!(wide.is_of_one_put() || wide.includes(&wide.unstamped()));
            for narrow in veils.iter().filter(|narrow| wide.includes(narrow)) {
                for &(row, docket) in &rows {
                    let covers = |veil: &Veil| veil.covers(row, || fields(docket));
                    assert!(covers(wide) || !covers(narrow), "{wide:?} {narrow:?} {row:?} {docket}");
                    for digest in [draft, Digest::default()] {
                        let stops = |veil: &Veil| covers(veil) || veil.may_have_draft(row.revision, digest);
                        assert!(stops(wide) || !stops(narrow), "{wide:?} {narrow:?} {row:?} {docket}");
                    }
                }
            }
        }
    }

    #[test]
    fn vectors_are_veiled_only_while_no_text_is_shown() {
        let seals = Seals { deleted: Revision(1), veils: &[veil(version(3, 5), "D")] };
        assert_eq!([false, true].map(|is_shown| seals.vectors_through(is_shown)), [Revision(3), Revision(1)]);
    }
}
