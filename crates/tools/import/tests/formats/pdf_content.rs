//! What a PDF file's page shows is stored, named or refused: its scans, forms, tables and unnamed letters.

use tidemark_core::limits::PAGED_TEXT_START;
use tidemark_import::documents::{Document, Fault, Leniency, read};

use crate::typeset::{Page, line, pdf, pdf_with};

fn strictly(page: impl Into<Page>) -> Result<Document, Fault> {
    read(pdf([page.into()]), Leniency::default())
}

fn words(document: Result<Document, Fault>) -> String {
    Vec::from_iter(document.unwrap().text.replace(PAGED_TEXT_START, "").split_whitespace()).join(" ")
}

/// A picture at this place whose upright strips are so grey.
fn strips(place: &str, greys: impl IntoIterator<Item = u8>) -> String {
    let pixels = String::from_iter(greys.into_iter().map(|it| format!("{it:02x}")));
    format!("q {place} cm BI /W {} /H 1 /BPC 8 /CS /G /F /AHx ID {pixels}> EI Q\n", pixels.len() / 2)
}

/// A page that has writing all over, with a strip for each point. `change` may replace some.
fn scan(change: impl Fn(u32) -> Option<u8>) -> String {
    strips("612 0 0 792 0 0", (0..612).map(|x| change(x).unwrap_or(if x % 3 == 0 { 0 } else { 255 })))
}

/// Its number runs from 208 to 270 points, and the name from 297 to 410.
fn ocr() -> String {
    let words = [
        (72, "It is not the debtor who has"),
        (208, "987-65-4321"),
        (278, "but Zebulon Q Quarrington of Ohio who has it now"),
    ];
    format!("3 Tr {}", words.map(|(x, it)| line(x, 700, 12, it)).concat())
}

#[test]
fn a_box_in_a_scan_covers_the_word_that_it_lies_on_in_part() {
    let whole = words(strictly(scan(|_| None) + &ocr()));
    assert!(whole.contains("987-65-4321 but Zebulon"), "{whole}");
    let blanked = |x| ((297..322).contains(&x) || (376..410).contains(&x)).then_some(255);
    for (page, secret) in [
        (scan(|x| (207..240).contains(&x).then_some(0)), "987"),
        (scan(|x| (207..240).contains(&x).then_some(255)), "987"),
        (scan(blanked), "Q"),
    ] {
        let file = pdf([(page + &ocr()).into()]);
        assert!(matches!(read(file.clone(), Leniency::default()), Err(Fault::Covered(_))));
        let rest = words(read(file, Leniency { allow_gaps: true, ..Leniency::default() }));
        assert!(rest.contains("debtor") && !rest.contains(secret), "{rest}");
    }
}

#[test]
fn a_scans_highlighted_words_are_read_and_a_second_layer_is_not() {
    let whole = words(strictly(scan(|_| None) + &ocr()));
    for colour in ["0 1 0", "1 0 0", "0.5 0.5 0.5"] {
        let marker = format!("q /Marker gs {colour} rg 90 696 20 14 re f Q ");
        assert_eq!(words(strictly(scan(|_| None) + &marker + &ocr())), whole, "{colour}");
    }
    assert_eq!(words(strictly(scan(|_| None) + &ocr() + "102 Tz " + &ocr())), whole);
}

#[test]
fn a_scan_fails_under_a_long_stamp_and_a_smaller_picture_is_named() {
    let prose = |y| line(72, y, 8, &"Filed by the clerk. ".repeat(8));
    let stamp = format!("BT /F 8 Tf 0 1 -1 0 20 130 Tm ({}) Tj ET", "Filed by the clerk. ".repeat(8));
    let picture = |place| strips(place, [0, 255].repeat(100));
    for page in [scan(|_| None) + &stamp, picture("512 0 0 640 50 30") + &prose(700)] {
        assert!(matches!(strictly(page), Err(Fault::Scanned(_))));
    }
    assert_eq!(
        strictly(picture("300 0 0 200 50 330") + &prose(700)).unwrap().left_out,
        ["the pictures of page 1"]
    );
}

#[test]
fn a_forms_value_is_stored_only_if_it_is_the_one_that_is_drawn() {
    let form = |own: &str, drawn: Option<&str>, leniency| {
        let look = drawn.map_or("", |_| "/AP << /N 16 0 R >>");
        let annotations = format!("<< {own} /Rect [180 694 380 714] {look} >>");
        let drawing =
            ("/Subtype /Form /BBox [0 0 200 20] /Resources 3 0 R", line(2, 6, 12, drawn.unwrap_or("")));
        let page = Page { content: line(72, 700, 12, "Debtor:"), annotations };
        read(pdf_with([page], "/AcroForm << /NeedAppearances true >>", &[drawing]), leniency)
    };
    let (strict, gaps) = (Leniency::default(), Leniency { allow_gaps: true, ..Leniency::default() });
    let field = |value| format!("/Subtype /Widget /Parent << /FT /Tx /V ({value}) >>");
    assert_eq!(words(form(&field("Harlow"), Some("Harlow"), strict)), "Debtor: Harlow");
    assert_eq!(words(form("/Subtype /Widget /FT /Btn /AS /Yes", Some(""), strict)), "Debtor: ☒");
    assert_eq!(words(form("/Subtype /Widget /FT /Btn /AS /Off", Some(""), strict)), "Debtor:");
    for (own, drawn) in [
        (field("Harlow"), None),
        (field("Harlow"), Some("Venn")),
        (field(""), Some("Venn")),
        ("/Subtype /FreeText /Contents (Denied)".into(), None),
    ] {
        assert!(matches!(form(&own, drawn, strict), Err(Fault::Undrawn(_))), "{own}");
        assert_eq!(words(form(&own, drawn, gaps)), "Debtor:");
    }
}

#[test]
fn unnamed_letters_are_read_from_their_span_or_refuse_the_file() {
    let page = |rest: &str| strictly(format!("BT /F 12 Tf 72 700 Td (It is ) Tj /Unnamed 12 Tf {rest} ET"));
    assert_eq!(words(page("/Span << /ActualText (48) >> BDC (48) Tj EMC")), "It is 48");
    assert!(matches!(page("(48) Tj"), Err(Fault::Unspelled(_))));
    assert!(matches!(page("/Span << /ActualText (Zebulon) >> BDC (48) Tj EMC"), Err(Fault::Unspelled(_))));
    assert_eq!(page("(4) Tj").unwrap().left_out, ["the unnamed signs of page 1"]);
}

#[test]
fn a_tables_numbers_and_dates_stay_in_their_rows() {
    let table = |heading: &str, first: fn(u32) -> String, rest: &str| {
        let row = |y, cells: [&str; 2]| line(72, y, 12, cells[0]) + &line(160, y, 12, cells[1]);
        let rows = (1..=24).map(|number| row(700 - 24 * number, [&first(number), rest]));
        words(strictly(row(700, [heading, "Event"]) + &String::from_iter(rows)))
    };
    let number = |it: u32| it.to_string();
    for (heading, rest) in
        [("", "Letter about a loan"), ("", "fraud: guilty"), ("No.", "fraud by wire on a bank")]
    {
        assert!(table(heading, number, rest).contains(&format!("17 {rest} 18")), "{rest}");
    }
    assert!(table("Date", |it| format!("3/{it}/2024"), "Motion filed").contains("3/15/2024 Motion filed"));
}

#[test]
fn letters_that_are_spaced_one_by_one_make_words_and_digits_do_not() {
    let singly = |text: &str| {
        let letters = String::from_iter(text.chars().map(|it| format!("({it}) Tj [-250] TJ ")));
        words(strictly(format!("BT /F 12 Tf 72 700 Td {letters} ET")))
    };
    for heading in ["MEMORANDUM OF LAW", "ORDER"] {
        assert_eq!(singly(heading), heading);
    }
    assert_eq!(singly("123456"), "1 2 3 4 5 6");
}

#[test]
fn a_full_page_of_ruled_paper_loses_its_numbers_with_a_warning() {
    let text = |number| if number % 10 == 0 { "and so it ends." } else { "Argued for the petitioner in May" };
    let row = |it: u32| line(50, 724 - 24 * it, 12, &it.to_string()) + &line(90, 724 - 24 * it, 12, text(it));
    let document = strictly(String::from_iter((1..=25).map(row))).unwrap();
    assert!(!document.text.contains(char::is_numeric), "{document:?}");
    assert_eq!(document.left_out, ["the line numbers of page 1"]);
}

#[test]
fn ruled_paper_loses_its_numbers_under_a_running_head_and_on_white_bands() {
    let row = |it: u32| {
        line(50, 724 - 24 * it, 12, &it.to_string())
            + &line(90, 724 - 24 * it, 12, "and so the court goes on")
    };
    let bands = String::from_iter((1..=25).map(|it| format!("1 g 30 {} 550 24 re f 0 g ", 718 - 24 * it)));
    for extra in
        [line(45, 724, 12, "0012"), line(40, 724, 12, "Smith") + &line(480, 724, 12, "Page 12"), bands]
    {
        let text = words(strictly(extra + &String::from_iter((1..=25).map(row))));
        assert!(!text.contains("17"), "{text}");
    }
}

#[test]
fn an_ocr_word_that_is_far_too_wide_takes_none_of_its_line_away() {
    let rest = line(140, 700, 12, "opposed the motion. See 42 U.S.C. 1983");
    let page = format!("{} 3 Tr 400 Tz {} 100 Tz {rest}", scan(|_| None), line(72, 700, 12, "Commonwealth"));
    assert_eq!(words(strictly(page)), "Commonwealth opposed the motion. See 42 U.S.C. 1983");
}

#[test]
fn a_cross_that_is_typed_between_brackets_stays() {
    let page = line(72, 700, 12, "( ) Granted") + &line(73, 700, 12, "X");
    assert!(words(strictly(page)).contains('X'));
}

#[test]
fn single_letters_among_words_stay_apart() {
    for text in ["Exhibits A B C D E", "A B C D E admitted"] {
        let spaced = String::from_iter(text.split(' ').map(|it| format!("({it}) -333 ")));
        assert_eq!(words(strictly(format!("BT /F 12 Tf 72 700 Td [{spaced}] TJ ET"))), text);
    }
}

#[test]
fn a_faint_seal_behind_a_short_page_is_only_named() {
    let prose = line(72, 700, 8, &"Filed by the clerk. ".repeat(8));
    let page = strips("430 0 0 430 90 180", [195, 255].repeat(100)) + &prose;
    assert_eq!(strictly(page).unwrap().left_out, ["the pictures of page 1"]);
}

fn redrawn_form(own: &str, place: &str, drawn: &str) -> Result<Document, Fault> {
    let annotations = format!("<< /Subtype /Widget {own} /Rect [{place}] /AP << /N 16 0 R >> >>");
    let drawing = ("/Subtype /Form /BBox [0 0 200 20] /Resources 3 0 R", line(2, 6, 12, drawn));
    let page = Page { content: line(72, 700, 12, "Owed:"), annotations };
    read(pdf_with([page], "/AcroForm << /NeedAppearances true >>", &[drawing]), Leniency::default())
}

#[test]
fn a_forms_drawing_may_format_its_value_and_may_not_change_it() {
    let form = |value, format, drawn| {
        redrawn_form(&format!("/FT /Tx /V ({value}) {format}"), "180 694 380 714", drawn)
    };
    let script = "/AA << /F << /S /JavaScript >> >>";
    for (value, drawn) in [
        ("1234.5", "$1,234.50"),
        ("1234.567", "1,234.57"),
        ("-500", "($500.00)"),
        ("0.075", "7.5%"),
        ("3/5/24", "03/05/2024"),
        ("5551234567", "(555) 123-4567"),
        ("0", ""),
    ] {
        assert_eq!(words(form(value, script, drawn)), format!("Owed: {drawn}").trim());
    }
    assert_eq!(words(form(r"Milo\235", "", r"Milo\232")), "Owed: Miloš");
    for (value, drawn) in
        [("100.00", "10,000"), ("-500", "500"), ("1234.5", "$1,234.00"), ("1/12/24", "11/2/24"), ("7", "")]
    {
        for format in ["", script] {
            assert!(matches!(form(value, format, drawn), Err(Fault::Undrawn(_))), "{value} {format}");
        }
    }
}

#[test]
fn a_ticked_box_off_the_page_is_not_stored() {
    assert_eq!(words(redrawn_form("/FT /Btn /AS /Yes", "700 694 720 714", "")), "Owed:");
}

#[test]
#[should_panic(expected = "the word under the label is stored")]
fn an_ocr_word_under_a_label_that_fills_its_place_is_never_given() {
    let label = scan(|x| (207..271).contains(&x).then_some(if x % 5 < 2 { 0 } else { 255 }));
    let is_stored = strictly(label + &ocr()).is_ok_and(|it| it.text.contains("987"));
    assert!(!is_stored, "the word under the label is stored");
}

#[test]
fn a_bare_list_that_fills_its_page_keeps_its_numbers_if_a_few_rows_are_in_lower_case() {
    let text = |number| if number % 9 == 0 { "letter from the bank" } else { "Letter from the bank to Ann" };
    let row = |it: u32| line(50, 724 - 24 * it, 12, &it.to_string()) + &line(90, 724 - 24 * it, 12, text(it));
    let text = words(strictly(String::from_iter((1..=25).map(row))));
    assert!(text.contains("17"), "they are taken for line numbers");
}
