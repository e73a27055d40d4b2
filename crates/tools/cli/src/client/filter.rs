//! Filters on the command line, for `search` and `seal`.

use std::ops::Bound::{self, Excluded, Included, Unbounded};

use anyhow::{Context, Result, ensure};
use tidemark_client::api::SearchFilter;
use tidemark_core::{Condition, Filter, Scalar, spelling};

#[derive(clap::Args)]
pub struct FilterArgs {
    /// A field's condition, such as court=ca1 or 'filed>=2010-01-01'. All must hold, but of several = on one
    /// field any may
    #[arg(long = "where", value_name = "CONDITION", value_parser = condition)]
    conditions: Vec<(String, Condition)>,
    /// A filter as the API takes it
    #[arg(long, value_name = "JSON", value_parser = |json: &str| serde_json::from_str::<SearchFilter>(json))]
    filter: Option<SearchFilter>,
}

/// The conditions that only a search takes.
#[derive(clap::Args)]
pub struct SearchFilterArgs {
    /// Leave out the filings that meet this condition, such as court=ca9. May be repeated
    #[arg(long, value_name = "CONDITION", value_parser = condition)]
    except: Vec<(String, Condition)>,
    /// Only filings that have this field. May be repeated
    #[arg(long, value_name = "FIELD")]
    has: Vec<String>,
    /// Only filings that lack this field. May be repeated
    #[arg(long, value_name = "FIELD")]
    lacks: Vec<String>,
}

impl SearchFilterArgs {
    pub fn added_to(self, SearchFilter(Filter(mut all)): SearchFilter) -> SearchFilter {
        let exists = |field| (field, Condition::Exists);
        let excluded = self.except.into_iter().chain(self.lacks.into_iter().map(exists));
        all.extend(excluded.map(|condition| Filter(vec![condition]).negated()));
        all.extend(self.has.into_iter().map(exists));
        SearchFilter(Filter(all))
    }
}

impl FilterArgs {
    pub fn filter(&self) -> SearchFilter {
        let mut all: Vec<(String, Condition)> = Vec::new();
        let (mut lows, mut highs) = (Vec::new(), Vec::new());
        for (field, condition) in &self.conditions {
            let earlier = all.iter_mut().find(|(name, _)| name == field);
            match (earlier, condition) {
                (_, Condition::Range(low, Unbounded)) => lows.push((field, low)),
                (_, Condition::Range(_, high)) => highs.push((field, high)),
                (Some((_, Condition::AnyOf(values))), Condition::AnyOf(more)) => {
                    values.extend_from_slice(more)
                }
                (_, condition) => all.push((field.clone(), condition.clone())),
            }
        }
        // One element of a list field must lie within all its bounds. The tightest pair is among these.
        let mut fields: Vec<_> = lows.iter().chain(&highs).map(|&(field, _)| field).collect();
        fields.sort();
        fields.dedup();
        for field in fields {
            let ends = |ends: &[(&String, &Bound<Scalar>)]| {
                let own: Vec<_> = ends.iter().filter(|it| it.0 == field).map(|it| it.1.clone()).collect();
                if own.is_empty() { vec![Unbounded] } else { own }
            };
            for low in ends(&lows) {
                all.extend(
                    ends(&highs).into_iter().map(|high| (field.clone(), Condition::Range(low.clone(), high))),
                );
            }
        }
        all.extend(self.filter.clone().unwrap_or_default().0.0);
        SearchFilter(Filter(all))
    }

    /// For when nothing matched: `fee=12.50` is compared as it is spelled, and so misses the number 12.5.
    pub fn advice(&self) -> String {
        let advice = self.conditions.iter().find_map(|(field, condition)| {
            let imported = tidemark_import::column_name(field);
            if imported != *field {
                return Some(format!(" Import names a column in lower case, as in {imported}."));
            }
            let written = condition.scalars().first()?.spelled();
            let is_compact = written.len() == "20100131".len() && spelling::is_digits(&written);
            if let Some(day) = spelling::instant(&written).filter(|_| is_compact).map(|time| time.date()) {
                return Some(format!(" {written} was compared as a number; for the date, write {day}."));
            } else if matches!(condition, Condition::Range(..)) {
                return None;
            }
            if let Some(flag) =
                ["true", "false"].iter().find(|it| **it != written && it.eq_ignore_ascii_case(&written))
            {
                return Some(format!(
                    " {field}={written} was compared as text; for the boolean, write {flag}."
                ));
            } else if spelling::is_other_date(&written) {
                return Some(format!(" {field}={written} was compared as text; write a date as 2010-01-31."));
            }
            let number = Scalar::of_numeral(&written)?.spelled();
            (number != written)
                .then(|| format!(" {field}={written} was compared as text; for the number, write {number}."))
        });
        advice.unwrap_or_default()
    }
}

fn condition(text: &str) -> Result<(String, Condition)> {
    let place = text.find(['=', '<', '>']).context("write it as FIELD=VALUE, or with <, <=, > or >=")?;
    let (field, rest) = (text[..place].trim(), &text[place..]);
    let sign =
        ["<=", ">=", "==", "<", ">", "="].into_iter().find(|sign| rest.starts_with(sign)).unwrap_or_default();
    let value = rest[sign.len()..].trim();
    ensure!(!field.is_empty() && !value.is_empty(), "it needs a field before {sign} and a value after");
    ensure!(
        !field.ends_with('!') && !value.starts_with(['<', '>']),
        "the comparisons are =, <, <=, > and >="
    );
    ensure!(
        !spelling::is_quoted(value),
        "the quotes would be part of the value; leave them out, or use --filter if the field has them"
    );

    let text = Scalar::Text(value.into());
    let end = || {
        Scalar::of_numeral(value)
            .filter(|_| text.typed().is_some() || value.contains('.'))
            .filter(|_| !spelling::is_long_integer(value))
            .unwrap_or(text.clone())
    };
    let condition = match sign {
        "<=" => Condition::Range(Unbounded, Included(end())),
        "<" => Condition::Range(Unbounded, Excluded(end())),
        ">=" => Condition::Range(Included(end()), Unbounded),
        ">" => Condition::Range(Excluded(end()), Unbounded),
        _ => Condition::AnyOf(vec![text]),
    };
    condition.check().map_err(anyhow::Error::msg)?;
    Ok((field.into(), condition))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn finds(conditions: &[&str], fields: &str) -> bool {
        let conditions = conditions.iter().map(|text| condition(text).unwrap()).collect();
        let sent = serde_json::to_string(&FilterArgs { conditions, filter: None }.filter()).unwrap();
        serde_json::from_str::<SearchFilter>(&sent).unwrap().0.matches_json(fields)
    }

    #[test]
    fn the_bounds_on_a_list_field_are_one_range() {
        let hearings = r#"{"h": ["2001-01-01", "2020-01-01"]}"#;
        assert!(!finds(&["h>=2005-01-01", "h<=2010-12-31"], hearings));
        assert!(!finds(&["h<=2010-12-31", "h>=2000", "h<2030", "h>2004"], hearings));
        assert!(finds(&["h>=2005", "h<=2020-01-01"], hearings));
    }

    #[test]
    fn a_day_without_hyphens_gets_advice() {
        let advice = |text| FilterArgs { conditions: vec![condition(text).unwrap()], filter: None }.advice();
        assert!(advice("filed>=20100131").contains("write 2010-01-31"));
        assert_eq!(advice("fee>=12345678") + &advice("fee>=12.50"), "");
    }

    #[test]
    fn a_docket_is_not_taken_for_a_number() {
        for (fields, found) in
            [(r#"{"d": "1.10"}"#, true), (r#"{"d": "1.1"}"#, false), (r#"{"d": 1.1}"#, false)]
        {
            assert_eq!(finds(&["d=1.10"], fields), found, "{fields}");
            assert_eq!(finds(&["d=1.1"], fields), !found, "{fields}");
        }
    }

    #[test]
    fn a_bound_in_a_local_spelling_is_refused() {
        let bounds = "1/1/2010|01.02.10|2010/01/01|2010-1-1|2010-1|1/2010|Jan 2010|January 1st, 2010|1 Jan 2010|\
                      2010-02-30|2010-13-01|2010-01-01T25:00|1/1/2010 10:15 AM|Fri, 1 Jan 2010 10:15:00 GMT|1,000|$500|\
                      '2010-01-01'|“2010”|2010–01–01|2010-01-01Z|20100101T101500Z";
        for bound in bounds.split('|') {
            assert!(condition(&format!("filed>={bound}")).is_err(), "{bound}");
            assert!(
                serde_json::from_str::<SearchFilter>(&format!(r#"{{"f": {{"lt": "{bound}"}}}}"#)).is_err()
            );
        }
        for bound in
            ["24-1138", "2010-01", "2010-01-01 10:15:00+00", "May", "3:25-cv-00025", "007", "2019-1001"]
        {
            assert!(condition(&format!("filed>={bound}")).is_ok(), "{bound}");
        }
    }

    #[test]
    fn conditions_become_the_filter_that_they_say() {
        let written =
            ["court=ca1", "filed >= 2010-01-01", "court=scotus", "pages<20", "docket=1234", "code=007"];
        let args =
            FilterArgs { conditions: written.map(|text| condition(text).unwrap()).into(), filter: None };
        assert_eq!(
            serde_json::to_string(&args.filter()).unwrap(),
            r#"{"court":["ca1","scotus"],"docket":["1234"],"code":["007"],"filed":{"gte":"2010-01-01"},"pages":{"lt":20}}"#
        );
        for bad in ["court", "court=", "=ca1", "court!=ca1", "pages=>3", "pages<>3", "docket=\"26-77\""] {
            assert!(condition(bad).is_err(), "{bad}");
        }
    }
}
