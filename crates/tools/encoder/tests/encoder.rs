//! The encoder against the models' own libraries, whose vectors `make_references.py` recorded.

use std::{fs, path::Path};

use serde::Deserialize;
use tidemark_core::limits::{MAX_DOCUMENT_TOKENS, MAX_QUERY_TOKENS};
use tidemark_encoder::{Encoder, Library, Problem};

const SENTENCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/models/sentence");
const COLBERT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/models/colbert");

#[derive(Deserialize)]
struct Case {
    text: String,
    vector: Option<Vec<f32>>,
    /// The first values of each token vector.
    query: Option<Vec<Vec<f32>>>,
    filing: Vec<Vec<f32>>,
}

fn tiny(token: &str) -> Encoder {
    Library::default().choose(SENTENCE, token).unwrap()
}

#[track_caller]
fn assert_close(found: &[f32], wanted: &[f32], text: &str) {
    let error = found.iter().zip(wanted).map(|(a, b)| (a - b).abs()).max_by(f32::total_cmp).unwrap();
    assert!(error < 2e-5, "{text:?} is off by {error}");
}

fn assert_matches_reference(encoder: &Encoder, name: &str) {
    let json = fs::read(format!("{}/tests/references/{name}.json", env!("CARGO_MANIFEST_DIR"))).unwrap();
    for Case { text, vector, query, filing } in serde_json::from_slice::<Vec<Case>>(&json).unwrap() {
        for (found, rows) in [(encoder.query(&text), query), (encoder.filing(&text), Some(filing))] {
            let found = found.unwrap();
            if let Some(vector) = &vector {
                assert_eq!(found.vector.len(), vector.len());
                assert_close(&found.vector, vector, &text);
            }
            let Some(rows) = rows else { continue };
            assert_eq!(found.tokens.len(), rows.len() * encoder.token_dims(), "{text:?}");
            for (found, wanted) in found.tokens.chunks(encoder.token_dims()).zip(&rows) {
                assert_close(found, wanted, &text);
            }
        }
    }
}

/// Downloads only if `TIDEMARK_TEST_MODELS` names a folder to keep the models in.
fn real(token: &str) -> Option<Encoder> {
    let Some(cache) = std::env::var_os("TIDEMARK_TEST_MODELS") else {
        eprintln!("skipped: TIDEMARK_TEST_MODELS is not set");
        return None;
    };
    Some(Library { cache: Some(cache.into()), folders: Vec::new() }.choose("default", token).unwrap())
}

#[test]
fn tiny_models_match_their_libraries() {
    assert_matches_reference(&tiny(SENTENCE), "tiny-sentence");
    assert_matches_reference(&tiny(COLBERT), "tiny-colbert");
}

#[test]
fn the_default_model_matches_sentence_transformers() {
    real("default").inspect(|encoder| assert_matches_reference(encoder, "all-MiniLM-L6-v2"));
}

#[test]
fn colbert_matches_its_library() {
    real("colbert-ir/colbertv2.0").inspect(|encoder| assert_matches_reference(encoder, "colbertv2.0"));
}

/// If this fails, existing clusters hold other vectors than new searches get: change the recipe's version.
#[test]
fn the_bits_are_those_of_every_earlier_build_and_machine() {
    let hashes = [SENTENCE, COLBERT].map(|token| {
        let (encoder, mut hasher) = (tiny(token), blake3::Hasher::new());
        let text = "The officers violated 42 U.S.C. § 1983. ".repeat(40);
        for encoded in [encoder.query(&text).unwrap(), encoder.filing(&text).unwrap()] {
            encoded
                .vector
                .iter()
                .chain(&encoded.tokens)
                .for_each(|value| _ = hasher.update(&value.to_le_bytes()));
        }
        hasher.finalize().to_hex()[..16].to_owned()
    });
    assert_eq!(hashes, ["b8c087e94ff5c973", "61877b4041a83e25"]);
}

#[test]
fn the_last_word_of_a_long_filing_counts_and_the_limits_hold() {
    for token in [SENTENCE, COLBERT] {
        let encoder = tiny(token);
        let dims = encoder.token_dims();
        let body = "the court of the search warrant ".repeat(1500);
        let (without, with) =
            (encoder.filing(&body).unwrap(), encoder.filing(&(body.clone() + "immunity")).unwrap());
        assert_eq!(with.tokens.len(), without.tokens.len() + dims);
        assert!(with.tokens.len() <= MAX_DOCUMENT_TOKENS * dims);
        assert_ne!(with.vector, without.vector);
        assert!(encoder.query(&body).unwrap().tokens.len() <= MAX_QUERY_TOKENS * dims);
    }
}

#[test]
fn a_changed_model_is_refused_and_a_true_copy_is_found() {
    let copy = |to: &Path| {
        for file in fs::read_dir(SENTENCE).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), to.join(file.file_name())).unwrap();
        }
    };
    let folder = tempfile::tempdir().unwrap();
    copy(folder.path());
    let name = folder.path().to_str().unwrap();
    let models = Library::default().choose(name, name).unwrap().models();
    assert!(Library::default().open(&models).is_ok());

    let mut weights = fs::read(folder.path().join("model.safetensors")).unwrap();
    *weights.last_mut().unwrap() ^= 1;
    fs::write(folder.path().join("model.safetensors"), weights).unwrap();
    assert!(matches!(Library::default().open(&models).err().unwrap().problem, Problem::Different { .. }));
    let library = Library { cache: None, folders: vec![COLBERT.into(), SENTENCE.into()] };
    assert_eq!(library.open(&models).unwrap().query("tax").unwrap(), tiny(SENTENCE).query("tax").unwrap());
}

#[test]
fn what_is_no_model_is_named() {
    let message = |dense: &str| Library::default().choose(dense, dense).err().unwrap().to_string();
    assert!(message("../no/such").contains("neither a folder nor a name"));
    assert!(message(COLBERT).contains("no dense vector"));
    assert!(message(env!("CARGO_MANIFEST_DIR")).contains("no config.json"));
}

#[test]
fn both_layouts_of_sentence_transformers_give_the_same_vectors() {
    let vector = |settings: [(&str, &str); 2]| {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir(folder.path().join("1_Pooling")).unwrap();
        for file in fs::read_dir(SENTENCE).unwrap().flatten() {
            fs::copy(file.path(), folder.path().join(file.file_name())).unwrap();
        }
        settings.iter().for_each(|(name, json)| fs::write(folder.path().join(name), json).unwrap());
        let path = folder.path().to_str().unwrap();
        Library::default().choose(path, path).unwrap().filing(&"the court held ".repeat(40)).unwrap().vector
    };
    for (flag, mode) in [("mean_tokens", "mean"), ("cls_token", "cls")] {
        let (flag, mode) =
            (format!(r#"{{"pooling_mode_{flag}": true}}"#), format!(r#"{{"pooling_mode": "{mode}"}}"#));
        assert_eq!(
            vector([
                ("1_Pooling/config.json", &mode),
                ("tokenizer_config.json", r#"{"model_max_length": 33}"#)
            ]),
            vector([
                ("1_Pooling/config.json", &flag),
                ("sentence_bert_config.json", r#"{"max_seq_length": 33}"#)
            ]),
        );
    }
}
