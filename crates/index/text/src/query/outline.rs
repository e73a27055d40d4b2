//! Writes a query out as it was read.
//!
//! Braces show a citation with all that goes with it. They make no citation of other words, so they change nothing when
//! the text is sent again. Quotes could not serve, since a quoted phrase is required and scores in another way.

use std::ops::Range;

use super::{Connector, Reach};
use crate::{Mark, Unit, written::Written};

/// How the parser grouped a query. Each range is a place in the query's text.
pub(super) enum Outline {
    Words(Range<usize>),
    Phrase(Range<usize>),
    Citation(Range<usize>),
    /// Items side by side.
    List(Vec<Outline>),
    Any(Vec<Outline>),
    All(Vec<Outline>),
    Not(Box<Outline>),
    Chain(Vec<Outline>, Vec<Connector>),
}

/// Adds the text with single spaces, and without braces, which the reader would take for ours.
fn push_tidily(out: &mut String, text: &str) {
    for character in text.chars().filter(|character| !matches!(character, '{' | '}')) {
        if !character.is_whitespace() {
            out.push(character);
        } else if !out.is_empty() && !out.ends_with(' ') {
            out.push(' ');
        }
    }
}

fn push_between(out: &mut String, open: char, text: &str, close: char) {
    out.push(open);
    push_tidily(out, text);
    out.push(close);
}

impl Outline {
    /// Joins the parts, unless there is only one.
    pub fn of(mut parts: Vec<Self>, join: fn(Vec<Self>) -> Self) -> Self {
        if parts.len() == 1 { parts.remove(0) } else { join(parts) }
    }

    /// The query with each operator in capitals, and each group in parentheses.
    pub fn with_operators(&self, text: &str) -> String {
        let mut out = String::with_capacity(2 * text.len());
        self.write(text, &mut out);
        out
    }

    /// A query that has no operator, as it was written but for the braces.
    pub fn as_prose(&self, text: &str) -> String {
        let mut out = String::with_capacity(text.len() + 2);
        let mut end = 0;
        self.for_each_citation(&mut |place| {
            push_tidily(&mut out, text.get(end..place.start).unwrap_or_default());
            push_between(&mut out, '{', &text[place.clone()], '}');
            end = place.end;
        });
        push_tidily(&mut out, &text[end..]);
        out.truncate(out.trim_end().len());
        out
    }

    fn for_each_citation(&self, visit: &mut impl FnMut(&Range<usize>)) {
        match self {
            Self::Citation(place) => visit(place),
            Self::Words(_) | Self::Phrase(_) => {}
            Self::Not(inner) => inner.for_each_citation(visit),
            Self::List(parts) | Self::Any(parts) | Self::All(parts) | Self::Chain(parts, _) => {
                parts.iter().for_each(|part| part.for_each_citation(visit));
            }
        }
    }

    fn write(&self, text: &str, out: &mut String) {
        match self {
            // In lower case, no word can be taken for an operator or for part of a name.
            Self::Words(place) => push_tidily(out, &text[place.clone()].to_ascii_lowercase()),
            Self::Phrase(place) => push_between(out, '"', text[place.clone()].trim(), '"'),
            Self::Citation(place) => push_between(out, '{', &text[place.clone()], '}'),
            Self::Any(parts) => Self::write_joined(parts, |_| " OR ".into(), text, out),
            Self::All(parts) => Self::write_joined(parts, |_| " AND ".into(), text, out),
            Self::List(parts) => Self::write_joined(parts, |_| " ".into(), text, out),
            Self::Chain(sides, connectors) => {
                Self::write_joined(sides, |left| written_connector(connectors[left]), text, out);
            }
            Self::Not(inner) => {
                out.push_str("NOT ");
                inner.write_operand(text, out);
            }
        }
    }

    fn write_joined(parts: &[Self], after: impl Fn(usize) -> String, text: &str, out: &mut String) {
        let is_exclusion = |part: &Self| matches!(part, Self::Not(_));
        for (place, part) in parts.iter().enumerate() {
            let next = parts.get(place + 1);
            match is_exclusion(part) && next.is_none_or(is_exclusion) {
                true => part.write(text, out),
                false => part.write_operand(text, out),
            }
            if next.is_some() {
                out.push_str(&after(place));
            }
        }
    }

    fn write_operand(&self, text: &str, out: &mut String) {
        if matches!(self, Self::Words(_) | Self::Phrase(_) | Self::Citation(_)) {
            return self.write(text, out);
        }
        out.push('(');
        self.write(text, out);
        out.push(')');
    }
}

fn written_connector(connector: Connector) -> String {
    let sign = if connector.ordered { '+' } else { '/' };
    match connector.reach {
        Reach::Words(words) => format!(" {sign}{words} "),
        Reach::Same(Unit::Sentence) => format!(" {sign}s "),
        Reach::Same(Unit::Paragraph) => format!(" {sign}p "),
    }
}

/// The words of a plain query, without its punctuation.
pub(super) fn plain_words(text: &str, words: &[Written<'_>]) -> String {
    let mut out = String::with_capacity(text.len());
    let mut end = 0;
    for word in words {
        let is_whole_of_pieces = word.marks.has(Mark::Rejoined);
        // The characters of a script without spaces stay together.
        if !out.is_empty() && word.place.start != end {
            out.push(' ');
        }
        out.push_str(if word.raw.is_ascii() || is_whole_of_pieces { &word.text } else { word.raw });
        end = word.place.end;
    }
    out
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, sample::select};

    use crate::{Query, Syntax, query::terms::Terms};

    #[test]
    fn a_query_is_shown_as_it_was_read() {
        for (query, understood) in [
            ("search  and\nseizure", "search and seizure"),
            ("abortion 410 U.S. 113 (1973) {privacy}", "abortion {410 U.S. 113 (1973)} privacy"),
            ("42 U.S.C. §§ 1983, 1985(3)", "{42 U.S.C. §§ 1983, 1985(3)}"),
            ("car or truck /s search & warrant", "((car OR truck) /s search) AND warrant"),
            ("mail fraud & intent % wire", "((mail OR fraud) AND intent) AND NOT wire"),
            ("privacy -Roe v. Wade", "privacy NOT \"Roe v. Wade\""),
            ("privacy & Roe v. Wade, 410 U.S. 113", "privacy AND {Roe v. Wade, 410 U.S. 113}"),
            ("Teague -barred", "teague NOT barred"),
            ("§", ""),
        ] {
            assert_eq!(Query::understand(query, Syntax::Legal).unwrap().1, understood);
        }
        assert_eq!(
            Query::understand("\"Lien\" AND (bail! /s 合同", Syntax::Plain).unwrap().1,
            "lien and bail s 合同"
        );
    }

    const ITEMS: &[&str] = &[
        "lien",
        "Bail",
        "liab!",
        "landlord's",
        "cross-examination",
        "judge(s)",
        "[Q]ualified",
        "Peña",
        "合同",
        "U. S. C.",
        "1983",
        "\"due process\"",
        "“summary judg!”",
        "410 U.S. 113",
        "5 U.S. (1 Cranch) 137, 177 (1803)",
        "§ 1983",
        "12 (b) (6)",
        "42 U.S.C. §§ 1983 and 1985",
        "Cal. Health & Safety Code § 11350",
        "No. 3:25-cv-00025-ABC",
        "Title VII",
        "Roe v. Wade",
        "In re Gault (1967)",
        "See Roe v. Wade, 410 U.S. at 153",
    ];
    const JOINTS: &[&str] =
        &[" ", " AND ", " & ", " OR ", " | ", " NOT ", " AND NOT ", " % ", " /s ", " +5 "];

    fn queries() -> impl Strategy<Value = String> {
        select(ITEMS).prop_map(String::from).prop_recursive(4, 12, 2, |inner| {
            (inner.clone(), select(JOINTS), inner, any::<bool>()).prop_map(
                |(left, joint, right, is_group)| {
                    if is_group { format!("({left}{joint}{right})") } else { format!("{left}{joint}{right}") }
                },
            )
        })
    }

    fn scraps() -> impl Strategy<Value = String> {
        let signs =
            &[" ", " ", ", ", ". ", "(", ")", "{", "}", "\"", "-", " and ", " v. ", " V. ", "§", "'s", "-\n"];
        prop::collection::vec(prop_oneof![select(ITEMS), select(JOINTS), select(signs)], 0..12)
            .prop_map(|scraps| scraps.concat())
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 5000, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

        /// This leaves out the check by which [`Query::understand`] falls back on the text as it was sent.
        #[test]
        fn a_well_formed_query_is_written_out_as_the_same_query(text in queries()) {
            let mut written = String::new();
            if let Ok(query) = Query::parse_into(&text, Syntax::Legal, Terms::default(), false, Some(&mut written)) {
                prop_assert!(Query::parse(&written, Syntax::Legal) == Ok(query), "{written}");
            }
        }

        #[test]
        fn whatever_is_understood_parses_to_the_same_query(text in scraps()) {
            for syntax in [Syntax::Legal, Syntax::Plain] {
                if let Ok((query, understood)) = Query::understand(&text, syntax) {
                    prop_assert_eq!(Query::parse(&understood, syntax), Ok(query));
                }
            }
        }
    }
}
