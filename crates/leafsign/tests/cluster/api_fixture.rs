//! A plain HTTPS client of one signer, without retries.

use std::time::Duration;

use leafsign_testkit::cluster::{Cluster, ClusterBuilder, WAIT_TIMEOUT};
use reqwest::blocking::{Client, RequestBuilder, Response};
use reqwest::{Certificate, Method, Version};
use serde_json::{Value, json};

#[derive(Clone)]
pub struct Api {
    pub client: Client,
    pub endpoint: String,
    pub token: String,
}

pub const VERSIONS: [Version; 2] = [Version::HTTP_11, Version::HTTP_2];

/// Starts a cluster with one signer, and the one-level key `k` of 1,024 leaves.
pub fn start_cluster(signer_toml: &str) -> (Cluster, Api) {
    let builder = ClusterBuilder::new(env!("CARGO_BIN_EXE_leafsign"));
    let cluster = builder.signer_count(1).signer_toml(signer_toml).start();
    let api = Api::connect(&cluster, Version::HTTP_2);
    api.create_key(json!({"name": "k", "params": "h10w4", "recovery_leaves": 0}));
    (cluster, api)
}

impl Api {
    /// Returns a client with the admin token and connections of its own.
    pub fn connect(cluster: &Cluster, version: Version) -> Self {
        let authority =
            Certificate::from_pem(&std::fs::read(cluster.get_ca_path()).unwrap()).unwrap();
        let builder = Client::builder()
            .tls_certs_only([authority])
            .no_proxy()
            .pool_idle_timeout(Duration::from_secs(20))
            .timeout(WAIT_TIMEOUT);
        let builder = match version {
            Version::HTTP_2 => builder.http2_prior_knowledge(),
            _ => builder.http1_only(),
        };
        let (endpoint, token) =
            (cluster.get_signer(0).get_endpoint(), cluster.admin_token().to_owned());
        Self { client: builder.build().unwrap(), endpoint, token }
    }

    pub fn with_token(&self, token: &str) -> Self {
        Self { token: token.to_owned(), ..self.clone() }
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.client.request(method, format!("{}{path}", self.endpoint)).bearer_auth(&self.token)
    }

    pub fn get(&self, path: &str) -> RequestBuilder {
        self.request(Method::GET, path)
    }

    pub fn post(&self, path: &str) -> RequestBuilder {
        self.request(Method::POST, path)
    }

    pub fn sign(&self, key_name: &str, message: impl AsRef<[u8]>) -> RequestBuilder {
        self.post(&format!("/v1/keys/{key_name}/sign")).body(message.as_ref().to_vec())
    }

    #[track_caller]
    pub fn create_key(&self, spec: Value) -> Value {
        expect_json(self.post("/v1/keys").json(&spec), 201)
    }

    /// Creates a team and a token, and returns a client with that token.
    #[track_caller]
    pub fn create_team(&self, spec: Value) -> Self {
        expect_json(self.post("/v1/teams").json(&spec), 201);
        let path = format!("/v1/teams/{}/tokens", spec["name"].as_str().unwrap());
        self.with_token(expect_json(self.post(&path), 201)["token"].as_str().unwrap())
    }

    pub fn get_public_key(&self, key_name: &str) -> Vec<u8> {
        expect_bytes(self.get(&format!("/v1/keys/{key_name}/public-key")))
    }

    pub fn get_spent(&self, key_name: &str) -> u64 {
        expect_json(self.get(&format!("/v1/keys/{key_name}")), 200)["spent"].as_u64().unwrap()
    }
}

#[track_caller]
pub fn expect_status(request: RequestBuilder, expected_status: u16) -> Response {
    let response = request.send().unwrap();
    let status = response.status();
    assert!(
        status == expected_status,
        "expected {expected_status}, got {status}: {:?}",
        response.text()
    );
    response
}

#[track_caller]
pub fn expect_bytes(request: RequestBuilder) -> Vec<u8> {
    expect_status(request, 200).bytes().unwrap().into()
}

#[track_caller]
pub fn expect_json(request: RequestBuilder, expected_status: u16) -> Value {
    expect_status(request, expected_status).json().unwrap()
}

/// Checks the form of an error, and returns its `detail`.
#[track_caller]
pub fn expect_problem(
    request: RequestBuilder,
    expected_status: u16,
    expected_code: &str,
) -> String {
    let response = expect_status(request, expected_status);
    let headers = response.headers();
    assert_eq!(headers["content-type"], "application/problem+json");
    assert_eq!(headers.contains_key("retry-after"), [429, 503].contains(&expected_status));
    assert_eq!(headers.contains_key("www-authenticate"), expected_status == 401);
    let problem: Value = response.json().unwrap();
    assert_eq!(
        (&problem["status"], &problem["code"]),
        (&json!(expected_status), &json!(expected_code))
    );
    problem["detail"].as_str().unwrap().to_owned()
}

/// Returns the value of the signer's metric with exactly this name and these labels.
pub fn read_metric(cluster: &Cluster, series: &str) -> Option<f64> {
    let client = Client::builder().tls_certs_only([]).no_proxy().build().unwrap();
    let url = format!("http://{}/metrics", cluster.get_signer(0).metrics_address);
    let text = expect_status(client.get(url), 200).text().unwrap();
    text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
}
