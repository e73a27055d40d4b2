//! Filters on the command line, for `search` and `seal`.

use std::ops::Bound::{self, Excluded, Included, Unbounded};

use anyhow::{Context, Result, ensure};
use tidemark_client::api::SearchFilter;
use tidemark_core::{Condition, Filter, Scalar};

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

impl FilterArgs {
    pub fn filter(&self) -> SearchFilter {
        let mut all: Vec<(String, Condition)> = Vec::new();
        for (field, condition) in self.conditions.iter().cloned() {
            let earlier =
                all.iter_mut().find(|(name, it)| *name == field && matches!(it, Condition::AnyOf(_)));
            match (earlier, condition) {
                (Some((_, Condition::AnyOf(values))), Condition::AnyOf(more)) => values.extend(more),
                (_, condition) => all.push((field, condition)),
            }
        }
        all.extend(self.filter.clone().unwrap_or_default().0.0);
        SearchFilter(Filter(all))
    }

    /// For when nothing matched: `filed>=2010` compares numbers, and dates are text.
    pub fn advice(&self) -> String {
        let is_number = |end: &Bound<Scalar>| {
            !matches!(end, Unbounded | Included(Scalar::Text(_)) | Excluded(Scalar::Text(_)))
        };
        let numeric = (self.conditions.iter())
            .find(|(_, it)| matches!(it, Condition::Range(low, high) if is_number(low) || is_number(high)));
        numeric.map_or(String::new(), |(field, _)| {
            format!(" {field:?} was compared as a number; write a date in full, as 2010-01-01.")
        })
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

    let text = Scalar::Text(value.into());
    let number = value.parse::<serde_json::Number>().ok().filter(|_| !value.contains(['e', 'E']));
    let number = number
        .and_then(|number| number.as_i128().map(Scalar::Integer).or(number.as_f64().map(Scalar::Float)));
    let end = || number.clone().unwrap_or(text.clone());
    let condition = match sign {
        "<=" => Condition::Range(Unbounded, Included(end())),
        "<" => Condition::Range(Unbounded, Excluded(end())),
        ">=" => Condition::Range(Included(end()), Unbounded),
        ">" => Condition::Range(Excluded(end()), Unbounded),
        // The command line can't tell the number 1234 from the text "1234", so either matches.
        _ => Condition::AnyOf(
            [Some(text), number, value.parse().ok().map(Scalar::Bool)].into_iter().flatten().collect(),
        ),
    };
    Ok((field.into(), condition))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn conditions_become_the_filter_that_they_say() {
        let written =
            ["court=ca1", "filed >= 2010-01-01", "court=scotus", "pages<20", "docket=1234", "code=007"];
        let args =
            FilterArgs { conditions: written.map(|text| condition(text).unwrap()).into(), filter: None };
        assert_eq!(
            serde_json::to_string(&args.filter()).unwrap(),
            r#"{"court":["ca1","scotus"],"filed":{"gte":"2010-01-01"},"pages":{"lt":20},"docket":["1234",1234],"code":["007"]}"#
        );
        for bad in ["court", "court=", "=ca1", "court!=ca1", "pages=>3", "pages<>3"] {
            assert!(condition(bad).is_err(), "{bad}");
        }
    }
}
