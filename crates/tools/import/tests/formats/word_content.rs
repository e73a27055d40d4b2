//! What a Word file shows is stored, named or refused, and its numbers stay as they are.

use tidemark_import::documents::{Document, Fault, Leniency, read};

use crate::word_files::{docx, paragraph, run};

fn document(runs: &str, others: &[(&str, &str)]) -> Result<Document, Fault> {
    read(docx(&format!("<w:p>{runs}</w:p>"), others), Leniency::default())
}

fn text(runs: &[String]) -> String {
    document(&runs.concat(), &[]).unwrap().text
}

fn field(properties: &str, code: &str, data: &str) -> String {
    let part = |inner: &str| format!("<w:r><w:rPr>{properties}</w:rPr>{inner}</w:r>");
    part(&format!(r#"<w:fldChar w:fldCharType="begin"><w:ffData>{data}</w:ffData></w:fldChar>"#))
        + &part(&format!("<w:instrText> {code} </w:instrText>"))
        + &part(r#"<w:fldChar w:fldCharType="end"/>"#)
}

#[test]
fn fields_with_no_result_are_stored_or_named() {
    let list = r#"<w:ddList><w:result w:val="1"/><w:listEntry w:val="GRANTED"/><w:listEntry w:val="DENIED"/></w:ddList>"#;
    for (runs, seen) in [
        (field("", "FORMDROPDOWN", list), "DENIED"),
        (field("<w:vanish/>", "FORMDROPDOWN", list), ""),
        (field("", "FORMCHECKBOX", r#"<w:checkBox><w:default w:val="0"/><w:checked/></w:checkBox>"#), "☒"),
        (
            field(
                "",
                "FORMCHECKBOX",
                r#"<w:checkBox><w:default w:val="1"/><w:checked w:val="0"/></w:checkBox>"#,
            ),
            "☐",
        ),
        (field("", r#"SYMBOL 167 \f "Times New Roman""#, ""), "§"),
        (field("", "AUTONUM", "").repeat(2), "1.2."),
        (r#"<w:fldSimple w:instr="SYMBOL 0xB6"/>"#.into(), "¶"),
        (field("", "TA secret", ""), ""),
    ] {
        assert_eq!(text(&[run("", "Is:"), runs]), format!("Is:{seen}"));
    }
    let named = document(&(run("", "See") + &field("", "LISTNUM", "")), &[]).unwrap().left_out;
    assert_eq!(named, ["what a field draws in paragraph 1"]);
}

#[test]
fn raised_digits_and_formulas_join_no_numbers() {
    let [raised, lowered] = ["super", "sub"].map(|it| format!(r#"<w:vertAlign w:val="{it}script"/>"#));
    assert_eq!(text(&[run("", "§ 1983"), run(&raised, "2")]), "§ 1983²");
    assert_eq!(text(&[run("", "$5,000"), run(r#"<w:position w:val="8"/>"#, "3")]), "$5,000³");
    assert_eq!(text(&[run("", "33"), run(&raised, "1"), run("", "/"), run(&lowered, "3")]), "33 1/3");
    assert_eq!(text(&[run("", "5"), run(&raised, "th"), run("", " H"), run(&lowered, "2")]), "5th H2");
    let third = format!("<oMath><f><num>{}</num><den>{}</den></f></oMath>", run("", "1"), run("", "3"));
    assert_eq!(text(&[run("", "33"), third, run("", "7")]), "33 1/3 7");
}

#[test]
fn labels_are_spelled_out_and_may_stand_alone() {
    let label = |format: &str, start: u32, mark: &str| {
        let numbering = format!(
            r#"<w:abstractNum w:abstractNumId="0"><w:lvl w:ilvl="0"><w:start w:val="{start}"/><w:numFmt w:val="{format}"/>
            <w:lvlText w:val="Count %1"/></w:lvl></w:abstractNum><w:num w:numId="1"><w:abstractNumId w:val="0"/></w:num>"#
        );
        let heading =
            paragraph(&format!(r#"<w:numPr><w:numId w:val="1"/></w:numPr><w:rPr>{mark}</w:rPr>"#), "");
        read(docx(&heading, &[("numbering", &numbering)]), Leniency::default()).map(|it| it.text)
    };
    for (format, start, seen) in [
        ("upperRoman", 4, "IV"),
        ("cardinalText", 121, "One hundred twenty-one"),
        ("ordinalText", 1, "First"),
        ("ordinalText", 12, "Twelfth"),
        ("ordinalText", 19, "Nineteenth"),
        ("ordinalText", 40, "Fortieth"),
        ("ordinal", 12, "12th"),
        ("ordinal", 22, "22nd"),
    ] {
        assert_eq!(label(format, start, ""), Ok(format!("Count {seen}")));
    }
    assert_eq!(label("decimal", 1, "<w:vanish/>"), Err(Fault::Empty));
}

#[test]
fn notes_are_counted_as_word_counts_them() {
    let call =
        |own: &str, id: u32| format!(r#"<w:r><w:rPr>{own}</w:rPr><w:footnoteReference w:id="{id}"/></w:r>"#);
    let starred = r#"<w:r><w:footnoteReference w:customMarkFollows="1" w:id="1"/><w:t>*</w:t></w:r>"#;
    let notes = String::from_iter(
        (1..)
            .zip(["* One", "Two", "Three", "Four"])
            .map(|(id, it)| format!(r#"<w:footnote w:id="{id}">{}</w:footnote>"#, paragraph("", it))),
    );
    let section = |own: &str| format!("<w:sectPr><w:footnotePr>{own}</w:footnotePr></w:sectPr>");
    let body = format!(
        "<w:p><w:pPr>{}</w:pPr>{}{starred}{}{}</w:p><w:p>{}</w:p>{}",
        section(r#"<w:numStart w:val="7"/>"#),
        run("", "Judges"),
        call("", 2),
        call(r#"<w:color w:val="FFFFFF"/>"#, 3),
        call("", 4),
        section(r#"<w:numRestart w:val="eachSect"/>"#),
    );
    let text = read(docx(&body, &[("footnotes", &notes)]), Leniency::default()).unwrap().text;
    assert_eq!(text.replace("\n\n", "|"), "Judges*[7]|[1]|* One|[7] Two|Three|[1] Four");
}

#[test]
fn a_large_picture_is_named_and_a_scanned_page_refuses_its_file() {
    let with_inches = |side: u32| {
        let picture = format!(
            r#"<w:r><inline><extent cx="{0}" cy="{0}"/><pic><blip/></pic></inline></w:r>"#,
            side * 914_400
        );
        document(&(run("", "Exhibit A") + &picture), &[]).map(|it| it.left_out.concat())
    };
    assert_eq!([1, 4].map(with_inches), [Ok(String::new()), Ok("the pictures of paragraph 1".into())]);
    assert!(matches!(with_inches(7), Err(Fault::Scanned(_))));
}

#[test]
fn black_on_navy_and_tiny_type_are_never_given() {
    assert!(matches!(
        document(&run(r#"<w:highlight w:val="darkBlue"/>"#, "Zebulon"), &[]),
        Err(Fault::Covered(_))
    ));
    assert_eq!(text(&[run("", "Public."), run(r#"<w:sz w:val="5"/>"#, "Zebulon")]), "Public.");
}

#[test]
fn tables_that_are_nested_too_deep_are_refused() {
    let nested = |depth| {
        let body = "<w:tbl><w:tr><w:tc>".repeat(depth)
            + &paragraph("", "x")
            + &"</w:tc></w:tr></w:tbl>".repeat(depth);
        read(docx(&body, &[]), Leniency::default()).map(|it| it.text)
    };
    assert_eq!(nested(40), Ok("x".into()));
    assert!(nested(5000).unwrap_err().to_string().contains("nested"));
}

#[test]
fn digits_of_a_paragraph_that_is_shifted_as_a_whole_stay_on_their_line() {
    for shift in [6, -6] {
        let own = format!(r#"<w:position w:val="{shift}"/>"#);
        assert_eq!(text(&[run(&own, "A total of 1"), run(&own, "20")]), "A total of 120");
    }
    assert_eq!(text(&[run("", "5"), run(r#"<w:position w:val="8"/>"#, "12")]), "5¹²");
    assert_eq!(text(&[run("", "33"), run(r#"<w:vertAlign w:val="superscript"/>"#, "1/3")]), "33 1/3");
}

#[test]
fn a_formulas_sums_stay_together() {
    let formula =
        format!("<oMath><f><num>{}</num><den>{}</den></f></oMath>", run("", "100+20"), run("", "-4"));
    assert_eq!(text(&[formula]), "(100+20)/-4");
}

#[test]
fn a_buttons_hidden_words_are_never_given() {
    let button = field("", "MACROBUTTON NoMacro Zebulon", "");
    assert_eq!(text(std::slice::from_ref(&button)), "Zebulon");
    let hidden = button.replace("</w:rPr><w:instrText>", "<w:vanish/></w:rPr><w:instrText>");
    assert_eq!(text(&[run("", "Public."), hidden]), "Public.");
}

#[test]
fn automatic_numbers_on_several_levels_are_named_and_not_guessed() {
    let heading = |level| {
        let number = field("", "AUTONUMLGL", "");
        format!(r#"<w:p><w:pPr><w:pStyle w:val="Heading{level}"/></w:pPr>{number}{}</w:p>"#, run("", "A"))
    };
    let document = read(docx(&[1, 1, 2].map(heading).concat(), &[]), Leniency::default()).unwrap();
    assert_eq!(document.text, "1.A\n\n2.A\n\nA");
    assert_eq!(document.left_out, ["what a field draws in paragraph 3"]);
}

#[test]
fn a_bare_section_break_takes_no_number_of_its_list() {
    let numbering = r#"<w:abstractNum w:abstractNumId="0"><w:lvl w:ilvl="0"><w:start w:val="1"/><w:lvlText w:val="%1."/>
        </w:lvl></w:abstractNum><w:num w:numId="1"><w:abstractNumId w:val="0"/></w:num>"#;
    let listed = r#"<w:numPr><w:numId w:val="1"/></w:numPr>"#;
    let body = paragraph(listed, "One")
        + &format!("<w:p><w:pPr>{listed}<w:sectPr/></w:pPr></w:p>")
        + &paragraph(listed, "Two");
    let document = read(docx(&body, &[("numbering", numbering)]), Leniency::default()).unwrap();
    assert_eq!(document.text, "1. One\n\n2. Two");
}

#[test]
#[should_panic(expected = "it is only named")]
fn list_numbers_and_equations_in_fields_are_worked_out() {
    let is_read = |code| document(&(run("", "See") + &field("", code, "")), &[]).unwrap().left_out.is_empty();
    assert!(["LISTNUM", "AUTONUMOUT", r"EQ \f(1,3)"].into_iter().all(is_read), "it is only named");
}

fn with_notes(kind: &str, section: &str, between: &str) -> String {
    let call = |id| format!(r#"<w:r><w:{kind}Reference w:id="{id}"/></w:r>"#);
    let body =
        format!("<w:p>{}{}{between}{}</w:p><w:sectPr>{section}</w:sectPr>", run("", "See"), call(1), call(2));
    read(docx(&body, &[]), Leniency::default()).unwrap().text
}

#[test]
#[should_panic(expected = "they are counted straight through")]
fn notes_start_anew_on_each_page() {
    let section = r#"<w:footnotePr><w:numRestart w:val="eachPage"/></w:footnotePr>"#;
    let text = with_notes("footnote", section, r#"<w:r><w:br w:type="page"/></w:r>"#);
    assert_eq!(text, "See[1]\n[1]", "they are counted straight through");
}

#[test]
#[should_panic(expected = "they get digits")]
fn endnotes_keep_their_numerals_in_a_file_with_no_footnotes() {
    assert_eq!(with_notes("endnote", "", ""), "See[i][ii]", "they get digits");
}
