//! `POST /v1/check` and `tidemark check-brief`.

use std::time::Duration;

use serde_json::{Value, json};
use tidemark_client::api::CheckRequest;

use crate::{
    analyst::{Desk, assert_says},
    crowding::READ_TIMEOUT,
    harness::*,
};

pub const DRAFT: &str = "Les règles. “[T]he rule applies to every officer.” Harlow v. Venn, 512 U.S. 100, 101 (1994). \
    It “protects no one at all.” Id. at 102.\n\n“No officer should escape.” Harlow, 512 U.S. at 101. \
    See Smith v. Jones, 392 U.S. 1 (1993); Varghese v. China Southern Airlines, 925 F.3d 1339 (11th Cir. 2019).";

pub fn case(id: &str, title: &str, citations: &[&str], text: &str) -> Filing {
    let fields = json!({"title": title, "citation": citations, "docket": id, "filed": "1994-05-02"});
    Filing { id: id.into(), text: text.into(), fields, ..Filing::ranked(0) }
}

pub fn library() -> [Filing; 2] {
    let harlow = "JUSTICE LYNCH delivered the opinion of the Court.\n\nWe agree. *101 The rule applies to every \
        officer, and it *102 protects the public.\n\nJUSTICE STAHL, dissenting.\n\nNo officer should escape. *103 I dissent.";
    [
        case("harlow", "Harlow v. Venn", &["512 U.S. 100", "114 S. Ct. 2000"], harlow),
        case("stahl", "Stahl v. Ohio", &["392 U.S. 1"], "A frisk is a search."),
    ]
}

pub async fn check(gateway: &Gateway, extra: Value) -> Value {
    gateway.post("/v1/check", with(json!({"text": DRAFT, "timeout_ms": 60_000}), extra)).await.unwrap()
}

pub fn each(answer: &Value, pointer: &str) -> Value {
    answer["citations"]
        .as_array()
        .unwrap()
        .iter()
        .map(|it| it.pointer(pointer).cloned().unwrap_or_default())
        .collect()
}

#[tokio::test]
async fn each_citation_quotation_and_page_of_a_draft_is_judged() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let session = cluster.load(&library()).await;
    let answer = check(&cluster, json!({"session": session})).await;
    let first = json!({
        "start": 51, "end": 91, "citation": "512 U.S. 100", "status": "found", "id": "harlow", "title": "Harlow v. Venn",
        "quotation": {"start": 13, "end": 49, "status": "found", "page": 101, "pin": "right", "part": "majority",
                      "source": {"start": 66, "end": 99, "text": "The rule applies to every officer"}},
    });
    assert_eq!(answer["citations"][0], first);
    assert_eq!(each(&answer, "/status"), json!(["found", "found", "found", "name_differs", "not_found"]));
    assert_eq!(each(&answer, "/id"), json!(["harlow", "harlow", "harlow", "stahl", null]));
    assert_eq!(each(&answer, "/quotation/status"), json!(["found", "not_found", "found", null, null]));
    assert_eq!(each(&answer, "/quotation/pin"), json!(["right", null, "wrong", null, null]));
    assert_eq!(answer["citations"][2]["quotation"]["part"], "dissent");

    let text = "“It protects nobody at all,” and “applies to every officer.” Harlow, 512 U.S. at 101. See 512 U.S. at 102; \
        512 U.S. at 300; Harlow v. Venn, 512 U.S. 100, 900 (1984). He said “that is all there is.”";
    let odd = check(&cluster, json!({"text": text})).await;
    assert_eq!(each(&odd, "/status"), json!(["found", "found", "not_found", "found"]));
    assert_eq!(each(&odd, "/pin"), json!([null, null, null, "wrong"]));
    assert_eq!(each(&odd, "/other_year"), json!([null, null, null, 1994]));
    let both = ["/quotation/status", "/other_quotations/0/status"].map(|it| each(&odd, it)[0].clone());
    assert_eq!(
        (both, &odd["unchecked"].as_array().unwrap().last().unwrap()["kind"]),
        ([json!("not_found"), json!("found")], &json!("quotation"))
    );

    std::fs::write(desk.path().join("draft.txt"), DRAFT).unwrap();
    let findings = [
        "quoted at 101, majority",
        "WORDS NOT FOUND",
        "WRONG PAGE: at 102, dissent",
        "NAME DIFFERS",
        "4 with a fault",
    ];
    assert_says(&desk.run(&cluster, "check-brief draft.txt --receipt kept").await.unwrap(), &findings);
    assert_says(&desk.run(&cluster, "receipt kept").await.unwrap(), &findings);
    assert_eq!(desk.json(&cluster, "check-brief draft.txt").await["citations"], answer["citations"]);
    assert_says(&desk.run(&cluster, "check-brief draft.txt --strict").await.unwrap_err(), &["4 citations"]);
    std::fs::write(desk.path().join("draft.pdf"), "%PDF-1.7").unwrap();
    assert_says(&desk.run(&cluster, "check-brief draft.pdf").await.unwrap_err(), &["cut short"]);
}

#[tokio::test]
async fn strict_passes_only_what_was_tested_and_the_command_says_whose_words_are_quoted() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let partial =
        "JUSTICE STAHL, concurring in part and dissenting in part.\n\nThe entry was an outrage to us all.";
    let captioned = "ELECTRICAL FITTINGS CORP.\nv.\nTHOMAS & BETTS CO.\n\nWe affirm.";
    let others = [
        case("partial", "Doe v. Roe", &["500 U.S. 1"], partial),
        case("captioned", "Electrical Corp. v. Thomas Co.", &["307 U.S. 241"], captioned),
    ];
    let session = cluster.load(&[&library()[..], &others].concat()).await;
    check(&cluster, json!({"session": session})).await;
    let strictly = async |draft: &str| {
        std::fs::write(desk.path().join("draft.txt"), draft).unwrap();
        desk.run(&cluster, "check-brief draft.txt --strict").await
    };
    let sound = "“The entry was an outrage.” Doe v. Roe, 500 U.S. 1 (1994) (Stahl, J., dissenting in part). “The door was forced at night.” JA 12. \
        See Electrical Fittings Corp. v. Thomas & Betts Co., 307 U.S. 241.";
    assert_says(
        &strictly(sound).await.unwrap(),
        &["part unknown", "a quotation of no case", "0 places not checked"],
    );
    for untested in [
        "See Varghese v. China Southern, Case No. 22-1461 (S.D.N.Y. 2023).",
        "See Harlow v. Venn, 114 S. Ct. 2000, 9999 (1994).",
        "See Electrical Fixtures Corp. v. Thomas Co., 307 U.S. 241.",
        "“The entry was an outrage.” Doe v. Roe, 500 U.S. 1 (1994).",
    ] {
        assert_says(&strictly(untested).await.unwrap_err(), &["could not check 1 place"]);
    }
    // Release 0.6.0's command fails only on faults, so a doubtful name must not hide one.
    let belied = "“We reverse it all.” Electrical Fixtures Corp. v. Thomas Co., 307 U.S. 241.";
    assert_says(&strictly(belied).await.unwrap_err(), &["found a fault in 1 citation"]);
}

#[tokio::test]
async fn a_client_that_reads_only_faults_learns_of_a_doubtful_name() {
    let cluster = Cluster::start().await;
    let session = cluster.load(&library()).await;
    let answer =
        check(&cluster, json!({"text": "See Harlot v. Venn, 512 U.S. 100.", "session": session})).await;
    assert!(each(&answer, "/status") == json!(["name_differs"]), "no fault is shown");
    assert_eq!(
        (each(&answer, "/name_in_doubt"), &answer["unchecked"][0]["reason"]),
        (json!([true]), &json!("name"))
    );
}

#[tokio::test]
async fn a_dissent_that_is_quoted_as_the_holding_is_listed() {
    let cluster = Cluster::start().await;
    let session = cluster.load(&library()).await;
    let text = "The Court held that “[n]o officer should escape.” Harlow v. Venn, 512 U.S. 100, 102 (1994).";
    let answer = check(&cluster, json!({"text": text, "session": session})).await;
    assert_eq!(answer["unchecked"], json!([{"start": 50, "end": 90, "kind": "citation", "reason": "part"}]));
    let owned = text
        .replace("The Court held", "One Justice wrote")
        .replace("(1994)", "(1994) (Stahl, J., dissenting)");
    assert_eq!(check(&cluster, json!({"text": owned})).await["unchecked"], json!([]));
}

#[tokio::test]
async fn a_court_is_listed_unless_the_filings_text_or_field_shows_it() {
    let cluster = Cluster::start().await;
    let headed =
        case("headed", "Doe v. Roe", &["20 F.3d 1"], "United States Court of Appeals, Ninth Circuit.\n\nSo.");
    let mut labelled = case("labelled", "Doe v. Roe", &["20 F.3d 2"], "So.");
    labelled.fields["court"] = json!("ca9");
    let session = cluster.load(&[headed, labelled, case("bare", "Doe v. Roe", &["20 F.3d 3"], "So.")]).await;
    for (page, court, is_shown) in
        [(1, "9th", true), (1, "2d", false), (2, "9th", true), (2, "2d", false), (3, "9th", false)]
    {
        let text = format!("See Doe v. Roe, 20 F.3d {page} ({court} Cir. 1994).");
        let answer = check(&cluster, json!({"text": text, "session": session})).await;
        assert_eq!(
            answer["unchecked"][0]["reason"],
            if is_shown { json!(null) } else { json!("court") },
            "{text}"
        );
    }
}

#[tokio::test]
async fn a_page_mark_is_no_volume_to_a_count_or_to_cites() {
    let cluster = Cluster::start().await;
    let filings = [
        case("case", "Harlow v. Venn", &["384 U.S. 1"], "So."),
        case(
            "other",
            "A v. B",
            &["514 U.S. 380"],
            "In Stahl v. Ohio, 424 *384 U. S. 1 (1976), we upheld it.",
        ),
        case("citing", "C v. D", &["400 U.S. 1"], "See *Harlow v. Venn, *384 U. S. 1 (1966)."),
    ];
    let session = cluster.load(&filings).await;
    for query in [json!({"cites": "case"}), json!({"text": "384 U.S. 1", "total": true})] {
        let answer = cluster.post("/v1/search", with(query, json!({"session": session}))).await.unwrap();
        let hits = answer["hits"].as_array().unwrap();
        assert_eq!(Vec::from_iter(hits.iter().map(|hit| &hit["id"])), ["citing"]);
    }
}

#[tokio::test]
async fn a_case_may_have_one_filing_for_each_opinion() {
    let cluster = Cluster::start().await;
    let opinion = |judge: u32| {
        let (page, filler) = (239 + 10 * judge, "So it is. ".repeat(60 - 10 * judge as usize));
        let text =
            format!("{filler} *{page} So. *{} Principle {judge} forbids it. *{} So.", page + 1, page + 2);
        case(&format!("opinion{judge}"), "Furlong v. Georgia", &["408 U.S. 238"], &text)
    };
    let session = cluster.load(&Vec::from_iter((0..5).map(opinion))).await;
    let text = "“Principle 4 forbids it.” Furlong v. Georgia, 408 U.S. 238, 280. See id. at 250.";
    let answer = check(&cluster, json!({"text": text, "session": session})).await;
    assert_eq!(
        (each(&answer, "/quotation/status"), each(&answer, "/pin")),
        (json!(["found", null]), json!([null, null]))
    );
}

#[tokio::test]
async fn a_check_is_of_one_view_and_a_sealed_or_withheld_case_reads_like_an_invented_one() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let [harlow, stahl] = library();
    let unknown = check(&cluster, json!({})).await;
    let session = cluster.load_into(&["keyword", "dense"], &library()).await;
    let lagging = check(&cluster, json!({"session": session})).await;
    assert_eq!(
        (&lagging["citations"], &lagging["stages"]["token"]["left_out"]),
        (&unknown["citations"], &json!(2))
    );

    let session = cluster.load(&[harlow.clone(), stahl]).await;
    let before = check(&cluster, json!({"session": session, "receipt": true})).await;
    let session = cluster.load(&[Filing { revision: 2, text: "Withdrawn.".into(), ..harlow }]).await;
    assert_eq!(
        each(&check(&cluster, json!({"session": session})).await, "/quotation/status")[0],
        "not_found"
    );
    let at = json!({"at": commits(&before)});
    assert_eq!(check(&cluster, at.clone()).await["citations"], before["citations"]);
    let open =
        async || cluster.post("/v1/receipts/open", json!({"receipt": before["receipt"]})).await.unwrap();
    let opened = open().await;
    assert_eq!((&opened["citations"], &opened["request"]["text"]), (&before["citations"], &json!(DRAFT)));

    cluster.write("dense", json!([{"op": "delete", "id": "harlow", "revision": 2}])).await;
    let opened = open().await;
    assert_eq!((&opened["withheld"], each(&opened, "/id")), (&json!([1, 2, 3]), json!(["stahl", null])));
    assert_eq!(ids(&opened), ["stahl"]);

    desk.run(&cluster, "seal --where docket=secret --forever").await.unwrap();
    let mut withheld = library()[1].clone();
    (withheld.revision, withheld.fields["docket"]) = (2, json!("secret"));
    let session = cluster.load(&[withheld]).await;
    let sealed = check(&cluster.gateways[1], json!({"session": session})).await;
    assert_eq!(
        (&sealed["citations"], &sealed["stages"]["token"]["left_out"]),
        (&unknown["citations"], &json!(0))
    );
    assert_eq!(each(&check(&cluster, at).await, "/id")[0], Value::Null);
}

#[tokio::test]
async fn a_draft_is_checked_up_to_its_limits_and_refused_past_them() {
    let cluster = Cluster::start().await;
    let text = |page| format!("Rule {page} applies to every officer.");
    let cases =
        (1..=2000).map(|page| case(&name(page), "Doe v. Roe", &[&format!("500 U.S. {page}")], &text(page)));
    let session = cluster.load(&Vec::from_iter(cases)).await;
    let draft = |count| {
        String::from_iter((1..=count).map(|it| format!("“{}” Doe v. Roe, 500 U.S. {it}.\n", text(it))))
    };
    let padded = |bytes: usize| draft(2000) + &" ".repeat(bytes - draft(2000).len());
    let answer = check(&cluster, json!({"text": padded(1 << 20), "session": session, "receipt": true})).await;
    assert_eq!(each(&answer, "/id"), json!(names(1..=2000)));
    assert_eq!(each(&answer, "/quotation/status"), json!(vec!["found"; 2000]));
    let receipt = json!({"receipt": answer["receipt"]});
    let opened = cluster.post_heavy("/v1/receipts/open", receipt, READ_TIMEOUT).await.unwrap();
    assert_eq!(opened["citations"], answer["citations"]);
    assert_eq!(check(&cluster, json!({"text": ""})).await["citations"], json!([]));

    let timeout = Duration::from_millis(CheckRequest::DEFAULT_TIMEOUT_MS);
    let refused = async |body| cluster.post_heavy("/v1/check", body, timeout).await.unwrap_err();
    refused(json!({"text": draft(2001)})).await.assert(413, "too_large", "2000 case citations");
    refused(json!({"text": padded((1 << 20) + 1)})).await.assert(413, "too_large", "1048576");
    refused(json!({"text": "", "limit": 1})).await.assert(400, "invalid_request", "limit");
    refused(json!({})).await.assert(400, "invalid_request", "text");
    refused(json!({"text": DRAFT, "max_staleness_ms": 0})).await.assert(503, "too_stale", "stale");
}
