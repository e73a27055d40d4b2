//! `--audit-reads`, and the record of refused callers.

use std::{io, process::Stdio, thread};

use serde_json::{Value, json};

use super::*;
use crate::{analyst::assert_says, audit_faults::restart_gateway, seals::audit_log};

#[tokio::test]
async fn every_answer_that_shows_filings_is_in_the_log_before_it_is_sent() {
    for is_json in [false, true] {
        let (mut cluster, desk) = (start().await, Desk::new());
        let secret = add_key(&cluster, &desk, &format!("--name ann --role search --filter {NOT_M7}")).await;
        let format = is_json.then(|| "--log-json".into());
        restart_with(&mut cluster, [keys_of(&desk), "--audit-reads".into()].into_iter().chain(format)).await;
        let ann = holder(&cluster, &secret);
        cluster.load_into(&INDEXES[..2], &[Filing::ranked(3)]).await;
        cluster.load(&[case("stahl", "Stahl v. Ohio", &["392 U.S. 1"], "A frisk.")]).await;
        let session = cluster.load(&three()).await;
        let last = || {
            let log = audit_log(&cluster);
            let line = log
                .lines()
                .rfind(|line| line.contains("=ann}") || line.contains(r#""span":{"key":"ann""#))
                .unwrap();
            let Ok(event) = line.parse::<Value>() else {
                return line.split_once("INFO caller{key=ann}: audit: read subject=").unwrap().1.to_owned();
            };
            assert_eq!((&event["span"]["key"], &event["fields"]["message"]), (&json!("ann"), &json!("read")));
            event["fields"]["subject"].as_str().unwrap().to_owned()
        };
        let assert_last = |route: &str, ids: &str| {
            let last = last();
            assert!(
                last.starts_with(&format!("{route} at ")) && last.ends_with(&format!(": {ids}")),
                "{last}"
            );
        };

        let request =
            json!({"session": session, "receipt": true, "snippets": true, "filter": {"court": "ca1"}});
        let answer = ann.search(request).await;
        let at = answer["session"].as_str().unwrap();
        assert_eq!(last(), format!(r#"search at {at}: "filing-0" "filing-2""#));
        open(&ann, &answer).await;
        assert_eq!(last(), format!(r#"receipt at {at}: "filing-0" "filing-2""#));
        ann.get(&format!("/v1/documents/filing-2?session={at}")).await.unwrap();
        assert_last("document", r#""filing-2""#);
        ann.read("dense", json!({"ids": names([1, 0, 9]), "session": session})).await;
        assert_last("dense index", r#""filing-0""#);
        ann.post("/v1/indexes/keyword/list", json!({"filter": {"rank": [1, 2]}})).await.unwrap();
        assert_last("list", r#""filing-2""#);
        ann.get(&format!("/v1/indexes/token/missing?session={at}")).await.unwrap();
        assert_last("missing", r#""filing-3""#);
        ann.post("/v1/check", json!({"text": "See 392 U.S. 1.", "session": session, "timeout_ms": 30_000}))
            .await
            .unwrap();
        assert_last("check", r#""stahl""#);
        for key in ["like", "cites"] {
            let request = json!({key: "stahl", "receipt": true, "timeout_ms": 30_000});
            let answer = ann.post("/v1/search", request).await.unwrap();
            assert!(last().contains(r#": "stahl""#), "{}", last());
            open(&ann, &answer).await;
            assert!(last().starts_with("receipt") && last().contains(r#": "stahl""#), "{}", last());
        }
        let names_it = async || {
            let refusal = ann.try_search(json!({"max_staleness_ms": 1000})).await.err()?;
            refusal.error["message"].as_str()?.contains("filing-3").then_some(())
        };
        eventually("a refusal names the missing filing", names_it).await;
        assert_last("refusal", r#""filing-3""#);
        assert!(!audit_log(&cluster).contains("immunity"));

        // These events are no seals, and stop no import of the log.
        let log = cluster.node("gateway-2").log_file.display().to_string();
        desk.run(&cluster, &format!("seals import --logs-are-whole --audit-log {log}")).await.unwrap();
    }
}

#[tokio::test]
async fn the_log_has_the_few_filings_behind_a_value_that_a_facet_or_a_warning_quotes() {
    let (mut cluster, desk) = (start().await, Desk::new());
    let secret = add_key(&cluster, &desk, &format!("--name ann --role search --filter {NOT_M7}")).await;
    restart_with(&mut cluster, [keys_of(&desk), "--audit-reads".into()]).await;
    let ann = holder(&cluster, &secret);
    let filing = |rank| {
        let fields = match rank {
            0 => json!({"docket": ["Odd", "Rare"]}),
            1 => json!({"docket": 7}),
            2 => json!({"docket": "Rare", "matter": "M-7"}),
            _ => json!({"docket": "common"}),
        };
        Filing { fields, ..Filing::ranked(rank) }
    };
    let session = cluster.load(&Vec::from_iter((0..60).map(filing))).await;
    let logged = |what: &str| {
        let log = audit_log(&cluster);
        let subject = log.lines().rev().find_map(|line| line.split_once(&format!("subject={what} at ")));
        subject.map(|(_, it)| it.split_once(": ").unwrap().1.to_owned()).unwrap_or_default()
    };
    ann.search(json!({"facets": ["docket"], "session": session})).await;
    assert_eq!(logged("facets"), r#""filing-0" "filing-1""#);
    let common = format!("{:?}", &tidemark_core::TextHash::hex_of("docket=common")[..16]);
    assert_eq!(logged("values"), common);
    let lines_with_common = || audit_log(&cluster).matches(&common).count();
    for (docket, quoted, ids) in [("COMMON", r#""common""#, ""), ("rare", r#""Rare""#, r#""filing-0""#)] {
        let quotes_it = async || {
            let answer = ann.search(json!({"filter": {"docket": docket}, "session": session})).await;
            answer["warnings"][0]["message"].as_str()?.contains(quoted).then_some(())
        };
        eventually("a warning quotes the value", quotes_it).await;
        assert_eq!(logged("warning"), ids);
        assert!(lines_with_common() > 1);
    }
}

#[tokio::test]
async fn a_gateway_whose_log_is_stalled_refuses_reads_until_it_moves() {
    let mut cluster = start().await;
    let long = |rank| Filing { id: format!("{rank:0>500}"), ..Filing::ranked(rank) };
    let session = cluster.load(&Vec::from_iter((0..400).map(long))).await;
    let (mut reader, writer) = io::pipe().unwrap();
    let adjust = |it: &mut tokio::process::Command| _ = it.arg("--audit-reads").stderr(Stdio::from(writer));
    let _gateway = restart_gateway(&mut cluster, adjust).await;
    // Its events are more than a pipe holds.
    let all = json!({"limit": 400, "session": session});
    cluster.try_search(all.clone()).await.unwrap_err().assert(503, "unavailable", "audit log");
    cluster.try_search(json!({})).await.unwrap_err().assert(503, "unavailable", "audit log");
    cluster.load(&[Filing::ranked(1)]).await;

    thread::spawn(move || io::copy(&mut reader, &mut io::sink()));
    eventually("reads are answered", async || cluster.try_search(all.clone()).await.ok()).await;
}

#[tokio::test]
async fn refused_keys_are_logged_without_their_secrets() {
    let (mut cluster, desk) = (start().await, Desk::new());
    let old = add_key(&cluster, &desk, "--name old --role search --expires 2020-01-01T00:00:00Z").await;
    let ann = add_key(&cluster, &desk, "--name ann --role search --expires 90d").await;
    restart_with(&mut cluster, [keys_of(&desk)]).await;
    let refusal = async |secret, path| holder(&cluster, secret).get(path).await.unwrap_err();
    refusal("tm_guess", "/v1/documents/filing-0").await.assert(401, "unauthenticated", "unknown or revoked");
    refusal(&old, "/v1/status").await.assert(401, "unauthenticated", "expired at 2020-01-01");
    refusal(&ann, "/v1/usage").await.assert(403, "forbidden", "lacks the role admin");
    let log = audit_log(&cluster);
    assert_says(
        &log,
        &[
            "INFO audit: refuse a caller subject=GET /v1/documents/{*id} from 127.",
            "caller{key=old}: audit: refuse a caller subject=GET /v1/status",
            "caller{key=ann}: audit: refuse a caller subject=GET /v1/usage",
        ],
    );
    assert!(!log.contains("tm_") && !log.contains("filing-0"), "{log}");
}
