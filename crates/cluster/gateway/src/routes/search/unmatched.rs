//! Tells a search which parts of its filter no filing passes, as when a field's name is misspelt.
//!
//! Hits show that a filter is sound, apart from its [parts](super::unproved), and the fields that they are sorted or collapsed by.
//!
//! Every question goes to the search's own view, and passes over sealed filings. So the warnings are the same whether
//! a filing was sealed or never existed, and they say nothing that a search with `facets` would not.
//!
//! A warning never repeats the value that was sought. That value may be a sealed filing's, and clients log warnings.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tidemark_api::{Hit, Warning, WarningCode};
use tidemark_core::{Condition, Filter, Level, Scalar, View, spelling};
use tidemark_wire::shard::{
    AnyPasses, Count, EachPasses, FacetWanted, Fetch, GapsWanted, PageWanted, SampleFields, Selection,
    ShardCall,
};
use tokio::time::{Instant, timeout};

use super::{
    attempt::Attempt,
    quoted::{FEW, hashed},
    unproved::{has_parts, unproved_parts},
};
use crate::{audit, view::Failure};

/// The answer is ready, and waits no longer than this for its warnings.
const MOST_TIME: Duration = Duration::from_secs(2);
/// A warning quotes this many of a field's values, from among those that fit in [`SAMPLE_BYTES`].
const EXAMPLES: usize = 3;
const SAMPLE_BYTES: u32 = 16 << 10;
/// A warning quotes up to [`FIELD_NAMES`] names, from this many filings.
const SAMPLE_FILINGS: u32 = 16;
/// The commonest values are those of this many filings.
const COUNTED_FILINGS: u16 = 128;
const FIELD_NAMES: usize = 12;
/// A field with this many values in those filings may have millions in all, as a docket does. Counting them would take
/// far longer than the search did, so the sample's own are quoted.
const MANY_VALUES: usize = SAMPLE_FILINGS as usize / 2;
const QUOTED_CHARACTERS: usize = 80;

impl Attempt<'_> {
    /// It never fails, since the answer is right without it.
    /// `applied` is the request's filter with the conditions on fields in its text.
    pub(super) async fn warnings_about_filter(
        &self,
        view: View,
        applied: &Filter,
        hits: &[Hit],
    ) -> Vec<Warning> {
        let plan = self.plan;
        let is_unmatched = hits.is_empty() && !applied.0.is_empty();
        let unseen = self.unseen_fields(applied, hits);
        if !is_unmatched && !has_parts(&plan.filter) && unseen.is_empty() {
            return Vec::new();
        }
        // The wait must take the answer neither past its deadline nor far towards its limit on staleness.
        let of_staleness = plan.wanted.max_staleness_ms.map_or(MOST_TIME, |ms| Duration::from_millis(ms / 4));
        let allowed = ((plan.wanted.deadline - Instant::now()) / 2).min(of_staleness).min(MOST_TIME);
        let mut warnings = Vec::new();
        let check = async {
            if is_unmatched {
                self.check_each_field(view, &mut warnings).await?;
                // A field is searchable whether or not any filing has it, so `ju(scalia)` alone would suggest that he wrote nothing.
                let searched =
                    applied.0.iter().filter(|(_, condition)| matches!(condition, Condition::Words(_)));
                self.check_fields_exist(view, searched.map(|(field, _)| field).collect(), &mut warnings)
                    .await?;
            }
            self.check_parts(view, hits, &mut warnings).await?;
            self.check_fields_exist(view, unseen, &mut warnings).await
        };
        if !matches!(timeout(allowed, check).await, Ok(Ok(()))) {
            warnings.push(Warning {
                code: WarningCode::FilterUnchecked,
                field: None,
                message:
                    "There was no time to check that some filing has each of the filter's fields and values. \
                          Check their spelling and letter case."
                        .into(),
            });
        }
        warnings
    }

    async fn check_each_field(&self, view: View, warnings: &mut Vec<Warning>) -> Result<(), Failure> {
        // Most searches with no hits have a sound filter, and this one call to one partition shows it.
        if self.plan.filter.0.is_empty() || self.any_passes(view, self.plan.filter.clone()).await? {
            return Ok(());
        }
        let fields = Vec::from_iter(self.plan.filter.0.chunk_by(|a, b| a.0 == b.0));
        for &conditions in &fields {
            if fields.len() == 1 || !self.any_passes(view, Arc::new(Filter(conditions.to_vec()))).await? {
                warnings.push(self.explain(view, conditions).await?);
            }
        }
        Ok(())
    }

    /// Each field gets one warning at most.
    async fn check_parts(
        &self,
        view: View,
        hits: &[Hit],
        warnings: &mut Vec<Warning>,
    ) -> Result<(), Failure> {
        let entries = self.plan.filter.0.iter().filter(|(field, _)| !is_warned_of(field, warnings));
        let mut parts = unproved_parts(entries, hits);
        let first = self.any_partition();
        let others = Vec::from_iter((0..self.pin.partitions()).filter(|&partition| partition != first));
        for partitions in [vec![first], others] {
            if parts.is_empty() || partitions.is_empty() {
                break;
            }
            let entries = Filter(parts.iter().map(|part| part.entry(&part.unproved)).collect());
            let replies = self.pin.ask_each(partitions, &EachPasses { view, entries }).await?;
            let mut is_met = (0..).map(|place: usize| replies.iter().any(|reply| reply[place]));
            parts.iter_mut().for_each(|part| part.unproved.retain(|_| is_met.next() == Some(false)));
            parts.retain(|part| !part.unproved.is_empty());
        }
        for part in parts {
            if !is_warned_of(part.field, warnings) {
                let mut warning = self.explain(view, &[part.entry(&part.unproved[..1])]).await?;
                if part.is_list() && warning.code == WarningCode::UnmatchedValue {
                    warning.message += &match (part.unproved[0] + 1, part.unproved.len() - 1) {
                        (place, 0) => format!(" This is about value {place} of the list."),
                        (place, more) => {
                            format!(" This is about value {place} of the list, and {more} more after it.")
                        }
                    };
                }
                warnings.push(warning);
            }
        }
        Ok(())
    }

    /// The fields that the search sorts, collapses or excludes by, and that its first hit lacks.
    fn unseen_fields<'f>(&'f self, applied: &'f Filter, hits: &[Hit]) -> BTreeSet<&'f String> {
        let excluded = applied.0.iter().filter_map(|(_, condition)| match condition {
            Condition::Not(Filter(inner)) if let [(field, Condition::Words(_))] = &inner[..] => Some(field),
            _ => None,
        });
        let sort = self.plan.exhaustive.iter().flat_map(|wanted| &wanted.sort).map(|(field, _)| field);
        let grouped = self.plan.collapse.iter().filter_map(|fields| fields.first());
        let mut fields = BTreeSet::from_iter(
            sort.filter(|&field| ![PageWanted::ORDER_OF_IDS, PageWanted::BEST_FIRST].contains(&&**field))
                .chain(grouped)
                .chain(excluded),
        );
        fields.retain(|&field| {
            hits.first().is_some_and(|hit| !Filter::read_fields(hit.fields.json()).contains_key(field))
        });
        fields
    }

    async fn check_fields_exist(
        &self,
        view: View,
        fields: BTreeSet<&String>,
        warnings: &mut Vec<Warning>,
    ) -> Result<(), Failure> {
        for field in fields {
            let exists = Arc::new(Filter(vec![(field.clone(), Condition::Exists)]));
            if !is_warned_of(field, warnings) && !self.any_passes(view, exists).await? {
                warnings
                    .push(unknown_field(field, &Vec::from_iter(self.sample_fields(view).await?.into_keys())));
            }
        }
        Ok(())
    }

    async fn any_passes(&self, view: View, filter: Arc<Filter>) -> Result<bool, Failure> {
        // A filing that an index has yet to receive shows that the filter is spelt rightly.
        Ok(self.first_reply(&AnyPasses { view, filter }, |&passes| passes).await?.is_some())
    }

    /// Asks one partition, and the others only if its reply is of no use.
    async fn first_reply<C: ShardCall>(
        &self,
        call: &C,
        is_of_use: impl Fn(&C::Reply) -> bool,
    ) -> Result<Option<C::Reply>, Failure> {
        let first = self.any_partition();
        let reply = self.pin.ask(first, call).await?;
        if is_of_use(&reply) || self.pin.partitions() == 1 {
            return Ok(Some(reply).filter(is_of_use));
        }
        let others = Vec::from_iter((0..self.pin.partitions()).filter(|&partition| partition != first));
        Ok(self.pin.ask_each(others, call).await?.into_iter().find(is_of_use))
    }

    /// `conditions` are all those on one field, and no filing meets them.
    async fn explain(&self, view: View, conditions: &[(String, Condition)]) -> Result<Warning, Failure> {
        let field = &conditions[0].0;
        let warning = |code, message| Warning { code, field: Some(field.clone()), message };
        if let Condition::Not(_) | Condition::Any(_) = conditions[0].1 {
            let message = match field.as_str() {
                Filter::NOT => "The filter leaves out every filing.",
                _ => {
                    "No filing meets any of the filter's alternatives. Check their spelling and letter case."
                }
            };
            return Ok(warning(WarningCode::UnmatchedValue, message.into()));
        }
        let values = values_of(conditions);
        let unmatched = match &values[..] {
            [] => format!("No filing has a value of {} in that range.", quoted(field)),
            _ if conditions.len() > 1 => format!("No filing meets all the conditions on {}.", quoted(field)),
            [_] => format!("No filing has that value in the field {}.", quoted(field)),
            _ => format!("No filing has any of those values in the field {}.", quoted(field)),
        };

        let recased = Filter(vec![(field.clone(), Condition::AnyOf(other_cases(&values)))]);
        let mut alike = self.common_values(view, field, recased).await?;
        let mut examples = Vec::new();
        let mut sample = BTreeMap::new();
        if alike.is_empty() {
            sample = self.sample_fields(view).await?;
            examples = match sample.get(field).filter(|values| values.len() >= MANY_VALUES) {
                Some(values) => Vec::from_iter(values.iter().cloned()),
                None => self.common_values(view, field, Filter::default()).await?,
            };
            alike = differing_in_case(&examples, &values);
        }
        if audit::read_keeper().is_some() {
            self.record_examples(view, field, if alike.is_empty() { &examples } else { &alike }).await?;
        }
        if !alike.is_empty() {
            let message =
                format!("{unmatched} Letter case matters: filings have {}.", listed(&alike, EXAMPLES));
            return Ok(warning(WarningCode::UnmatchedValue, message));
        }
        if !examples.is_empty() {
            let advice = advice_on_dates(&values, &examples);
            let message = format!("{unmatched} Its values include {}.{advice}", listed(&examples, EXAMPLES));
            return Ok(warning(WarningCode::UnmatchedValue, message));
        }

        Ok(unknown_field(field, &Vec::from_iter(sample.into_keys())))
    }

    async fn record_examples(&self, view: View, field: &str, examples: &[String]) -> Result<(), Failure> {
        let (mut rare, mut common) = (Vec::new(), Vec::new());
        for example in examples.iter().take(EXAMPLES) {
            let value = Scalar::Text(example.clone());
            let filter = Filter(vec![(field.into(), Condition::AnyOf(vec![value.clone()]))]);
            let is_common = match self.can_sample() {
                true => self.sample(view, filter, FEW + 1).await?.len() > FEW.into(),
                false => self
                    .first_reply(&count(view, Arc::new(filter)), |it| it.total > FEW.into())
                    .await?
                    .is_some(),
            };
            match is_common {
                true => common.push(hashed(field, example)),
                false => rare.push(value),
            }
        }
        let ids = self.ids_with(count(view, Arc::default()).selection, field, rare).await?;
        self.record_quoted("warning", &ids, &common).await
    }

    /// Some values that the field has in filings that pass `filter`, the commonest first. None only if it has none.
    async fn common_values(&self, view: View, field: &str, filter: Filter) -> Result<Vec<String>, Failure> {
        if self.can_sample() {
            return self.sampled_values(view, field, filter).await;
        }
        let facets = vec![FacetWanted { field: field.into(), from: String::new() }];
        let count = Count { facets, ..count(view, Arc::new(filter)) };
        let reply = self.first_reply(&count, |reply| !reply.facets[0].values.is_empty()).await?;
        let mut values = reply.map(|mut reply| reply.facets.remove(0).values).unwrap_or_default();
        values.sort_by_key(|&(_, filings)| std::cmp::Reverse(filings));
        Ok(values.into_iter().map(|(value, _)| value).collect())
    }

    /// Before level 8 a shard can only count, which goes through all its filings.
    fn can_sample(&self) -> bool {
        Level::in_force() >= Level::L8
    }

    /// The fields of the first filings that pass, in one partition that has any.
    async fn sample(&self, view: View, filter: Filter, most: u16) -> Result<Vec<String>, Failure> {
        let reply = self.first_reply(&SampleFields { view, filter, most }, |reply| !reply.is_empty()).await?;
        Ok(reply.unwrap_or_default())
    }

    async fn sampled_values(
        &self,
        view: View,
        field: &str,
        mut filter: Filter,
    ) -> Result<Vec<String>, Failure> {
        if filter.0.is_empty() {
            filter.0.push((field.into(), Condition::Exists));
        }
        let mut counts = BTreeMap::<_, usize>::new();
        for fields in self.sample(view, filter, COUNTED_FILINGS).await? {
            let values = Filter::read_fields(&fields).get(field).map(Scalar::all_of).unwrap_or_default();
            for value in BTreeSet::from_iter(values.iter().map(Scalar::spelled)) {
                *counts.entry(value).or_default() += 1;
            }
        }
        let mut values = Vec::from_iter(counts);
        values.sort_by_key(|&(_, filings)| std::cmp::Reverse(filings));
        Ok(values.into_iter().map(|(value, _)| value).collect())
    }

    /// The values that a few filings have, by field.
    async fn sample_fields(&self, view: View) -> Result<BTreeMap<String, BTreeSet<String>>, Failure> {
        let filings = match self.can_sample() {
            true => self.sample(view, Filter::default(), SAMPLE_FILINGS as u16).await?,
            false => self.first_by_counting(view).await?,
        };
        let mut sample = BTreeMap::<_, BTreeSet<_>>::new();
        for (name, value) in filings.iter().flat_map(|fields| Filter::read_fields(fields)) {
            sample.entry(name).or_default().extend(Scalar::all_of(&value).iter().map(Scalar::spelled));
        }
        Ok(sample)
    }

    async fn first_by_counting(&self, view: View) -> Result<Vec<String>, Failure> {
        let page = PageWanted {
            field: PageWanted::ORDER_OF_IDS.into(),
            is_descending: false,
            after: None,
            limit: SAMPLE_FILINGS,
            collapse: None,
        };
        let count = Count { page: Some(page), ..count(view, Arc::default()) };
        let Some(reply) = self.first_reply(&count, |reply| !reply.page.is_empty()).await? else {
            return Ok(Vec::new());
        };
        let keys = Vec::from_iter(reply.page.into_iter().map(|(_, key)| key));
        let filings =
            self.pin.ask_by_key(keys.into_iter(), |keys| Fetch { view, keys, snippets: None }).await?;
        Ok(filings.iter().flatten().map(|filing| filing.fields.to_string()).collect())
    }
}

fn is_warned_of(field: &String, warnings: &[Warning]) -> bool {
    warnings.iter().any(|warning| warning.field.as_ref() == Some(field))
}

/// `names` are those of some fields that filings have.
fn unknown_field(field: &String, names: &[String]) -> Warning {
    let advice = match &differing_in_case(names, std::slice::from_ref(field))[..] {
        [] if names.is_empty() => String::new(),
        [] => format!(" Filings have fields such as {}.", listed(names, FIELD_NAMES)),
        alike => format!(" Letter case matters: filings have {}.", listed(alike, EXAMPLES)),
    };
    let message = format!("No filing has the field {}.{advice}", quoted(field));
    Warning { code: WarningCode::UnknownField, field: Some(field.clone()), message }
}

fn count(view: View, filter: Arc<Filter>) -> Count {
    Count {
        selection: Selection {
            view,
            keyword: None,
            further: Default::default(),
            filter,
            same_revision: false,
            since: None,
        },
        facets: Vec::new(),
        facet_bytes: SAMPLE_BYTES,
        page: None,
        gaps: GapsWanted::default(),
    }
}

/// The values that the conditions name, apart from the ends of ranges.
fn values_of(conditions: &[(String, Condition)]) -> Vec<String> {
    let lists = conditions.iter().filter(|(_, condition)| matches!(condition, Condition::AnyOf(_)));
    lists.flat_map(|(_, condition)| condition.scalars()).map(Scalar::spelled).collect()
}

/// The values in lower case, in capitals, and with a capital at the start of each word.
fn other_cases(values: &[String]) -> Vec<Scalar> {
    let capitalized = |word: &str| {
        let mut letters = word.chars();
        String::from_iter(letters.next().into_iter().flat_map(char::to_uppercase).chain(letters))
    };
    let cases = values.iter().take(EXAMPLES).flat_map(|value| {
        let lower = value.to_lowercase();
        [lower.split_inclusive(' ').map(capitalized).collect(), lower, value.to_uppercase()]
    });
    cases.filter(|other| !values.contains(other)).map(Scalar::Text).collect()
}

/// Those of `stored` that differ from one of `written` in letter case alone.
fn differing_in_case(stored: &[String], written: &[String]) -> Vec<String> {
    let by_lower_case = BTreeMap::from_iter(written.iter().map(|text| (text.to_lowercase(), text)));
    let differs = |text: &&String| by_lower_case.get(&text.to_lowercase()).is_some_and(|other| other != text);
    stored.iter().filter(differs).cloned().collect()
}

fn advice_on_dates(values: &[String], examples: &[String]) -> &'static str {
    let is_day = |text: &String| spelling::day(text).is_some();
    match is_day(&examples[0]) && !values.iter().all(is_day) {
        true => " A value matches one day, written in that way. For a month, a year or longer, use a range.",
        false => "",
    }
}

fn quoted(text: &str) -> String {
    match text.char_indices().nth(QUOTED_CHARACTERS) {
        Some((end, _)) => format!("{:?}…", &text[..end]),
        None => format!("{text:?}"),
    }
}

fn listed(texts: &[String], most: usize) -> String {
    Vec::from_iter(texts.iter().take(most).map(|text| quoted(text))).join(", ")
}
