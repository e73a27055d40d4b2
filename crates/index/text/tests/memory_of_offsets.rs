//! Every core may be making a snippet of the largest filing, so one must not take memory for each of its words.
#![cfg(target_os = "linux")]

mod peak;

use peak::peak_kib;
use tidemark_text::{Query, Syntax, snippet};

#[test]
fn a_snippet_of_the_largest_filing_takes_no_memory_for_its_other_words() {
    let mut text = String::with_capacity(tidemark_core::limits::MAX_TEXT_BYTES);
    text.extend(std::iter::repeat_n("of ", 2_700_000).chain(["the end"]));
    let before = peak_kib();
    let found =
        snippet(&Query::parse("end", Syntax::Legal).unwrap(), &text, &mut || Ok::<_, ()>(())).unwrap();
    assert!(found.text.ends_with("of the end") && found.highlights.len() == 1);
    // The words' offsets would take over 40 MB.
    assert!(peak_kib() - before < 8_000, "{} KiB", peak_kib() - before);
}
