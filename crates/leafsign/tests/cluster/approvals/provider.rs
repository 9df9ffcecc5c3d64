//! An identity provider on loopback that has the device authorization grant (RFC 8628).

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

use leafsign_bench::issuer::Issuer;
use serde_json::{Value, json};

pub struct Provider {
    pub url: String,
    keys: Issuer,
    /// The replies to the next requests for a token, last first.
    token_replies: Arc<Mutex<Vec<Value>>>,
}

impl Provider {
    /// Serves until the process ends.
    pub fn start() -> Self {
        let (listener, keys) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), Issuer::start().unwrap());
        let url = format!("http://{}", listener.local_addr().unwrap());
        let metadata = json!({
            "issuer": url,
            "jwks_uri": keys.url,
            "token_endpoint": format!("{url}/token"),
            "device_authorization_endpoint": format!("{url}/device"),
            "scopes_supported": ["openid", "groups"],
        });
        let token_replies = Arc::new(Mutex::new(Vec::new()));
        let provider = Self { url, keys, token_replies: token_replies.clone() };
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                answer_request(stream, &metadata, &token_replies);
            }
        });
        provider
    }

    /// Returns an ID token with `claims`, beside the issuer, the audience and the expiry.
    pub fn issue_token(&self, mut claims: Value) -> String {
        (claims["iss"], claims["aud"], claims["exp"]) =
            (json!(self.url), json!("leafsign"), json!(u32::MAX));
        self.keys.sign_claims(&claims).unwrap()
    }

    pub fn issue_person_token(&self, name: &str, groups: &[&str]) -> String {
        self.issue_token(json!({ "sub": format!("id-{name}"), "email": format!("{name}@acme.example"), "groups": groups }))
    }

    pub fn issue_job_token(&self, reference: &str) -> String {
        self.issue_token(json!({ "sub": "job", "repository": "acme/boot", "ref": reference }))
    }

    /// The next device login gets `replies`, in this order.
    pub fn set_token_replies<const N: usize>(&self, replies: [Value; N]) {
        *self.token_replies.lock().unwrap() = replies.into_iter().rev().collect();
    }
}

fn answer_request(mut stream: TcpStream, metadata: &Value, token_replies: &Mutex<Vec<Value>>) {
    let mut reader = BufReader::new(&stream);
    let head = Vec::from_iter(
        reader.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty()),
    );
    let body_len = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = String::new();
    _ = reader.take(body_len.unwrap_or(0)).read_to_string(&mut body);
    let reply = match (head.first().and_then(|line| line.split(' ').nth(1)), body.as_str()) {
        (Some("/.well-known/openid-configuration"), _) => metadata.clone(),
        (Some("/device"), "client_id=leafsign&scope=openid+email+profile+groups") => json!({
            "device_code": "code",
            "user_code": "WDJB-MJHT",
            "verification_uri": "https://provider.example/device",
            "expires_in": 600,
            "interval": 1,
        }),
        (
            Some("/token"),
            "client_id=leafsign&grant_type=urn%3Aietf%3Aparams%3Aoauth%3Agrant-type%3Adevice_code&device_code=code",
        ) => token_replies.lock().unwrap().pop().unwrap_or(json!({ "error": "expired_token" })),
        _ => json!({ "error": "invalid_request", "error_description": body }),
    };
    let status = if reply["error"].is_null() { "200 OK" } else { "400 Bad Request" };
    let reply = reply.to_string();
    _ = write!(
        stream,
        "HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{reply}",
        reply.len()
    );
}
