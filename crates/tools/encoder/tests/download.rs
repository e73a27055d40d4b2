//! Downloads from a stand-in for the hub. This is a program of its own, since it sets the hub's address for the process.

use std::{
    env, fs,
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    sync::mpsc,
    thread,
};

use tidemark_encoder::Library;

const COMMIT: &str = "0123456789012345678901234567890123456789";

/// The tiny models' files, with the fault that the model's name says.
fn file(model: &str, name: &str) -> Option<Vec<u8>> {
    let source = if model == "colbert" { model } else { "sentence" };
    let sound = fs::read(format!("{}/tests/models/{source}/{name}", env!("CARGO_MANIFEST_DIR"))).ok();
    let changed = |old, new| Some(String::from_utf8(sound.clone()?).unwrap().replace(old, new).into());
    match (model, name) {
        ("roberta", "config.json") => changed("\"bert\"", "\"roberta\""),
        ("relu", "config.json") => changed("gelu", "relu"),
        ("unmarked", "tokenizer.json") => changed("[CLS]", "<s>"),
        ("max", "1_Pooling/config.json") => Some(r#"{"pooling_mode_max_tokens": true}"#.into()),
        ("half", "model.safetensors") => {
            Some(r#"12345678{"embeddings.word_embeddings.weight": {"dtype": "F16"}}"#.into())
        }
        _ => sound,
    }
}

#[test]
fn weights_are_downloaded_only_for_a_model_of_the_right_kind_that_the_cache_lacks_or_has_damaged() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    // SAFETY: this is the program's only test, and it has started no thread yet.
    unsafe {
        env::set_var("HF_ENDPOINT", format!("http://{}", listener.local_addr().unwrap()));
        env::set_var("NO_PROXY", "127.0.0.1");
        env::remove_var("HF_TOKEN");
    }
    let (sender, asked) = mpsc::channel();
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map(Result::unwrap);
            let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
            let path = head[0].split(' ').nth(1).unwrap().trim_start_matches("/test/");
            let (model, name) = path.split_once(&format!("/resolve/{COMMIT}/")).unwrap();
            sender.send(name.to_owned()).unwrap();
            let (status, body) = file(model, name).map_or((404, Vec::new()), |body| (200, body));
            write!(
                stream,
                "HTTP/1.1 {status} -\r\nconnection: close\r\ncontent-length: {}\r\n\r\n",
                body.len()
            )
            .unwrap();
            stream.write_all(&body).unwrap();
        }
    });
    let cache = tempfile::tempdir().unwrap();
    let library = Library { cache: Some(cache.path().into()), ..Library::default() };
    let choose =
        |dense, token| library.choose(&format!("test/{dense}@{COMMIT}"), &format!("test/{token}@{COMMIT}"));
    let weights_asked = || asked.try_iter().filter(|name| name == "model.safetensors").count();

    for (dense, token, cause) in [
        ("roberta", "roberta", "only BERT"),
        ("relu", "relu", "GELU"),
        ("unmarked", "unmarked", "[CLS]"),
        ("max", "max", "pooling"),
        ("colbert", "colbert", "no dense vector"),
        ("sentence", "roberta", "only BERT"),
    ] {
        let message = choose(dense, token).err().unwrap().to_string();
        assert!(message.contains(cause), "{message}");
        assert_eq!(weights_asked(), 0, "{message}");
    }
    for downloads in [2, 0] {
        library.open(&choose("sentence", "colbert").unwrap().models()).unwrap();
        assert_eq!(weights_asked(), downloads);
    }
    let models = choose("sentence", "sentence").unwrap().models();
    for damaged in ["model.safetensors", "config.json"] {
        fs::write(cache.path().join("test/sentence").join(COMMIT).join(damaged), "damaged").unwrap();
        for downloads in [1, 0] {
            library.open(&models).unwrap();
            assert_eq!(weights_asked(), downloads);
        }
    }
    assert!(choose("half", "half").err().unwrap().to_string().contains("F16"));
    assert_eq!(fs::read_dir(cache.path().join("test/half")).unwrap().count(), 0);
}
