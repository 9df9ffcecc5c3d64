//! An OIDC issuer on loopback, with one ES256 key.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use anyhow::Result;
use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, KeyPair};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64_URL;
use serde_json::{Value, json};

pub struct Issuer {
    pub url: String,
    key: EcdsaKeyPair,
}

impl Issuer {
    /// Serves until the process ends.
    pub fn start() -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let url = format!("http://{}", listener.local_addr()?);
        let key = EcdsaKeyPair::generate(&ECDSA_P256_SHA256_FIXED_SIGNING)?;
        let (x, y) = key.public_key().as_ref()[1..].split_at(32);
        let [x, y] = [x, y].map(|coordinate| BASE64_URL.encode(coordinate));
        // One document is both the configuration and the key set.
        let keys = [json!({ "kty": "EC", "crv": "P-256", "kid": "key", "x": x, "y": y })];
        let body = json!({ "issuer": url, "jwks_uri": url, "keys": keys }).to_string();
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                lines.take_while(|line| !line.is_empty()).for_each(drop);
                let head = format!("connection: close\r\ncontent-length: {}", body.len());
                _ = write!(stream, "HTTP/1.1 200 OK\r\n{head}\r\n\r\n{body}");
            }
        });
        Ok(Self { url, key })
    }

    /// Returns an ID token.
    pub fn sign_claims(&self, claims: &Value) -> Result<String> {
        let parts = [&json!({ "alg": "ES256", "kid": "key" }), claims];
        let text = parts.map(|part| BASE64_URL.encode(part.to_string())).join(".");
        let signature = self.key.sign(&SystemRandom::new(), text.as_bytes())?;
        Ok(format!("{text}.{}", BASE64_URL.encode(signature)))
    }
}
