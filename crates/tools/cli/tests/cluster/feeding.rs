//! Importing PDF files and standard input.

#[path = "../../../import/tests/formats/typeset.rs"]
pub mod typeset;

use std::{fs, process::Stdio};

use serde_json::{Value, json};
use tokio::{io::AsyncWriteExt, process::Child};
use typeset::{Page, line, pdf};

use crate::{
    analyst::{Desk, assert_says},
    briefs::case,
    harness::*,
};

fn save(desk: &Desk, name: &str, pages: impl IntoIterator<Item = String>) {
    fs::write(desk.path().join(name), pdf(pages.into_iter().map(Page::from))).unwrap();
}

#[tokio::test]
async fn a_pdf_files_passages_have_its_pages_and_a_bad_file_fails_alone() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let page = |number: u32, texts: [&str; 2]| {
        let filler = (1..20).map(|place| {
            line(72, 700 - 24 * place, 12, "and the parties do not dispute any of the facts in the record,")
        });
        let stamp = format!("Case 1:20-cv-00417 Document 12 Filed 01/02/20 Page {number} of 4");
        let ends = [(770, &*stamp), (700, texts[0]), (220, texts[1]), (40, &number.to_string())]
            .map(|(y, it)| line(72, y, 12, it));
        String::from_iter(filler.chain(ends))
    };
    let notes = "72 140 144 0.5 re f ".to_owned()
        + &line(72, 124, 10, "1 See <b>AT&amp;T</b>, 2004 WL 1234567, at *9.");
    let pages = [
        page(1, ["Here the parties appear", "so the officer has quali-"]) + &notes,
        page(2, ["fied immunity", "and so on."]),
    ];
    fs::create_dir(desk.path().join("in")).unwrap();
    save(
        &desk,
        "in/order.pdf",
        pages.into_iter().chain([String::new(), page(4, ["Here the claim fails", "for laches."])]),
    );
    save(
        &desk,
        "in/redacted.pdf",
        [line(72, 700, 12, "Public"), line(72, 700, 12, "Zebulon") + "70 696 70 14 re f"],
    );
    save(&desk, "in/endless.pdf", ["/X0 Do".into()]);
    fs::write(desk.path().join("in/cut.docx"), b"PK\x03\x04").unwrap();
    save(&desk, "in/scan.pdf", []);
    fs::write(desk.path().join("in/scan.txt"), "Typed again.").unwrap();

    let output = desk.command(&cluster, "import in --blank-vectors --json").output().await.unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let complaint = String::from_utf8(output.stderr).unwrap();
    assert_says(
        &complaint,
        &[
            "3 files",
            "in/redacted.pdf: page 2",
            "in/endless.pdf: reading it took",
            "in/cut.docx: the file is damaged",
        ],
    );
    assert!(!output.status.success() && !complaint.contains("Zebulon"));
    assert_eq!((&report["filings"], &report["failed"][0]["file"]), (&json!(2), &json!("in/cut.docx")));
    let hits = async |text: &str| {
        let search = json!({"text": text, "passages": 1, "session": report["session"], "timeout_ms": 30_000});
        cluster.post("/v1/search", search).await.unwrap()["hits"].take()
    };
    assert_eq!(hits("Zebulon Public").await, json!([]));
    assert_eq!(hits("\"has qualified immunity\"").await[0]["passages"][0]["page"], 1);
    assert_eq!(hits("\"AT&amp;T\"").await[0]["id"], "order.pdf");
    assert_eq!(hits("laches").await[0]["passages"][0]["page"], 4);
}

#[tokio::test]
async fn a_pdf_file_is_checked_as_a_draft() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let session = cluster
        .load(&[case("harlow", "Harlow v. Venn", &["512 U.S. 100"], "Officers are immune from suit.")])
        .await;
    let draft = line(72, 700, 12, "\"Officers are immune from suit.\" Harlow v. Venn, 512")
        + &line(72, 676, 12, "U.S. 100 \\(1994\\).");
    save(&desk, "draft.pdf", [draft]);
    let checked =
        desk.json(&cluster, &format!("check-brief draft.pdf --session {}", session.as_str().unwrap())).await;
    assert_eq!(checked["citations"][0]["quotation"]["status"], "found");
}

fn import_stream(desk: &Desk, cluster: &Cluster, options: &str) -> Child {
    let mut command = desk.command(cluster, &format!("import - --blank-vectors --json{options}"));
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

async fn send(import: &mut Child, text: &str) {
    import.stdin.as_mut().unwrap().write_all(text.as_bytes()).await.unwrap();
}

#[tokio::test]
async fn standard_input_is_imported_as_it_comes() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let is_found = async |word: &str| {
        let search = json!({"text": word, "timeout_ms": 30_000});
        (!ids(&cluster.post("/v1/search", search).await.unwrap()).is_empty()).then_some(())
    };
    let mut import = import_stream(&desk, &cluster, " --ignore note");
    send(&mut import, "{\"id\": \"a\", \"text\": \"draft\", \"note\": 1}\n{\"id\": \"a\", ").await;
    eventually("the first line is searchable", async || is_found("draft").await).await;
    send(&mut import, "\"text\": \"corrected\"}\n\n{\"id\": \"b\", \"text\": \"unended\"}").await;
    let report: Value = serde_json::from_slice(&import.wait_with_output().await.unwrap().stdout).unwrap();
    assert_eq!((&report["filings"], &report["written"]["token"]), (&json!(3), &json!(3)));
    assert_eq!(
        [is_found("draft").await, is_found("corrected").await, is_found("unended").await],
        [None, Some(()), Some(())]
    );

    let mut import = import_stream(&desk, &cluster, "");
    send(&mut import, "{\"id\": \"c\", \"text\": \"early\"}\n").await;
    eventually("the first line is searchable", async || is_found("early").await).await;
    send(&mut import, "{\"id\": \"d\", \"text\": \"late\"}\n{\"text\": \"no id\"}\n").await;
    let complaint = String::from_utf8(import.wait_with_output().await.unwrap().stderr).unwrap();
    assert_says(&complaint, &["through line 1", "standard input, line 3"]);
    assert_eq!(is_found("late").await, None);
    assert_says(&desk.run(&cluster, "import -").await.unwrap_err(), &["no filings"]);
}
