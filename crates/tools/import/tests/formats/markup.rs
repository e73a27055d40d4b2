//! HTML and XML in texts and fields.

use super::*;

fn line(text: &str) -> String {
    json!({"id": "a", "text": text}).to_string()
}

#[track_caller]
fn assert_converted(cases: &[(&str, &str)]) {
    for (html, text) in cases {
        let csv = format!("id,text\na,\"{}\"\n", html.replace('"', "\"\""));
        for (name, content) in [("f.jsonl", line(html)), ("f.csv", csv), ("f.html", html.to_string())] {
            assert_eq!(each("/text", name, &content, ""), json!([text]), "{html}");
            assert_eq!(each("/text", name, &content, "--markup none"), json!([html]));
        }
    }
}

#[track_caller]
fn assert_hidden(pages: &[&str]) {
    for html in pages {
        let refusal = read("f.html", html, &[]).expect_err(html);
        assert!(refusal.contains("--keep-hidden"), "{refusal}");
        assert!(each("/text", "f.html", html, "--keep-hidden")[0].as_str().unwrap().contains("Jane"));
    }
}

#[track_caller]
fn assert_shown(pages: &[&str]) {
    pages.iter().for_each(|html| assert_converted(&[(html, "Shown")]));
}

#[test]
fn markup_keeps_its_words_and_paragraphs() {
    assert_converted(&[
        (
            "<p>Under <i>Marsh</i> v. <i>Tolland,</i>\n\n  &sect;&nbsp;1983</p>\n<P>Harlow &amp; Venn&#8217;s &#151;",
            "Under Marsh v. Tolland, § 1983\n\nHarlow & Venn’s —",
        ),
        ("<p><b>T</b>he 2<sup>d</sup> <del>old</del><ins>new</ins> rule</p>", "The 2d old new rule"),
        ("<center>MARSH<br>\nv.<br/>TOLLAND<br><br>Affirmed.</center>", "MARSH\nv.\nTOLLAND\n\nAffirmed."),
        ("<table><tr><td>fee</td><td>12</td><tr><td nowrap>costs</table>", "fee 12\n\ncosts"),
        ("<!DOCTYPE html><style>p{}</style><script>if (a<b) w('<p>')</script><!-- <p>no --><p>Yes", "Yes"),
        (
            "<?xml version=\"1.0\"?><case><court>Ohio</court><year>1901</year><p><![CDATA[A < B]]></p></case>",
            "Ohio 1901\n\nA < B",
        ),
        ("<p>So:</p><pre>a   b\n\nc</pre>", "So:\n\na   b\n\nc"),
        (
            "<pre class=\"inline\">One.\n\nSee </pre><span class=\"citation\">1 U.S. 2</span><pre class=\"inline\">, and\nmore.</pre>",
            "One.\n\nSee 1 U.S. 2, and\nmore.",
        ),
        ("<i>One.</i>\n\nTwo.", "One.\n\nTwo."),
    ]);
}

#[test]
fn pages_and_footnotes_get_the_marks_that_phrases_pass_over() {
    assert_converted(&[
        ("<p>qualified <span class=\"star-pagination\">*209</span> immunity</p>", "qualified *209 immunity"),
        ("<p>qualified <a class=\"page-label\">209</a>immunity</p>", "qualified *209 immunity"),
        ("<p>immu<page-number label=\"692\">*692</page-number>nity, then</p>", "immunity, *692 then"),
        ("<p>So.<span class=\"star-pagination\">\n *Page 7\n</span>Next</p>", "So. *7 Next"),
        ("<p>a warrant<sup>3</sup> under § 1983<sup><a>[4]</a></sup>.</p>", "a warrant[3] under § 1983 [4]."),
        ("<p>no.<a class=\"footnote\" href=\"#fn1\">1</a> The car<sup>a</sup></p>", "no.[1] The car a"),
        ("<p>left<sup>open, and long<p>Next", "left open, and long\n\nNext"),
    ]);
}

#[test]
fn words_in_angle_brackets_are_never_lost() {
    for text in [
        "Write to <clerk@example.org> or <https://example.org/>",
        "<name withheld> said",
        "if a<b and c>d",
        "x <y, <!- so",
        "AT&T; R&D &notice;",
    ] {
        assert_converted(&[(text, text), (&format!("<p>{text}</p>").replace("&not", "&amp;not"), text)]);
    }
    assert_refused("f.jsonl", line("<p>One <a href='x>two</a> three</p>"), "", "a tag that never ends");
}

#[test]
fn markup_within_plain_text_or_a_field_needs_the_option() {
    for (written, plain) in
        [("See <i>Marsh</i>.\n\nSo.", "See Marsh.\n\nSo."), ("Harlow &amp; Venn", "Harlow & Venn")]
    {
        for (row, pointer) in [
            (json!({"id": "a", "text": written}), "/text"),
            (json!({"id": "a", "text": "x", "party": written}), "/fields/party"),
            (json!({"id": "a", "text": "x", "fields": {"party": [written]}}), "/fields/party/0"),
        ] {
            assert_refused("f.jsonl", row.to_string(), "", "--markup html");
            assert_eq!(each(pointer, "f.jsonl", row.to_string(), "--markup html"), json!([plain]));
            assert_eq!(each(pointer, "f.jsonl", row.to_string(), "--markup none"), json!([written]));
        }
    }
    let row = json!({"id": "a", "title": "<b>On &amp;amp;</b>", "body": "x"}).to_string();
    let filing = &each("", "f.jsonl", row, "--text-column title,body --markup html")[0];
    assert_eq!([&filing["text"], &filing["fields"]["title"]], ["On &amp;\n\nx", "On &amp;"]);
}

#[test]
fn a_folder_is_read_for_html_files_only_by_option() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("a.txt"), "One.").unwrap();
    fs::write(folder.path().join("b.html"), "<p>Two.").unwrap();
    assert_eq!(read_path(folder.path(), &[]).unwrap()[1], Value::Null);
    assert_eq!(read_path(folder.path(), &["--markup", "html"]).unwrap()[1]["text"], "Two.");
}

#[test]
fn words_begin_and_end_where_a_browser_shows() {
    assert_converted(&[
        ("<p>due<span class='star-pagination'> *12 </span>process</p>", "due *12 process"),
        ("<p>due<page-number>*12 </page-number>(process)</p>", "due *12 (process)"),
        ("<p>lien<ins>s</ins> of the 5<sup>TH</sup> <u>un</u>paid</p>", "liens of the 5TH unpaid"),
    ]);
}

#[test]
fn tags_are_told_from_remarks_by_their_attributes() {
    assert_converted(&[
        ("<p>due <a title='<b>x</b> is 3\" long'>process</a></p>", "due process"),
        ("<script defer nomodule>run()</script><?page 3?><div own>So.</div>", "So."),
        ("<p>See <table deleted>.</p><table><tr><td>1</table>", "See <table deleted>.\n\n1"),
    ]);
}

#[test]
fn a_parallel_reporters_page_keeps_two_stars() {
    assert_converted(&[
        ("<p>a <page-number>**77</page-number> b</p>", "a **77 b"),
        ("<p>li<a class='page-label' data-citation-index='2'>*77</a>en b</p>", "lien **77 b"),
    ]);
}

#[test]
fn redlines_values_and_footnote_letters_join_no_words() {
    assert_converted(&[
        ("<p>in <strike>thirty</strike><u>sixty</u> days</p>", "in thirty sixty days"),
        ("<p>the <ins>tenant</ins><b><s>land</s></b><del>lord</del> pays</p>", "the tenant landlord pays"),
        ("<p><label>Filed</label><time>2020</time></p>", "Filed 2020"),
        (
            "<p>estoppel<sup>D</sup> and CLAIM<sup>c</sup> in 1984<sup>d</sup></p>",
            "estoppel D and CLAIM c in 1984 d",
        ),
        ("<p>Rule 23<a class='footnote'>d</a></p>", "Rule 23 d"),
        ("<p>M<sup>C</sup>DONALD, 2<sup>D</sup></p>", "MCDONALD, 2D"),
    ]);
}

#[test]
fn an_element_whose_name_is_no_word_is_never_a_remark() {
    assert_converted(&[("<p>a<br clear>b<p center>c<hr thin>d<td left>e", "a\nb\n\nc\n\nd e")]);
}

#[test]
fn xml_keeps_the_style_of_a_case_and_an_opinions_blank_lines() {
    assert_converted(&[
        ("<case><style>Roe <i>v.</i> Wade</style><style>@charset 'a';</style></case>", "Roe v. Wade"),
        ("<opinion>One.\n\nTwo.</opinion>", "One.\n\nTwo."),
    ]);
}

#[test]
fn hidden_text_is_stored_only_by_option() {
    for (sheet, attribute) in [
        (".x{display:none}", "class='a x'"),
        ("@media screen { b, p > #x:not(.y) { color: red; VISIBILITY : Hidden !important } }", "id=x"),
        ("/* } */ span{font-size:0px}", ""),
        ("[data-private]{opacity:0}", "data-private"),
        ("p{}", "hidden"),
        ("p{}", "style='mso-hide:all'"),
        ("p{}", "style='background:#000;color:black'"),
    ] {
        let (sheet, body) =
            (format!("<style>{sheet}</style>"), format!("<p>A minor<span {attribute}> <i>Jane</i></span>"));
        for html in [format!("{sheet}{body}"), format!("{body}{sheet}")] {
            assert_refused("f.html", &html, "--markup html", "--keep-hidden");
            assert_eq!(each("/text", "f.html", html, "--keep-hidden"), json!(["A minor Jane"]));
        }
    }
    assert_converted(&[
        ("<style>.x,p::after{display:none} @media print{p{display:none}}</style><p>Shown", "Shown"),
        ("<p><img hidden><span hidden> <span></span></span>Shown", "Shown"),
        ("<p style='background:black;color:white;opacity:0.5'>Shown", "Shown"),
    ]);
}

#[test]
fn cells_stay_apart_whatever_they_begin_with() {
    assert_converted(&[
        ("<table><tr><th>15<td>.25</td><td>24</td> <td>-1138<td>(300)</table>", "15 .25 24 -1138 (300)"),
        ("<row><cell>15</cell><cell>.25</cell></row>", "15 .25"),
    ]);
}

#[test]
fn a_linked_or_raised_number_does_not_join_the_word_before_it() {
    assert_converted(&[
        ("<p>§ 1983<a href='#fn2' role='doc-noteref'>2</a> fails", "§ 1983 [2] fails"),
        ("<p>§ 1983<a href='notes.html#n2'><span>[2]</span></a> fails", "§ 1983 [2] fails"),
        ("<style>.up{vertical-align:super}</style><p>in 1983.<span class=up>2</span> So", "in 1983.[2] So"),
        ("<p>of<sup>1,000</sup>", "of 1,000"),
        ("<p>a warrant<sup>3, 4</sup> issued", "a warrant[3][4] issued"),
        ("<p>note <a href='#fn2'>2</a>, §<a href='#s5'>5</a><a href='#s53'>(3)</a>", "note 2, §5(3)"),
    ]);
}

#[test]
fn letters_that_are_struck_in_part_are_refused() {
    let span = "<p>in <span style='text-decoration: line-through'>thirty</span>";
    for html in [
        "<p>in <del>thirty</del>sixty",
        "<p>60<s>30</s>",
        "<p><strike>un</strike>paid",
        &format!("{span}sixty"),
    ] {
        assert_refused("f.html", html, "", "struck out");
    }
    assert_converted(&[
        ("<p>(<del>thirty</del>) sixty", "(thirty) sixty"),
        (&format!("{span}<u>sixty</u>"), "in thirty sixty"),
    ]);
}

#[test]
fn an_unknown_element_is_a_paragraph_unless_text_stands_beside_it() {
    assert_converted(&[
        (
            "<case><block>We hold</block><block>Affirmed.</block><note>So ordered</note></case>",
            "We hold\n\nAffirmed.\n\nSo ordered",
        ),
        (
            "<block><name><short>Roe v. Wade</short></name> <ref>410 U.S. 113</ref> held so.</block>",
            "Roe v. Wade 410 U.S. 113 held so.",
        ),
        ("<p><run>due process</run><run>of law</run></p>", "due process of law"),
        (
            "<w:p><w:r><w:t>due pro</w:t></w:r><w:r><w:t>cess of law</w:t></w:r></w:p><w:p>So</w:p>",
            "due process of law\n\nSo",
        ),
    ]);
}

#[test]
fn a_quote_within_a_bare_value_opens_nothing() {
    assert_converted(&[("<p><a href=x?a='b>link</a> it's here</p>", "link it's here")]);
}

#[test]
fn an_element_on_lines_of_its_own_makes_no_paragraph() {
    assert_converted(&[(
        "<opinion>of\n <em>\n  Ma<sup>c</sup>Donald\n </em>\n applies</opinion>",
        "of\n MacDonald\n applies",
    )]);
}

#[test]
fn indented_siblings_stay_paragraphs() {
    assert_converted(&[("<opinion><item>\nOne.\n</item>\n<item>\nTwo.\n</item></opinion>", "One.\n\nTwo.")]);
}

#[test]
fn text_is_refused_however_it_may_be_hidden() {
    for html in [
        "<link rel='Stylesheet' href='a.css'><p>Jane",
        "<style>@import url(a.css);</style><p>Jane",
        "<?xml-stylesheet href='a.css'?><p>Jane",
        "<p style='background-color:rgb(0,0,0)'>Jane",
        "<p style='background:linear-gradient(#111, hsl(0 0% 2%))'>Jane",
        "<table><tr><td bgcolor='black'>Jane</td></tr></table>",
        "<font color='white'>Jane</font>",
        "<body bgcolor=336699 text='#336699'>Jane",
        "<p style='color:rgba(0,0,0,0)'>Jane",
        "<p style='color:#fefefe'>Jane",
        "<p style='color:var(--paper)'>Jane",
        "<div style='color:red'><p><b style='background:#f00'>Jane",
        "<p style='background:black;color:white'><p style='background:black'>Jane",
        "<template>Jane</template>",
        "<style>.a{color:white}.b{background:white}</style><span class='a b'>Jane</span>",
        "<style>div .a{color:white}.a{background:black}</style><span class=a>Jane</span>",
        "<p style='position:absolute;left:-999em'>Jane",
        "<p style='height:0;overflow:hidden'>Jane",
        "<p style='font:0/0 a'>Jane",
        "<p style='opacity:1%'>Jane",
        "<w:p><w:r><w:rPr><w:vanish/></w:rPr><w:t>Jane</w:t></w:r></w:p>",
    ] {
        let refusal = read("f.html", html, &[]).expect_err(html);
        assert!(refusal.contains("--keep-hidden"), "{refusal}");
        assert_eq!(each("/text", "f.html", html, "--keep-hidden"), json!(["Jane"]));
    }
}

#[test]
fn text_that_stands_out_from_its_background_is_taken() {
    let pages = [
        "<link rel=icon href=a.png><link rel=stylesheet media=print href=a.css><p>Shown",
        "<table bgcolor=black><tr><td><font color=white>Shown</font></table>",
        "<div style='background:black'></div>Shown",
        "<p style='color:windowtext;background:yellow;font-size:.8em;width:100%;overflow:auto'>Shown",
        "<p style='background:none transparent;text-indent:-.25in;color:inherit'>Shown",
        "<style>body{background:#000}p{color:rgb(100% 100% 100% / 90%)}</style><body><p>Shown",
        "<style>table.a th{background:black;color:white}</style><table><tr><th><b>Shown",
    ];
    assert_shown(&pages);
}

#[test]
#[should_panic(expected = "it is refused although it covers nothing")]
fn a_placed_box_that_is_far_from_all_text_is_taken() {
    let html =
        "<p>Shown</p><div style='position:absolute;top:900px;width:9px;height:9px;background:black'></div>";
    assert_eq!(each("/text", "f.html", html, "--keep-hidden"), json!(["Shown"]));
    assert!(read("f.html", html, &[]).is_ok(), "it is refused although it covers nothing");
}

#[test]
fn text_under_another_element_is_refused() {
    assert_hidden(&[
        "<p>Jane</p><div style='position:absolute;top:0;width:99em;height:9em;background:black'></div>",
        "<div style='position:fixed;top:0'><img src=bar.png></div><p>Jane",
        "<p>Jane<img src=bar.png style='margin-left:-3em'>",
        "<style>.a{position:relative}.b{top:-1em;background:#fff}</style><p>Jane<div class='a b'></div>",
        "<style>b::after{content:'';position:absolute;inset:0;background:url(a.png)}</style><p><b>Jane</b>",
        "<p>Jane<div style='transform:translateY(-2em);border-top:2em solid'></div>",
        "<p>Jane<span style='position:absolute;left:0'>████</span>",
        "<p style='position:absolute;z-index:-1'>Jane</p><img src=scan.png>",
        "<svg><text y='9'>Jane</text><rect width='99' height='20'/></svg>",
    ]);
    assert_shown(&[
        "<div style='position:relative'><img src=page.png><p style='position:absolute;top:9px'>Shown</div>",
        "<img src=seal.png style='position:absolute;z-index:-1'><p>Shown",
        "<p>Shown<img src=a.png style='position:relative;top:2px'>",
        "<style>li::before{content:'-';position:absolute}</style><ul><li>Shown</ul>",
    ]);
}

#[test]
fn a_name_under_a_black_bar_is_refused_whatever_ink_came_before() {
    let pages = [
        "<style>body{color:#222}</style><body><p>A minor,",
        "<p style='color:#333'>A minor,",
        "<style>span{color:#231f20}</style><p>A minor,",
        "<table><tr><th style='color:red'>Minor<td>",
        "<table><tr style='color:red'><td>Sealed<tr><td>",
        "<table><tr style='color:white;background:gray'><td>Sealed<tr><td>",
        "<p style='color:red'>REDACTED<div>A minor,",
    ];
    for page in pages {
        let html = format!("{page} <span style='background:black'>Jane</span>");
        let refusal = read("f.html", &html, &[]).expect_err(page);
        assert!(refusal.contains("Jane") && refusal.contains("--keep-hidden"), "{refusal}");
    }
}

#[test]
fn white_text_is_refused_after_a_coloured_row_with_no_end_tag() {
    for before in [
        "<table><tr bgcolor=gray><td>Minor<tr><td>",
        "<table><tr><th bgcolor=gray><b>Minor<td>",
        "<table><thead bgcolor=gray><tr><td>Minor<tbody><tr><td>",
        "<table><caption style='background:gray'>Minor<tr><td>",
        "<table bgcolor=gray><tr><td>Minor</td></tr>",
        "<ul><li style='background:gray'><p>Minor<li>",
        "<dl><dt style='background:gray'>Minor<dd>",
        "<p style='background:gray'><span>Minor<div>",
        "<h1 style='background:gray'>Minor</h2>",
        "<a style='background:gray'>Minor<a>",
        "<div bgcolor=gray>",
        "<tr bgcolor=gray><td>",
    ] {
        assert_hidden(&[&format!("{before}<font color=white>Jane</font></table>")]);
    }
    assert_hidden(&[
        "<p style='background:gray'><font color=white>Minor</p>Jane",
        "<span><div style='color:white'></span>Jane",
        "<b><div style='color:white'></b>Jane",
        "<div><table><tr><td style='color:white'></div>Jane",
    ]);
    assert_shown(&[
        "<table><tr bgcolor=gray><td><table><tr><td></table><td><font color=white>Shown</table>",
        "<table><tr bgcolor=black><td><font color=white><tr><td>Shown</table>",
        "<ul><li style='background:gray'><ul><li><font color=white>Shown",
    ]);
}

#[test]
fn only_a_scale_that_may_shrink_text_away_hides_it() {
    let page = |scale| format!("<style>a{{transform:{scale}}}</style><p><a href=x>See</a>");
    for scale in ["scale(1.05)", "scale(.98, 1)", "scaleX(110%)"] {
        assert_converted(&[(&page(scale), "See")]);
    }
    for scale in ["scale(0)", "scale(1, 0)", "scaleY(1%)", "scale(2) scale(0)", "scale(var(--a))"] {
        assert_refused("f.html", page(scale), "", "--keep-hidden");
    }
}

#[test]
fn a_rule_that_reaches_no_element_hides_nothing() {
    assert_shown(&[
        "<style>.footer p{color:#fff}</style><p>Shown",
        "<style>nav > p, p.a.b{display:none}</style><nav></nav><p class=b>Shown",
        "<style>.top{background:#000}.top p{color:#fff}</style><div class=top><p>Shown</div>",
    ]);
    for selector in
        [".a p", "body .a>*", "html > * p", "h1 + div p", "div h2 ~ p", ":is(.a) p", "p::first-line"]
    {
        assert_hidden(&[&format!(
            "<style>{selector}{{color:#fff}}</style><h1></h1><div class=a><h2></h2><p>Jane"
        )]);
    }
    let unused = String::from_iter((0..40).map(|class| format!(".c{class} p{{color:red}}")));
    assert_hidden(&[
        "<style>table > tbody td{color:#fff}</style><table><td>Jane",
        &format!("<style>{unused}div p{{color:#fff}}</style><div><p>Jane"),
        &format!("<style>.a p{{color:#fff}}</style><div class=a>{}<p>Jane", "<div>".repeat(300)),
    ]);
}

#[test]
fn clear_ink_is_refused_after_another_colour_in_its_rule() {
    assert_hidden(&[
        "<p style='color:black;color:transparent'>Jane",
        "<p style='color:#0000!important;color:red'>Jane",
        "<p style='color:white;background:black;background:none'>Jane",
        "<style>p{color:white;background:black}</style><p style='background-color:transparent'>Jane",
        "<p style='background:black;color:white;color:inherit'>Jane",
    ]);
}

#[test]
fn words_that_a_style_sets_apart_stay_apart() {
    assert_converted(&[
        ("<style>.l{display:block}</style><div>A<span class=l>DOE</span>Plaintiff</div>", "A DOE Plaintiff"),
        ("<div style='display:flex'><span><b>D</b>ocket</span><span>24</span></div>", "Docket 24"),
        ("<style>i{position:absolute}</style><p><i>qualified</i><i>immunity</i>", "qualified immunity"),
        ("<style>div div{display:inline}</style><div><div>Com</div><div>pany</div></div>So", "Company\n\nSo"),
    ]);
}

#[test]
fn a_linked_part_of_a_citation_is_no_footnote() {
    assert_converted(&[
        ("<p>§ 1630.<a href='/cfr#p2'>2</a> so", "§ 1630.2 so"),
        ("<p>§§ <a href='#a'>1981</a>,<a href='#b'>1983</a>", "§§ 1981,1983"),
        ("<p>ECF No.<a href='/docket#entry-12'>12</a>", "ECF No.12"),
        ("<p>in 1983.<a href='#_ftn2'>2</a> It is so.<a href='#3'>3</a>", "in 1983.[2] It is so.[3]"),
    ]);
}

#[test]
fn an_ancestor_that_a_browser_may_keep_open_still_hides() {
    for body in [
        "<div class='a'/><b>Jane</b>",
        "<form class=a><div></form><b>Jane</b>",
        "<body><b>Jane</b><body class=a>",
        "<p class=a><object><p><b>Jane</b></object>",
    ] {
        assert_hidden(&[&format!("<style>.a b{{display:none}}</style>{body}")]);
    }
    assert_hidden(&["<td><center style='color:white'></td>Jane"]);
}

#[test]
fn a_rule_that_may_not_apply_parts_no_word() {
    for rule in ["body > *{display:block}", ":where(img){display:block}", "b{display:block;float:left}"] {
        assert_converted(&[(&format!("<style>{rule}</style><p><b>S</b>calia"), "Scalia")]);
    }
}

#[test]
fn white_ink_that_is_carried_into_a_coloured_block_is_refused() {
    assert_hidden(&["<p><font color=white></p><p style='color:black'>Jane"]);
}

#[test]
fn a_style_that_is_not_known_to_be_harmless_is_refused_by_name() {
    for style in [
        "mask:linear-gradient(#0000,#0000)",
        "mix-blend-mode:screen",
        "rotate:y 90deg",
        "all:unset",
        "-webkit-text-stroke:9px",
        "letter-spacing:-9px",
        "text-shadow:0 0 9px",
        "color:color-mix(in srgb,white,white)",
        "margin-left:calc(0px - 99em)",
        "transform:translateX(-9999px)",
        "right:9999px",
        "text-indent:100%",
    ] {
        let html = format!("<div style='position:absolute;{style}'><p>Jane");
        assert_hidden(&[&html]);
        assert_refused("f.html", &html, "", &format!("`{style}`"));
    }
    assert_hidden(&[
        "<svg><text y=20 fill=white>Jane</text></svg>",
        "<video>Jane</video>",
        "<p style='background:url(a.gif)'>Jane",
        "<p style='font-size:40%'><span style='font-size:40%'>Jane",
        "<div style='margin-left:-70px'><p style='text-indent:-70px'>Jane",
        "<p style='width:9em;white-space:nowrap;overflow:hidden'>A minor of the name of Jane",
        "<style>div{& b{color:white}}</style><div><b>Jane",
        "<style>@media (min-width:1px){p{color:white}}</style><p>Jane",
        "<style>p{color:white!important}</style><p style='color:black'>Jane",
        "<div style='background:white'><p style='position:relative;z-index:-1'>Jane",
        "<w:p><w:r><w:rPr><w:color w:val='FFFFFF'/></w:rPr><w:t>Jane</w:t></w:r></w:p>",
        "<w:p><w:r><w:rPr><w:b/><w:highlight w:val='black'/></w:rPr><w:t>Jane</w:t></w:r></w:p>",
        "<w:p><w:del><w:r><w:delText>Jane</w:delText></w:r></w:del></w:p>",
    ]);
}

#[test]
fn what_word_processors_and_edgar_write_is_taken() {
    assert_shown(&[
        "<style>@import url('https://themes.googleusercontent.com/fonts/css?kit=a');.l>li:before{content:'●  '}\
         p{color:#000}.c1{color:#fff}.c2{background-color:#073763}</style><table><tr><td class=c2><p><span class=c1>Shown",
        "<style><!-- @font-face{panose-1:2 4} @list l0:level1{mso-level-text:a} a:link,span.L{color:blue} --></style>\
         <p style='margin-left:-.5in;tab-stops:.5in;mso-pagination:none'><img src=seal.png>Shown<o:p></o:p>",
        "<style>@page{size:8in 11in} p{color:#000;background:transparent;so-language:en}</style><p>Shown",
        "<div style='display:none'><ix:header><ix:hidden>0001</ix:hidden></ix:header></div><p>Shown",
        "<table><tr><td style='display:none'/><td style='background:#cceeff;overflow:hidden;height:9pt'>Shown</table>",
        "<div style='height:45pt;position:relative'><div style='bottom:0;position:absolute'><img src=a.png>Shown",
        "<style>p:hover{display:none}</style><p style='font:bold 10pt/12pt Times New Roman, serif'>Shown",
        "<w:p><w:pPr><w:rPr><w:vanish/></w:rPr></w:pPr><w:r><w:rPr><w:vanish w:val='0'/></w:rPr><w:t>Shown</w:t></w:r></w:p>",
    ]);
}

#[test]
fn a_rule_for_children_sets_words_apart() {
    assert_converted(&[(
        "<style>.caption > span{display:block}</style><div class=caption><span>DOE</span><span>Plaintiff</span></div>",
        "DOE Plaintiff",
    )]);
}

#[test]
fn a_font_of_signs_gives_its_signs() {
    let sign = |letter| format!("<span style='font-family:\"WP TypographicSymbols\"'><b>{letter}</b></span>");
    assert_converted(&[
        (
            &format!("<p>no {}cause{} under {} 1983", sign("A"), sign("@"), sign("'")),
            "no “cause” under § 1983",
        ),
        ("<p>5 <font face=Symbol>m</font>g <font face='Wingdings'>x</font>Yes", "5 μg ☒Yes"),
        ("<style>p{font:9pt Symbol}</style><p>a<span style='font-family:Arial'>a", "αa"),
        ("<w:p><w:r><w:sym w:font='WP TypographicSymbols' w:char='0027'/><w:t> 2</w:t></w:r></w:p>", "§ 2"),
    ]);
    assert_refused("f.html", "<p>Pe<font face='WP MultinationalA Roman'>Z</font>a", "", "WordPerfect");
}

#[test]
fn words_runs_part_no_word() {
    assert_converted(&[(
        "<w:p>\n <w:r><w:t>immu</w:t></w:r>\n <w:proofErr/><w:r><w:rPr><w:rFonts w:ascii='Arial'/></w:rPr><w:t>nity</w:t><w:tab/>\
         <w:instrText>PAGE</w:instrText><w:t>co</w:t><w:noBreakHyphen/><w:t>op</w:t><w:br/><w:t>So</w:t></w:r></w:p>",
        "immunity co-op\nSo",
    )]);
}

#[test]
fn a_footnote_in_xml_cuts_no_sentence() {
    assert_converted(&[
        (
            "<RULE><P>good cause <SU>12</SU><FTREF/> to <E T='03'>w</E>aive</P></RULE>",
            "good cause [12] to waive",
        ),
        (
            "<doc><p>The duty<authorialNote marker='1'><p>See it.</p></authorialNote> is strict.</p><p>So.</p></doc>",
            "The duty[1] is strict.\n\nSee it.\n\nSo.",
        ),
        ("<opinion><p>So.</p><footnote label='1'><p>See it.</p></footnote></opinion>", "So.\n\nSee it."),
    ]);
}

#[test]
fn a_page_that_would_take_too_long_to_check_is_refused() {
    let unclosed = String::from_iter((0..900).map(|id| format!("<b id={id}>")));
    for html in ["<div>".repeat(100_000) + "Jane", format!("<p>{unclosed}{}", "<p>Jane".repeat(50_000))] {
        assert_refused("f.html", html, "", "within each other");
    }
}

#[test]
fn a_word_processors_named_styles_and_deletions_hide_text() {
    let word = |properties: &str, text: &str| {
        format!(
            "<w:styles><w:style w:styleId='Base'><w:rPr>{properties}</w:rPr></w:style><w:style w:styleId='Own'>\
             <w:basedOn w:val='Base'/></w:style></w:styles><w:p><w:r><w:rPr><w:rStyle w:val='Own'/></w:rPr><w:t>{text}</w:t></w:r></w:p>"
        )
    };
    let open = |properties: &str, text: &str| {
        format!(
            "<style:style style:name='Base'><style:text-properties {properties}/></style:style><style:style style:name='T1' \
             style:parent-style-name='Base'/><text:p><text:span text:style-name='T1'>{text}</text:span></text:p>"
        )
    };
    assert_hidden(&[
        &word("<w:vanish/>", "Jane"),
        &word("<w:color w:val='FFFFFF'/>", "Jane"),
        &word("<w:shd w:val='pct95' w:color='000000' w:fill='auto'/>", "Jane"),
        &word("<w:w w:val='1'/>", "Jane"),
        &word("<w14:textFill><w14:noFill/></w14:textFill>", "Jane"),
        &open("text:display='none'", "Jane"),
        &open("fo:background-color='#000000'", "Jane"),
        "<w:tbl><w:tblPr><w:shd w:fill='000000'/></w:tblPr><w:tr><w:tc><w:p>Jane</w:p></w:tc></w:tr></w:tbl>",
        "<w:tr><w:trPr><w:hidden/></w:trPr><w:tc><w:p>Jane</w:p></w:tc></w:tr>",
        "<aml:content><w:r><w:delText>Jane</w:delText></w:r></aml:content>",
        "<text:deletion><text:p>Jane</text:p></text:deletion>",
        "<text:section text:display='none'><text:p>Jane</text:p></text:section>",
        "<text:p><text:hidden-paragraph text:is-hidden='true'/>Jane</text:p>",
    ]);
    assert_shown(&[
        &word("<w:color w:val='1F3864'/><w:sz w:val='24'/><w:w w:val='90'/>", "Shown"),
        &open("fo:color='#ffffff' fo:background-color='#000080' fo:font-size='12pt'", "Shown"),
        "<w:style w:styleId='A'><w:basedOn w:val='A'/></w:style><w:p><w:pPr><w:pStyle w:val='A'/></w:pPr>Shown</w:p>",
        "<w:p><wp:positionH><wp:posOffset>914400</wp:posOffset></wp:positionH><w:t>Shown</w:t></w:p>",
    ]);
}

#[test]
fn a_colour_from_outside_the_element_or_in_an_old_spelling_hides_text() {
    assert_hidden(&[
        "<p style='background-color:000000'>Jane",
        "<table><td bgcolor=000>Jane",
        "<table><col style='background:black'><tr><td>Jane",
        "<table><col style='visibility:collapse'><tr><td>Jane",
        "<table><col bgcolor=black><tr><td>Jane",
        "<body link=white><a href=x>Jane</a>",
        "<meta name=color-scheme content=dark><p style='background:white'>Jane",
        "<style>[style*='Times']{color:white}</style><p style='font-family:Times'>Jane",
        "<svg><desc>Jane</desc></svg>",
        "<math><mphantom><mi>Jane</mi></mphantom></math>",
    ]);
    assert_shown(&[
        "<table><col style='background:#cceeff;width:9%'><tr><td>Shown",
        "<p style='background:0 0'>Shown",
    ]);
}

#[test]
fn text_that_another_box_may_cut_off_is_refused() {
    let long = "A minor whose name the court has sealed, ".repeat(2);
    assert_hidden(&[
        "<div style='line-height:0;overflow:hidden'>Jane",
        "<div style='overflow:hidden'><p style='height:0'>Jane",
        "<div style='width:0'><p style='overflow:hidden'>Jane",
        "<div style='overflow:hidden;position:relative'><p style='position:absolute'>Jane",
        "<table style='table-layout:fixed'><td style='width:0;overflow:hidden'>Jane",
        "<p style='position:absolute;top:-50px'>Jane",
        &format!("<div style='width:200px;overflow:hidden'><nobr>{long}Jane"),
    ]);
    assert_shown(&["<div style='width:200px;overflow:hidden'><nobr>Shown", "<p style='line-height:0'>Shown"]);
}

#[test]
fn room_beside_an_inline_element_parts_words() {
    assert_converted(&[
        ("<p>1.01<span style='padding-left:20pt'>D</span>efinitions", "1.01 Definitions"),
        ("<p>Plain<b style='margin-right:2em'>tiff</b>Defendant", "Plaintiff Defendant"),
        ("<p>Name<span style='display:inline-block;width:36pt'></span>Title", "Name Title"),
        ("<p><span style='display:inline-block;min-width:1in'>10</span>250", "10 250"),
        ("<p>Dated<span style='float:right'>Judge</span>", "Dated Judge"),
        ("<p><b style='float:left;padding-right:6px'>S</b>ca<i style='margin-left:1px'>lia</i>", "Scalia"),
    ]);
}

#[test]
fn a_fraction_calls_no_footnote() {
    assert_converted(&[
        ("<p>5<sup>1</sup>/<sub>2</sub>% Notes", "5 1/2% Notes"),
        ("<p>7 <font size=1><sup>3</sup></font>&frasl;<font size=1>8</font>", "7 3⁄8"),
        ("<p>a warrant<sup>3</sup>/ 12 days", "a warrant[3]/ 12 days"),
    ]);
}

#[test]
fn a_rule_that_may_not_apply_changes_no_letter() {
    assert_shown(&[
        "<style>input:checked+span{font-family:Wingdings}</style><p>Shown",
        "<style>@media (max-width:1px){p{font-family:Symbol}}</style><p>Shown",
    ]);
}

#[test]
fn boxes_may_overlap_only_where_nothing_near_could_hide_text() {
    assert_hidden(&[
        "<p><span style='margin-right:-90px'>Jane</span><span style='background:black;padding-right:200px'></span>",
        "<div style='height:0'>Jane</div><div style='background:white;position:relative'>open<br>more</div>",
        "<div style='max-height:20px'>A minor<br>Jane</div><img src=bar.png>",
        "<p style='margin-bottom:-20px'>Jane</p><p style='margin:0;background:black'>&nbsp;</p>",
        "<p>Jane</p><div style='margin-bottom:-40px'></div><div><p style='background:black'>&nbsp;</div>",
        "<p style='background:black'>&nbsp;</p><p style='margin-top:-36px'>Jane",
        "<p style='background:black'>&nbsp;</p><p style='position:relative;top:-36px'>Jane",
        "<p style='background:black'>&nbsp;</p><p style='position:absolute;top:0'>Jane",
    ]);
    assert_converted(&[(
        "<dt style='margin-bottom:-9pt'>(1)<dd>So.<p>It<p>Is<img src=a.png>",
        "(1)\n\nSo.\n\nIt\n\nIs",
    )]);
    assert_shown(&[
        "<p style='margin-bottom:-20px'>Shown</p><hr><p style='background:#cceeff'>",
        "<div style='height:20px'>Shown</div><img src=seal.png>",
    ]);
}

#[test]
fn text_that_is_pushed_out_of_its_box_or_the_page_is_refused() {
    assert_hidden(&[
        "<div style='margin-left:-90px'>Jane",
        "<div style='overflow:hidden;width:300px'><p style='margin-left:400px'>Jane",
        "<div style='overflow:hidden;width:300px'><p style='text-indent:300px'>Jane",
        "<div style='overflow:hidden'><p style='margin-left:-40px'>Jane",
        "<div style='overflow:hidden'><p style='margin-top:-40px'>Jane",
        "<div style='overflow:hidden'><p style='position:relative;top:40px'>Jane",
    ]);
    assert_shown(&[
        "<div style='overflow:hidden;width:300px'><p style='margin-left:40px;text-indent:-40px'>Shown",
    ]);
}

#[test]
fn what_follows_an_unclosed_script_is_refused() {
    for tag in
        ["<script>", "<SCRIPT language=js>", "<script defer>", "<style>", "<template>", "<iframe src=a>"]
    {
        assert_hidden(&[&format!("<p>A minor {tag}var name = 'Jane';</p>")]);
    }
    assert_shown(&["<p><!-- <script> -->Shown", "<p title='<script>'>Shown"]);
    assert_converted(&[("<p>See <video omitted> now", "See <video omitted> now")]);
}

#[test]
fn what_follows_an_unclosed_comment_is_refused() {
    let pages = ["<p>A minor <!-- Jane</p>", "<p><!-- one --><script>a</script>A minor<!--<b>Jane</b>"];
    assert_hidden(&pages);
    assert_refused("f.html", pages[0], "", "an unclosed \"<!--\"");
    assert_shown(&["<style><!-- p{}</style><p>Shown", "<p title='<!--'>Shown"]);
    assert_converted(&[("Plain <!-- text", "Plain <!-- text")]);
}

#[test]
fn a_page_that_declares_xhtml_must_also_show_its_text_as_that() {
    let page = |body| format!("<?xml version='1.0'?><html xmlns='http://www.w3.org/1999/xhtml'><body>{body}");
    for body in [
        "<p style='color:white'><div>Jane</div></p>",
        "<p hidden=''><b><div>Jane</div></b></p></body></html>",
        "<style>.a b{display:none}</style><p class=a><div><b>Jane</b></div></p>",
        "<table style='color:white'><div>Jane</div></table>",
    ] {
        assert_hidden(&[&page(body)]);
    }
    assert_shown(&[&page("<p style='color:navy'><br/><div>Shown</div></p>")]);
}

#[test]
fn a_lists_items_keep_their_numbers() {
    assert_converted(&[
        ("<ol><li>One<li><p>Two<li value=9>Nine<li>Ten</ol>", "1. One\n\n2. Two\n\n9. Nine\n\n10. Ten"),
        ("<ol type=a start=26><li>x<li type=A>y</ol>", "z. x\n\nAA. y"),
        ("<ol type=I reversed><li>x<ul><li>y</ul><li></ol>", "II. x\n\ny\n\nI."),
        ("<ol><li><ol start=49 style='list-style:lower-roman inside'><li>x</ol><li>y", "1. xlix. x\n\n2. y"),
        ("<style>ol{list-style-type:none}</style><ol><li>(a) x", "(a) x"),
        ("<ol><li style='display:block'>x<li>y", "x\n\n1. y"),
    ]);
    for sheet in ["ol{list-style:hebrew}", ".a{list-style:upper-roman} ol{list-style:decimal}"] {
        assert_refused("f.html", format!("<style>{sheet}</style><ol class=a><li>x"), "", "`list-style`");
    }
}

#[test]
fn a_page_of_google_docs_keeps_its_lists_numbers() {
    let page = r#"<html><head><style>ol.lst-kix_aB-0{list-style-type:none}ol.lst-kix_aB-1{list-style-type:none}
        .lst-kix_aB-0>li{counter-increment:lst-ctn-kix_aB-0}.lst-kix_aB-1>li{counter-increment:lst-ctn-kix_aB-1}
        ol.lst-kix_aB-0.start{counter-reset:lst-ctn-kix_aB-0 3}ol.lst-kix_aB-1.start{counter-reset:lst-ctn-kix_aB-1 0}
        .lst-kix_aB-0>li:before{content:"Article " counter(lst-ctn-kix_aB-0,upper-roman) ". "}
        .lst-kix_aB-1>li:before{content:"" counter(lst-ctn-kix_aB-0,decimal-leading-zero) "(" counter(lst-ctn-kix_aB-1,lower-latin) ") "}
        li.li-bullet-0:before{margin-left:-18pt;white-space:nowrap;display:inline-block;min-width:18pt}
        ol{margin:0;padding:0}.c0{margin-left:36pt;padding-left:0pt}</style></head><body>
        <ol class="lst-kix_aB-0 start" start="4"><li class="c0 li-bullet-0"><span>Fees</span></li></ol>
        <ol class="lst-kix_aB-1 start" start="1"><li class="c0 li-bullet-0">Due</li><li class="c0">Late</li></ol><p>So.</p>
        <ol class="lst-kix_aB-0" start="5"><li class="c0 li-bullet-0">Costs</li></ol>
        <ol class="lst-kix_aB-1 start" start="1"><li class="c0">Shared</li></ol></body></html>"#;
    let text = "Article IV. Fees\n\n04(a) Due\n\n04(b) Late\n\nSo.\n\nArticle V. Costs\n\n05(a) Shared";
    assert_converted(&[(page, text)]);
}

#[test]
fn counters_are_kept_as_a_browser_counts_them_or_refused() {
    assert_converted(&[
        (
            "<style>ol{list-style:none;counter-reset:n} li::before{counter-increment:n;content:counters(n,'.')}</style>\
             <ol><li>a<ol><li>b<li>c</ol><li>d</ol><ol><li>e</ol>",
            "1 a\n\n1.1 b\n\n1.2 c\n\n2 d\n\n1 e",
        ),
        (
            "<style>p{counter-increment:n 2} p:before{content:'¶' counter(n)}</style><p>a<p style='counter-set:n 7'></p><p>b",
            "¶2 a\n\n¶7\n\n¶9 b",
        ),
        ("<style>p{counter-increment:a} .x{counter-increment:b}</style><p class=x>a", "a"),
    ]);
    for sheet in [
        "li:before{content:counter(n,hebrew)}",
        "li:before{content:counter(n) attr(title)}",
        "li:before{content:counter(list-item)}",
        "li:after{content:counter(n)}",
        "li::marker{content:counter(n)}",
        "li:before{content:counter(n)} .a:before{content:counter(n,upper-roman)}",
        "li:before{content:counter(n)} .a{counter-increment:n 2}",
        "li:before{content:counter(n)} li:after{content:'';counter-increment:n}",
        "li:before{content:counter(n)} b{display:none;counter-increment:n}",
        "li:before{content:counter(n);display:none}",
        "li:before{content:counter(n)} ul,.a{counter-reset:n}",
        "@media (min-width:9in){li:before{content:counter(n)}}",
    ] {
        let page = format!("<style>li{{counter-increment:n}}{sheet}</style><ul><li class=a><b></b>x<li>y");
        assert_refused("f.html", page, "", "`counter()`");
    }
}

#[test]
fn letters_are_refused_if_rules_disagree_whether_they_are_signs() {
    for sheet in [
        ".a{font-family:Arial} span{font-family:Symbol}",
        "span{font-family:Symbol} .a{font:medium Arial}",
        ".a{font-family:inherit} span{font-family:Symbol}",
        "p{font-family:Symbol} @media (min-width:1px){.a{font-family:Arial}}",
    ] {
        assert_refused("f.html", format!("<style>{sheet}</style><p><span class=a>Plain"), "", "one font");
    }
    assert_converted(&[
        ("<style>.a{font-family:Arial} p{font-family:Times}</style><p class=a>a", "a"),
        ("<style>p{font:9pt Arial;font-family:Symbol}</style><p>a<b style='font-family:initial'>a", "αa"),
    ]);
}

#[test]
fn xml_says_in_attributes_what_calls_a_footnote() {
    assert_converted(&[
        (
            r#"<P>good cause <E T="51">7</E> to waive, 5<E T="51">th</E> <E T="03">7</E></P>"#,
            "good cause [7] to waive, 5th 7",
        ),
        (
            r#"<p>good cause<ref class="footnoteRef" idref="n2">2</ref> to waive</p>"#,
            "good cause[2] to waive",
        ),
        (
            r#"<p>cause<xref ref-type="fn">1</xref> in table <xref ref-type="table">1</xref></p>"#,
            "cause[1] in table 1",
        ),
    ]);
}

#[test]
fn what_closed_details_hide_is_refused() {
    let read = |open: &str| {
        let page = format!("<p>Public.</p><details {open}><summary>More</summary>Zebulon</details>");
        read("f.jsonl", json!({"id": "a", "text": page}).to_string(), &["--markup", "html"])
    };
    assert!(read("").unwrap_err().contains("<details>"));
    assert!(read("open").is_ok());
}

#[test]
#[should_panic(expected = "a word just off the page is stored")]
fn a_short_word_that_lies_just_off_the_page_is_refused() {
    let html = "<p>Shown</p><p style='margin-left:-45px'>Jane</p>";
    assert!(read("f.html", html, &[]).is_err(), "a word just off the page is stored");
}
