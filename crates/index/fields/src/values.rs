//! The values that some rows have in a field: how often each occurs, and the order in which they put the rows.

use std::{borrow::Cow, cmp::Ordering};

use fixedbitset::FixedBitSet;
use itertools::Itertools;
use tidemark_core::spelling;
use tidemark_segment::Stopped;

use crate::{
    FieldsSegment,
    segment::{Field, Layout},
    term,
};

/// The first byte of a sort key. Both directions have the kinds in this order.
const NUMBER_OR_DATE: u8 = 0;
const TEXT: u8 = 1;
const ABSENT: u8 = 2;

/// Ordering terms of this size in all takes under a millisecond. Each counts as so much longer than it is.
const BYTES_BETWEEN_CHECKS: usize = 128 << 10;
const TERM_BYTES: usize = 32;

type Stop<'a> = &'a dyn Fn() -> Result<(), Stopped>;

/// Every search that sorts keeps a key for each value of its matches, and a value may have 64 KiB.
const KEPT_KEY_BYTES: usize = 128;

/// Compares as its [bytes](Self::bytes) do. Of a long key it keeps only the start, and makes the rest again for a tie.
#[derive(Clone)]
pub struct SortKey<'a> {
    start: Box<[u8]>,
    /// The term and whether the order descends, if `start` is not the whole key.
    source: Option<(&'a [u8], bool)>,
}

impl<'a> SortKey<'a> {
    fn of(term: &'a [u8], is_descending: bool) -> Self {
        let whole = sort_key(&term::spelled(term), is_descending);
        let start = &whole[..whole.len().min(KEPT_KEY_BYTES)];
        Self { start: start.into(), source: (start.len() < whole.len()).then_some((term, is_descending)) }
    }

    pub fn of_number(number: u32) -> Self {
        Self { start: number.to_be_bytes().into(), source: None }
    }

    fn absent() -> Self {
        Self { start: [ABSENT].into(), source: None }
    }

    pub fn bytes(&self) -> Cow<'_, [u8]> {
        match self.source {
            Some((term, is_descending)) => sort_key(&term::spelled(term), is_descending).into(),
            None => Cow::Borrowed(&self.start),
        }
    }
}

impl Ord for SortKey<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.start.cmp(&other.start).then_with(|| self.bytes().cmp(&other.bytes()))
    }
}

impl PartialOrd for SortKey<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for SortKey<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for SortKey<'_> {}

/// Some rows' places in the order of one field.
pub struct Ranks<'a> {
    /// Ascending, and distinct. The last is that of the rows without a value.
    pub keys: Vec<SortKey<'a>>,
    /// By row, a place in `keys`.
    pub of_row: Vec<u32>,
}

impl<'a> Field<'a> {
    /// Calls `visit` with a row and a term's place, for each value of each of `rows`.
    fn each_value(&self, rows: &FixedBitSet, mut visit: impl FnMut(usize, usize)) {
        let count = self.term_count();
        let mut if_present = |row, term: usize| {
            if term < count {
                visit(row, term);
            }
        };
        match self.layout {
            Layout::Narrow(codes) => rows.ones().for_each(|row| if_present(row, codes[row].into())),
            Layout::Wide(codes) => rows.ones().for_each(|row| if_present(row, codes[row].get().into())),
            Layout::Lists(_) => {
                (0..count).for_each(|term| self.listed(term, rows).for_each(|row| if_present(row, term)))
            }
        }
    }

    /// Those of `rows` that are in a term's list. A column has no lists.
    fn listed(&self, term: usize, rows: &FixedBitSet) -> impl Iterator<Item = usize> {
        let list =
            if let Layout::Lists(lists) = self.layout { &lists[self.span(&(term..term + 1))] } else { &[] };
        list.iter().map(|row| row.get() as usize).filter(|&row| rows.contains(row))
    }

    /// The terms that `rows` have, each with its number of rows, in the order of what `key` makes of them.
    fn terms_by<K: Ord>(
        &self,
        rows: &FixedBitSet,
        key: impl Fn(&'a [u8]) -> K,
        stop: Stop<'_>,
    ) -> Result<impl Iterator<Item = Result<(K, usize, u32), Stopped>>, Stopped> {
        let mut counts = vec![0_u32; self.term_count()];
        self.each_value(rows, |_, term| counts[term] += 1);
        let mut unchecked_bytes = 0;
        let mut is_check_due = move |place| {
            unchecked_bytes = unchecked_bytes % BYTES_BETWEEN_CHECKS + TERM_BYTES + self.term(place).len();
            unchecked_bytes >= BYTES_BETWEEN_CHECKS
        };
        let (mut runs, mut run) = (Vec::new(), Vec::new());
        stop()?;
        for (place, count) in counts.into_iter().enumerate().filter(|&(_, count)| count > 0) {
            run.push((key(self.term(place)), place, count));
            if is_check_due(place) {
                runs.push(run.drain(..).sorted());
                stop()?;
            }
        }
        runs.push(run.into_iter().sorted());
        Ok(runs
            .into_iter()
            .kmerge()
            .map(move |term| if is_check_due(term.1) { stop().map(|()| term) } else { Ok(term) }))
    }
}

impl FieldsSegment {
    /// About how many distinct values `rows` have.
    pub fn values_at_most(&self, name: &str, rows: &FixedBitSet) -> usize {
        let Some(field) = self.unnoted_field(name) else { return 0 };
        let terms = field.term_count();
        terms.min(rows.count_ones(..) * field.span(&(0..terms)).len().div_ceil(self.rows().max(1)))
    }

    /// The memory that it takes to order or count a field's values, apart from those values.
    pub fn ordering_bytes(&self, name: &str) -> usize {
        (self.rows() + self.unnoted_field(name).map_or(0, |field| field.term_count())) * size_of::<u32>()
    }

    /// Divides `rows` into lots, none of which has over `most` values in any of the fields, unless it is one row.
    pub fn lots<'r>(
        &self,
        names: &[&String],
        rows: &'r FixedBitSet,
        most: usize,
    ) -> impl Iterator<Item = Cow<'r, FixedBitSet>> + use<'r> {
        let mut sizes = Vec::new();
        for field in names.iter().filter_map(|name| self.field(name)).filter(|it| it.term_count() > most) {
            let mut own = vec![0_u16; self.rows()];
            field.each_value(rows, |row, _| own[row] = own[row].saturating_add(1));
            own.iter_mut().zip(sizes).for_each(|(own, other)| *own = u16::max(*own, other));
            sizes = own;
        }
        let (mut cuts, mut values) = (vec![0], 0);
        for (row, size) in sizes.into_iter().map(usize::from).enumerate() {
            if values > 0 && values + size > most {
                cuts.push(row);
                values = 0;
            }
            values += size;
        }
        cuts.into_iter().chain([rows.len()]).tuple_windows().map(move |(start, end)| {
            let mut lot = Cow::Borrowed(rows);
            if end - start < rows.len() {
                lot.to_mut().remove_range(..start);
                lot.to_mut().remove_range(end..);
            }
            lot
        })
    }

    /// Each value that `rows` have, as filters spell it, with the number of rows that have it; in the order of bytes.
    pub fn count_values(
        &self,
        name: &str,
        rows: &FixedBitSet,
        stop: Stop<'_>,
    ) -> Result<Vec<(Cow<'_, str>, u64)>, Stopped> {
        let Some(field) = self.field(name) else { return Ok(Vec::new()) };
        let mut terms: Vec<_> = field.terms_by(rows, term::spelled, stop)?.collect::<Result<_, _>>()?;
        let values = terms.chunk_by_mut(|a, b| a.0 == b.0).map(|alike| {
            let mut count = alike.iter().map(|&(_, _, count)| u64::from(count)).sum();
            // A list may have one value twice, with and without space around it.
            if alike.len() > 1 && matches!(field.layout, Layout::Lists(_)) {
                let mut having = Vec::from_iter(alike.iter().flat_map(|term| field.listed(term.1, rows)));
                having.sort();
                having.dedup();
                count = having.len() as u64;
            }
            (std::mem::take(&mut alike[0].0), count)
        });
        Ok(values.collect())
    }

    /// The values that `rows` have, as filters spell them, and by row the place of its own among them. A list has the first
    /// of its elements by bytes. A row with no value has a place past the last.
    pub fn least_values(
        &self,
        name: &str,
        rows: &FixedBitSet,
        stop: Stop<'_>,
    ) -> Result<(Vec<Cow<'_, str>>, Vec<u32>), Stopped> {
        self.least_by(name, rows, term::spelled, stop)
    }

    /// The distinct keys of the values of `rows`, ascending, and by row the place of its least, or else their number.
    fn least_by<'a, K: Ord>(
        &'a self,
        name: &str,
        rows: &FixedBitSet,
        key: impl Fn(&'a [u8]) -> K,
        stop: Stop<'_>,
    ) -> Result<(Vec<K>, Vec<u32>), Stopped> {
        let Some(field) = self.field(name) else { return Ok((Vec::new(), vec![0; self.rows()])) };
        let mut keys = Vec::new();
        let mut of_term = vec![0; field.term_count()];
        for term in field.terms_by(rows, key, stop)? {
            let (key, place, _) = term?;
            if keys.last() != Some(&key) {
                keys.push(key);
            }
            of_term[place] = keys.len() as u32 - 1;
        }
        let mut of_row = vec![keys.len() as u32; self.rows()];
        field.each_value(rows, |row, term| of_row[row] = of_row[row].min(of_term[term]));
        Ok((keys, of_row))
    }

    /// A list takes the place of whichever of its elements comes first.
    pub fn ranks(
        &self,
        name: &str,
        is_descending: bool,
        rows: &FixedBitSet,
        stop: Stop<'_>,
    ) -> Result<Ranks<'_>, Stopped> {
        let (mut keys, of_row) = self.least_by(name, rows, |term| SortKey::of(term, is_descending), stop)?;
        keys.push(SortKey::absent());
        Ok(Ranks { keys, of_row })
    }
}

/// Numbers and dates are on one line, where a date follows the number of its year. So `1850` sorts among dates.
fn sort_key(text: &str, is_descending: bool) -> Vec<u8> {
    let number = spelling::is_numeral(text).then(|| (text.to_owned(), i128::MIN));
    let Some((numeral, nanosecond)) = number.or_else(|| moment(text)) else {
        // No byte of UTF-8 is above 0xF4, so the last byte puts a text after the longer ones that begin with it.
        return match is_descending {
            true => [TEXT].into_iter().chain(text.bytes().map(|byte| 0xFE - byte)).chain([0xFF]).collect(),
            false => [TEXT].into_iter().chain(text.bytes()).collect(),
        };
    };
    let (sign, (length, whole, fraction)) = spelling::sign_and_size(&numeral);
    // The last byte is below every digit, so no size begins with another.
    let size =
        (length as u32).to_be_bytes().into_iter().chain(whole.bytes()).chain(fraction.bytes()).chain([0]);
    let bytes = [(sign + 1) as u8]
        .into_iter()
        .chain(size.map(|byte| if sign < 0 { !byte } else { byte }))
        .chain((nanosecond ^ i128::MIN).to_be_bytes());
    [NUMBER_OR_DATE].into_iter().chain(bytes.map(|byte| if is_descending { !byte } else { byte })).collect()
}

/// The year in UTC and the instant at which an ISO month, day or time begins.
fn moment(text: &str) -> Option<(String, i128)> {
    let day = *spelling::days(text)?.start();
    let instant = if text.len() > spelling::DAY_BYTES { spelling::instant(text)? } else { day.into() };
    Some((instant.year().to_string(), instant.duration_since(Default::default()).as_nanos()))
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tidemark_core::Scalar;

    use super::*;

    fn sort_key(value: &Scalar, is_descending: bool) -> Vec<u8> {
        SortKey::of(&term::of_scalar(value), is_descending).bytes().into()
    }

    #[test]
    fn long_values_that_differ_only_at_their_ends_keep_their_order() {
        for filler in ["x", "7"] {
            let sizes = [0, KEPT_KEY_BYTES - 2, KEPT_KEY_BYTES - 1, KEPT_KEY_BYTES, 60_000];
            let texts = sizes.into_iter().flat_map(|size| ["1", "2"].map(|end| filler.repeat(size) + end));
            let terms = Vec::from_iter(texts.map(|text| term::of_scalar(&Scalar::Text(text))));
            for is_descending in [false, true] {
                let mut keys = Vec::from_iter(terms.iter().map(|term| SortKey::of(term, is_descending)));
                keys.sort();
                keys.dedup();
                assert!(keys.len() == terms.len() && keys.iter().map(SortKey::bytes).is_sorted());
            }
        }
    }

    #[test]
    fn values_sort_by_what_they_say() {
        let figures = json!([
            -3,
            "9",
            10,
            "12.50",
            "1849-12-31",
            1850,
            "1850-01",
            "1850-01-02",
            "2019-12-31T23:00:00Z",
            "2020-01-01T00:30:00+01:00",
            "2020-01-01",
            "2019-12-31T20:00:00-05:00",
            "9999-12-31",
            "9400111899223197428490",
            "9400111899223197428491"
        ]);
        let texts = json!(["", "2019-04-02 3:15 PM", "24-1138", "a", "a\u{0}", " ab", true, "é"]);
        let [figures, texts] = [figures, texts].map(|values| Scalar::all_of(&values));
        let ascending = figures.iter().chain(&texts).map(|value| sort_key(value, false));
        assert!(ascending.is_sorted_by(|a, b| a < b));
        let descending = figures.iter().rev().chain(texts.iter().rev()).map(|value| sort_key(value, true));
        assert!(descending.is_sorted_by(|a, b| a < b));
        assert_eq!(sort_key(&Scalar::Integer(7), true), sort_key(&Scalar::Text("7.0".into()), true));
    }

    #[test]
    fn numerals_sort_by_all_their_digits() {
        let long = |last: &str| format!("1{}{last}", "0".repeat(40));
        let sizes = ["0.0099", "0.1", "0.10000000000000000001", "00.2", "1", "100000000000000000003"];
        let sizes = sizes.map(String::from).into_iter().chain(["100000000000000000005.5".into()]);
        let sizes = Vec::from_iter(sizes.chain(["0", "0.5", "1", "00"].map(long)));
        let below_zero = sizes.iter().rev().map(|size| format!("-{size}"));
        let numerals = below_zero.chain(["-0.0".into()]).chain(sizes.iter().cloned());
        let numerals = Vec::from_iter(numerals.map(Scalar::Text));
        assert!(numerals.iter().map(|value| sort_key(value, false)).is_sorted_by(|a, b| a < b));
        assert!(numerals.iter().map(|value| sort_key(value, true)).is_sorted_by(|a, b| a > b));
        assert_eq!(sort_key(&Scalar::Float(0.1), false), sort_key(&Scalar::Text("+0.10".into()), false));
        assert_eq!(sort_key(&Scalar::Integer(0), false), sort_key(&Scalar::Text("-0.0".into()), false));
    }
}
