//! No text, however long and repetitive, makes a reader panic or take more than time in proportion to it.
#![cfg(target_os = "linux")]

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tidemark_core::limits::MAX_QUERY_TEXT_BYTES;
use tidemark_text::{Problem, Query, Syntax, Words, snippet};

/// Each sign that some rule reads, and the words that begin a citation, a docket number or a header.
const PIECES: &[&str] = &[
    "(",
    ")",
    "(.)",
    ".",
    " ",
    "\n",
    "-",
    "-\n",
    "*",
    "[",
    "]",
    "[*1]",
    "!",
    "?",
    "/",
    "%",
    "&",
    "\"",
    "'",
    "§",
    "§§ 1, ",
    ",",
    ":",
    "\u{ad}\n",
    "\u{301}",
    "法",
    "a",
    "A.",
    "1",
    "0",
    "1 U.S. ",
    "25cv",
    "No. ",
    "and ",
    "[a]",
    "V. ",
    "§§ 1-1999 ",
    "\n\n1 A",
    "\u{c}",
    "s. 1 (",
    "a-\n\n1 A\u{c}",
    "a-\n\n1 See.\u{c}",
];
/// Reading 128 KiB takes a few milliseconds. A square law takes seconds.
const LONGEST: Duration = Duration::from_millis(500);
const BYTES: usize = 128 << 10;

/// This thread's own, which a busy machine does not stretch.
fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// Each pair of pieces, in turn and one run after the other.
fn repetitive_texts() -> impl Iterator<Item = (String, String)> {
    let run = |piece: &str, bytes: usize| piece.repeat(bytes / piece.len());
    let pairs = PIECES.iter().flat_map(|first| PIECES.iter().map(move |second| (first, second)));
    pairs.flat_map(move |(first, second)| {
        [
            (
                format!("{first:?} and {second:?} in turn"),
                run(&format!("{first}{second}"), BYTES) + " filing",
            ),
            (format!("{first:?}, then {second:?}"), run(first, BYTES / 2) + &run(second, BYTES / 2)),
        ]
    })
}

fn assert_quick(read: impl Fn(&str)) {
    let slow = repetitive_texts().filter_map(|(name, text)| {
        let before = cpu_time();
        read(&text);
        Some((name, cpu_time() - before)).filter(|(_, took)| *took > LONGEST)
    });
    assert_eq!(Vec::from_iter(slow.take(5)), []);
}

#[test]
fn a_repetitive_query_is_parsed_or_refused_quickly() {
    assert_quick(|text| drop(Query::parse(text, Syntax::Legal)));
}

#[test]
fn a_repetitive_filing_is_read_quickly() {
    assert_quick(|text| {
        let mut words = Words::new(text);
        while words.next_with_marks().is_some() {}
    });
}

#[test]
fn a_filing_of_nothing_but_footnote_numbers_and_page_ends_is_read_quickly() {
    let pieces = [
        "A, 1 ",
        "A, 1 \n\n",
        "A years1. ",
        "a years1 ",
        "Ab.1 c, 2 ",
        "A.\n",
        "A.1\r\n ",
        "a\u{2}1\n",
        "a\u{200b}",
        "- 1 -\n",
        "USC (Supp. 1940 ",
    ];
    let titles = String::from_iter((0..BYTES / 20).map(|number| format!("1\nTitle {number} Of It\n")));
    for text in pieces.map(|piece| piece.repeat(BYTES / piece.len())).into_iter().chain([titles]) {
        let before = cpu_time();
        assert!(!tidemark_text::words(&text).is_empty());
        assert!(cpu_time() - before < LONGEST, "{:?}", text.lines().next().map(|line| line.get(..20)));
    }
}

#[test]
fn a_snippet_of_a_repetitive_filing_is_made_quickly() {
    let query = Query::parse("filing \"a a\" OR 1 U.S. 1", Syntax::Legal).unwrap();
    assert_quick(|text| drop(snippet(&query, text, &mut || Ok::<_, ()>(()))));
}

#[test]
fn a_long_phrase_that_is_found_early_does_not_pass_over_the_whole_filing_for_each_word() {
    for (piece, words) in [("a[]", "a "), ("a & *1 ", "a and ")] {
        let text = piece.repeat(2 * BYTES / piece.len()) + " b";
        let phrase =
            |count, end| Query::parse(&format!("\"{}{end}\"", words.repeat(count)), Syntax::Legal).unwrap();
        let before = cpu_time();
        assert!(phrase(500, "a").matches(&text));
        assert!(cpu_time() - before < LONGEST, "{piece}");
        assert!(phrase(3, "b").matches(&text) && !phrase(3, "b a").matches(&text), "{piece}");
    }
}

#[test]
fn ranges_do_not_multiply_a_filings_words() {
    assert!(tidemark_text::words(&"§§ 1-1999 ".repeat(BYTES / 12)).len() < BYTES / 2);
}

#[test]
fn a_docket_number_of_any_length_finds_itself() {
    for lead in ["25cv", "No. 3:25-cv-"] {
        let docket = format!("{lead}{}", "1".repeat(70_000));
        assert!(Query::parse(&docket, Syntax::Legal).unwrap().matches(&docket));
    }
}

#[test]
fn a_query_past_the_limit_on_bytes_is_refused() {
    let longest = format!("filing{}", " ".repeat(MAX_QUERY_TEXT_BYTES - 6));
    for syntax in [Syntax::Legal, Syntax::Plain] {
        assert!(Query::parse(&longest, syntax).unwrap().matches("a filing"));
        let error = Query::parse(&format!("{longest}é"), syntax).unwrap_err();
        assert!(error.problem == Problem::TooLong && error.is_too_large());
    }
}
