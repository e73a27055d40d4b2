//! Cells in brackets, which may be lists or remarks.

use super::*;

fn matters(cell: &str) -> String {
    table("matter", &[&format!("\"{}\"", cell.replace('"', "\"\""))])
}

#[track_caller]
fn read_as(kind: &str, cell: &str) -> Value {
    let options = format!("--quotes double --backslashes plain --type matter={kind}");
    each("/fields/matter", "f.csv", matters(cell), &options)[0].take()
}

#[track_caller]
fn assert_needs_its_type(cell: &str) {
    let options = "--quotes double --backslashes plain";
    assert_refused("f.csv", matters(cell), options, "--type matter=bracketed-list");
    assert_refused(
        "f.csv",
        matters(cell),
        &format!("{options} --type matter=list"),
        "--type matter=plain-list",
    );
    assert_eq!(read_as("text", cell), cell);
}

#[test]
fn a_list_in_any_brackets_is_read_only_by_option() {
    for (cell, items) in [
        ("[Lynch]", &["Lynch"][..]),
        ("[de la Cruz, Lynch]", &["de la Cruz", "Lynch"]),
        ("{breach of contract, tort}", &["breach of contract", "tort"]),
        ("{1:24-cv-01138,1:24-cv-01139}", &["1:24-cv-01138", "1:24-cv-01139"]),
        (r#"{"In re: \"A, B\"",O'Brien}"#, &[r#"In re: "A, B""#, "O'Brien"]),
        ("[12345, 12346]", &["12345", "12346"]),
        ("[410 U.S. 113, 93 S. Ct. 705]", &["410 U.S. 113", "93 S. Ct. 705"]),
        ("[12(b)(6), 56(a)]", &["12(b)(6)", "56(a)"]),
        (r#"["O'Connor", 'a] b']"#, &["O'Connor", "a] b"]),
        ("['Arden' 'van Dyke']", &["Arden", "van Dyke"]),
        ("('Arden',)", &["Arden"]),
        ("(Lynch, Stahl)", &["Lynch", "Stahl"]),
        (r#"c("Arden", "Bell")"#, &["Arden", "Bell"]),
        ("WrappedArray(fraud, tort)", &["fraud", "tort"]),
        ("ARRAY['O''Connor','Bell']", &["O'Connor", "Bell"]),
        ("{}", &[]),
    ] {
        assert_needs_its_type(cell);
        assert_eq!(read_as("bracketed-list", cell), json!(items));
    }
    assert_refused("f.csv", table("title", &["[Lynch]"]), "", "a list in brackets");
}

#[test]
fn a_list_whose_items_are_unclear_is_refused_with_the_option_too() {
    for cell in [
        "[[1, 2], [3]]",
        "[12345 12346]",
        "[Selya; Howard]",
        "{u'Van Dyke', u'Lynch'}",
        "{'a': 1}",
        r"['Pe\xf1a']",
        "['open]",
    ] {
        assert_needs_its_type(cell);
        assert_refused("f.csv", matters(cell), "--type matter=bracketed-list", "a list in another form");
    }
}

#[test]
fn a_remark_in_brackets_is_kept_by_option() {
    for cell in ["[Redacted]", "[Sealed by order, see below]", "(a)", "(Souter, J.)", r#"{"a":1,"b":2}"#] {
        assert_needs_its_type(cell);
        assert_eq!(read_as("plain-list", cell), json!([cell]));
    }
}

#[test]
fn brackets_that_do_not_enclose_a_cell_need_no_option() {
    for cell in
        ["[2019] UKSC 5", "[2019] UKSC 5, [2020] AC 1 at [12]", "(a)(1), (b)(2)", "Smith[1]", "Defendant(s)"]
    {
        assert_eq!(each("/fields/matter", "f.csv", matters(cell), ""), json!([cell]));
        assert_eq!(read_as("list", cell), json!([cell]));
    }
    assert_eq!(each("/id", "f.csv", "id,text\n{24-1138},[Sealed]\n", ""), json!(["{24-1138}"]));
}

#[test]
fn a_list_inside_a_json_string_is_read_only_by_option() {
    let line = |matter| json!({"id": "a", "text": "lien", "fields": {"matter": matter}}).to_string();
    for list in ["['a', 'b']", r#"["a","b"]"#, "['a' 'b']", "{a,b}", "[a, b]", "('a', 'b')"] {
        assert_refused("f.jsonl", line(list), "", "a list in brackets");
        let read_as = |option| each("/fields/matter", "f.jsonl", line(list), option);
        assert_eq!(read_as("--type matter=bracketed-list"), json!([["a", "b"]]));
        assert_eq!(read_as("--type matter=text"), json!([list]));
    }
    for text in ["[Redacted]", "(Souter, J.)", r#"{"a":1,"b":2}"#] {
        assert_eq!(each("/fields/matter", "f.jsonl", line(text), ""), json!([text]));
    }
}

#[test]
fn a_programs_own_syntax_is_no_item() {
    let (table, options) =
        (|cell| format!("id,text,judges\n1,x,\"{cell}\"\n"), "--type judges=bracketed-list");
    for cell in
        ["[np.str_('a')]", "[np.int64(3), np.int64(4)]", "[Row(name='a')]", "[datetime.date(2019, 4, 2)]"]
    {
        assert_refused("a.csv", table(cell), options, "JSON array");
        assert_refused("a.jsonl", json!({"id": 1, "text": "x", "judges": cell}).to_string(), "", "list");
    }
    for (cell, items) in [
        ("character(0)", json!([])),
        ("integer(0)", json!([])),
        ("c(0)", json!(["0"])),
        ("[Fed.R.Civ.P.12(b), Defendant(s)]", json!(["Fed.R.Civ.P.12(b)", "Defendant(s)"])),
    ] {
        assert_eq!(each("/fields/judges", "a.csv", table(cell), options), json!([items]));
    }
}
