//! The passage that a snippet shows, and what it marks.

use tidemark_text::{Query, Syntax, snippet};

/// The snippet, with its highlights in brackets.
fn marked(query: &str, text: &str) -> String {
    let found = snippet(&Query::parse(query, Syntax::Legal).unwrap(), text, &mut || Ok::<_, ()>(())).unwrap();
    let mut characters: Vec<char> = found.text.chars().collect();
    for &[start, end] in found.highlights.iter().rev() {
        characters.insert(end as usize, ']');
        characters.insert(start as usize, '[');
    }
    characters.into_iter().collect()
}

#[test]
fn highlights_count_code_points_and_keep_the_text_as_written() {
    let text = "“Peña’s 𝔄 <b>claim</b> under 42 U. S. C. § 1983.”";
    assert_eq!(marked("pena \"42 usc 1983\"", text), "“[Peña]’s 𝔄 <b>claim</b> under [42 U. S. C. § 1983].”");
}

#[test]
fn footnotes_inside_a_match_are_not_marked() {
    let text = "has qualified immu-\n\n1 See below.\n\u{c}nity here";
    assert_eq!(marked("immunity", text), "has qualified [immu]-\n\n1 See below.\n\u{c}[nity] here");
    assert_eq!(
        marked("\"qualified immunity\"", text),
        "has [qualified immu]-\n\n1 See below.\n\u{c}[nity] here"
    );
    assert_eq!(marked("\"see below\"", text), "1 [See below].\n\u{c}nity here");
}

#[test]
fn a_passage_is_the_same_however_deep_in_a_filing_it_lies() {
    let passage = "So ordered. ".repeat(20)
        + "He had qualified immu-\nnity, under §§ 1981-1988. "
        + &"So ordered. ".repeat(40);
    let query = "\"qualified immunity\" § 1985";
    for words in (65_380..65_540).step_by(7).chain([200_000]) {
        assert_eq!(marked(query, &("of ".repeat(words) + &passage)), marked(query, &passage), "{words}");
    }
}

#[test]
fn only_the_places_that_meet_the_query_are_marked() {
    let text = "A design, a ladder and its defective design.";
    assert_eq!(marked("design /1 defect!", text), "A design, a ladder and its [defective] [design].");
    assert_eq!(marked("ladder NOT \"its design\"", text), "A design, a [ladder] and its defective design.");
}

#[test]
fn the_passage_with_the_most_of_the_query_is_chosen() {
    let filler = "The court said the same of the rest. ".repeat(40);
    let text = format!("Immunity came first. {filler}He had qualified immunity. {filler}");
    let found = marked("the qualified immunity", &text);
    assert!(found.contains("He had [qualified] [immunity]."), "{found}");
    assert!(found.split(' ').count() <= 48);
}

#[test]
fn a_text_without_a_match_shows_its_beginning() {
    assert!(
        marked("absent", &format!("It begins {}", "and goes on ".repeat(99))).starts_with("It begins and")
    );
    assert_eq!(marked("absent", " § "), "");
}

#[test]
fn a_vast_gap_or_word_neither_swells_the_snippet_nor_hides_the_match() {
    let found = marked("lien", &format!("start {} lien {}", "_".repeat(100_000), "é".repeat(100_000)));
    assert!(found.contains("[lien]") && found.len() < 3000);
}

#[test]
fn a_passage_stretches_to_show_both_required_words() {
    let found =
        marked("warrant AND automobile", &format!("The warrant {}an automobile.", "was for ".repeat(28)));
    assert!(found.contains("[warrant]") && found.contains("[automobile]"), "{found}");
}

#[test]
fn common_words_are_marked_only_if_nothing_else_is_found() {
    assert_eq!(marked("what is a lien of record", "A lien of a bank"), "A [lien] of a bank");
    assert_eq!(marked("what is a lien", "A bank"), "[A] bank");
}

#[test]
fn a_broken_word_and_a_citation_are_marked_whole() {
    assert_eq!(marked("immunity", "his immu-\nnity"), "his [immu-\nnity]");
    assert_eq!(marked("\"sued\" 42 USC 1983", "42 sued: 42 U.S.C. § 1983"), "42 [sued]: [42 U.S.C. § 1983]");
}
