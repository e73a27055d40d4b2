//! A filter that may be kept after an erasure. Like a tombstone's id, its values can be confirmed but not read.
//!
//! It must go on matching all that its rule matched, so it has the hashes of each value's [readings](Reading) too. Most values
//! are plain already, and have only their own.

use std::{collections::BTreeSet, ops::Bound};

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::{
    Condition, Filter, Scalar,
    likeness::{self, Reading},
    spelling::{self, DAY_BYTES},
};

/// Of a field's name and one spelled value, or one reading of it. Part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ValueHash([u8; 16]);

/// Hashes the values of one field. No spelled value begins with a space, so all else does.
struct Field(blake3::Hash);

impl Field {
    fn named(name: &str) -> Self {
        Self(blake3::hash(name.as_bytes()))
    }

    fn spelled(&self, spelled: &str) -> ValueHash {
        let hash = blake3::keyed_hash(self.0.as_bytes(), spelled.as_bytes());
        ValueHash(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    fn read(&self, reading: &Reading) -> ValueHash {
        self.spelled(&match reading {
            Reading::Text(plain) => format!(" text {plain}"),
            Reading::Typed(spelled) => format!(" typed {spelled}"),
            Reading::Date(date) => format!(" date {date}"),
            Reading::AnyDate => " date".into(),
        })
    }

    fn rounded(&self, double: &Scalar) -> ValueHash {
        self.spelled(&format!(" rounded {}", double.spelled()))
    }

    /// A day's own hash stands for its times too, and those may lie outside a range that the day is in.
    fn bare_day(&self, day: &str) -> ValueHash {
        self.spelled(&format!(" {day}"))
    }
}

/// Every value by which a filter finds a row.
#[derive(Default)]
pub struct RowHashes {
    exact: BTreeSet<ValueHash>,
    /// Those that find it by another spelling.
    alike: BTreeSet<ValueHash>,
}

impl RowHashes {
    pub fn of(fields: &Map<String, Value>) -> Self {
        let mut hashes = Self::default();
        for (name, values) in fields {
            let field = Field::named(name);
            for value in Scalar::all_of(values) {
                hashes.add_exact(&field, &value);
                hashes.add_alike(&field, &value);
            }
        }
        hashes
    }

    pub fn iter(&self) -> impl Iterator<Item = &ValueHash> {
        self.exact.union(&self.alike)
    }

    fn add_exact(&mut self, field: &Field, value: &Scalar) {
        let spelled = value.spelled();
        let day = spelled.get(..DAY_BYTES).filter(|day| Scalar::Text((*day).into()).names(value));
        self.exact.extend(day.into_iter().chain([&*spelled]).map(|name| field.spelled(name)));
        self.exact.extend(value.is_day().then(|| field.bare_day(&spelled)));
        if spelling::is_long_integer(&spelled) {
            self.exact.extend(serde_json::from_str(&spelled).map(|it| field.rounded(&Scalar::Float(it))));
        }
    }

    fn add_alike(&mut self, field: &Field, value: &Scalar) {
        // A plain value has no hash but its own. Nor has any that was hashed before 0.6.0, so the likeliest others are tried too.
        let mut spellings = BTreeSet::new();
        for reading in Reading::of_stored(value) {
            self.alike.insert(field.read(&reading));
            match reading {
                Reading::Text(plain) => spellings.extend(likeliest_spellings(plain)),
                Reading::Typed(number) if number.contains('.') && spelling::is_numeral(&number) => {
                    self.alike.insert(field.spelled(&format!("{number}0")));
                }
                _ => {}
            }
        }
        if !spellings.is_empty() {
            let own = value.spelled();
            let seen = likeness::as_seen(&own);
            spellings.extend(likeness::parts(seen.as_ref().unwrap_or(&own)).map(String::from));
            spellings.remove(&own);
        }
        self.alike.extend(spellings.iter().map(|it| field.spelled(it)));
    }
}

/// `de la cruz-7` may have been written so, in capitals or as `De La Cruz-7`, and each of those with an en dash.
fn likeliest_spellings(plain: String) -> impl Iterator<Item = String> {
    let befores = [' '].into_iter().chain(plain.chars());
    let as_name =
        |(letter, before): (char, char)| if before == ' ' { letter.to_ascii_uppercase() } else { letter };
    let name = String::from_iter(plain.chars().zip(befores).map(as_name));
    [plain.to_ascii_uppercase(), name, plain]
        .into_iter()
        .flat_map(|it| it.contains('-').then(|| it.replace('-', "–")).into_iter().chain([it]))
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HashedFilter {
    /// One for each condition that lists values.
    lists: Vec<Vec<ValueHash>>,
    /// A hash has no order, so these stay in clear.
    ranges: Filter,
}

impl HashedFilter {
    pub fn of(filter: &Filter) -> Self {
        Self::with(filter, Self::readings)
    }

    /// As releases before 0.6.0 made it. Their logs must replay to the state that their snapshots have.
    pub fn of_spellings(filter: &Filter) -> Self {
        Self::with(filter, |_, _| Vec::new())
    }

    /// For a rule whose long doubles stand for all the whole numbers that [round to them](Scalar::may_be_rounded).
    pub fn of_rounded(filter: &Filter) -> Self {
        let mut hashed = Self::with(filter, |field, value| {
            let rounded = value.may_be_rounded().then(|| field.rounded(value));
            Self::readings(field, value).into_iter().chain(rounded).collect()
        });
        let widen = |bound: &mut Bound<Scalar>, next: fn(f64) -> f64| {
            if let Bound::Included(end @ Scalar::Float(double)) = &*bound
                && end.may_be_rounded()
                && next(*double).is_finite()
            {
                *bound = Bound::Excluded(Scalar::Float(next(*double)));
            }
        };
        for (_, condition) in &mut hashed.ranges.0 {
            if let Condition::Range(low, high) = condition {
                widen(low, f64::next_down);
                widen(high, f64::next_up);
            }
        }
        hashed
    }

    /// The hashes of a value's readings, except those that its own hash stands for.
    fn readings(field: &Field, value: &Scalar) -> Vec<ValueHash> {
        let spelled = value.spelled();
        let is_own = |it: &Reading| matches!(it, Reading::Text(it) | Reading::Typed(it) if *it == spelled);
        Reading::of_wanted(value).filter(|it| !is_own(it)).map(|it| field.read(&it)).collect()
    }

    fn with(filter: &Filter, others: impl Fn(&Field, &Scalar) -> Vec<ValueHash>) -> Self {
        let (mut lists, mut ranges) = (Vec::new(), Filter::default());
        for (name, condition) in &filter.0 {
            match condition {
                Condition::AnyOf(values) => {
                    let field = Field::named(name);
                    let own = values.iter().map(|value| field.spelled(&value.spelled()));
                    let others = BTreeSet::from_iter(values.iter().flat_map(|value| others(&field, value)));
                    lists.push(own.chain(others).collect());
                }
                _ => ranges.0.push((name.clone(), condition.clone())),
            }
        }
        Self { lists, ranges }
    }

    pub fn lists(&self) -> &[Vec<ValueHash>] {
        &self.lists
    }

    pub fn ranges(&self) -> &Filter {
        &self.ranges
    }

    /// As [`Filter::matches`]. `hashes` are those of `fields`.
    pub fn matches(&self, fields: &Map<String, Value>, hashes: &RowHashes) -> bool {
        self.lists.iter().all(|list| list.iter().any(|hash| hashes.exact.contains(hash)))
            && self.ranges.matches(fields)
    }

    /// As [`Filter::may_match`].
    pub fn may_match(&self, fields: &Map<String, Value>, hashes: &RowHashes) -> bool {
        let is_found = |hash| hashes.exact.contains(hash) || hashes.alike.contains(hash);
        self.lists.iter().all(|list| list.iter().any(is_found)) && self.ranges.may_match(fields)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn is(value: Value) -> Filter {
        Filter(vec![("docket".into(), Condition::AnyOf(Scalar::all_of(&value)))])
    }

    #[test]
    fn it_matches_what_its_filter_matches() {
        let values = r#"["26-77", " 26-77 ", "26–77", "26—77", "26-77, 26-78", 2019, "2019", 2019.0, "2,019", "2019.0", "２０１９",
            1.5, "1.5", "1.50", "007", 7, "7", true, "true", "TRUE", "2019-12", "2019-12-31", "2019–12–31", "4/2/1950", 20190402,
            "2019-12-31T10:15:00Z", "2019-12-31t10:15:00z", "2019-12-31 3:15 PM", "24-cv-1138", "24-CV-1138", "24–Cv–1138",
            "24-cv-11381", "§§§§§§", "Lynch", "lynch; Stahl", "['Lynch', 'Stahl']", "Ly\u00adnch", "Peña", "PEN\u0303A", "Pena",
            "Straße", "STRASSE", "Рара", "papa", "", "\u200b", "1250 USD", " date", ["x", "26-77"], []]"#;
        let values: Vec<Value> = serde_json::from_str(values).unwrap();
        let from = |end| Condition::Range(Bound::Included(end), Bound::Unbounded);
        let ranges = values.iter().flat_map(Scalar::all_of).map(from);
        let court = ("court".to_owned(), Condition::AnyOf(vec![Scalar::Text("ca1".into())]));
        let mut doubts = 0;
        for condition in values.iter().map(|value| Condition::AnyOf(Scalar::all_of(value))).chain(ranges) {
            let filter = Filter(vec![court.clone(), ("docket".into(), condition)]);
            let (new, old) = (HashedFilter::of(&filter), HashedFilter::of_spellings(&filter));
            for (docket, court) in values.iter().flat_map(|it| ["ca1", "CA1", "ca2"].map(|court| (it, court)))
            {
                let fields = json!({"docket": docket, "court": court, "other": ["26-77", "ca1"]});
                let fields = fields.as_object().unwrap();
                let (hashes, exact, alike) =
                    (&RowHashes::of(fields), filter.matches(fields), filter.may_match(fields));
                let found =
                    [new.matches(fields, hashes), old.matches(fields, hashes), new.may_match(fields, hashes)];
                assert_eq!(found, [exact, exact, alike], "{fields:?} {filter:?}");
                assert!(alike || !old.may_match(fields, hashes), "{fields:?} {filter:?}");
                doubts += usize::from(court == "ca1" && alike && !exact);
            }
        }
        assert!(doubts > 300, "{doubts}");
    }

    #[test]
    fn an_earlier_releases_hashes_match_the_likeliest_other_spellings() {
        for (wanted, stored) in [
            ("24-cv-7", "24–CV–7"),
            ("24-CV-7", "24-cv-7"),
            ("1539", "1,539"),
            ("Lynch", "Stahl; Ly\u{ad}nch"),
            ("99–43179", "99-43179"),
            ("24–CV–7", "24-cv-7"),
            ("De La Cruz", "DE LA CRUZ"),
            ("12.50", "12.5"),
        ] {
            let value = serde_json::from_str(stored).unwrap_or_else(|_| Value::from(stored));
            let fields = Map::from_iter([("docket".into(), value)]);
            let hashed = HashedFilter::of_spellings(&is(wanted.into()));
            assert!(hashed.may_match(&fields, &RowHashes::of(&fields)), "{wanted} {stored}");
        }
    }

    #[test]
    fn stored_hashes_never_change() {
        let filter = is(json!(["26-77", "24–CV–7", "1.50", "2019-12-31", "Рeña"]));
        let hashes = [HashedFilter::of_spellings(&filter), HashedFilter::of(&filter)];
        assert_eq!(
            hashes.map(|it| crate::short_hash(&it)),
            [13_525_590_682_840_720_008, 2_228_717_277_868_567_559]
        );
    }
}
