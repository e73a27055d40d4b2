use serde_json::{Value, json};
use tidemark_api::{ErrorCode, parse_write};

use super::*;

fn prepare(index: Index, body: &str) -> Result<Submission, ApiError> {
    let now = "2027-01-05T12:00:00Z".parse().unwrap();
    let target = Target {
        level: tidemark_core::Level::NEWEST,
        index,
        now,
        dense_dims: 2,
        token_dims: 2,
        token_bits: TokenBits::Eight,
        models: None,
        codebooks: Arc::default(),
    };
    let request = parse_write(body.as_bytes())?;
    target.check(&request)?;
    target.encode(request)
}

/// A batch whose second op is a put of "b" with these changes.
fn second_op(changes: Value) -> String {
    let mut op = json!({"op": "put", "id": "b", "revision": 1});
    op.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    json!({"ops": [{"op": "delete", "id": "a", "revision": 1}, op]}).to_string()
}

#[test]
fn a_bad_op_is_named_with_its_cause() {
    use ErrorCode::{InvalidRequest, TooLarge};
    use Index::{Dense, Keyword, Token};
    let cases = [
        (Keyword, json!({}), InvalidRequest, "needs `text`"),
        (Keyword, json!({"text": "", "revision": 0}), InvalidRequest, "`revision` is 0"),
        (Keyword, json!({"text": "", "revision": 1u64 << 53}), InvalidRequest, "2^53-1"),
        (Keyword, json!({"text": "", "vector": [1, 0]}), InvalidRequest, "goes to the dense index"),
        (Keyword, json!({"text": "", "op": "delete"}), InvalidRequest, "a delete takes no `text`"),
        (Keyword, json!({"text": "x".repeat(MAX_TEXT_BYTES + 1)}), TooLarge, "`text` has 8388609 bytes"),
        (Keyword, json!({"text": "", "fields": {"f": "x".repeat(MAX_FIELDS_BYTES)}}), TooLarge, "`fields`"),
        (Keyword, json!({"text": "", "fields": ["ca1"]}), InvalidRequest, "expected an object"),
        (Keyword, json!({"text": "", "fields": {"court": null}}), InvalidRequest, "field \"court\""),
        (Keyword, json!({"text": "", "fields": {"court": {}}}), InvalidRequest, "field \"court\""),
        (Keyword, json!({"text": "", "fields": {"years": [1]}}), InvalidRequest, "field \"years\""),
        (Dense, json!({"vector": [1, 2, 3]}), InvalidRequest, "3 dimensions"),
        (Dense, json!({"vector": [1e39, 0]}), InvalidRequest, "finite"),
        (Token, json!({"tokens": []}), InvalidRequest, "empty"),
        (Token, json!({"tokens": vec![[0, 1]; MAX_DOCUMENT_TOKENS + 1]}), TooLarge, "4097 vectors"),
    ];
    for (index, changes, code, cause) in cases {
        let error = prepare(index, &second_op(changes)).err().unwrap();
        assert_eq!(error.code, code, "{error}");
        assert!(error.message.starts_with("ops[1] (id \"b\")") && error.message.contains(cause), "{error}");
    }
}

#[test]
fn a_text_that_breaks_the_splitter_is_refused_by_name() {
    let request = parse_write(second_op(json!({"text": "odd"})).as_bytes()).unwrap();
    let error = encode_texts(&request.ops, |text, _| (text != "odd").then(Bytes::new)).unwrap_err();
    assert!(
        error.code == ErrorCode::InvalidRequest && error.message.starts_with("ops[1] (id \"b\")"),
        "{error}"
    );
}

#[test]
fn fields_that_no_reader_could_agree_on_are_refused() {
    for fields in [r#"{"a": 1, "\u0061": 2}"#, r#"{"a": "\ud800"}"#, r#"{"a": 1e999}"#] {
        let body = format!(
            r#"{{"ops": [{{"op": "put", "id": "a", "revision": 1, "text": "", "fields": {fields}}}]}}"#
        );
        assert!(prepare(Index::Keyword, &body).is_err(), "{fields}");
    }
}

#[test]
fn a_watermark_needs_a_writer() {
    let mut body = json!({"ops": [], "complete_through": "2027-01-05T12:00:00Z"});
    assert!(prepare(Index::Dense, &body.to_string()).is_err());
    body["writer"] = "w".into();
    assert_eq!(prepare(Index::Dense, &body.to_string()).unwrap().watermarks.len(), 1);
}

#[test]
fn a_watermark_may_lead_by_a_wrong_clock_but_not_by_a_time_zone() {
    let at = |time| {
        prepare(Index::Dense, &json!({"ops": [], "writer": "w", "complete_through": time}).to_string())
    };
    assert!(at("2027-01-05T12:02:00Z").is_ok());
    assert!(at("2027-01-05T12:00:00-01:00").unwrap_err().message.contains("time zone"));
}

#[test]
fn values_at_the_limits_are_taken() {
    let id = "i".repeat(MAX_ID_BYTES);
    let fields = json!({"s": "é\n", "n": -1.5, "b": true, "l": ["x", "\""], "none": []});
    let body = second_op(json!({"id": id, "revision": MAX_REVISION, "text": "", "fields": fields}));
    let submission = prepare(Index::Keyword, &body).unwrap();
    assert_eq!((submission.puts[0].key, submission.deletes[0].key), (DocKey::of(&id), DocKey::of("a")));
}
