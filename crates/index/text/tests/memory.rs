//! A filing in which every phrase is found everywhere must not take memory for each phrase.
#![cfg(target_os = "linux")]

mod peak;

use peak::peak_kib;
use tidemark_text::{Query, Syntax, snippet};

#[test]
fn phrases_of_zeros_in_a_filing_of_zeros_take_bounded_memory() {
    let text = "0 ".repeat(120_000) + "end";
    let phrases = Vec::from_iter((1..=43).map(|length| format!("\"{}\"", "0 ".repeat(length))));
    let before = peak_kib();
    for source in
        [phrases.join(" "), format!("({}) /1 end", phrases.join(" OR ")), vec!["0"; 33].join(" /2 ")]
    {
        let found =
            snippet(&Query::parse(&source, Syntax::Legal).unwrap(), &text, &mut || Ok::<_, ()>(())).unwrap();
        assert!(!found.highlights.is_empty());
        // A list of each phrase's places would take over 60 MB.
        assert!(peak_kib() - before < 30_000, "{} KiB for {source}", peak_kib() - before);
    }
}
