//! Word files give the text that their pages would show.

use std::io::{Cursor, Write};

use tidemark_import::documents::{Document, Fault, Leniency, read};
use zip::{CompressionMethod, ZipWriter, write::SimpleFileOptions};

const NAMESPACE: &str = r#"xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main""#;

/// Each other part comes with its kind, which is also the id of its link.
pub fn docx(body: &str, others: &[(&str, &str)]) -> Vec<u8> {
    let link = |kind: &str| format!(r#"<Relationship Id="{kind}" Type="x/{kind}" Target="{kind}.xml"/>"#);
    let links =
        format!("<Relationships>{}</Relationships>", String::from_iter(others.iter().map(|it| link(it.0))));
    let whole = |(kind, xml): (&str, &str)| {
        (format!("word/{kind}.xml"), format!("<w:{kind} {NAMESPACE}>{xml}</w:{kind}>"))
    };
    let body = format!("<w:body>{body}</w:body>");
    let mut file = ZipWriter::new(Cursor::new(Vec::new()));
    let parts = others.iter().copied().chain([("document", &*body)]).map(whole);
    for (name, xml) in parts.chain([("word/_rels/document.xml.rels".into(), links)]) {
        file.start_file(name, SimpleFileOptions::default().compression_method(CompressionMethod::Stored))
            .unwrap();
        file.write_all(xml.as_bytes()).unwrap();
    }
    file.finish().unwrap().into_inner()
}

pub fn run(properties: &str, text: &str) -> String {
    format!("<w:r><w:rPr>{properties}</w:rPr><w:t>{text}</w:t></w:r>")
}

pub fn paragraph(properties: &str, text: &str) -> String {
    format!("<w:p><w:pPr>{properties}</w:pPr>{}</w:p>", run("", text))
}

fn after_public(xml: &str, others: &[(&str, &str)]) -> Result<Document, Fault> {
    read(docx(&format!("{}<w:p>{xml}</w:p>", paragraph("", "Public.")), others), Leniency::default())
}

#[test]
fn paragraphs_tables_fields_notes_and_shown_headers_are_read() {
    let mark = |kind| format!(r#"<w:r><w:fldChar w:fldCharType="{kind}"/></w:r>"#);
    let field = [
        mark("begin"),
        "<w:r><w:instrText>TA secret</w:instrText></w:r>".into(),
        mark("separate"),
        run("", "Venn"),
        mark("end"),
    ];
    let cell = |text| format!("<w:tc>{}</w:tc>", paragraph("", text));
    let body = [
        format!("<w:p>{}{}", run("", "Har"), run("<w:i/>", "low &amp; ")),
        field.concat(),
        r#"<w:r><w:footnoteReference w:id="7"/><w:tab/><w:t>well</w:t><w:noBreakHyphen/><w:t>kno</w:t><w:softHyphen/><w:t>wn</w:t></w:r></w:p>"#.into(),
        format!("<w:tbl><w:tr>{}{}</w:tr></w:tbl>", cell("Fee"), cell("$350")),
        r#"<w:sectPr><w:headerReference w:type="default" w:id="header"/><w:footerReference w:type="first" w:id="footer"/></w:sectPr>"#.into(),
    ];
    let note = |id, text| {
        format!(
            r#"<w:footnote w:id="{id}"><w:p><w:r><w:footnoteRef/></w:r>{}</w:p></w:footnote>"#,
            run("", text)
        )
    };
    let (notes, margins) =
        (note(6, "Uncalled.") + &note(7, " See it."), ["No. 24-1138", "Unused"].map(|it| paragraph("", it)));
    let others = [("footnotes", &*notes), ("header", &*margins[0]), ("footer", &*margins[1])];
    let document = read(docx(&body.concat(), &others), Leniency::default()).unwrap();
    assert_eq!(document.text, "Harlow & Venn[1]\twell-known\n\nFee\t$350\n\nNo. 24-1138\n\n[1] See it.");
}

#[test]
fn numbered_paragraphs_keep_their_numbers() {
    let level = |level, format, text| {
        format!(
            r#"<w:lvl w:ilvl="{level}"><w:start w:val="1"/><w:numFmt w:val="{format}"/><w:lvlText w:val="{text}"/></w:lvl>"#
        )
    };
    let list = |id, inner| format!(r#"<w:num w:numId="{id}"><w:abstractNumId w:val="0"/>{inner}</w:num>"#);
    let numbering = [
        format!(
            r#"<w:abstractNum w:abstractNumId="0">{}{}</w:abstractNum>"#,
            level(0, "upperRoman", "%1."),
            level(1, "lowerLetter", "%1(%2)")
        ),
        list(1, ""),
        list(2, r#"<w:lvlOverride w:ilvl="0"><w:startOverride w:val="9"/></w:lvlOverride>"#),
    ];
    let item = |(list, level)| {
        paragraph(&format!(r#"<w:numPr><w:ilvl w:val="{level}"/><w:numId w:val="{list}"/></w:numPr>"#), "x")
    };
    let body = [(1, 0), (1, 1), (1, 1), (1, 0), (1, 1), (0, 0), (2, 0), (2, 0)].map(item).concat();
    let text = read(docx(&body, &[("numbering", &numbering.concat())]), Leniency::default()).unwrap().text;
    assert_eq!(text.replace("\n\n", "|"), "I. x|I(a) x|I(b) x|II. x|II(a) x|x|IX. x|X. x");
}

#[test]
fn tracked_changes_refuse_a_filing_and_are_accepted_in_a_draft() {
    let changed = format!(
        "<w:p>{}<w:del>{}</w:del><w:ins>{}</w:ins></w:p>",
        run("", "It is "),
        run("", "denied"),
        run("", "granted")
    );
    assert_eq!(read(docx(&changed, &[]), Leniency::default()).unwrap_err(), Fault::TrackedChanges);
    assert_eq!(
        read(docx(&changed, &[]), Leniency { accept_changes: true, allow_gaps: false, as_draft: false })
            .unwrap()
            .text,
        "It is granted"
    );
    let notes = format!(r#"<w:footnote w:id="1">{changed}</w:footnote>"#);
    let in_note = after_public(r#"<w:r><w:footnoteReference w:id="1"/></w:r>"#, &[("footnotes", &notes)]);
    assert_eq!(in_note.unwrap_err(), Fault::TrackedChanges);
}

#[test]
fn hidden_runs_and_comments_are_left_out_and_blacked_out_runs_refuse_the_file() {
    let styles = r#"<w:style w:styleId="Base"><w:rPr><w:vanish/></w:rPr></w:style>
        <w:style w:styleId="Quiet"><w:basedOn w:val="Base"/></w:style>
        <w:style w:styleId="Black"><w:rPr><w:highlight w:val="black"/></w:rPr></w:style>"#;
    let with = |properties| after_public(&run(properties, "Zebulon"), &[("styles", styles)]);
    for hidden in [
        "<w:vanish/>",
        r#"<w:rStyle w:val="Quiet"/>"#,
        r#"<w:color w:val="FFFFFF"/>"#,
        r#"<w:sz w:val="2"/>"#,
    ] {
        let Document { text, left_out, .. } = with(hidden).unwrap();
        assert_eq!((&*text, &*left_out[0]), ("Public.", "the hidden text of paragraph 2"), "{hidden}");
    }
    for covered in [
        r#"<w:rStyle w:val="Black"/>"#,
        r#"<w:shd w:val="clear" w:fill="000000"/>"#,
        r#"<w:shd w:val="solid" w:color="auto"/>"#,
        r#"<w:color w:val="FF0000"/><w:highlight w:val="red"/>"#,
    ] {
        assert!(
            with(covered).unwrap_err().to_string().starts_with("paragraph 2: text lies under"),
            "{covered}"
        );
    }
    for shown in [
        r#"<w:rStyle w:val="Quiet"/><w:vanish w:val="0"/>"#,
        r#"<w:highlight w:val="yellow"/>"#,
        r#"<w:color w:val="FFFFFF"/><w:highlight w:val="black"/>"#,
    ] {
        assert_eq!(with(shown).unwrap().text, "Public.\n\nZebulon", "{shown}");
    }
    let comments = format!(r#"<w:comment w:id="0">{}</w:comment>"#, paragraph("", "Zebulon"));
    let commented =
        after_public(r#"<w:r><w:commentReference w:id="0"/></w:r>"#, &[("comments", &comments)]).unwrap();
    assert_eq!((&*commented.text, &*commented.left_out[0]), ("Public.", "its comments"));
}

#[test]
fn a_text_box_is_read_once_and_a_shape_that_may_hide_text_refuses_the_file() {
    let float = |place: &str, wrap: &str, inner: &str| {
        let anchor = format!(r#"<anchor {place}><extent cx="900000" cy="200000"/>{wrap}{inner}</anchor>"#);
        format!(
            "<w:r><AlternateContent><Choice>{anchor}</Choice><Fallback>{inner}</Fallback></AlternateContent></w:r>"
        )
    };
    let shape = |fill: &str, ink: &str| {
        let words = format!(
            "<w:txbxContent><w:p>{}</w:p></w:txbxContent>",
            run(&format!(r#"<w:color w:val="{ink}"/>"#), "Filed")
        );
        format!(r#"<wsp><spPr><solidFill><srgbClr val="{fill}"/></solidFill></spPr>{words}</wsp>"#)
    };
    let (behind, over) = (r#"behindDoc="1""#, "<wrapNone/>");
    let text = |xml: String| after_public(&xml, &[]).map(|it| it.text).map_err(|fault| fault.to_string());
    assert_eq!(text(float("", "<wrapSquare/>", &shape("000000", "FFFFFF"))).unwrap(), "Public.\n\nFiled");
    assert_eq!(text(float(behind, over, &shape("EEEEEE", "000000"))).unwrap(), "Public.\n\nFiled");
    assert_eq!(text(float("", "<wrapSquare/>", &shape("FFFFFF", "FFFFFF"))).unwrap(), "Public.");
    assert!(
        text(float("", "<wrapSquare/>", &shape("000000", "000000"))).unwrap_err().contains("under a box")
    );
    for xml in [
        float("", over, &shape("000000", "FFFFFF")),
        float(behind, over, &shape("000000", "FFFFFF")),
        float("", over, "<pic/>"),
        float("", over, r#"<wsp><spPr><prstGeom prst="line"/><ln w="400000"/></spPr></wsp>"#),
        r#"<w:r><w:pict><shape style="position:absolute;width:160pt;height:16pt" fillcolor="black"/></w:pict></w:r>"#.into(),
    ] {
        assert!(text(xml.clone()).unwrap_err().contains("a filled shape"), "{xml}");
    }
}

fn row(properties: &str, cells: &[(&str, &str)]) -> String {
    let cell = |(own, content): &(&str, &str)| {
        format!(r#"<w:tc><w:tcPr><w:tcW w:w="2880" w:type="dxa"/>{own}</w:tcPr>{content}</w:tc>"#)
    };
    format!("<w:tr><w:trPr>{properties}</w:trPr>{}</w:tr>", String::from_iter(cells.iter().map(cell)))
}

fn exactly(twips: u32) -> String {
    format!(r#"<w:trHeight w:val="{twips}" w:hRule="exact"/>"#)
}

fn table(rows: &[String]) -> String {
    format!("<w:tbl>{}</w:tbl>", rows.concat())
}

fn text_box(body: &str, content: &str) -> String {
    let shape =
        format!("<wsp><txbx><w:txbxContent>{content}</w:txbxContent></txbx><bodyPr>{body}</bodyPr></wsp>");
    format!(r#"<w:p><w:r><inline><extent cx="1800000" cy="200000"/>{shape}</inline></w:r></w:p>"#)
}

#[test]
fn text_that_is_squeezed_cut_off_or_on_a_dark_pattern_refuses_the_file_and_is_never_given() {
    let (secret, styled) = (paragraph("", "Zebulon"), |it| format!("<w:p>{}</w:p>", run(it, "Zebulon")));
    let (two, long) =
        (paragraph("", "Fee") + &secret, paragraph("", &("The informant is ".repeat(4) + "Zebulon")));
    let old_box = format!(
        r#"<shape style="width:2in;height:9pt"><textbox><w:txbxContent>{two}</w:txbxContent></textbox></shape>"#
    );
    let cramped = [
        styled(r#"<w:w w:val="1"/>"#),
        styled(r#"<w:spacing w:val="-100"/>"#),
        styled(r#"<w:fitText w:val="20"/>"#),
        styled(r#"<w:position w:val="3000"/>"#),
        paragraph(r#"<w:spacing w:line="20" w:lineRule="exact"/>"#, "Zebulon"),
        paragraph(r#"<w:spacing w:line="20" w:lineRule="auto"/>"#, "Zebulon"),
        paragraph(r#"<w:ind w:left="-5in"/>"#, "Zebulon"),
        paragraph(r#"<w:framePr w:h="20" w:hRule="exact"/>"#, "Zebulon"),
        table(&[row(&exactly(20), &[("", &secret)])]),
        table(&[row(&exactly(280), &[("", &two)])]),
        table(&[row(&exactly(280), &[("", &long)])]),
        table(&[row(&exactly(280), &[("", &table(&[row("", &[("", &two)])]))])]),
        table(&[row("", &[(r#"<w:vMerge w:val="restart"/>"#, "")]), row("", &[("<w:vMerge/>", &secret)])]),
        text_box("", &two),
        format!("<w:p><w:r><w:pict>{old_box}</w:pict></w:r></w:p>"),
    ];
    let patterned = [
        styled(r#"<w:shd w:val="diagCross" w:color="000000" w:fill="FFFFFF"/>"#),
        styled(r#"<w:shd w:val="pct60" w:color="auto"/>"#),
        paragraph(r#"<w:shd w:val="horzStripe" w:color="auto" w:fill="auto"/>"#, "Zebulon"),
        table(&[row("", &[(r#"<w:shd w:val="vertStripe"/>"#, &secret)])]),
        styled(r#"<w:textOutline w:w="90000"/>"#),
        styled("<w:somethingNew/>"),
    ];
    for (bodies, cause) in [(&cramped[..], "is squeezed"), (&patterned, "has a pattern")] {
        for body in bodies {
            let file = docx(&(paragraph("", "Public.") + body), &[]);
            let refusal = read(file.clone(), Leniency::default()).expect_err(body).to_string();
            assert!(refusal.starts_with("paragraph ") && refusal.contains(cause), "{refusal}: {body}");
            let rest =
                read(file, Leniency { allow_gaps: true, accept_changes: false, as_draft: false }).unwrap();
            assert!(
                rest.has_gaps && rest.text.starts_with("Public.") && !rest.text.contains("Zeb"),
                "{body}"
            );
        }
    }
    let formula = |own: &str| {
        format!(r#"<oMath><r><rPr><sty val="b"/></rPr><w:rPr>{own}</w:rPr><t>Zebulon</t></r></oMath>"#)
    };
    assert_eq!(after_public(&formula(""), &[]).unwrap().text, "Public.\n\nZebulon");
    assert_eq!(after_public(&formula("<w:vanish/>"), &[]).unwrap().text, "Public.");
    let adjusted = run("", "Zebu") + &run(r#"<w:spacing w:val="-100"/>"#, "l") + &run("", "on");
    assert_eq!(after_public(&adjusted, &[]).unwrap().text, "Public.\n\nZebulon");
    for hidden in [r#"<w:sz w:val="1pt"/>"#, "<w:textFill><w:noFill/></w:textFill>"] {
        assert_eq!(after_public(&run(hidden, "Zebulon"), &[]).unwrap().text, "Public.", "{hidden}");
    }
    for body in [
        styled(r#"<w:w w:val="80"/><w:spacing w:val="-10"/><w:position w:val="6"/><w:fitText w:val="700"/>"#),
        styled(r#"<w:shd w:val="pct15" w:color="auto"/>"#),
        styled(
            r#"<w:color w:val="FFFFFF"/><textOutline w="9000"><solidFill><srgbClr val="0000FF"/></solidFill></textOutline>"#,
        ),
        paragraph(
            r#"<w:shd w:val="thinDiagStripe"/><w:spacing w:line="200" w:lineRule="exact"/>"#,
            "Zebulon",
        ),
        paragraph(r#"<w:shd w:val="clear" w:fill="000000"/>"#, "Zebulon"),
        table(&[row(&exactly(280), &[("", &(secret.clone() + "<w:p/><w:p/>"))])]),
        table(&[row(r#"<w:trHeight w:val="20"/>"#, &[("", &two)])]),
        table(
            &[r#"<w:vMerge w:val="restart"/>"#, "<w:vMerge/>"]
                .map(|it| row(&exactly(280), &[(it, if it.contains("val") { &two } else { "" })])),
        ),
        text_box("<spAutoFit/>", &two),
    ] {
        assert!(read(docx(&body, &[]), Leniency::default()).expect(&body).text.contains("Zebulon"), "{body}");
    }
}

fn stores_the_name(body: &str) -> bool {
    let rest = read(docx(body, &[]), Leniency { allow_gaps: true, accept_changes: false, as_draft: false });
    rest.is_ok_and(|it| it.text.contains("Zebulon"))
}

#[test]
fn text_that_is_pushed_out_of_its_row_or_off_the_page_is_never_given() {
    let (line, tab) = ("The witness is Zebulon", "<w:r><w:tab/></w:r>");
    let in_row = |own: &str, content: &str| table(&[row(&exactly(280), &[(own, content)])]);
    let in_table = |own: &str| {
        format!(
            "<w:tbl><w:tblPr>{own}</w:tblPr>{}</w:tbl>",
            row(&exactly(280), &[("", &paragraph("", line))])
        )
    };
    let styled = |own: &str| format!("<w:p>{}</w:p>", run(own, line));
    let after_stop = |kind, twips| {
        let stop = format!(r#"<w:tabs><w:tab w:val="{kind}" w:pos="{twips}"/></w:tabs>"#);
        format!("<w:p><w:pPr>{stop}</w:pPr>{tab}{}</w:p>", run("", line))
    };
    let margin = |side, twips| format!(r#"<w:{side} w:w="{twips}"/>"#);
    // A body that shows the name with the first of two values, and hides it with the second.
    type Case<'a> = (&'a dyn Fn(i32) -> String, [i32; 2]);
    let cases: [Case; 13] = [
        (&|it| in_row("", &paragraph(&format!(r#"<w:ind w:left="{it}"/>"#), line)), [200, 1800]),
        (&|it| in_row("", &paragraph(&format!(r#"<w:ind w:firstLine="{it}"/>"#), line)), [200, 1800]),
        (&|it| in_row(&format!("<w:tcMar>{}</w:tcMar>", margin("left", it)), &styled("")), [200, 1800]),
        (&|it| in_row(&format!("<w:tcMar>{}</w:tcMar>", margin("top", it)), &styled("")), [20, 600]),
        (&|it| in_table(&format!("<w:tblCellMar>{}</w:tblCellMar>", margin("top", it))), [20, 600]),
        (&|it| in_row("", &format!("<w:p>{}{}</w:p>", tab.repeat(it as usize), run("", line))), [0, 5]),
        (&|it| in_row("", &styled(&format!(r#"<w:spacing w:val="{it}"/>"#))), [10, 100]),
        (&|it| in_row("", &styled(&format!(r#"<w:w w:val="{it}"/>"#))), [110, 300]),
        (
            &|it| in_row("", &styled(&format!(r#"<w:rFonts w:ascii="Courier New"/><w:sz w:val="{it}"/>"#))),
            [18, 24],
        ),
        (&|it| in_table(&margin("tblInd", it)), [-108, -6000]),
        (&|it| in_table(&margin("tblInd", it)), [720, 14000]),
        (&|it| after_stop("left", it), [4320, 15000]),
        (&|it| styled(&format!(r#"<w:w w:val="{it}"/><w:spacing w:val="-30"/>"#)), [100, 33]),
    ];
    for (body, [harmless, hiding]) in cases {
        assert!(stores_the_name(&body(harmless)), "{}", body(harmless));
        assert!(!stores_the_name(&body(hiding)), "{}", body(hiding));
    }
    assert!(stores_the_name(&(after_stop("left", 13000) + r#"<w:sectPr><w:pgSz w:w="15840"/></w:sectPr>"#)));
    assert!(stores_the_name(&in_row("", &after_stop("right", 2600))));
    assert!(stores_the_name(&in_row("", &format!("<w:p>{}{}</w:p>", run("", line), tab.repeat(9)))));
}

#[test]
fn text_under_a_shaded_frame_is_never_given() {
    let (black, marker) = (r#"<w:shd w:fill="000000"/>"#, run(r#"<w:highlight w:val="black"/>"#, " "));
    let framed = |wrap: &str, own: &str, content: &str| {
        let frame = format!(r#"<w:framePr w:w="4000" w:wrap="{wrap}" w:vAnchor="text" w:y="-280"/>"#);
        format!("<w:p><w:pPr>{frame}{own}</w:pPr>{content}</w:p>")
    };
    let after_name = |frame: &str| docx(&(paragraph("", "Zebulon") + frame), &[]);
    for frame in [
        framed("none", black, ""),
        framed("through", r#"<w:shd w:fill="FFFFFF"/>"#, ""),
        framed("none", "", &marker),
        framed("none", "", "<w:r><inline><pic/></inline></w:r>"),
        table(&[row("", &[(black, &framed("none", "", ""))])]),
    ] {
        let refusal =
            read(after_name(&frame), Leniency { allow_gaps: true, accept_changes: false, as_draft: false });
        assert!(refusal.expect_err(&frame).to_string().contains("a shaded frame"), "{frame}");
    }
    for frame in [framed("around", black, ""), framed("none", "", &run("", "7"))] {
        assert!(read(after_name(&frame), Leniency::default()).is_ok(), "{frame}");
    }
}

#[test]
fn text_left_of_its_cell_is_never_given() {
    let in_cell = |own: &str| table(&[row("", &[("", &paragraph(own, "Zebulon"))])]);
    for own in [r#"<w:ind w:left="-1200"/>"#, r#"<w:ind w:hanging="1200"/>"#] {
        assert!(!stores_the_name(&in_cell(own)), "{own}");
        let refusal = read(docx(&in_cell(own), &[]), Leniency::default()).unwrap_err();
        assert!(matches!(refusal, Fault::Cramped(_)), "{refusal}");
    }
    for own in [
        r#"<w:ind w:left="-108"/>"#,
        r#"<w:ind w:left="720" w:hanging="720"/>"#,
        r#"<w:ind w:left="-1200" w:right="-1200"/><w:jc w:val="center"/>"#,
    ] {
        assert!(stores_the_name(&in_cell(own)), "{own}");
    }
}

#[test]
fn text_right_of_its_cell_is_never_given() {
    let with_indent = |twips: i32| {
        let own = format!(r#"<w:ind w:right="{twips}"/>"#);
        let line = paragraph(&own, "The witness who saw the second payment is Zebulon");
        table(&[row("", &[("", &line), (r#"<w:shd w:fill="000000"/>"#, "<w:p/>")])])
    };
    assert!(stores_the_name(&with_indent(0)));
    assert!(!stores_the_name(&with_indent(-2880)), "text right of its cell is stored");
}

#[test]
fn a_frames_text_under_another_frame_is_never_given() {
    let frame = |height: u32, y: u32| {
        let place = format!(r#"w:hAnchor="page" w:vAnchor="page" w:x="2000" w:y="{y}""#);
        format!(r#"<w:framePr w:w="4000" w:h="{height}" w:wrap="around" {place}/>"#)
    };
    let with_bar_at = |y| {
        paragraph(&frame(300, 3000), "Zebulon")
            + &paragraph("", "Public.")
            + &paragraph(&(frame(320, y) + r#"<w:shd w:fill="000000"/>"#), "")
    };
    assert!(stores_the_name(&with_bar_at(6000)));
    assert!(!stores_the_name(&with_bar_at(3000)), "a frame's text under another frame is stored");
}

#[test]
fn text_under_a_frame_that_is_anchored_to_a_paragraph_is_never_given() {
    let frame = |height: u32| {
        let place = r#"w:hAnchor="page" w:vAnchor="text" w:x="2000" w:y="1""#;
        format!(r#"<w:framePr w:w="4000" w:h="{height}" w:wrap="around" {place}/>"#)
    };
    let body = paragraph(&frame(300), "Zebulon")
        + &paragraph(&(frame(320) + r#"<w:shd w:fill="000000"/>"#), "")
        + &paragraph("", "Public.");
    assert!(!stores_the_name(&body), "text under a paragraph's frame is stored");
}

#[test]
fn a_frames_text_is_given_only_if_a_shaded_frame_is_surely_elsewhere() {
    let frame = |place: &str| {
        format!(r#"<w:framePr w:w="2000" w:h="300" w:wrap="around" w:hAnchor="page" {place}/>"#)
    };
    let at = |anchor: &str, x: i32, y: i32| format!(r#"w:vAnchor="{anchor}" w:x="{x}" w:y="{y}""#);
    let aligned = |side: &str| format!(r#"w:vAnchor="text" w:xAlign="{side}" w:y="1""#);
    let (public, page_break) = (paragraph("", "Public."), r#"<w:p><w:r><w:br w:type="page"/></w:r></w:p>"#);
    for (name, between, bar, is_shown) in [
        (at("text", 2000, 1), "", at("text", 6000, 1), true),
        (at("text", 2000, 1), "", at("text", 2000, 900), true),
        (at("text", 2000, 1), &public.repeat(3), at("text", 2000, 1), true),
        (at("text", 2000, 1), &public, at("text", 2000, -230), false),
        (at("text", 2000, 1), &public, at("page", 2000, 1440), false),
        (at("page", 2000, 3000), &public, at("page", 2000, 3000), false),
        (at("page", 2000, 3000), page_break, at("page", 2000, 3000), true),
        (aligned("center"), "", at("text", 5100, 1), false),
        (aligned("left"), "", aligned("right"), true),
    ] {
        let shaded = paragraph(&(frame(&bar) + r#"<w:shd w:fill="000000"/>"#), "");
        let body = paragraph(&frame(&name), "Zebulon") + between + &shaded + &public;
        assert_eq!(stores_the_name(&body), is_shown, "{name} and {bar}");
    }
}

#[test]
fn a_frame_grows_with_its_text() {
    let frame = |size: &str, x: u32, y: u32| {
        format!(
            r#"<w:framePr {size} w:wrap="around" w:hAnchor="page" w:vAnchor="page" w:x="{x}" w:y="{y}"/>"#
        )
    };
    let (wide, public) = (r#"w:w="2000""#, paragraph("", "Public."));
    let bar = |x, y| paragraph(&(frame(wide, x, y) + r#"<w:shd w:fill="000000"/>"#), "");
    let framed = |size, text| paragraph(&frame(size, 2000, 3000), text);
    let long = "The name of the witness who came that day is Zebulon";
    for (name, bars, far) in [
        (framed(wide, "Name").repeat(3) + &framed(wide, "Zebulon"), bar(2000, 3700), bar(2000, 4400)),
        (framed(wide, long), bar(2000, 3450), bar(2000, 4400)),
        (framed("", long), bar(5000, 3000), bar(8000, 3000)),
        (framed(wide, "Zebulon"), bar(2000, 2400).repeat(4), bar(2000, 2400)),
    ] {
        for (bars, is_shown) in [(bars, false), (far, true)] {
            assert_eq!(
                stores_the_name(&[&*name, &public, &bars, &public].concat()),
                is_shown,
                "{name}{bars}"
            );
            assert_eq!(
                stores_the_name(&[&*bars, &public, &name, &public].concat()),
                is_shown,
                "{bars}{name}"
            );
        }
    }
}

#[test]
fn a_rows_lines_are_broken_between_words_and_by_their_font() {
    let stores = |own: &str, text: &str, twips| {
        stores_the_name(&table(&[row(&exactly(twips), &[("", &format!("<w:p>{}</w:p>", run(own, text)))])]))
    };
    let line = "The witness today is Mr Zebulon";
    assert!(stores("", line, 240));
    for wider in [r#"<w:rFonts w:ascii="Verdana"/>"#, "<w:caps/>", "<w:b/>"] {
        assert!(!stores(wider, line, 240) && stores(wider, line, 480), "{wider}");
    }
    assert!(!stores("", "Commonwealthsman Commonwealthsman CommonwealthZebulon", 480));
    for filling in ["§".repeat(24), "\u{2003}".repeat(12)] {
        assert!(!stores("", &format!("A{filling} Zebulon"), 240), "{filling}");
    }
}

#[test]
fn text_that_a_part_of_a_tables_style_darkens_is_never_given() {
    let shown = |part: &str, look: &str, ink: &str| {
        let color = |it: &str| format!(r#"<w:rPr><w:color w:val="{it}"/></w:rPr>"#);
        let part = format!(
            r#"<w:tblStylePr w:type="{part}">{}<w:tcPr><w:shd w:fill="000000"/></w:tcPr></w:tblStylePr>"#,
            color(ink)
        );
        let style = format!(r#"<w:style w:styleId="T">{part}</w:style>"#);
        let rows = [["Al", "Bo"], ["Cy", "Di"], ["Ed", "Flo"]]
            .map(|names| row("", &[("", &paragraph("", names[0])), ("", &paragraph("", names[1]))]));
        let own = format!(r#"<w:tblPr><w:tblStyle w:val="T"/><w:tblLook {look}/></w:tblPr>"#);
        let file = docx(&format!("<w:tbl>{own}{}</w:tbl>", rows.concat()), &[("styles", &style)]);
        let rest = read(file.clone(), Leniency { allow_gaps: true, accept_changes: false, as_draft: false })
            .unwrap();
        assert_eq!(matches!(read(file, Leniency::default()), Err(Fault::Covered(_))), rest.has_gaps);
        Vec::from_iter(rest.text.split_whitespace()).join(" ")
    };
    for (part, look, rest) in [
        ("firstRow", r#"w:firstRow="1""#, "Cy Di Ed Flo"),
        ("firstRow", r#"w:val="0000""#, "Al Bo Cy Di Ed Flo"),
        ("lastRow", r#"w:val="0040""#, "Al Bo Cy Di"),
        ("lastCol", r#"w:val="0100""#, "Al Cy Ed"),
        ("band1Horz", r#"w:val="0020""#, "Al Bo Ed Flo"),
        ("band2Vert", r#"w:val="0200""#, "Al Cy Ed"),
        ("nwCell", r#"w:val="00A0""#, "Bo Cy Di Ed Flo"),
    ] {
        assert_eq!(shown(part, look, "000000"), rest, "{part} {look}");
        assert_eq!(shown(part, look, "FFFFFF"), "Al Bo Cy Di Ed Flo", "{part} {look}");
    }
}

#[test]
#[should_panic(expected = "a signature fails its file")]
fn a_picture_in_front_of_empty_lines_is_taken() {
    let place = r#"<positionV relativeFrom="paragraph"><posOffset>0</posOffset></positionV>"#;
    let picture =
        format!(r#"<w:r><anchor>{place}<extent cx="900000" cy="200000"/><wrapNone/><pic/></anchor></w:r>"#);
    let file = docx(&format!("{}<w:p>{picture}</w:p><w:p/><w:p/>", paragraph("", "So ordered.")), &[]);
    assert!(
        read(file.clone(), Leniency { allow_gaps: false, accept_changes: true, as_draft: false }).is_ok()
    );
    assert!(read(file, Leniency::default()).is_ok(), "a signature fails its file");
}

#[test]
fn wide_letters_that_push_a_word_out_of_its_row_are_noticed() {
    let cell = paragraph("", "mmmmm mmmmm mmmmm Zebulon");
    assert!(
        !stores_the_name(&table(&[row(&exactly(240), &[("", &cell)])])),
        "the line that is cut off is stored"
    );
}
