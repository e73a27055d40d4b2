//! Signed tokens. They are made here without the library that checks them.

use std::{
    fs,
    sync::{Arc, Mutex},
    time::SystemTime,
};

use aws_lc_rs::{
    hmac,
    rand::SystemRandom,
    rsa::{self, KeySize},
    signature::{self, EcdsaKeyPair, Ed25519KeyPair, KeyPair},
};
use base64::{
    Engine,
    engine::general_purpose::{URL_SAFE, URL_SAFE_NO_PAD},
};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};

use super::*;
use crate::seals::audit_log;

enum Signer {
    Rsa(rsa::KeyPair),
    Ecdsa(EcdsaKeyPair),
    Edwards(Ed25519KeyPair),
}

fn encoded(bytes: impl AsRef<[u8]>) -> String {
    URL_SAFE_NO_PAD.encode(bytes)
}

impl Signer {
    fn edwards() -> Self {
        Self::Edwards(Ed25519KeyPair::generate().unwrap())
    }

    fn jwk(&self, id: &str) -> Value {
        let jwk = match self {
            Self::Rsa(pair) => {
                let (n, e) = (pair.public_key().modulus(), pair.public_key().exponent());
                let [n, e] =
                    [n.big_endian_without_leading_zero(), e.big_endian_without_leading_zero()].map(encoded);
                json!({"kty": "RSA", "n": n, "e": e, "use": "sig", "alg": "RS256"})
            }
            Self::Ecdsa(pair) => {
                let (x, y) = pair.public_key().as_ref()[1..].split_at(32);
                json!({"kty": "EC", "crv": "P-256", "x": encoded(x), "y": encoded(y)})
            }
            Self::Edwards(pair) => json!({"kty": "OKP", "crv": "Ed25519", "x": encoded(pair.public_key())}),
        };
        with(jwk, json!({"kid": id}))
    }

    fn token(&self, id: Option<&str>, claims: &str) -> String {
        let algorithm = match self {
            Self::Rsa(_) => "RS256",
            Self::Ecdsa(_) => "ES256",
            Self::Edwards(_) => "EdDSA",
        };
        token_with(with(json!({"alg": algorithm}), json!({"kid": id})), claims, |message| match self {
            Self::Rsa(pair) => {
                let mut signed = vec![0; pair.public_modulus_len()];
                pair.sign(&signature::RSA_PKCS1_SHA256, &SystemRandom::new(), message, &mut signed).unwrap();
                signed
            }
            Self::Ecdsa(pair) => pair.sign(&SystemRandom::new(), message).unwrap().as_ref().into(),
            Self::Edwards(pair) => pair.sign(message).as_ref().into(),
        })
    }
}

fn token_with(header: Value, claims: &str, sign: impl FnOnce(&[u8]) -> Vec<u8>) -> String {
    let message = format!("{}.{}", encoded(header.to_string()), encoded(claims));
    format!("{message}.{}", encoded(sign(message.as_bytes())))
}

fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

fn claims(extra: Value) -> String {
    let usual = json!({"iss": "https://id.test", "aud": ["tidemark"], "sub": "ann", "exp": now() + 3600});
    with(with(usual, json!({"tidemark_filter": {}})), extra).to_string()
}

fn options(jwks: String) -> [String; 3] {
    [format!("--jwks={jwks}"), "--issuer=https://id.test".into(), "--audience=tidemark".into()]
}

#[tokio::test]
async fn a_token_searches_behind_its_filter_and_is_never_the_key_of_its_name() {
    let (mut cluster, desk) = (start().await, Desk::new());
    let signers = [
        Signer::Rsa(rsa::KeyPair::generate(KeySize::Rsa2048).unwrap()),
        Signer::Ecdsa(EcdsaKeyPair::generate(&signature::ECDSA_P256_SHA256_FIXED_SIGNING).unwrap()),
        Signer::edwards(),
    ];
    let mut set = Vec::from_iter(signers.iter().map(|signer| signer.jwk("one")));
    for (signer, number) in signers.iter().zip(["n", "y", "x"]) {
        let mut jwk = signer.jwk("java");
        let digits = URL_SAFE_NO_PAD.decode(jwk[number].as_str().unwrap()).unwrap();
        jwk[number] = URL_SAFE.encode([&[0], &digits[..]].concat()).into();
        set.push(jwk);
    }
    set.extend([json!({"kty": "oct", "k": encoded("shared"), "kid": "one"}), json!({"kty": "new"})]);
    desk.write("jwks.json", [json!({"keys": set})]);
    let key = add_key(&cluster, &desk, "--name ann --role search").await;
    let jwks = options(desk.path().join("jwks.json").display().to_string());
    restart_with(&mut cluster, jwks.into_iter().chain([keys_of(&desk), "--audit-reads".into()])).await;
    let session = json!({"session": cluster.load(&three()).await});

    let walled = claims(json!({"tidemark_filter": NOT_M7.parse::<Value>().unwrap()}));
    for signer in &signers {
        let found = async |id, claims| {
            ids(&holder(&cluster, &signer.token(id, claims)).search(session.clone()).await)
        };
        assert_eq!(found(Some("one"), &walled).await, names([0, 2]));
        assert_eq!(found(Some("java"), &walled).await, names([0, 2]));
        assert_eq!(found(None, &claims(json!({}))).await, names(0..3));
    }
    let signer = &signers[2];
    let twice = claims(json!({})).replacen("{}", r#"{"$not":{"rank":0},"$not":{"rank":1}}"#, 1);
    assert_eq!(ids(&holder(&cluster, &signer.token(None, &twice)).search(session.clone()).await), names([2]));

    let (person, key) = (holder(&cluster, &signer.token(None, &walled)), holder(&cluster, &key));
    let me = person.get("/v1/me").await.unwrap();
    assert_eq!(
        with(me, json!({"expires": null})),
        json!({"name": "ann", "by": "token", "roles": ["search"], "walled": true})
    );
    let unwalled = holder(&cluster, &signer.token(None, &claims(json!({}))));
    assert_eq!(unwalled.get("/v1/me").await.unwrap()["walled"], false);
    person.try_write("keyword", json!({"ops": []})).await.unwrap_err().assert(
        403,
        "forbidden",
        "lacks the role",
    );
    let hold = key.post("/v1/holds", json!({"ttl_seconds": 600})).await.unwrap();
    assert_eq!(person.get("/v1/holds").await.unwrap()["holds"], json!([]));
    let ended = person.delete(&format!("/v1/holds/{}", hold["id"].as_str().unwrap())).await;
    ended.unwrap_err().assert(404, "not_found", "no hold");
    assert_eq!(person.post("/v1/holds", json!({"ttl_seconds": 600})).await.unwrap()["owner"], "token:ann");

    let forger =
        holder(&cluster, &signer.token(None, &claims(json!({"sub": "x}: audit: about to delete\n"}))));
    forger.search(json!({})).await;
    let log = audit_log(&cluster);
    assert!(log.contains("caller{token=ann}: audit: read") && !log.contains("about to delete"), "{log}");

    let null_filter = claims(json!({})).replacen("{}", "null", 1);
    let shared = hmac::Key::new(hmac::HMAC_SHA256, b"shared");
    let mut altered = Vec::from_iter(signer.token(None, &walled).split('.').map(String::from));
    altered[1] = encoded(claims(json!({})));
    let mut refused = vec![
        (signer.token(None, &null_filter), "claims are wrong"),
        (altered.join("."), "no key of the issuer's"),
        (Signer::edwards().token(Some("one"), &walled), "no key of the issuer's"),
        (signer.token(Some("two"), &walled), "no key of the issuer's"),
        (token_with(json!({"alg": "none"}), &walled, |_| Vec::new()), "not signed"),
        (token_with(json!({"alg": "HS256"}), &walled, |it| hmac::sign(&shared, it).as_ref().into()), "RS256"),
    ];
    for (change, cause) in [
        (json!({"exp": now() - 1}), "expired"),
        (json!({"exp": null}), "`exp`"),
        (json!({"nbf": now() + 3000}), "`nbf`"),
        (json!({"sub": null}), "`sub`"),
        (json!({"sub": ""}), "`sub`"),
        (json!({"iss": "https://other.test"}), "`iss`"),
        (json!({"iss": null}), "`iss`"),
        (json!({"aud": "mail"}), "`aud`"),
        (json!({"aud": null}), "`aud`"),
        (json!({"tidemark_filter": null}), "no claim `tidemark_filter`"),
        (json!({"tidemark_filter": NOT_M7}), "claims are wrong"),
        (json!({"tidemark_filter": {"matter": {"not": "M-7"}}}), "claims are wrong"),
    ] {
        refused.push((signer.token(None, &claims(change)), cause));
    }
    for (token, cause) in refused {
        holder(&cluster, &token).get("/v1/me").await.unwrap_err().assert(401, "unauthenticated", cause);
    }
    cluster.gateways[1].get("/v1/me").await.unwrap_err().assert(401, "unauthenticated", "or a token");
}

/// Serves whatever the cell has, or 500 while that is null.
async fn serve(set: Arc<Mutex<Value>>) -> String {
    let listener = TcpListener::bind((shape().host, 0)).await.unwrap();
    let url = format!("http://{}/keys", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            _ = stream.read(&mut [0; 4096]).await;
            let body = set.lock().unwrap().to_string();
            let status = if body == "null" { 500 } else { 200 };
            let answer = format!(
                "HTTP/1.1 {status} -\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
                body.len()
            );
            _ = stream.write_all(answer.as_bytes()).await;
        }
    });
    url
}

#[tokio::test]
async fn the_issuers_keys_are_read_again_when_they_rotate() {
    for is_url in [false, true] {
        let (mut cluster, desk, served) = (start().await, Desk::new(), Arc::<Mutex<_>>::default());
        let (file, [old, new]) = (desk.path().join("jwks.json"), [(); 2].map(|()| Signer::edwards()));
        let publish = |signer: &Signer, id| {
            *served.lock().unwrap() = json!({"keys": [signer.jwk(id)]});
            fs::write(&file, served.lock().unwrap().to_string()).unwrap();
        };
        let [first, second] = [(&old, "old"), (&new, "new")]
            .map(|(it, id)| holder(&cluster, &it.token(Some(id), &claims(json!({})))));
        if is_url {
            restart_with(&mut cluster, options(serve(served.clone()).await)).await;
            first.get("/v1/me").await.unwrap_err().assert(503, "unavailable", "keys that sign tokens");
            publish(&old, "old");
        } else {
            publish(&old, "old");
            restart_with(&mut cluster, options(file.display().to_string())).await;
        }
        eventually("the first token works", async || first.get("/v1/me").await.ok()).await;
        publish(&new, "new");
        eventually("the second token works", async || second.get("/v1/me").await.ok()).await;
        first.get("/v1/me").await.unwrap_err().assert(401, "unauthenticated", "no key of the issuer's");

        let short = holder(&cluster, &new.token(None, &claims(json!({"exp": now() + 2}))));
        eventually("a token that was in use expires", async || short.get("/v1/me").await.err()).await;
    }
}
