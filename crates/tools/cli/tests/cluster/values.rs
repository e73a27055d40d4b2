//! A seal by filter covers the values that it was meant to, in any spelling.

use serde_json::{json, value::RawValue};
use tidemark_client::Request;
use tokio::process::Command;

use crate::{harness::*, seals::withheld_filings};

async fn seal(cluster: &Cluster, words: &[&str]) -> Result<String, String> {
    outcome(Command::new(PROGRAM).args(["seal", "--yes", "--url", &cluster.url]).args(words)).await
}

async fn shown(cluster: &Cluster) -> Vec<String> {
    ids(&cluster.search(json!({"session": cluster.load(&[]).await})).await)
}

/// Puts a filing whose `case` is a JSON number that 64 bits can't hold, and that ends in its rank.
async fn put_long_case(cluster: &Cluster, rank: usize) {
    cluster.load_into(&INDEXES[1..], &ranked([rank])).await;
    let put = Filing { fields: json!({"case": "NUMBER"}), ..Filing::ranked(rank) }.put("keyword");
    let body = json!({"ops": [put]}).to_string().replace("\"NUMBER\"", &format!("5001234562019826010{rank}"));
    let body = RawValue::from_string(body).unwrap();
    cluster.send(Request::post("/v1/indexes/keyword/write", &body)).await.unwrap();
}

#[tokio::test]
async fn a_seal_tells_long_numbers_apart() {
    let cluster = Cluster::start().await;
    for rank in 0..4 {
        put_long_case(&cluster, rank).await;
    }
    seal(&cluster, &["--forever", "--where", "case=50012345620198260101"]).await.unwrap();
    let two = r#"{"case": [50012345620198260102, 50012345620198260105]}"#;
    seal(&cluster, &["--forever", "--filter", two]).await.unwrap();
    seal(&cluster, &["--forever", "--where", "case>=50012345620198260107"]).await.unwrap();
    for rank in 4..8 {
        put_long_case(&cluster, rank).await;
    }
    assert_eq!(shown(&cluster).await, names([0, 3, 4, 6]));
}

#[tokio::test]
async fn a_seal_withholds_the_filings_that_it_could_not_judge() {
    let cluster = Cluster::start().await;
    let fields = [
        json!({"filed": "1950-04-02"}),
        json!({"filed": "4/2/1950"}),
        json!({"filed": "1960-04-02", "fee": 12.5}),
        json!({"filed": "1960-04-02", "fee": 12, "party": "Pena"}),
        json!({"party": "Pen\u{303}a\u{200b}"}),
    ];
    let filing = |(rank, fields)| Filing { fields, ..Filing::ranked(rank) };
    cluster.load(&Vec::from_iter(fields.into_iter().enumerate().map(filing))).await;

    let in_1950 = ["--forever", "--where", "filed>=1950", "--where", "filed<=1950"];
    seal(&cluster, &in_1950).await.unwrap();
    seal(&cluster, &["--through", "1", "--where", "fee=12.50"]).await.unwrap();
    seal(&cluster, &["--forever", "--where", "party=Pe\u{f1}a"]).await.unwrap();
    cluster.load(&[filing((5, json!({"party": "\u{feff}PEN\u{303}A"})))]).await;
    assert_eq!(shown(&cluster).await, names([3]));
    let listed = withheld_filings(&cluster).await;
    let causes = Vec::from_iter(listed.values().map(|it| &it["doubts"][0]["cause"]));
    assert_eq!(causes, ["rule", "value", "value", "value", "value"]);
}

#[tokio::test]
async fn a_rule_reads_a_date_that_was_pasted_with_invisible_characters() {
    let cluster = Cluster::start().await;
    let filing = |(rank, date)| Filing { fields: json!({"filed": date}), ..Filing::ranked(rank) };
    let dates = ["2019-04-02", "2019-04-02T10:15:00Z", "2019-04-03"];
    cluster.load(&Vec::from_iter((0..).zip(dates).map(filing))).await;
    seal(&cluster, &["--forever", "--where", "filed=\u{200e}2019-04-02"]).await.unwrap();
    cluster.load(&Vec::from_iter((3..).zip(dates).map(filing))).await;
    assert_eq!(shown(&cluster).await, names([2, 5]));
    let refusal = seal(&cluster, &["--forever", "--where", "filed>=\u{200e}2019-04-03"]).await.unwrap_err();
    assert!(refusal.contains("invisible"), "{refusal}");
}

#[tokio::test]
async fn a_range_from_a_date_to_other_text_is_refused() {
    let cluster = Cluster::start().await;
    let session =
        cluster.load(&[Filing { fields: json!({"filed": "2020-01-01"}), ..Filing::ranked(0) }]).await;
    let until = |end| json!({"filter": {"filed": {"gte": "2010-01-01", "lte": end}}, "session": session});
    for end in ["now", "", "*", "20301231", "2030-13"] {
        cluster.try_search(until(end)).await.unwrap_err().assert(400, "invalid_request", "filed");
    }
    for end in ["2030", "9999-12-31T23:59:59Z"] {
        assert_eq!(ids(&cluster.search(until(end)).await), names([0]));
    }
    seal(&cluster, &["--forever", "--where", "filed>=2010-01", "--where", "filed<=today"]).await.unwrap_err();
}
