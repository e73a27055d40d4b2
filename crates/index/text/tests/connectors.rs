//! Connectors over the footnotes of several pages.

use proptest::prelude::*;
use tidemark_text::{Query, Syntax};

const REACHES: [&str; 6] = ["1", "2", "4", "9", "s", "p"];

fn finds(query: &str, text: &str) -> bool {
    Query::parse(query, Syntax::Legal).unwrap().matches(text)
}

#[test]
fn a_connector_passes_over_the_footnotes_of_every_page_between() {
    // Each side is in the footnotes too, out of reach.
    for note in
        ["The point was not argued.", "Nobody saw the warrant.\n\n4 Nor was an automobile seen by them."]
    {
        let notes = format!(
            "\n——————\n2 See the record below.\n\n3 {note}\n\n5 So the court held, at some length.\n\u{c}"
        );
        for pages in 1..=4 {
            let between = vec![notes.as_str(); pages].join("then");
            let text = format!("He got a warrant{between}automobile. It was red.\n\nIt ends.");
            for reach in ["s", "p", &pages.to_string()] {
                assert!(
                    finds(&format!("warrant +{reach} automobile +2 was +1 red"), &text),
                    "{reach}: {text}"
                );
                assert!(finds(&format!("automobile /{reach} \"a warrant\""), &text), "{reach}: {text}");
            }
            assert!(!finds(&format!("got /{} automobile", pages + 1), &text), "{text}");
            assert!(!finds("got /s red", &text) && !finds("ends /p got", &text), "{text}");
        }
    }
}

fn pages() -> impl Strategy<Value = String> {
    let words = || {
        let pieces =
            ["left", "right", "so", "so", "so", "so", "far", "far. So", "*12", "le-\nft", "far.\n\nSo"];
        prop::collection::vec(prop::sample::select(pieces.to_vec()), 1..4).prop_map(|words| words.join(" "))
    };
    let page = (words(), words()).prop_map(|(text, notes)| format!("{text}\n\n1 See {notes}.\n\u{c}"));
    (prop::collection::vec(page, 0..5), words()).prop_map(|(pages, last)| pages.concat() + &last)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn an_unordered_connector_is_symmetric_and_means_either_order(text in pages()) {
        for reach in REACHES {
            for (a, b) in [("left", "right"), ("\"so far\"", "left")] {
                let either = finds(&format!("({a} +{reach} {b}) OR ({b} +{reach} {a})"), &text);
                prop_assert_eq!(finds(&format!("{a} /{reach} {b}"), &text), either, "{}", reach);
                prop_assert_eq!(finds(&format!("{b} /{reach} {a}"), &text), either, "{}", reach);
            }
        }
    }
}
