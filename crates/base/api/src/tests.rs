use std::ops::Bound;

use serde_json::json;
use tidemark_core::{Condition, Revision, Scalar};

use super::*;

fn search(body: serde_json::Value) -> Result<SearchRequest, ApiError> {
    parse_request(body.to_string().as_bytes())
}

#[test]
fn arrays_and_base64_read_alike() {
    let arrays = search(json!({"vector": [1, -0.5], "tokens": [[1, 2], [3, 4.5]]})).unwrap();
    let encoded = serde_json::to_value(&arrays).unwrap();
    assert_eq!(encoded["vector"], "AACAPwAAAL8=");
    let base64 = search(encoded).unwrap();
    assert_eq!(base64.vector, Some(Vector(vec![1.0, -0.5])));
    assert_eq!(base64.tokens.unwrap().checked(2, 2).unwrap(), [1.0, 2.0, 3.0, 4.5]);
}

#[test]
fn a_put_sends_its_tokens_as_bytes_unless_that_is_too_coarse() {
    let sent = |values: Vec<f32>, dims| {
        let op = Op::put_tokens("a", tidemark_core::Revision(1), Tokens::new(values, dims));
        serde_json::to_value(op).unwrap()["tokens"].clone()
    };
    let bytes = sent(vec![127.0, -3.2, 10.0, -254.0], 2);
    assert_eq!(bytes["int8"], "f/0FgQ==");
    let read: Tokens = serde_json::from_value(bytes).unwrap();
    assert_eq!(read, Tokens::new(vec![127.0, -3.0, 10.0, -254.0], 2));

    let spike = Vec::from_iter([127.0].into_iter().chain([0.49; 127]));
    for (values, dims) in [(spike, 128), (vec![0.0; 2], 2), (vec![f32::NAN, 1.0], 2), (vec![1.0; 3], 2)] {
        assert!(sent(values, dims).is_string());
    }
}

#[test]
fn token_rows_must_have_the_clusters_shape() {
    let tokens = search(json!({"tokens": [[1, 2], [3, 4]]})).unwrap().tokens.unwrap();
    assert_eq!(tokens.checked(4, 10).unwrap_err().code, ErrorCode::InvalidRequest);
    assert_eq!(tokens.checked(2, 1).unwrap_err().code, ErrorCode::TooLarge);
    assert!(Tokens { dims: None, ..tokens }.checked(3, 10).is_err());
    assert!(Tokens::default().checked(2, 10).is_err());
}

#[test]
fn a_bad_search_names_its_cause() {
    let cases = [
        (json!({"txet": "a"}), "unknown field `txet`"),
        (json!({"limit": "ten"}), "`limit`: invalid type"),
        (json!({"vector": "AADAfw=="}), "not a finite"),
        (json!({"vector": [1e39]}), "`vector"),
        (json!({"vector": "AAA="}), "2 bytes"),
        (json!({"tokens": [[1, 2], [3]]}), "2 dimensions and another 1"),
        (json!({"tokens": {"int8": "AQID", "scales": [1, 1]}}), "3 values, which make no 2 equal rows"),
        (json!({"tokens": {"int8": "AQID", "scales": []}}), "no 0 equal rows"),
        (json!({"tokens": {"int8": "AQID", "scales": [3e38]}}), "not a finite"),
        (json!({"tokens": {"int8": "AQID"}}), "missing field `scales`"),
        (json!({"session": "1.2"}), "three commit numbers"),
        (json!({"at": {"keyword": 1, "dense": 1}}), "missing field `token`"),
        (json!({"filter": {"filed": {"ge": "2010"}}}), "unknown key \"ge\""),
        (json!({"filter": {"filed": {"gt": 1, "gte": 2}}}), "one of gt and gte"),
        (json!({"filter": {"court": null}}), "field \"court\""),
        (json!(["a"]), "JSON object"),
    ];
    for (body, cause) in cases {
        let error = search(body).unwrap_err();
        assert!(error.message.contains(cause), "{error}");
    }
    assert!(search(json!({"limit": "é".repeat(100_000)})).unwrap_err().message.len() < 1000);
}

#[test]
fn a_repeated_bound_is_refused_rather_than_dropped() {
    let body = br#"{"text": "a", "filter": {"filed": {"gte": "2010", "gte": "1990"}}}"#;
    assert!(parse_request::<SearchRequest>(body).unwrap_err().message.contains("one of gt and gte"));
}

#[test]
fn filters_become_conditions_and_back() {
    let filter = json!({"court": ["ca1", true], "pages": {"gt": 9_007_199_254_740_993_u64, "lte": 1e20}});
    let request = search(json!({"filter": filter})).unwrap();
    let pages = Condition::Range(
        Bound::Excluded(Scalar::Integer((1 << 53) + 1)),
        Bound::Included(Scalar::Float(1e20)),
    );
    assert_eq!(request.filter.as_ref().unwrap().0.0[1], ("pages".into(), pages));
    assert_eq!(serde_json::to_value(&request.filter).unwrap(), filter);
}

#[test]
fn not_any_and_exists_mean_what_they_say_and_are_written_back() {
    let fields = [r#"{"court": "ca1", "judge": "Lynch"}"#, r#"{"court": "ca9", "judge": []}"#, "{}"];
    for (filter, expected) in [
        (json!({"$not": {"court": ["ca9"]}}), [true, false, true]),
        (json!({"$not": {}}), [false; 3]),
        (json!({"$any": []}), [false; 3]),
        (json!({"judge": {"exists": true}}), [true, false, false]),
        (json!({"court": {"exists": true}, "judge": {"exists": false}}), [false, true, false]),
        (json!({"$any": [{"judge": ["Lynch"]}, {"court": {"exists": false}}]}), [true, false, true]),
    ] {
        let read = search(json!({"filter": filter})).unwrap().filter.unwrap();
        assert_eq!(fields.map(|fields| read.0.matches_json(fields)), expected, "{filter}");
        assert_eq!(serde_json::to_value(&read).unwrap(), filter);
    }
    for filter in [
        json!({"$not": "ca9"}),
        json!({"$any": {"court": "ca9"}}),
        json!({"judge": {"exists": "yes"}}),
        json!({"judge": {"exists": true, "gte": "A"}}),
    ] {
        assert_eq!(search(json!({"filter": filter})).unwrap_err().code, ErrorCode::InvalidRequest);
    }
}

#[test]
fn the_limits_on_nested_filters_are_exact() {
    let deep = |depth| (0..depth).fold(json!({"a": {"exists": false}}), |inner, _| json!({"$not": inner}));
    let wide = |width| json!({"$any": vec![json!({}); width]});
    for (allowed, refused) in [(deep(8), deep(9)), (wide(256), wide(257))] {
        search(json!({"filter": allowed})).unwrap();
        assert_eq!(search(json!({"filter": refused})).unwrap_err().code, ErrorCode::TooLarge);
    }
}

#[test]
fn a_bad_op_is_named_by_place_and_id() {
    let body = json!({"ops": [Op::delete("a", Revision(1)), {"op": "put", "revision": -1, "id": "b"}]});
    let message = parse_write(body.to_string().as_bytes()).unwrap_err().message;
    assert!(message.starts_with("ops[1] (id \"b\"): `revision`"), "{message}");
}

#[test]
fn the_op_limit_is_exact() {
    let batch = |count| serde_json::to_vec(&WriteRequest::from(vec![Op::delete("a", Revision(1)); count]));
    assert_eq!(parse_write(&batch(10_000).unwrap()).unwrap().ops.len(), 10_000);
    assert_eq!(parse_write(&batch(10_001).unwrap()).unwrap_err().code, ErrorCode::TooLarge);
}

#[test]
fn responses_may_gain_keys_and_codes() {
    let body: ErrorBody =
        serde_json::from_value(json!({"error": {"code": "new", "message": "m", "hint": 1}})).unwrap();
    assert_eq!(body.error.code, ErrorCode::Unknown);
    assert_eq!(ErrorCode::TooStale.to_string(), "too_stale");
}

#[test]
fn a_passage_in_a_receipt_keeps_just_the_keys_that_it_had() {
    let earlier = json!({"text": "So.", "highlights": [], "start": 0, "end": 3, "page": 560});
    let later = [
        json!({}),
        json!({"reporter": null, "part": null}),
        json!({"reporter": "1 U.S. 1", "part": "dissent"}),
    ];
    for keys in later {
        let mut kept = earlier.clone();
        kept.as_object_mut().unwrap().extend(keys.as_object().unwrap().clone());
        let passage: Passage = serde_json::from_value(kept.clone()).unwrap();
        assert_eq!(serde_json::to_value(passage).unwrap(), kept);
    }
}
