//! Files in the shapes that the public sources of case law have.

use std::io::Write;

use serde_json::json;

use crate::{CSV, Command, JSONL, Parser, assert_refused, clean, each, fs, gzip, read};

fn compressed(ending: &str, bytes: &[u8]) -> Vec<u8> {
    match ending {
        "bz2" => {
            let mut encoder = bzip2::write::BzEncoder::new(Vec::new(), bzip2::Compression::fast());
            encoder.write_all(bytes).and_then(|()| encoder.finish())
        }
        "xz" => {
            let mut encoder =
                lzma_rust2::XzWriter::new(Vec::new(), lzma_rust2::XzOptions::with_preset(0)).unwrap();
            encoder.write_all(bytes).and_then(|()| encoder.finish())
        }
        _ => zstd::encode_all(bytes, 1),
    }
    .unwrap()
}

#[test]
fn a_compressed_file_is_read_to_the_end_of_its_last_stream_or_is_refused() {
    for ending in ["bz2", "xz", "zst"] {
        for (name, text) in [("a.csv", CSV), ("a.jsonl", JSONL)] {
            let (head, tail) = text.as_bytes().split_at(text.find('\n').unwrap() + 1);
            let head = compressed(ending, head);
            let whole = [head.clone(), compressed(ending, tail)].concat();
            let full_name = format!("{name}.{ending}");
            assert_eq!(read(&full_name, &whole, &[]), Ok(clean()));
            for length in (1..whole.len()).filter(|&length| length != head.len()) {
                assert!(
                    read(&full_name, &whole[..length], &[]).is_err(),
                    "{full_name} cut at {length} of {}+",
                    head.len()
                );
            }
        }
        let misnamed = read("a.jsonl", compressed(ending, JSONL.as_bytes()), &[]).unwrap_err();
        assert!(misnamed.contains(&format!("end its name in .{ending}")), "{misnamed}");
    }
}

#[test]
fn the_first_filled_column_is_the_text() {
    let table =
        "id,html,plain_text,type,sha1\n1,<p>Marked up</p>,Plain,lead,x\n2, ,Plain,dissent,y\n3,,,lead,z\n";
    let expected = json!([
        {"id": "1", "revision": 1, "text": "Marked up", "fields": {"kind": "lead"}},
        {"id": "2", "revision": 1, "text": "Plain", "fields": {"kind": "dissent"}},
        {"id": "3", "revision": 1, "text": "", "fields": {"kind": "lead"}},
    ]);
    assert_eq!(
        read("a.csv", table, &["--text-column", "html|plain_text", "--fields", "kind=type"]),
        Ok(expected)
    );
    let others = read("a.csv", table, &["--text-column", "html|plain_text"]).unwrap();
    assert_eq!(others[0]["fields"], json!({"sha1": "x", "type": "lead"}));
    assert!(
        read("a.csv", table, &["--text-column", "htlm|plain_text", "--ignore", "html"])
            .unwrap_err()
            .contains("htlm")
    );
}

#[test]
fn text_and_fields_are_picked_from_nested_keys() {
    let cases = concat!(
        r#"{"id": 1, "name": "Roe v. Wade", "decision_date": "1/22/1973", "court": {"name": "SCOTUS", "docket": 1.10}, "#,
        r#""citations": [{"cite": "410 U.S. 113"}, {"cite": "93 S. Ct. 705"}], "analysis": {"words": 4}, "#,
        r#""casebody": {"Judges": ["Blackmun"], "opinions": [{"text": "We hold."}, {"text": "I dissent."}]}}"#,
        "\n",
        r#"{"id": 2, "citations": [{"cite": "1 U.S. 1"}], "casebody": {"judges": [], "opinions": []}}"#,
    );
    let with = |text, fields| {
        read(
            "a.jsonl",
            cases,
            &[
                "--text-column",
                text,
                "--fields",
                fields,
                "--fields",
                "filed=decision_date",
                "--type",
                "filed=%m/%d/%Y",
            ],
        )
    };
    let fields =
        "title=name,court=court.name,docket=court.docket,citation=citations.cite,judges=casebody.judges";
    let expected = json!([
        {"id": "1", "revision": 1, "text": "We hold.\n\nI dissent.", "fields": {"title": "Roe v. Wade", "court": "SCOTUS",
         "docket": "1.10", "filed": "1973-01-22", "citation": ["410 U.S. 113", "93 S. Ct. 705"], "judges": ["Blackmun"]}},
        {"id": "2", "revision": 1, "text": "", "fields": {"citation": "1 U.S. 1"}},
    ]);
    assert_eq!(with("casebody.opinions.text", fields), Ok(expected));
    for (text, fields, cause) in [
        ("casebody.opinion.text", fields, "no such column or key"),
        ("casebody.opinions", fields, "is not text"),
        ("casebody.opinions.text", "court=court.nmae", "no such column or key"),
        ("casebody.opinions.text", "court", "must be a string"),
        ("casebody.opinions.text", "id=name", "reads anyway"),
    ] {
        let error = with(text, fields).unwrap_err();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn a_columns_own_name_may_have_a_dot_or_a_bar() {
    for name in ["opinion.text", "a|b"] {
        let filings =
            read("a.jsonl", json!({"id": 1, name: "We hold."}).to_string(), &["--text-column", name]);
        assert_eq!(filings.unwrap()[0]["text"], "We hold.");
    }
}

#[test]
fn a_joined_column_that_is_too_long_for_a_field_is_only_text() {
    let body = "Affirmed.".repeat(8000);
    let table = format!("id,title,body,notes\n1,Roe,{body},None\n");
    let filing = &read("a.csv", table, &["--text-column", "title,body,notes"]).unwrap()[0];
    assert_eq!(
        (&filing["text"], &filing["fields"]),
        (&json!(format!("Roe\n\n{body}\n\nNone")), &json!({"title": "Roe"}))
    );
}

#[test]
fn a_table_whose_first_read_fails_is_refused() {
    for content in [CSV.as_bytes(), &gzip(CSV)[..5]] {
        let error = read("a.csv.gz", content, &[]).unwrap_err();
        assert!(error.contains("a.csv.gz: the file is damaged"), "{error}");
    }
}

#[test]
fn zstd_may_have_its_longest_window() {
    let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
    encoder.write_all(CSV.as_bytes()).unwrap();
    let mut frame = encoder.finish().unwrap();
    // A frame of no stated size gives its window's exponent here.
    frame[5] = (31 - 10) << 3;
    assert_eq!(read("a.csv.zst", frame, &[]), Ok(clean()));
}

#[test]
fn a_column_that_is_empty_once_it_is_read_is_not_picked() {
    for (text, judges) in [("NULL", "NULL"), ("<div> </div>", "[]"), ("<p>&nbsp;</p>", "NULL;")] {
        let table = format!("id,html,plain,a,b\n1,{text},Void.,{judges},Lynch; Stahl\n");
        let options = "--null NULL --text-column html|plain --fields judges=a|b --type judges=list";
        let filing = &each("", "a.csv", table, options)[0];
        assert_eq!(
            [&filing["text"], &filing["fields"]["judges"]],
            [&json!("Void."), &json!(["Lynch", "Stahl"])]
        );
    }
}

#[test]
fn each_element_of_a_list_has_its_own_choice_and_its_own_markup() {
    let row =
        json!({"id": 1, "ops": [{"html": "<p>A &amp;lt; B", "plain": "no"}, {"plain": "One.\n\nTwo."}]});
    let texts = each("/text", "a.jsonl", row.to_string(), "--text-column ops.html|ops.plain");
    assert_eq!(texts, json!(["A &lt; B\n\nOne.\n\nTwo."]));
}

#[test]
fn a_picked_docket_is_read_as_a_column_of_that_name_is() {
    for (members, options) in [
        (r#""a": null, "b": 7.10"#, "--fields docket=a|b --type docket=text"),
        (r#""case": {"no": 7.10}"#, "--fields docket=case.no"),
        (r#""fields": {"docket": 7.10}"#, "--fields docket"),
        (r#""fields": {"no": 7.10}"#, "--fields docket=fields.no"),
    ] {
        let line = format!(r#"{{"id": 1, "text": "x", {members}}}"#);
        assert_eq!(each("/fields", "a.jsonl", line, options), json!([{"docket": "7.10"}]), "{options}");
    }
    let table = "id,text,a,b,fields\n1,x,,7.00,\n2,x,,,\"{\"\"a\"\": 7.10}\"\n";
    assert_eq!(each("/fields/docket", "a.csv", table, "--fields docket=a|b"), json!(["7.00", "7.10"]));
}

#[test]
fn each_of_a_fields_columns_has_its_own_type() {
    let dates = "id,text,us,uk\n1,x,4/2/2019,\n2,x,,4/2/2019\n";
    for first in ["us", "filed"] {
        let options = format!("--fields filed=us|uk --type {first}=%m/%d/%Y --type uk=%d/%m/%Y");
        assert_eq!(each("/fields/filed", "a.csv", dates, &options), json!(["2019-04-02", "2019-02-04"]));
    }
    assert_refused("a.csv", dates, "--fields filed=us|uk --type us=%m/%d/%Y", "line 3");
    let (lists, options) =
        ("id,text,a,b\n1,x,p; q,\n2,x,,r; s\n", "--fields f=a|b --type a=list --type b=text");
    assert_eq!(each("/fields/f", "a.csv", lists, options), json!([["p", "q"], "r; s"]));
    for id in ["1.2E+15", "12.0"] {
        let table = format!("id,text,no\n{id},x,7\n");
        assert_refused("a.csv", table, "--fields docket=no|id --type docket=text", "--type id=text");
    }
}

#[test]
fn a_column_named_fields_that_holds_no_object_is_not_picked_from() {
    let row = |fields| json!({"id": 1, "text": "x", "court": "ca1", "fields": fields}).to_string();
    for other in [json!("torts"), json!(["torts"]), json!(""), json!("{tax,torts}"), json!("[tax]"), json!(3)]
    {
        assert_eq!(each("/fields", "a.jsonl", row(other), "--fields court"), json!([{"court": "ca1"}]));
    }
    assert_refused("a.jsonl", row(json!("{'court': 'ca2'}")), "--fields court", "`fields`");
}

#[test]
fn a_text_from_within_fields_leaves_the_others() {
    let members = json!({"Body": "<p>Void.</p>", "docket": "24-1"});
    for fields in [json!(members.to_string()), members] {
        let row = json!({"id": 1, "fields": fields}).to_string();
        let filing = &each("", "a.jsonl", row, "--text-column fields.body")[0];
        assert_eq!([&filing["text"], &filing["fields"]], [&json!("Void."), &json!({"docket": "24-1"})]);
    }
}

#[test]
fn a_file_of_pzstd_that_ends_with_a_frames_announcement_is_refused() {
    for before in [Vec::new(), zstd::encode_all(CSV.as_bytes(), 1).unwrap()] {
        let cut = [&before[..], b"\x50\x2a\x4d\x18\x04\0\0\0\x40\0\0\0"].concat();
        assert_refused("a.csv.zst", cut, "", "cut short");
    }
}

#[test]
fn a_table_with_no_rows_is_named_in_a_warning() {
    let folder = tempfile::tempdir().unwrap();
    let files = [("a.csv", ""), ("b.csv", CSV), ("c.jsonl", "\n")].map(|(name, content)| {
        fs::write(folder.path().join(name), content).unwrap();
        folder.path().join(name)
    });
    let input = Command::parse_from(["import".into()].into_iter().chain(files)).input;
    let warnings = input.survey(None, || {}).unwrap().warnings.concat();
    assert_eq!(["a.csv", "b.csv", "c.jsonl"].map(|name| warnings.contains(name)), [true, false, true]);
}

#[test]
fn an_empty_column_yields_to_the_member_of_its_name() {
    let row = json!({"id": 1, "text": "x", "court": "", "fields": {"court": "ca1"}}).to_string();
    assert_eq!(each("/fields/court", "a.jsonl", row, "--fields court"), json!(["ca1"]));
}

#[test]
fn a_field_that_is_picked_from_a_texts_columns_is_converted() {
    let options = "--text-column title|short,body --fields title=title|short --markup html";
    assert_eq!(
        each("/fields/title", "a.csv", "id,title,short,body\n1,A &amp; B,,x\n", options),
        json!(["A & B"])
    );
}

#[test]
fn a_value_that_is_picked_under_a_neutral_name_is_checked_under_its_own() {
    for (column, cell, cause) in [
        ("date_filed", "43557", "count of days"),
        ("filed", "the 2nd of April", "not YYYY-MM-DD"),
        ("fee", "12 or so", "no plain number"),
    ] {
        let nested = json!({"id": 1, "text": "x", "about": {column: cell}}).to_string();
        assert_refused("a.jsonl", nested, &format!("--fields it=about.{column}"), cause);
        let (table, options) = (format!("id,text,{column}\n1,x,{cell}\n"), format!("--fields it={column}"));
        assert_refused("a.csv", &table, &options, cause);
        assert_eq!(each("/fields/it", "a.csv", table, &(options + " --type it=text")), json!([cell]));
    }
}

#[test]
fn values_beside_a_nested_text_are_picked_or_ignored_by_name() {
    let source = json!({"text": "x", "docket": "25-7", "judges": [], "note": null});
    for (row, path) in [
        (json!({"id": 1, "_source": source}), "_source"),
        (json!({"id": 1, "case": {"parts": [source]}}), "case.parts"),
        (json!({"id": 1, "fields": {"body": source}}), "fields.body"),
    ] {
        let (row, text) = (row.to_string(), format!("--text-column {path}.text"));
        assert_refused("a.jsonl", &row, &text, &format!("{path}.docket"));
        let fields = |option| each("/fields", "a.jsonl", &row, &format!("{text} {option}{path}.docket"));
        assert_eq!(fields("--fields docket="), json!([{"docket": "25-7"}]));
        assert_eq!(fields("--ignore "), json!([{}]));
    }
}

#[test]
fn of_a_column_and_a_member_of_its_name_either_can_be_chosen() {
    let row =
        json!({"id": 1, "text": "x", "court": "ca1", "fields": {"court": "ca2", "term": 3}}).to_string();
    assert_refused("a.jsonl", &row, "--fields court,term", "--ignore fields.court");
    for (options, court) in [
        ("--fields court,term --ignore fields.court", "ca1"),
        ("--ignore fields.court", "ca1"),
        ("--fields court=fields.court,term", "ca2"),
    ] {
        assert_eq!(each("/fields", "a.jsonl", &row, options), json!([{"court": court, "term": 3}]));
    }
}

#[test]
fn a_sign_for_no_value_is_no_part_of_a_text() {
    let table = "id,title,body\n1,NULL,Valid.\n2,Roe,NULL\n";
    let texts = |table: &str| each("/text", "a.csv", table, "--text-column title,body --null NULL");
    assert_eq!(texts(table), texts(&table.replace("NULL", "")));
}

#[test]
fn a_second_header_is_refused_in_any_order() {
    for header in ["docket,ID,text", "text,court,id"] {
        assert_refused("a.csv", format!("id,docket,text\n1,26-9,x\n{header}\n26-9,2,y\n"), "", "header");
    }
}

#[test]
fn the_ending_of_a_compressed_file_is_no_part_of_its_id() {
    assert_eq!(each("/id", "A.TXT.GZ", gzip("x"), ""), json!(["A.TXT"]));
}

#[test]
fn a_column_of_dates_in_an_unknown_form_is_refused_under_any_name() {
    let table = |values: [&str; 2]| format!("id,text,when\na,x,\"{}\"\nb,x,\"{}\"\n", values[0], values[1]);
    for dates in [
        ["20190402", "19911216"],
        ["2 avril 2019", "16 décembre 1991"],
        ["02APR2019:10:15:00", "1991-12-16"],
        ["the 2nd day of April, 2019", "16.XII.1991"],
        ["2019년 4월 2일", "1991_12_16"],
    ] {
        assert_refused("f.csv", table(dates), "", "may be dates");
        assert_eq!(each("/fields/when", "f.csv", table(dates), "--type when=text"), json!(dates));
    }
    for others in [["20190402", "20190499"], ["2019 UKSC 5", "2020 UKSC 7"], ["12/2019", "13/2019"]] {
        assert!(read("f.csv", table(others), &[]).is_ok(), "{others:?}");
    }
}

#[test]
fn a_column_of_statutes_or_dockets_is_not_one_of_dates() {
    for value in
        ["28 U.S.C. 1915", "19-CV-2034", "28:1983 Civil Rights", "19 Civ. 1875", "29 CFR 1910", "Q1 2019"]
    {
        assert_eq!(
            each("/fields/about", "f.csv", format!("id,text,about\na,x,{value}\n"), ""),
            json!([value])
        );
    }
}

#[test]
fn a_renamed_column_is_kept_though_its_old_name_is_ignored() {
    let row = json!({"id": "a", "text": "x", "decided": "2019-04-02"}).to_string();
    for (name, content) in [("f.jsonl", &*row), ("f.csv", "id,text,decided\na,x,2019-04-02\n")] {
        let fields = each("/fields", name, content, "--fields filed=decided --ignore decided");
        assert_eq!(fields, json!([{"filed": "2019-04-02"}]));
    }
}
