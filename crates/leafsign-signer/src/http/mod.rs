//! The HTTPS API. `listener` admits connections, `connection` serves one, `requests` accounts for
//! each request, and `router` finds its handler.

mod accept_pacer;
mod account;
mod api;
mod approvals;
mod body;
mod budgets;
mod connection;
mod cork;
mod extract;
mod headers;
mod http1_hosts;
mod http2;
mod id_tokens;
mod key_sets;
mod keys;
mod linger;
mod listener;
mod login;
mod old_clients;
mod openapi;
mod own_token;
mod pages;
mod problem;
mod refusal_log;
mod refusals;
mod registry;
mod requests;
mod router;
mod shedding;
mod signatures;
mod stream_body;
mod teams;
mod ui;

pub(crate) use api::Api;
pub(crate) use listener::{bind_https_listener, serve_connections};
