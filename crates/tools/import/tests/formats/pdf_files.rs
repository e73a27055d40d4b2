//! PDF files give the text that their pages show.

use tidemark_core::limits::PAGED_TEXT_START;
use tidemark_import::documents::{Fault, Leniency, read};

use crate::typeset::{Page, line, pdf};

const GAPS: Leniency = Leniency { allow_gaps: true, accept_changes: false, as_draft: false };
/// Over the word that [`secret`] draws.
const BAR: &str = "198 696 70 14";

fn public() -> String {
    line(72, 700, 12, "The informant is")
}

fn secret() -> String {
    line(200, 700, 12, "Zebulon")
}

fn text_of(page: impl Into<Page>, leniency: Leniency) -> Result<String, String> {
    let document = read(pdf([page.into()]), leniency).map_err(|fault| fault.to_string())?;
    Ok(document.text.strip_prefix(PAGED_TEXT_START).unwrap().trim_end().into())
}

fn text(page: impl Into<Page>) -> String {
    text_of(page, Leniency::default()).unwrap()
}

/// Fills the page, in strips of 2 points that are black and white in turn, or all white.
fn scan(has_ink: bool) -> String {
    let pixels = if has_ink { "00ff" } else { "ffff" }.repeat(153);
    format!("q 612 0 0 792 0 0 cm BI /W 306 /H 1 /BPC 8 /CS /G /F /AHx ID {pixels}> EI Q\n")
}

/// Lines at each step of the height of [`BAR`].
fn hatching(step: f32, line: impl Fn(f32) -> String) -> String {
    (0..(14.0 / step) as u8).map(|it| line(696.0 + step * f32::from(it))).collect()
}

#[test]
fn text_that_is_typed_over_refuses_its_file_and_is_never_given() {
    let (secret, over) = (secret(), |text| line(200, 700, 12, text));
    let underscores = hatching(0.5, |y| format!("BT /F 12 Tf 198 {y} Td (________) Tj ET "));
    for content in [
        format!("{secret} {}", over("XXXXX")),
        format!("{} {secret}", over("xxxxxxx")),
        format!("{secret} {}", over("#######")),
        format!("{secret} {}", over("a minor")),
        format!("{secret} 1 0 0 rg {}", over("SEALED")),
        format!("{secret} {underscores}"),
        format!("{} {}", over("1 2 3 4"), over("x x x x")),
        "BT /F 12 Tf -5 Tc 200 700 Td (Zebulon) Tj ET".into(),
        "BT /F 12 Tf 200 700 Td [(Z) 611 (X) 111 (e) 444 (x) -56 (b) 500 (x) (u) 500 (x) (lon)] TJ ET".into(),
    ] {
        let file = pdf([public().into(), format!("{} {content}", public()).into()]);
        let refusal = read(file.clone(), Leniency::default()).expect_err(&content).to_string();
        assert!(refusal.starts_with("page 2: text is typed over"), "{refusal}");
        let rest = read(file, GAPS).unwrap();
        assert_eq!(
            rest.text
                .replace("The informant is", "")
                .replace("SEALED", "")
                .matches(char::is_alphanumeric)
                .count(),
            0,
            "{rest:?}"
        );
    }
}

#[test]
fn letters_that_meet_and_stay_readable_refuse_nothing() {
    for other in [
        line(200, 700, 12, "________"),
        line(200, 700, 12, "-----------"),
        format!("0.85 g {} 0 g", line(190, 690, 60, "DRAFT")),
        line(206, 700, 12, "/"),
        line(200, 709, 12, "gypsy jury"),
    ] {
        assert!(text(format!("{other} {}", secret())).contains("Zebulon"), "{other}");
    }
    let watermark = format!("0.85 g {} 0 g ", line(72, 690, 60, "DRAFT"));
    let prose = String::from_iter((0..4).map(|it| line(72, 690 + 12 * it, 12, &"Zebulon ".repeat(6))));
    assert_eq!(text(watermark + &prose).matches("Zebulon").count(), 24);
    for style in ["2 Tr 0.4 w", "1 Tr 0 w", "50 Tz", "-0.6 Tc"] {
        assert_eq!(text(format!("{style} {}", secret())), "Zebulon", "{style}");
    }
}

#[test]
fn a_word_under_sparse_marks_is_never_given() {
    let is_stored = |marks: &str| {
        let page = [public(), line(200, 700, 12, "Anna"), line(200, 700, 12, marks)].concat();
        text_of(page, GAPS).unwrap().contains("Anna")
    };
    assert_eq!(["", "XXX", "*******", "////////////"].map(is_stored), [true, false, false, false]);
    assert_eq!(["***", "///"].map(is_stored), [false; 2], "a word under sparse marks is stored");
}

#[test]
#[should_panic(expected = "a stamp fails its file")]
fn a_page_with_a_stamp_across_its_text_is_taken() {
    let prose = String::from_iter((0..8).map(|it| line(72, 500 + 14 * it, 12, &"So ordered. ".repeat(7))));
    let stamped_at = |y| format!("{prose} 1 0 0 rg {}", line(150, y, 36, "FILED"));
    assert_eq!(text(stamped_at(650)).matches("ordered").count(), 56);
    let refusal = text_of(stamped_at(530), Leniency::default()).err();
    assert!(refusal.as_ref().is_none_or(|it| it.contains("text is typed over")), "{refusal:?}");
    assert!(refusal.is_none(), "a stamp fails its file");
}

#[test]
#[should_panic(expected = "a map fails like a scan")]
fn a_page_that_is_mostly_a_picture_is_taken() {
    let map =
        "q 400 0 0 500 100 150 cm BI /W 2 /H 2 /BPC 8 /CS /RGB /F /AHx ID 2060c040a040e0d0902060c0> EI Q";
    let page = format!("{} {map}", line(100, 670, 12, "Appendix A. The disputed boundary"));
    assert!(text_of(page.clone(), GAPS).unwrap().contains("boundary"));
    assert!(text_of(page, Leniency::default()).is_ok(), "a map fails like a scan");
}

#[test]
fn covered_text_refuses_its_file_names_its_page_and_is_never_given() {
    let (public, secret) = (public(), secret());
    let picture = "q 70 0 0 14 198 696 cm BI /W 1 /H 1 /BPC 8 /CS /G /F /AHx ID 00> EI Q";
    let drawn = [
        format!("{secret} {BAR} re f"),
        format!("{BAR} re f {secret}"),
        format!("0 0 0 1 k {BAR} re f 0 g {secret}"),
        format!("q {BAR} re W n /Black sh Q {secret}"),
        format!(
            "{secret} 1.5 w {}",
            String::from_iter((696..710).map(|y| format!("198 {y} m 268 {y} l S ")))
        ),
        format!("{secret} 0 w {}", hatching(0.3, |y| format!("198 {y} m 268 {y} l S "))),
        format!("{secret} 0.1 w {}", hatching(0.7, |y| format!("198 {} m 268 {} l S ", y - 2.0, y + 2.0))),
        format!("{secret} {}", hatching(0.6, |y| format!("198 {y} 70 0.05 re f "))),
        format!("{secret} BT /F 24 Tf 3500 Tz 113 695 Td (l) Tj ET"),
        format!("BT /F 1 Tf 300 0 0 300 180 633 Tm (-) Tj ET {secret}"),
        format!("{secret} 1 g BT /F 1 Tf 300 0 0 300 180 633 Tm (-) Tj ET"),
        format!("{secret} 1 Tr 16 w {}", line(200, 702, 12, "..............")),
        format!("2 Tr 9 w {secret}"),
        format!("{secret} BT /Signs 20 Tf -2 Tc 197 697 Td (nnnnn) Tj ET"),
        format!("{secret} 1 g {BAR} re f"),
        format!("{secret} 1 0 0 rg {BAR} re f"),
        format!("{secret} 0 0 0 1 k 198 696 m 268 696 l 268 710 l 198 710 l f"),
        format!("{secret} q 0 1 -1 0 268 696 cm 0 0 14 70 re f Q"),
        format!("{secret} 14 w 198 703 m 268 703 l S"),
        format!("{secret} /Marker gs {BAR} re f"),
        format!("{secret} {picture}"),
        format!("{picture} {secret}"),
        format!("{secret} {BAR} re f 1 g {}", line(200, 700, 8, "SEALED")),
        format!(
            "{secret} {}",
            (0..7).map(|it| format!("198 {} 70 2 re f ", 696 + 2 * it)).collect::<String>()
        ),
        format!("3 Tr {secret} {BAR} re f"),
        format!(
            "{} 3 Tr {secret} {}",
            scan(true),
            picture.replace("/W 1", "/W 4").replace("00>", "00ff00ff>")
        ),
        format!("{} 3 Tr {secret} 1 g {BAR} re f", scan(true)),
        format!("{} 3 Tr {secret} {picture}", scan(true)),
        format!("{} 3 Tr {secret} {BAR} re f", scan(true)),
    ];
    let annotated = [
        "/Subtype /Square /Rect [198 696 268 710] /C [0] /BS << /W 7 >>",
        "/Subtype /Redact /Rect [198 696 268 710]",
        "/Subtype /Ink /Rect [0 0 1 1] /InkList [[198 701 268 701 198 703 268 703 198 705 268 705]] /C [0]",
        "/Subtype /Square /Rect [198 696 268 710] /IC [0 0 0]",
        "/Subtype /Highlight /Rect [0 0 1 1] /QuadPoints [198 710 268 710 198 696 268 696] /C [0]",
        "/Subtype /Ink /Rect [0 0 1 1] /InkList [[198 703 268 703]] /BS << /W 14 >> /C [0 0 0]",
    ];
    let annotated = annotated.map(|it| Page { content: secret.clone(), annotations: format!("<< {it} >>") });
    for page in drawn.map(Page::from).into_iter().chain(annotated) {
        let page = Page { content: format!("{public} {}", page.content), ..page };
        let file = pdf([public.clone().into(), page.clone()]);
        let refusal = read(file.clone(), Leniency::default()).expect_err(&page.content).to_string();
        assert!(refusal.starts_with("page 2: text lies under a box"), "{refusal}");
        let rest = read(file, GAPS).unwrap();
        assert!(rest.has_gaps && rest.text.contains("informant") && !rest.text.contains("Zeb"), "{rest:?}");
    }
}

#[test]
fn a_page_that_another_is_pasted_over_counts_as_covered() {
    // It has writing only where the secret is.
    let pixels = "ff".repeat(100) + &"00ff".repeat(15) + &"ff".repeat(176);
    let slip = format!("q 612 0 0 792 0 0 cm BI /W 306 /H 1 /BPC 8 /CS /G /F /AHx ID {pixels}> EI Q");
    assert!(text_of(public() + &secret() + &slip, Leniency::default()).unwrap_err().contains("under a box"));
}

#[test]
fn marks_that_leave_text_readable_refuse_nothing() {
    let secret = secret();
    for content in [
        format!("1 1 0 rg {BAR} re f 0 g {secret}"),
        format!("{secret} /Marker gs 1 1 0 rg {BAR} re f"),
        format!("{secret} /Half gs {BAR} re f"),
        format!("{BAR} re f 1 g {secret}"),
        format!("{secret} {BAR} re S"),
        format!(
            "{secret} {}",
            String::from_iter((0..8).map(|it| format!("{0} 690 m {0} 720 l S ", 201 + 5 * it)))
        ),
        format!("{secret} 198 703 70 1 re f"),
        format!("{secret} {BAR} re 190 690 90 30 re f*"),
        format!("{secret} 0 0 10 10 re W n {BAR} re f"),
        format!("{secret} 1 g {BAR} re f 0 g {secret}"),
        format!("{secret} q 1 0 0 1 0.3 0 cm {secret} Q"),
        format!("{secret} {} 398 696 70 14 re f", line(400, 700, 12, "REDACTED")),
        format!("{} 3 Tr {secret}", scan(true)),
        format!("{secret} {}", scan(true)),
    ] {
        assert_eq!(text(content.clone()), "Zebulon", "{content}");
    }
}

#[test]
fn text_that_nobody_sees_is_left_out_with_a_warning() {
    let secret = secret();
    for unseen in [
        format!("1 g {secret}"),
        format!("3 Tr {secret}"),
        format!("0 0 10 10 re W n {secret}"),
        line(700, 700, 12, "Zebulon"),
        line(200, 700, 1, "Zebulon"),
        format!("2 Tz {secret}"),
        line(200, 770, 12, "Zebulon") + &line(200, 770, 12, "Docket 12"),
        format!("{secret} 1 g {secret}"),
        format!("3 Tr {secret} q 70 0 0 14 198 696 cm BI /W 1 /H 1 /BPC 8 /CS /G /F /AHx ID ff> EI Q"),
    ] {
        let document = read(pdf([format!("{} {unseen}", public()).into()]), Leniency::default()).unwrap();
        assert_eq!(document.text, format!("{PAGED_TEXT_START}The informant is\n"), "{unseen}");
        assert_eq!(document.left_out, ["the invisible text of page 1"]);
    }
}

#[test]
fn a_scanned_page_is_named_even_with_a_courts_stamp_and_a_blank_one_is_not() {
    let stamp = line(72, 770, 12, "Case 1:20-cv-00417 Document 12 Filed 01/02/20 Page 3 of 20");
    let file = pdf([public(), scan(false), scan(true) + &stamp, String::new()].map(Page::from));
    let refusal = read(file.clone(), Leniency::default()).unwrap_err().to_string();
    assert!(refusal.starts_with("page 3: scanned") && refusal.contains("OCR"), "{refusal}");
    assert_eq!(read(file, GAPS).unwrap().text.matches('\x0c').count(), 4);
    assert!(text_of(scan(true), GAPS).unwrap_err().contains("no text"));
}

#[test]
fn a_damaged_file_is_refused() {
    let file = pdf([public().into(), public().into()]);
    let changed = |from, to| String::from_utf8(file.clone()).unwrap().replacen(from, to, 1).into_bytes();
    for bytes in [
        file[..file.len() - 40].to_vec(),
        changed("/Count 2", "/Count 3"),
        changed("/Contents 16", "/Contents 99"),
    ] {
        assert!(matches!(read(bytes, GAPS), Err(Fault::Damaged(_))));
    }
    assert_eq!(read(b"<html>".into(), GAPS).unwrap_err(), Fault::Unknown);
}

#[test]
fn ruled_paper_loses_its_numbers_and_footnotes_follow_a_rule() {
    let ruling =
        String::from_iter((1..=28).map(|number| line(50, 744 - 24 * number, 12, &number.to_string())));
    let content = [
        line(300, 40, 12, "2"),
        line(100, 720, 12, "The officer had no warrant."),
        line(232, 724, 8, "3"),
        line(240, 720, 12, "He paid"),
        line(100, 696, 12, "12 dollars, and he claims quali-"),
        "100 140 144 0.5 re f ".into(),
        line(100, 128, 7, "3"),
        line(104, 124, 10, "See the record."),
        ruling,
        line(72, 770, 12, "Case 1:20-cv-00417"),
    ];
    let expected = "Case 1:20-cv-00417\n\nThe officer had no warrant.³ He paid\n12 dollars, and he claims quali-\n\n——————\n3 See the record.\n\n2";
    assert_eq!(text(content.concat()), expected);
}

#[test]
fn numbered_lines_of_prose_lose_their_numbers_and_a_tables_rows_keep_theirs() {
    let page = |words: &str| {
        let row = |number: u32| {
            line(50, 700 - 14 * number - number / 5 * 9, 12, &number.to_string())
                + &line(90, 700 - 14 * number - number / 5 * 9, 12, words)
        };
        text(String::from_iter((1..=12).map(row)))
    };
    assert!(!page("and so it runs on").contains(char::is_numeric));
    assert!(page("Letter from counsel").ends_with("12 Letter from counsel"));
}

#[test]
fn columns_of_prose_are_read_in_turn_and_a_table_across() {
    let row = |texts: [&str; 2], place: u32| {
        line(72, 700 - 14 * place, 12, texts[0]) + &line(320, 700 - 14 * place, 12, texts[1])
    };
    let prose = ["this is the first column of prose", "and this is the second column"];
    let header = line(72, 750, 12, "Harlow v. Venn") + &line(500, 750, 12, "17");
    let expected = format!(
        "Harlow v. Venn   17\n\n{}{}",
        format!("{}\n", prose[0]).repeat(6),
        format!("{}\n", prose[1]).repeat(6)
    );
    assert_eq!(text(header + &String::from_iter((0..6).map(|place| row(prose, place)))), expected.trim_end());
    let double_spaced = String::from_iter((0..6).map(|place| row(prose, 2 * place)));
    assert!(expected.trim_end().ends_with(&text(double_spaced)));
    let table = String::from_iter((0..6).map(|place| row(["the fee for filing a motion", "$350"], place)));
    assert_eq!(text(table), "the fee for filing a motion   $350\n".repeat(6).trim_end());
}

#[test]
fn a_captions_cells_and_a_slanting_line_stay_whole() {
    let cells = [
        (72, 700, "JOHN HARLOW and"),
        (72, 686, "JANE HARLOW,"),
        (320, 700, "MOTION TO"),
        (320, 686, "DISMISS"),
    ];
    assert_eq!(
        text(cells.map(|(x, y, it)| line(x, y, 12, it)).concat()),
        "JOHN HARLOW and
JANE HARLOW,
MOTION TO
DISMISS"
    );
    let words = |word| format!("{word} ").repeat(18);
    let slanting = format!(
        "1 0.04 -0.04 1 0 0 cm {}{}",
        line(72, 700, 12, &words("upper")),
        line(72, 686, 12, &words("lower"))
    );
    assert_eq!(text(slanting), format!("{}\n{}", words("upper").trim(), words("lower").trim()));
}

#[test]
fn gaps_part_words_and_spaced_letters_do_not() {
    assert_eq!(
        text("BT /F 12 Tf 72 700 Td [(W) 80 (e) -250 (af) 20 (firm.)] TJ ET".to_owned()),
        "We affirm."
    );
    assert_eq!(text("BT /F 12 Tf 3 Tc 72 700 Td (FINAL ORDER) Tj ET".to_owned()), "FINAL ORDER");
    assert_eq!(
        text("BT /F 12 Tf 0 1 -1 0 300 100 Tm (on its side) Tj 0 -14 Td (and next) Tj ET".to_owned()),
        "on its side\nand next"
    );
}

/// The lines of a draft that are marked as a block's. Each page has lines with their left edges, 14 points apart.
fn in_blocks(pages: &[&[(u32, &str)]]) -> Vec<String> {
    let page = |lines: &&[(u32, &str)]| {
        Page::from(String::from_iter((0..).zip(*lines).map(|(n, it)| line(it.0, 700 - 14 * n, 12, it.1))))
    };
    let text = read(pdf(pages.iter().map(page)), Leniency { as_draft: true, ..GAPS }).unwrap().text;
    text.split(['\n', '\x0c']).filter_map(|it| Some(it.strip_prefix("> ")?.to_owned())).collect()
}

const LEAD: [(u32, &str); 2] = [
    (108, "The Court laid down the rule, which every officer in the land has since had to"),
    (72, "learn by heart, and which no later case has ever called into any doubt at all."),
];
const BLOCK: [(u32, &str); 2] =
    [(144, "An officer may enter any home at will, and"), (144, "may stay as long as he likes.")];

#[test]
fn a_drafts_block_may_have_one_line_or_no_space_above_it() {
    let cite = (72, "Venn v. Harlow, 712 U.S. 340.");
    let short = (144, "An officer may enter any home.");
    assert_eq!(in_blocks(&[&[LEAD[0], LEAD[1], short, cite]]), [short.1]);
    assert_eq!(in_blocks(&[&[LEAD[0], LEAD[1], (108, short.1), cite]]), [short.1]);
    assert_eq!(in_blocks(&[&[LEAD[0], LEAD[1], (108, short.1), (72, "Dated: June 1, 2020")]]), [""; 0]);
    let full = (108, "An officer may enter any home at will, and may then stay as long as he likes.");
    assert_eq!(in_blocks(&[&[LEAD[0], LEAD[1], full, cite]]), [""; 0]);
    let run_in = (72, "learn by heart, and it went on to hold that");
    assert_eq!(in_blocks(&[&[LEAD[0], run_in, BLOCK[0], BLOCK[1], cite]]), BLOCK.map(|it| it.1));
    assert_eq!(
        in_blocks(&[&[LEAD[0], LEAD[1], (72, "1. It is the law here that"), BLOCK[0], BLOCK[1]]]),
        [""; 0]
    );
}

#[test]
fn a_drafts_block_may_fill_a_page() {
    assert_eq!(in_blocks(&[&LEAD, &BLOCK]), BLOCK.map(|it| it.1));
    assert_eq!(in_blocks(&[&LEAD, &LEAD.map(|(left, text)| (left + 36, text))]), [""; 0]);
}
