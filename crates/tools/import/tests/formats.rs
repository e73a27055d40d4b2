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
