//! An identity provider on loopback that has the device authorization grant (RFC 8628).

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use leafsign_bench::issuer::Issuer;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

pub struct Provider {
    pub url: String,
    keys: Issuer,
    state: Arc<Mutex<DeviceState>>,
}

#[derive(Default)]
struct DeviceState {
    /// The replies to the next requests for a token, last first.
    token_replies: Vec<Value>,
    /// Whether it requires PKCE, writes numbers as strings, and has both names for its link.
    is_unusual: bool,
    code_challenge: String,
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
        let state = Arc::<Mutex<DeviceState>>::default();
        let provider = Self { url, keys, state: state.clone() };
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                answer_request(stream, metadata.clone(), &state);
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

    /// The next device login gets `replies`, in this order. A string is the body of a 502, and `null`
    /// closes the connection.
    pub fn set_token_replies<const N: usize>(&self, replies: [Value; N]) {
        self.state.lock().unwrap().token_replies = replies.into_iter().rev().collect();
    }

    pub fn use_unusual_forms(&self) {
        self.state.lock().unwrap().is_unusual = true;
    }
}

fn answer_request(mut stream: TcpStream, mut metadata: Value, state: &Mutex<DeviceState>) {
    let mut reader = BufReader::new(&stream);
    let head = Vec::from_iter(
        reader.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty()),
    );
    let body_len = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = String::new();
    _ = reader.take(body_len.unwrap_or(0)).read_to_string(&mut body);
    let state = &mut *state.lock().unwrap();
    if state.is_unusual {
        metadata["code_challenge_methods_supported"] = json!(["plain", "S256"]);
        body =
            remove_pkce_fields(&body, &mut state.code_challenge).unwrap_or("no valid PKCE").into();
    }
    let mut reply = match (head.first().and_then(|line| line.split(' ').nth(1)), body.as_str()) {
        (Some("/.well-known/openid-configuration"), _) => metadata,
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
        ) => state.token_replies.pop().unwrap_or(json!({ "error": "expired_token" })),
        _ => json!({ "error": "invalid_request", "error_description": body }),
    };
    if state.is_unusual && reply["user_code"].is_string() {
        (reply["expires_in"], reply["interval"]) = (json!("600"), json!("1"));
        reply["verification_url"] = reply["verification_uri"].clone();
    }
    let (status, reply) = match reply {
        Value::Null => return,
        Value::String(text) => ("502 Bad Gateway", text),
        reply if reply["error"].is_null() => ("200 OK", reply.to_string()),
        reply => ("400 Bad Request", reply.to_string()),
    };
    _ = write!(
        stream,
        "HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{reply}",
        reply.len()
    );
}

/// Saves the challenge of a form, or checks its verifier, and returns its other fields.
fn remove_pkce_fields<'a>(form: &'a str, challenge: &mut String) -> Option<&'a str> {
    if let Some((fields, verifier)) = form.split_once("&code_verifier=") {
        return (URL_SAFE_NO_PAD.encode(Sha256::digest(verifier)) == *challenge).then_some(fields);
    }
    let form = form.strip_suffix("&code_challenge_method=S256")?;
    let (fields, value) = form.split_once("&code_challenge=")?;
    *challenge = value.into();
    Some(fields)
}
