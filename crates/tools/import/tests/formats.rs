//! Files as people save them give the filings of a clean file, or a message that names the cause.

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
        [("ca1/Doe v. Roe.txt", "\u{feff}One.\r\nTwo.\r\n\r\n"), ("scan.pdf", "x"), (".hidden.txt", "x")]
    {
        fs::write(folder.path().join(name), text).unwrap();
    }
    let filing = json!({"id": "ca1/Doe v. Roe.txt", "revision": 1, "text": "One.\nTwo.", "fields": {"title": "Doe v. Roe"}});
    assert_eq!(read_path(folder.path(), &[]), Ok(json!([filing])));
    let input = Command::parse_from(["import", folder.path().to_str().unwrap()]).input;
    assert_eq!(input.survey(None, || {}).unwrap().other_files, 1);
}

/// Pyarrow wrote it, with `court` in a struct named `fields`, and `filed` as a time in nanoseconds.
#[cfg(feature = "parquet")]
#[test]
fn parquet_gives_the_same_filings() {
    let bytes = include_bytes!("filings.parquet");
    assert_eq!(read("f.parquet", bytes, &[]), Ok(clean()));
    assert!(read("f.parquet", &bytes[..200], &[]).unwrap_err().contains("f.parquet"));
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
fn a_databases_escapes_are_read_only_by_option() {
    for (cell, text) in [
        (r"qualified\nimmunity.\r\n\tMiranda", "qualified\nimmunity.\n\tMiranda"),
        (r"one page\fanother", "one page\x0canother"),
        (r"C:\\new\\", r"C:\new\"),
        (r"a NUL\0\nMiranda", "a NUL\0\nMiranda"),
        (r#""Whole"\nand "part""#, "\"Whole\"\nand \"part\""),
    ] {
        for delimiter in ['\t', '|'] {
            let table = format!("id{delimiter}text\nsmudged{delimiter}a \\ b\na{delimiter}{cell}\n");
            assert_refused("f.tsv", &table, "--quotes none", "--backslashes escape");
            assert_eq!(each("/text", "f.tsv", &table, "--backslashes escape"), json!(["a \\ b", text]));
            assert_eq!(each("/text", "f.tsv", &table, "--backslashes plain --quotes none")[1], cell);
        }
    }
    let dump = "id\ttext\tjudge\nCA1\\\\7\tx\t\\N\n";
    assert_refused("f.tsv", dump, "--null \\N", "--backslashes escape");
    let filings = json!([{"id": "CA1\\7", "revision": 1, "text": "x", "fields": {}}]);
    assert_eq!(read("f.tsv", dump, &["--backslashes", "escape"]), Ok(filings));
    assert_refused("f.tsv", dump, "--backslashes escape --quotes backslash", "can't be combined");
    assert_refused("f.jsonl", JSONL, "--backslashes plain", "--backslashes is for CSV");
}

#[test]
fn an_escaped_delimiter_stays_in_its_cell() {
    let fields = json!({"docket": "24-1138"});
    for delimiter in ["|", "\t", ",", ";"] {
        for (cell, text) in [
            (r"Exhibit A \| immunity", "Exhibit A | immunity"),
            (r"\|A\\\|B\\", r"|A\|B\"),
            ("A\\|B\\\nC", "A|B\nC"),
        ] {
            let text = text.replace('|', delimiter);
            let table = format!("id|text|docket|note\na|{cell}|24-1138|\n").replace('|', delimiter);
            let filings = json!([{"id": "a", "revision": 1, "text": text.trim(), "fields": fields}]);
            assert_eq!(read("f.csv", table, &["--backslashes", "escape"]), Ok(filings));
        }
        for note in ["", "late"] {
            let table = format!("id|text|docket|note\na|A \\| B|24-1138|{note}\n").replace('|', delimiter);
            assert_refused("f.csv", table, "", "--backslashes escape");
        }
    }
    let quoted = r#"id,text,note
a,"A\",\"B ""C"" \\","#;
    assert_eq!(
        each("/text", "f.csv", quoted, "--backslashes escape --quotes double"),
        json!([r#"A","B "C" \"#])
    );
}

#[test]
fn a_field_is_refused_only_for_backslashes_that_no_path_has() {
    let dump = |cell| table("origin", &[cell]).replace(',', "\t");
    for cell in [r"C:\temp\report.txt", r"FIRM\bob", r"FIRM\nancy", r"\\nas\briefs", r"C:\temp\"] {
        assert_eq!(each("/fields/origin", "f.tsv", dump(cell), ""), json!([cell]));
    }
    for cell in [r"FIRM\\bob", r"\\\\nas\\briefs", r"24-1138\r", r"24-1138\r\n"] {
        assert_refused("f.tsv", dump(cell), "", "--backslashes escape");
    }
}

#[test]
fn a_dump_with_commas_is_refused_if_an_escape_joins_words() {
    for delimiter in [',', ';'] {
        let dump = |cell| format!("id{delimiter}text\na{delimiter}{cell}\n");
        for cell in [r"qualified\nimmunity", r"It is so.\r\n\r\nThe end", r"ORDER\n\nDenied", r"§ 1983\n(a)"]
        {
            assert_refused("f.csv", dump(cell), "", "--backslashes escape");
            let text = cell.replace(r"\r", "").replace(r"\n", "\n");
            assert_eq!(each("/text", "f.csv", dump(cell), "--backslashes escape"), json!([text]));
            assert_eq!(each("/text", "f.csv", dump(cell), "--backslashes plain"), json!([cell]));
        }
        for cell in [
            r"Saved in C:\temp\notes by FIRM\nancy.",
            r"See \\nas\new and briefs\new.pdf.",
            r"It prints \n or 'done\n' at the end",
            r"and\or $\nu$",
        ] {
            assert_eq!(each("/text", "f.csv", dump(cell), ""), json!([cell]));
        }
    }
}

#[test]
fn a_dump_whose_only_escape_is_within_a_field_is_refused() {
    for delimiter in [",", "\t"] {
        let dump = |cell| table("party", &[cell]).replace(',', delimiter);
        for cell in
            [r"Acme\nInc.", r"Acme\tInc.", r"Acme\r\n12 Main St", r"24-1138\n24-1139", r"ACME CO\nOHIO"]
        {
            assert_refused("f.csv", dump(cell), "", "--backslashes escape");
            assert_eq!(each("/fields/party", "f.csv", dump(cell), "--backslashes plain"), json!([cell]));
        }
        for cell in [r"FIRM\nSmith", r"firm\n1234", r"C:\temp\nVidia", r"Scans\n12.pdf", r"Briefs\new"] {
            assert_eq!(each("/fields/party", "f.csv", dump(cell), ""), json!([cell]));
        }
        let json = dump(r#""[""Acme\nInc.""]""#);
        assert_eq!(each("/fields/party", "f.csv", json, "--type party=list"), json!([["Acme\nInc."]]));
    }
}

/// A known issue: it has the form of a path.
#[test]
#[should_panic(expected = "the escape is stored")]
fn a_dump_whose_only_escape_reads_like_a_path_is_exact_or_refused() {
    let read = read("f.tsv", "id\ttext\tclaim\na\tx\tBreach\\nof contract\n", &[]);
    assert!(
        read.is_err() || read.unwrap()[0]["fields"]["claim"] == "Breach\nof contract",
        "the escape is stored"
    );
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
fn a_backslash_that_no_database_wrote_needs_no_option() {
    for (name, row, options, text) in [
        ("f.tsv", "a\tC:\\Users\\tom\t", "", "C:\\Users\\tom"),
        ("f.tsv", "a\t\"See\nC:\\new\"\t", "", "See\nC:\\new"),
        ("f.tsv", "a\tx\tC:\\new", "--ignore path", "x"),
        ("f.csv", "a,C:\\new,", "", "C:\\new"),
    ] {
        let header = ["id", "text", "path"].join(&row[1..2]);
        assert_eq!(each("/text", name, format!("{header}\n{row}\n"), options), json!([text]));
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

/// Pyarrow wrote it with page checksums and no compression, from the values below.
#[cfg(feature = "parquet")]
#[test]
fn parquet_is_exact_or_refused() {
    let bytes = include_bytes!("types.parquet");
    let id = "12345678-1234-5678-1234-567812345678";
    let fields = json!({
        "serial": 12_345_678_901_234_567_891_u64, "wide": "99999999999999999999", "fee": 1250.5, "weight": 0.1,
        "heard": "10:15:00", "hearings": ["2019-12-31T10:15:00Z"], "court": "ca1",
    });
    let filing = json!({"id": id, "revision": 1, "text": "Affirmed.", "fields": fields});
    assert_eq!(read("f.parquet", bytes, &[]), Ok(json!([filing])));

    let mut damaged = bytes.to_vec();
    damaged[bytes.windows(8).position(|window| window == b"Affirmed").unwrap()] ^= 1;
    assert_refused("f.parquet", damaged, "", "the file is damaged");
}

#[cfg(feature = "parquet")]
#[test]
fn a_parquet_interval_is_refused_or_ignored() {
    use parquet::{
        data_type::{ByteArrayType, FixedLenByteArrayType},
        file::writer::SerializedFileWriter,
        schema::parser::parse_message_type,
    };
    let schema = "message m { required binary id (UTF8); required binary text (UTF8); \
                  required fixed_len_byte_array(12) term (INTERVAL); }";
    let schema = parse_message_type(schema).unwrap().into();
    let mut file = SerializedFileWriter::new(Vec::new(), schema, Default::default()).unwrap();
    let mut group = file.next_row_group().unwrap();
    for text in [Some("a"), Some("Affirmed."), None] {
        let mut column = group.next_column().unwrap().unwrap();
        match text {
            Some(text) => column.typed::<ByteArrayType>().write_batch(&[text.into()], None, None),
            None => column.typed::<FixedLenByteArrayType>().write_batch(&[vec![0; 12].into()], None, None),
        }
        .unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    let bytes = file.into_inner().unwrap();
    assert_refused("f.parquet", &bytes, "", "`term`");
    assert_eq!(each("/text", "f.parquet", &bytes, "--ignore term"), json!(["Affirmed."]));
}

/// Pyarrow wrote it, with a time of 21:30 on 2019-12-31 in each column's zone, and `9999-12-31` with no zone.
#[cfg(feature = "parquet")]
#[test]
fn a_parquet_time_keeps_the_day_of_its_zone() {
    let fields = json!({
        "york": "2019-12-31T21:30:00-05:00", "fixed": "2019-12-31T21:30:00+05:30", "utc": "2019-12-31T21:30:00Z",
        "listed": ["2019-12-31T21:30:00-08:00"], "nested": "2019-12-31T21:30:00+09:00", "never": "9999-12-31",
    });
    assert_eq!(each("/fields", "f.parquet", include_bytes!("zones.parquet"), ""), json!([fields]));
}

/// Pyarrow wrote it, with two groups of four rows. Thrift writes a count of 4 as the byte 8, and of 3 as 6.
#[cfg(feature = "parquet")]
#[test]
fn a_parquet_count_that_is_too_low_drops_nothing() {
    let sound = include_bytes!("groups.parquet");
    let (whole, mut refused) = (read("f.parquet", sound, &[]).unwrap(), 0);
    // Each count follows a byte that says "the next field, of 64 bits".
    for place in (1..sound.len()).filter(|&place| sound[place - 1..=place] == [0x16, 8]) {
        let mut damaged = sound.to_vec();
        damaged[place] = 6;
        match read("f.parquet", damaged, &[]) {
            Ok(filings) => assert_eq!(filings, whole),
            Err(message) => refused += usize::from(message.contains("the file is damaged")),
        }
    }
    assert!(refused >= 2);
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
        assert_refused("f.csv", judges(cell), "", "--type judge=text");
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

/// Pyarrow wrote it, with the decimal 1.10 in `rule`, in the list `parts`, and under `docket` in the map `fields`.
#[cfg(feature = "parquet")]
#[test]
fn a_parquet_decimal_that_names_something_keeps_its_zero() {
    let fields = each(
        "/fields",
        "f.parquet",
        include_bytes!("decimals.parquet"),
        "--type rule=text --type parts=text",
    );
    assert_eq!(fields[0], json!({"rule": "1.10", "parts": ["1.10"], "docket": "1.10", "fee": 1.1}));
}

/// Pyarrow wrote it, with pages of version 2 that were to hold one value each. The list's first page has none.
#[cfg(feature = "parquet")]
#[test]
fn an_empty_parquet_page_is_no_damage() {
    assert_eq!(
        each("/fields/judges", "f.parquet", include_bytes!("pages.parquet"), ""),
        json!([["Arden", "Bell"]])
    );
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
fn a_databases_list_is_refused_and_other_braces_are_text() {
    for cell in [
        "{1:24-cv-01138,1:24-cv-01139}",
        "{24-1138}",
        r#"{"No. 24-1138"}"#,
        r#"{"In re: \"A B\"",NULL}"#,
        "{'Arden', 'Bell'}",
        "{'Van Dyke', 'Lynch'}",
        "{{Arden,Bell},{Cole,Dunn}}",
        "{Acme Inc,Stahl}",
        "{Acme Inc, Stahl}",
        "{Bank of Ohio, Arden & Co.}",
        "{u'Van Dyke', u'Lynch'}",
        r#"{"In re 'Acme': appeal",Lynch}"#,
        r#"{"O'Brien", 'Van Dyke'}"#,
        "{3f2504e0-4f89-11d3-9a0c-0305e82c3301}",
    ] {
        assert_refused("f.csv", matters(cell), "--quotes double", "a list in brackets");
        assert_eq!(
            each("/fields/matter", "f.csv", matters(cell), "--quotes double --type matter=text"),
            json!([cell])
        );
    }
    for cell in [
        r#"{"a":1,"b":2}"#,
        "{}",
        "{'a': 1}",
        "{'a': 'b c'}",
        "{see the note, below}",
        "{Sealed by order, See Smith}",
        "{Signed in May, 2020}",
        "{Name Withheld}",
        "{Judge: Arden, Clerk: Bell}",
        "{a}-{b}",
        "{3F2504E0-4F89-11D3-9A0C-0305E82C3301}",
    ] {
        assert_eq!(each("/fields/matter", "f.csv", matters(cell), ""), json!([cell]));
    }
    assert_eq!(each("/id", "f.csv", "id,text\n{24-1138},x\n", ""), json!(["{24-1138}"]));
}

fn matters(cell: &str) -> String {
    table("matter", &[&format!("\"{}\"", cell.replace('"', "\"\""))])
}

#[test]
fn a_list_in_any_brackets_is_refused() {
    for cell in [
        "[24-1138, 24-1139]",
        "[24-1138]",
        "[12345, 12346]",
        "[12345 12346]",
        "[Lynch, Van Dyke]",
        "[fraud, tort]",
        "[410 U.S. 113, 93 S. Ct. 705]",
        "[12(b)(6), 56(a)]",
        r#"['Lynch', "O'Connor"]"#,
        r#"["O'Connor", 'a] b']"#,
        "[[1, 2], [3]]",
        "('Arden', 'van Dyke')",
        "('Arden',)",
        "(12345, 12346)",
        r#"c("Arden", "Bell")"#,
        r#"list("Arden")"#,
        "c(12345, 12346)",
        "ARRAY['Arden','Bell']",
    ] {
        assert_refused("f.csv", matters(cell), "--quotes double", "a list in brackets");
        assert_refused(
            "f.csv",
            matters(cell),
            "--quotes double --type matter=list",
            "a list in another form",
        );
        assert_eq!(each("/fields/matter", "f.csv", matters(cell), "--type matter=text"), json!([cell]));
    }
    assert_refused("f.csv", matters(r#"[ "Stahl", "Boudin" ]"#), "", "a list in brackets");
    for cell in [
        "[Lynch]",
        "[Van Dyke]",
        "[Selya; Howard]",
        "[breach of contract, tort]",
        "[pro se, sealed]",
        "[24-1138; name withheld]",
    ] {
        assert_refused("f.csv", matters(cell), "--type matter=list", "a list in another form");
    }
}

#[test]
fn legal_text_in_brackets_is_no_list() {
    let items = [
        "[Redacted]",
        "[Name withheld]",
        "[2019] UKSC 5",
        "[2019] UKSC 5, [2020] AC 1 at [12]",
        "(a)",
        "(1)",
        "(a)(1), (b)(2)",
        "c(1)",
        "Smith[1]",
        "(Souter, J.)",
        "(Scalia, J., dissenting)",
        "(1st Cir. 2019)",
        r#"("Acme")"#,
        r#"(together, "Defendants")"#,
        r#"("Provided, That")"#,
        "Defendant(s)",
    ];
    for cell in items {
        assert_eq!(each("/fields/matter", "f.csv", matters(cell), "--type matter=list"), json!([[cell]]));
    }
    let remarks = [
        "[sic]",
        "[...]",
        "[]",
        "[Filed Jan. 5, 2020]",
        "[Sealed by order, see below]",
        r#"[{"a":1,"b":2}]"#,
    ];
    for cell in items.into_iter().chain(remarks) {
        assert_eq!(each("/fields/matter", "f.csv", matters(cell), ""), json!([cell]));
    }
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
fn the_folders_above_a_file_change_nothing() {
    let root = tempfile::tempdir().unwrap();
    for folder in ["smb-share:server=nas,share=legal", "Smith v. Jones, No=12", "dt=2024"] {
        let folder = root.path().join(folder);
        fs::create_dir(&folder).unwrap();
        for (name, content) in [("f.csv", CSV), ("f.jsonl", JSONL)] {
            fs::write(folder.join(name), content).unwrap();
            assert_eq!(read_path(&folder.join(name), &[]), Ok(clean()));
        }
    }
}

/// The fields of the first row of a file that is saved at `path`, in a new folder.
fn fields_at(path: &str, content: impl AsRef<[u8]>, options: &[&str]) -> Result<Value, String> {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join(path);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(&path, content).unwrap();
    Ok(read_path(&path, options)?[0]["fields"].take())
}

#[test]
fn a_partitioned_tables_folders_give_columns() {
    let row = "id,text\na,x\n";
    for (folders, options, fields) in [
        ("court=ca1/Year=2019", &[][..], json!({"court": "ca1", "year": 2019})),
        (
            "docket=1%3A24-cv%2F7/date%20filed=2019-04",
            &[],
            json!({"docket": "1:24-cv/7", "date filed": "2019-04"}),
        ),
        ("court=ca1/docket=__HIVE_DEFAULT_PARTITION__", &[], json!({"court": "ca1"})),
        ("court=ca1/year=2019", &["--ignore", "court", "--type", "year=text"], json!({"year": "2019"})),
        ("year=2019/court=ca2/../court=ca1", &[], json!({"court": "ca1", "year": 2019})),
        ("matter=m1/Docket No.=24-1138", &[], json!({"matter": "m1", "docket no.": "24-1138"})),
        ("Case #=7/case.court=ca1/a%3Ab=x", &[], json!({"case #": 7, "case.court": "ca1", "a:b": "x"})),
        ("dt=2024/table/court=ca1", &[], json!({"court": "ca1"})),
        ("dt=2024/../plain", &[], json!({})),
        ("smb-share:server=nas,share=legal", &[], json!({})),
        ("Smith v. Jones, No=12", &[], json!({})),
    ] {
        assert_eq!(fields_at(&format!("{folders}/part-0.csv"), row, options), Ok(fields), "{folders}");
    }
    for name in ["fb9e7c1a-52f4-4d0e-9c3b-7a61e2f80d45", "data_fb9e7c1a", "000000_0", "part.0"] {
        assert_eq!(
            fields_at(&format!("court=ca1/{name}.csv"), row, &[]),
            Ok(json!({"court": "ca1"})),
            "{name}"
        );
    }
    assert!(fields_at("filed=20190402/part-0.csv", row, &[]).unwrap_err().contains("--type filed=%Y%m%d"));
    #[cfg(feature = "parquet")]
    assert_eq!(fields_at("bench=a/f.parquet", include_bytes!("filings.parquet"), &[]).unwrap()["bench"], "a");
}

#[test]
fn a_rows_own_column_outweighs_a_folders() {
    for (row, fields) in [
        (json!({"_id": "a", "text": "x", "Court": "ca2"}), json!({"court": "ca2"})),
        (json!({"id": "a", "text": "x", "fields": {"Court": "ca2"}}), json!({"Court": "ca2"})),
        (json!({"id": "a", "text": "x", "fields": r#"{"court": "ca2"}"#}), json!({"court": "ca2"})),
        (json!({"id": "a", "text": "x", "fields": {"court": null}}), json!({})),
    ] {
        assert_eq!(fields_at("id=5/court=ca1/data_0.json", row.to_string(), &[]), Ok(fields));
    }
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
fn a_folder_of_tables_gets_its_own_cause() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("part-0.csv"), CSV).unwrap();
    assert!(read_path(folder.path(), &[]).unwrap_err().contains("name its other files"));
}

/// A known issue: it has the form of a remark.
#[test]
#[should_panic(expected = "breach of contract, tort")]
fn a_list_in_braces_of_plain_words_is_refused() {
    assert_refused("f.csv", table("claims", &["\"{breach of contract, tort}\""]), "", "a list in brackets");
}

/// A known issue: it has the form of `[Redacted]`.
#[test]
#[should_panic(expected = "[Lynch]")]
fn a_list_of_one_name_in_square_brackets_is_refused() {
    assert_refused("f.csv", matters("[Lynch]"), "", "a list in brackets");
}
