//! Backslashes in CSV, which are escapes in a database's dump and plain text elsewhere.

use super::*;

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
fn whatever_could_be_an_escape_needs_the_option() {
    for (cell, dumped) in [
        (r"Breach\nof contract", "Breach\nof contract"),
        (r"It is so.\r\n\r\nThe end", "It is so.\n\nThe end"),
        (r"§ 1983\n(a)", "§ 1983\n(a)"),
        (r"Acme\tInc.", "Acme\tInc."),
        (r"24-1138\r", "24-1138"),
        (r"FIRM\nancy", "FIRM\nancy"),
        (r"FIRM\\bob", r"FIRM\bob"),
        (r"C:\Users\tom.pdf", "C:\\Users\tom.pdf"),
        (r"O\'Connor", "O'Connor"),
        (r"Pe\u00f1a \ud835\udc00", "Peña 𝐀"),
    ] {
        for delimiter in [",", ";", "\t", "|"] {
            for pointer in ["/id", "/text", "/fields/title", "/fields/party"] {
                let names = ["id", "text", "title", "party"];
                let row = names.map(|name| if pointer.ends_with(name) { cell } else { "x" });
                let file = format!("{}\n{}\n", names.join(delimiter), row.join(delimiter));
                assert_refused("f.csv", &file, "", "--backslashes escape");
                assert_eq!(each(pointer, "f.csv", &file, "--backslashes escape"), json!([dumped]));
                assert_eq!(each(pointer, "f.csv", &file, "--backslashes plain"), json!([cell]));
            }
        }
    }
    for row in ["a\t\\N\t", "a\tone\\\ntwo\t", "a\tx\t{\"party\": \"Acme\\\\nInc.\"}"] {
        assert_refused("f.tsv", format!("id\ttext\tfields\n{row}\n"), "", "--backslashes escape");
    }
}

#[test]
fn a_backslash_that_reads_the_same_both_ways_needs_no_option() {
    for cell in [r"and\or", r"C:\Users\Smith", r"\users", r"a \ é\é"] {
        assert_eq!(each("/fields/note", "f.csv", table("note", &[cell]), ""), json!([cell]));
    }
    assert_eq!(each("/text", "f.csv", table("path", &[r"C:\new"]), "--ignore path"), json!(["x"]));
    let json = table("party", &[r#""[""Acme\nInc.""]""#]);
    assert_eq!(each("/fields/party", "f.csv", json, "--type party=list"), json!([["Acme\nInc."]]));
}
