//! Files as people save them give the filings of a clean file, or a message that names the cause.

mod backslashes;
mod bulk;
mod lists;
mod markup;
#[cfg(feature = "parquet")]
mod parquet_files;
mod pdf_content;
mod pdf_files;
mod tables;
mod typeset;
mod word_content;
mod word_files;

use std::{fs, io::Write, path::Path};

use clap::Parser;
use flate2::{Compression, write::GzEncoder};
use serde_json::{Value, json};
use tidemark_import::Input;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    input: Input,
}

const CSV: &str = "id,revision,text,court,filed,pages\n\
                   a,1,\"Immune, \"\"he\"\" said;\n§ 1983\",ca1,2019-04-02,12\n\
                   007,3,Peña,scotus,1991-12-16,\n";
const JSONL: &str = concat!(
    r#"{"id": "a", "text": "Immune, \"he\" said;\n§ 1983", "fields": {"court": "ca1", "filed": "2019-04-02"}, "pages": 12}"#,
    "\n",
    r#"{"_id": "007", "revision": 3, "text": "Peña", "Court": "scotus", "filed": "1991-12-16", "pages": null}"#,
    "\n"
);

fn clean() -> Value {
    json!([
        {"id": "a", "revision": 1, "text": "Immune, \"he\" said;\n§ 1983",
         "fields": {"court": "ca1", "filed": "2019-04-02", "pages": 12}},
        {"id": "007", "revision": 3, "text": "Peña", "fields": {"court": "scotus", "filed": "1991-12-16"}},
    ])
}

fn read_path(path: &Path, options: &[&str]) -> Result<Value, String> {
    let input = Command::parse_from([&["import", path.to_str().unwrap()], options].concat()).input;
    input.survey(None, || {}).map_err(|error| error.to_string())?;
    let json = serde_json::to_string(&input.filings().map(Result::unwrap).collect::<Vec<_>>());
    Ok(json.unwrap().parse().unwrap())
}

fn read(name: &str, content: impl AsRef<[u8]>, options: &[&str]) -> Result<Value, String> {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join(name), content).unwrap();
    read_path(&folder.path().join(name), options)
}

fn gzip(text: &str) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn marks_line_ends_blank_lines_and_compression_change_nothing() {
    for (name, text) in [("f.CSV", CSV), ("f.jsonl", JSONL)] {
        let variants = [
            text.to_owned(),
            format!("\u{feff}{text}"),
            text.replace('\n', "\r\n"),
            format!("\n{text}\n  \n"),
            text.trim_end().to_owned(),
        ];
        for variant in variants {
            assert_eq!(read(name, &variant, &[]), Ok(clean()), "{variant}");
            assert_eq!(read(&format!("{name}.gz"), gzip(&variant), &[]), Ok(clean()), "{variant}");
        }
    }
}

#[test]
fn delimiters_header_case_and_padding_change_nothing() {
    let table = " ID |Revision|TEXT|Court|Filed|Pages|\n\
                 a|1.0|\"Immune, \"\"he\"\" said;\n§ 1983\"| ca1 |2019-04-02|12|\n\
                 ||||||\n\
                 007|3|Peña|scotus|1991-12-16||\n";
    for delimiter in [",", ";", "\t", "|"] {
        assert_eq!(read("f.csv", table.replace('|', delimiter), &[]), Ok(clean()), "{delimiter:?}");
    }
}

#[test]
fn options_name_columns_and_their_types() {
    let table =
        "Key,Title,Body,Filed,Docket,Judges,Junk,Vector\nk,T,B,4/2/2019,1.10,A; B,1/1/2000,\"[1, 2]\"\n";
    let options = "--id-column key --text-column title,body --type filed=%m/%d/%Y --type Docket=text \
                   --type judges=list --ignore junk --revision 9";
    let mut filing = read("f.csv", table, &options.split(' ').collect::<Vec<_>>()).unwrap()[0].take();
    let vector = serde_json::from_value::<tidemark_client::api::Vector>(filing["vector"].take()).unwrap();
    assert_eq!(vector.0, [1.0, 2.0]);
    let fields = json!({"title": "T", "filed": "2019-04-02", "docket": "1.10", "judges": ["A", "B"]});
    assert_eq!(filing, json!({"id": "k", "revision": 9, "text": "T\n\nB", "fields": fields, "vector": null}));
}

#[test]
fn faults_name_the_file_the_line_and_the_cause() {
    let long_id = format!("id,text\n{},x\n", "i".repeat(513));
    let cases: &[(&str, &[u8], &str)] = &[
        (
            "f.csv",
            b"id,text\na,fine\n\n\nb,\"open\nc,lost\n",
            "f.csv, line 5: a quote in this row is never closed",
        ),
        ("f.csv", b"id,text\r\na,\"two\r\nlines\"\r\n\r\nb,x,y\r\n", "f.csv, line 5: the row has 3 cells"),
        ("f.csv", b"id,text\na,\"two\nlines\"\n\nb,x,y", "f.csv, line 5: the row has 3 cells"),
        ("f.csv", b"id,text\na,Pe\xf1a\n", "f.csv, line 2: it is not UTF-8"),
        ("f.csv", b"Report\nid,text\na,x\n", "f.csv, line 1: the header \"Report\" has no id column"),
        ("f.csv", b"id,text,Text\na,x,y\n", "\"text\" appears twice"),
        ("f.csv", b"id,text,filed\na,x,1/2/2019\n", "line 2: `filed` is \"1/2/2019\", a date that is not"),
        ("f.csv", b"id,text,filed\na,x,43557\n", "count of days"),
        ("f.csv", b"id;text;fee\na;x;1,5\n", "`fee` is \"1,5\", a number with a comma"),
        ("f.csv", b"id;text;fee\na;x;1.250\n", "whose point may part thousands"),
        ("f.csv", long_id.as_bytes(), "the id has 513 bytes"),
        ("f.csv", b"id,text,pages\na,x,3\nTotal,,3\n", "line 3: the row is a spreadsheet's total"),
        ("f.csv", b"id;text\na;x\nGrand total:;1\n", "line 3: the row is a spreadsheet's total"),
        ("f.csv", b"id,text\n", "holds no filings"),
        ("f.jsonl", b"{\"id\": 1, \"text\": \"x\"}\n\n{\"id\": 2,}\n", "f.jsonl, line 3: not valid JSON"),
        ("f.jsonl", b"{\"id\": 1, \"body\": \"x\"}\n", "no text, `vector` or `tokens` among [\"body\"]"),
        ("f.jsonl", b"{\"id\": 1, \"text\": \"x\", \"revision\": 0}\n", "the revision is 0"),
        ("f.jsonl", b"{\"id\": 1, \"text\": \"x\", \"a\": {\"b\": 1}}\n", "the field \"a\" must be"),
        ("f.jsonl", b"{\"id\": 1, \"op\": \"delete\", \"text\": \"x\"}\n", "use `tidemark seal`"),
        ("f.csv", b"id,op,text\n1,DELETE,x\n", "use `tidemark seal`"),
        ("f.json", b"[{\"id\": 1, \"text\": \"x\"}]\n", "one whole object on each line"),
        ("f.jsonl.gz", &gzip(JSONL)[..40], "damaged or cut short"),
        ("f.xlsx", b"", "give --format"),
    ];
    for (name, content, cause) in cases {
        let message = read(name, content, &[]).unwrap_err();
        assert!(message.contains(cause), "{message:?} should name {cause:?}");
    }
}

#[test]
fn a_filing_may_be_named_total_or_have_no_text() {
    let filings = read("f.csv", "id,text\nDoe v. Total,Affirmed.\nscan-7,\n", &[]).unwrap();
    assert_eq!((&filings[0]["text"], &filings[1]["text"]), (&json!("Affirmed."), &json!("")));
}

#[test]
fn a_folder_gives_a_filing_for_each_text_file() {
    let folder = tempfile::tempdir().unwrap();
    fs::create_dir(folder.path().join("ca1")).unwrap();
    for (name, text) in
        [("ca1/Doe v. Roe.txt", "\u{feff}One.\r\nTwo.\r\n\r\n"), ("scan.tif", "x"), (".hidden.txt", "x")]
    {
        fs::write(folder.path().join(name), text).unwrap();
    }
    let filing = json!({"id": "ca1/Doe v. Roe.txt", "revision": 1, "text": "One.\nTwo.", "fields": {"title": "Doe v. Roe"}});
    assert_eq!(read_path(folder.path(), &[]), Ok(json!([filing])));
    let input = Command::parse_from(["import", folder.path().to_str().unwrap()]).input;
    assert_eq!(input.survey(None, || {}).unwrap().other_files, 1);
}

#[track_caller]
fn assert_refused(name: &str, content: impl AsRef<[u8]>, options: &str, cause: &str) {
    let message = read(name, content, &options.split_whitespace().collect::<Vec<_>>()).unwrap_err();
    assert!(message.contains(cause), "{message:?} should name {cause:?}");
}

/// One part of every filing.
#[track_caller]
fn each(pointer: &str, name: &str, content: impl AsRef<[u8]>, options: &str) -> Value {
    let filings = read(name, content, &options.split_whitespace().collect::<Vec<_>>()).unwrap();
    filings
        .as_array()
        .unwrap()
        .iter()
        .map(|filing| filing.pointer(pointer).cloned().unwrap_or_default())
        .collect()
}

#[test]
fn a_table_with_no_quoting_is_exact_or_refused() {
    let tables: [&[&str]; _] = [
        &["\"It opens, and never closes", "plain", "It \"has\" some"],
        &["\"It opens here", "plain", "and closes here\""],
        &["\"Immunity\" is the word", "plain"],
        &["\"A whole quotation.\"", "plain"],
        &["plain", "\"Last, and open"],
    ];
    for (texts, delimiter) in tables.iter().flat_map(|texts| [(texts, '\t'), (texts, '|')]) {
        let rows = texts.iter().enumerate().map(|(number, text)| format!("p{number}{delimiter}{text}\n"));
        let table = format!("id{delimiter}text\n{}", rows.collect::<String>());
        assert_refused("f.tsv", &table, "", "--quotes none");
        assert_eq!(each("/text", "f.tsv", &table, "--quotes none"), json!(texts));
    }
    let quoted = "id\ttext\na\t\"One, two\"\nb\t\"A \"\"word\"\"\"\n";
    assert_eq!(each("/text", "f.tsv", quoted, ""), json!(["One, two", "A \"word\""]));
    assert_eq!(each("/text", "f.tsv", "id\ttext\na\t\"One, two\"\n", "--quotes double"), json!(["One, two"]));
}

#[test]
fn excels_escape_for_a_line_end_is_refused() {
    for (column, value) in [
        ("docket", "24-1138_x000D_"),
        ("party", "Acme _x000d_\nInc."),
        ("id", "a_x000D_"),
        ("text", "qualified_x000D__x000A_immunity"),
    ] {
        let mut row = json!({"id": "a", "text": "x", "docket": "1", "party": "Acme"});
        row[column] = value.into();
        let cells =
            ["id", "text", "docket", "party"].map(|name| format!("\"{}\"", row[name].as_str().unwrap()));
        let csv = format!("id,text,docket,party\n{}\n", cells.join(","));
        for (name, content) in [("f.csv", csv), ("f.jsonl", row.to_string())] {
            let keep = format!("--type {column}=text");
            assert_refused(name, &content, "", &keep);
            let kept = &each("", name, &content, &keep)[0];
            assert_eq!(kept.get(column).unwrap_or(&kept["fields"][column]), value);
        }
    }
    assert_refused(
        "f.jsonl",
        json_lines("judges", &[r#"["Lynch_x000D_"]"#]),
        "--type judges=list",
        "Excel's",
    );
    for text in ["Each line ends in _x000D_, he said", "tile_x0001_y0002", "a_x000é_", "a_x000"] {
        assert_eq!(each("/text", "f.jsonl", json!({"id": "a", "text": text}).to_string(), ""), json!([text]));
    }
}

#[test]
fn an_open_quote_never_swallows_rows() {
    assert_refused("f.csv", "id,text\nq1,\"unclosed\nq2,second\nq3,\"third\"\n", "", "line 2: a quoted cell");
    assert_refused("f.csv", "id,text\nq1,\"unclosed\nq2,second\nq3,a disk of 5\"\n", "", "look like rows");
    assert_refused("f.csv", "id,text\nq1,\"He said \"no\" twice\"\n", "", "not doubled");
    let sound = "\"id\";\"text\"\nq1;\"One; two\nthree; four\"\nq2;a disk of 5\"\n";
    assert_eq!(each("/text", "f.csv", sound, ""), json!(["One; two\nthree; four", "a disk of 5\""]));
}

#[test]
fn quotes_after_backslashes_are_read_only_by_option() {
    for (cell, text) in [
        (r#""He said \"no\", twice""#, r#"He said "no", twice"#),
        (r#""\"Quoted\"""#, r#""Quoted""#),
        (r#""Five inches: 5\"""#, r#"Five inches: 5""#),
        (r#"Bare \"words\""#, r#"Bare "words""#),
        (r#""C:\\ and \"D\" \\""#, r#"C:\ and "D" \"#),
    ] {
        let table = format!("id,text\na,{cell}\nb,\"next\"\n");
        assert_refused("f.csv", &table, "", "--quotes backslash");
        assert_eq!(each("/text", "f.csv", &table, "--quotes backslash"), json!([text, "next"]));
    }
    assert_eq!(each("/text", "f.csv", "id,text\na,\"C:\\\"\n", "--quotes double"), json!(["C:\\"]));
    assert_eq!(each("/text", "f.csv", "id,text\na,\"a \\\"\" b\"\n", ""), json!(["a \\\" b"]));
}

fn json_lines(field: &str, values: &[&str]) -> String {
    let line =
        |(id, value)| format!("{{\"id\": {id}, \"text\": \"x\", \"fields\": {{\"{field}\": {value}}}}}\n");
    values.iter().enumerate().map(line).collect()
}

fn table(field: &str, values: &[&str]) -> String {
    let rows = values.iter().enumerate().map(|(id, value)| format!("{id},x,{value}\n"));
    format!("id,text,{field}\n{}", rows.collect::<String>())
}

#[test]
fn a_docket_is_kept_as_it_was_meant() {
    let dockets = ["1.10", "1.1", "24-1138", "7"];
    assert_eq!(
        each("/fields/docket", "f.csv", table("docket", &dockets), ""),
        json!(["1.10", "1.1", "24-1138", 7])
    );
    assert_eq!(
        each("/fields/rule", "f.csv", table("rule", &["1.10", "1.1", "3.0"]), ""),
        json!(["1.10", 1.1, 3.0])
    );
    assert_eq!(
        each("/fields/fee", "f.csv", table("fee", &["12.50", "1.2505E+03"]), ""),
        json!([12.5, 1250.5])
    );
    let lines = json_lines("docket", &["\"24-1138 \"", "1.10", "[\" 26-77\"]", "1234567890123456789012345"]);
    let kept = json!(["24-1138", "1.10", ["26-77"], "1234567890123456789012345"]);
    assert_eq!(each("/fields/docket", "f.jsonl", lines, ""), kept);
}

#[test]
fn a_docket_that_json_calls_text_may_look_like_a_number_or_a_date() {
    let dockets = ["1,539", "12", "13", "14", "1-10-1234", "5, Original"];
    let quoted = dockets.map(|docket| format!("\"{docket}\""));
    let quoted = quoted.each_ref().map(String::as_str);
    for column in ["docket", "docket_number", "caseno"] {
        assert_eq!(
            each(&format!("/fields/{column}"), "f.jsonl", json_lines(column, &quoted), ""),
            json!(dockets)
        );
        assert_refused("f.csv", table(column, &quoted), "", &format!("--type {column}=text"));
    }
    for column in ["pages", "docket_fee", "docket_date"] {
        assert_refused("f.jsonl", json_lines(column, &quoted[..1]), "", &format!("--type {column}=text"));
    }
}

#[test]
fn dates_pass_the_same_checks_in_every_format() {
    for date in ["4/2/1950", "2 Apr 1950", "April 1950", "1950-02-30", "19500402", "4/1950", "-623289600000"]
    {
        let quoted = format!("\"{date}\"");
        assert_refused("f.csv", table("filed", &[date]), "", "--type filed=");
        assert_refused("f.jsonl", json_lines("filed", &[&quoted]), "", "--type filed=");
        assert_refused("f.jsonl", json_lines("filed", &[&format!("[{quoted}]")]), "", "--type filed=");
    }
    let lines = json_lines("filed", &["\"4/2/1950\"", "\"1850-01\"", "[\"12/31/2019\"]"]);
    let dates = json!(["1950-04-02", "1850-01", ["2019-12-31"]]);
    assert_eq!(each("/fields/filed", "f.jsonl", lines, "--type filed=%m/%d/%Y"), dates);
    assert_refused("f.csv", table("filed", &["4/2/50"]), "--type filed=%m/%d/%Y", "4/2/50");
    assert!(Command::try_parse_from(["import", "f.csv", "--type", "filed=%m/%d/%y"]).is_err());
}

#[test]
fn text_among_numbers_or_dates_gets_a_message() {
    for (first, odd) in
        [("12", "n/a"), ("12", "$1250.5"), ("12", "about 12"), ("12", "1.2E+07"), ("2019-04-02", "?")]
    {
        assert_refused("f.csv", table("fee", &[first, odd]), "", &format!("line 3: `fee` is \"{odd}\""));
        let lines = json_lines("fee", &[&format!("\"{first}\""), &format!("\"{odd}\"")]);
        assert_refused("f.jsonl", lines, "", &format!("line 2: `fee` is \"{odd}\""));
    }
    let fees = table("fee", &["n/a", "n/a", "12"]);
    assert_refused("f.csv", &fees, "", "--null");
    assert_eq!(each("/fields/fee", "f.csv", &fees, "--null n/a"), json!([null, null, 12]));
    assert_eq!(each("/fields/fee", "f.csv", &fees, "--type fee=text"), json!(["n/a", "n/a", "12"]));
    assert_eq!(
        each("/fields/party", "f.csv", table("party", &["Doe", "Roe", "1199"]), ""),
        json!(["Doe", "Roe", 1199])
    );
}

#[test]
fn an_option_that_names_a_missing_column_is_refused() {
    for (name, content) in [("f.csv", CSV), ("f.jsonl", JSONL)] {
        for options in ["--text-column titel,text", "--type titel=text", "--ignore titel"] {
            assert_refused(name, content, options, "names \"titel\"");
        }
        assert_eq!(each("/fields/court", name, content, "--ignore court"), json!([null, null]));
    }
}

#[test]
fn two_files_of_one_name_are_refused() {
    let folder = tempfile::tempdir().unwrap();
    let [a, b] = ["A", "B"].map(|name| {
        fs::create_dir(folder.path().join(name)).unwrap();
        fs::write(folder.path().join(name).join("complaint.txt"), name).unwrap();
        folder.path().join(name)
    });
    assert!(read_path(&a, &[b.to_str().unwrap()]).unwrap_err().contains("the same id, \"complaint.txt\""));
    assert_eq!(read_path(&b, &["--id-prefix", "B/"]).unwrap()[0]["id"], "B/complaint.txt");
}

#[test]
fn a_column_of_dates_or_quantities_takes_one_form() {
    for (column, value) in [
        ("filed", "02APR2019"),
        ("filed_on", "2 avril 2019"),
        ("filing_date", "/Date(1554163200000)/"),
        ("decided", "2019-04-02-15.15.00.000000"),
        ("DateTerminated", "43557"),
        ("FiledOn", "43557"),
        ("heard", "2019-04-02 3:15 PM"),
        ("fee", "1 250"),
        ("filing_fee", "USD 1250"),
        ("rate", ".5"),
    ] {
        assert_refused("f.csv", table(column, &[value]), "", "=text");
        assert_refused("f.jsonl", json_lines(column, &[&format!("\"{value}\"")]), "", "=text");
    }
    for (column, value) in [("filed_in", "ca1"), ("date_note", "see page 3"), ("fee_status", "paid 2 of 3")] {
        assert_eq!(each(&format!("/fields/{column}"), "f.csv", table(column, &[value]), ""), json!([value]));
    }
    let times = table("filed", &["2019-04-02 3:15 PM"]);
    assert_refused("f.csv", &times, "--type filed=%m/%d/%Y", "no date of the form");
    let filings = read("f.csv", &times, &["--type", "filed=%Y-%m-%d %I:%M %p"]).unwrap();
    assert_eq!(filings[0]["fields"]["filed"], "2019-04-02T15:15:00");
}

#[test]
fn another_programs_syntax_is_not_stored_as_a_value() {
    let judges = |cell| table("judge", &[cell]);
    let as_json = judges(r#""[""Arden"", ""Bell""]""#);
    assert_eq!(each("/fields/judge", "f.csv", &as_json, "--type judge=list"), json!([["Arden", "Bell"]]));
    assert_refused("f.csv", as_json, "", "--type judge=list");
    for cell in ["\"['Arden', 'Bell']\"", "\"{Arden,Bell}\""] {
        assert_refused("f.csv", judges(cell), "--type judge=list", "a list in another form");
    }
    for cell in ["'Arden'", "=\"02134\"", "\\N", "\"{Arden,Bell}\""] {
        assert_refused("f.csv", judges(cell), "--backslashes plain", "--type judge=text");
    }
    assert_refused("f.csv", judges(" \"Arden\""), "", "--quotes double");
    assert_eq!(
        each("/fields/judge", "f.csv", judges(" \"Arden, J.\""), "--quotes double"),
        json!(["Arden, J."])
    );
}

#[test]
fn a_column_with_no_name_may_hold_only_row_numbers() {
    assert_eq!(each("/id", "f.csv", ",id,text,\n0,a,x,\n", ""), json!(["a"]));
    assert_refused("f.csv", "id,,text\na,ca1,x\n", "", "column 2 holds \"ca1\", and has no name");
    assert_refused("f.csv", "id,text,\na,x,12\n", "", "column 3");
}

#[test]
fn ordinary_files_that_are_refused_get_their_own_cause() {
    for number in ["NaN", "-Infinity"] {
        assert_refused("f.jsonl", json_lines("fee", &[number]), "", "no NaN or Infinity");
    }
    assert_refused("f.jsonl", JSONL.replace('\n', "\r"), "", "carriage return");
    assert_refused("f.jsonl", gzip(JSONL), "", "gzip");
    assert_refused("f.csv", gzip(CSV), "", "gzip");
    assert_refused("f.csv", "id,text\n,x\n", "", "the id is empty");
}

/// One `fields` object in each way that a file can hold it.
fn holding(fields: &str) -> [(&'static str, String); 3] {
    [
        ("f.jsonl", format!(r#"{{"id": 1, "text": "x", "fields": {fields}}}"#)),
        ("f.jsonl", json!({"id": 1, "text": "x", "fields": fields}).to_string()),
        ("f.csv", table("fields", &[&format!("\"{}\"", fields.replace('"', "\"\""))])),
    ]
}

#[test]
fn fields_keep_their_digits_however_a_file_holds_them() {
    let written = r#"{"case": 9400111899223197428490, "docket": 1.10, "rule": [1.10, 1e3], "part": 2.50,
        "tokens": 9400111899223197428491, "owed": 19.989999999999998436, "share": 0.10000000000000001}"#;
    let kept = json!({"case": "9400111899223197428490", "docket": "1.10", "rule": ["1.10", "1e3"], "part": ["2.50"],
        "tokens": "9400111899223197428491", "owed": 19.99, "share": 0.1});
    for (name, content) in holding(&written.replace('\n', "")) {
        assert_eq!(
            each("/fields", name, &content, "--type rule=text --type part=list")[0],
            kept,
            "{content}"
        );
    }
    for (name, content) in holding(r#"{"court": "ca1", "court": "ca2"}"#) {
        assert_refused(name, content, "", "\"court\" appears twice");
    }
}

#[test]
fn a_data_frames_docket_is_the_whole_number() {
    let dockets = ["12345.0", "1.10", "2.00"];
    for (name, content) in [("f.csv", table("docket", &dockets)), ("f.jsonl", json_lines("docket", &dockets))]
    {
        assert_eq!(each("/fields/docket", name, &content, ""), json!([12345.0, "1.10", "2.00"]));
        assert_eq!(each("/fields/docket", name, &content, "--type docket=text"), json!(dockets));
    }
}

#[test]
fn an_option_for_another_format_is_refused() {
    for (name, content) in [("f.csv", CSV), ("f.jsonl", JSONL)] {
        assert_refused(name, content, "--id-prefix B/", "--id-prefix is only for text files");
        assert_refused(name, content, "--replace", "--replace is for text files");
    }
    assert_refused("f.jsonl", JSONL, "--quotes none", "--quotes is for CSV");
    assert_refused("f.txt", "x", "--id-column key", "--id-column is for files with rows");

    let folder = tempfile::tempdir().unwrap();
    let [rows, text] = [("f.csv", CSV), ("f.txt", "x")].map(|(name, content)| {
        fs::write(folder.path().join(name), content).unwrap();
        folder.path().join(name)
    });
    let mixed = |options: &[&str]| read_path(&text, &[&[rows.to_str().unwrap()], options].concat());
    assert!(mixed(&["--id-prefix", "B/"]).unwrap_err().contains("f.csv: --id-prefix"));
    assert!(mixed(&["--replace", "--quotes", "double", "--id-column", "id"]).is_ok());
}

#[test]
fn an_id_that_its_format_calls_text_keeps_its_decimals() {
    assert_eq!(each("/id", "f.jsonl", r#"{"id": "101.0", "text": "x"}"#, ""), json!(["101.0"]));
}

#[test]
fn a_data_frames_id_is_refused() {
    assert_refused("f.csv", "id,text\n123.0,x\n", "", "write it as 123");
    assert_eq!(each("/id", "f.csv", "id,text\n123.0,x\n", "--type id=text"), json!(["123.0"]));
}

#[test]
fn an_id_that_other_rows_may_share_is_refused() {
    for (id, cause) in [("1.23457E+15", "rounded"), ("NULL", "no value"), ("#N/A", "no value")] {
        let line = json!({"id": id, "text": "x"}).to_string();
        for (name, content) in [("f.csv", format!("id,text\n{id},x\n")), ("f.jsonl", line)] {
            assert_refused(name, &content, "", cause);
            assert_eq!(each("/id", name, &content, "--type id=text"), json!([id]));
        }
    }
    assert_eq!(each("/id", "f.csv", "id,text\n24E113,x\n1.10,y\n", ""), json!(["24E113", "1.10"]));
}

#[test]
fn null_names_numbers_and_the_items_of_lists_too() {
    let fees = ["0.00", "-999", "-999.0", "0"];
    for (name, content) in [("f.csv", table("fee", &fees)), ("f.jsonl", json_lines("fee", &fees))] {
        assert_eq!(each("/fields/fee", name, content, "--null 0.00,-999"), json!([null, null, null, 0]));
    }
    let lines = json_lines("judges", &[r#"["Arden", "n/a"]"#]);
    for (name, content) in [("f.csv", table("judges", &["Arden; n/a"])), ("f.jsonl", lines)] {
        assert_eq!(
            each("/fields/judges", name, content, "--type judges=list --null n/a"),
            json!([["Arden"]])
        );
    }
}

#[test]
fn the_dates_of_a_list_are_checked_in_json_too() {
    assert_refused(
        "f.jsonl",
        json_lines("heard", &[r#"["4/2/2019"]"#]),
        "--type heard=list",
        "not YYYY-MM-DD",
    );
}

#[test]
fn a_zones_name_becomes_its_offset() {
    let filed = |time| read("f.csv", table("filed", &[time]), &["--type", "filed=%m/%d/%Y %H:%M %Q"]);
    assert_eq!(
        filed("4/2/2019 21:30 America/New_York").unwrap()[0]["fields"]["filed"],
        "2019-04-02T21:30:00-04:00"
    );
    assert!(filed("4/2/2019 21:30 Nowhere/Else").is_err());
}

#[test]
fn a_docket_that_a_float_has_rounded_is_refused() {
    assert_refused(
        "f.jsonl",
        json_lines("docket", &["2.01900123456789e+16"]),
        "",
        "more digits than a float",
    );
    assert_eq!(each("/fields/mass", "f.jsonl", json_lines("mass", &["2e+30"]), ""), json!([2e30]));
}
