//! The ledger's peer in benchmarks: batched put-if-absent on etcd, over its gRPC API.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::{BufMut, Bytes};
use clap::Parser;
use h2::client::SendRequest;
use prost::Message;
use tokio::net::TcpStream;
use tokio::task::JoinSet;

/// Puts new 32-byte keys with 48-byte values, each transaction only if all its keys are absent.
#[derive(Parser)]
struct Args {
    /// Client addresses of the members, without TLS
    #[arg(required = true)]
    members: Vec<SocketAddr>,
    /// Keys per transaction; etcd's --max-txn-ops must allow it
    #[arg(long, default_value_t = 128)]
    batch: u64,
    /// Transactions in flight
    #[arg(long, default_value_t = 64)]
    concurrency: usize,
    /// Measured seconds, after 2 s of warm-up
    #[arg(long, default_value_t = 20)]
    duration: u64,
}

// The used fields of etcdserverpb, with each `oneof` reduced to one member.
#[derive(Message)]
struct TxnRequest {
    #[prost(message, repeated, tag = "1")]
    compare: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    success: Vec<RequestOp>,
}

#[derive(Message)]
struct Compare {
    /// 1 compares `create_revision`; the default operator is equality.
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(bytes = "vec", tag = "3")]
    key: Vec<u8>,
    #[prost(int64, optional, tag = "5")]
    create_revision: Option<i64>,
}

#[derive(Message)]
struct RequestOp {
    #[prost(message, optional, tag = "2")]
    request_put: Option<PutRequest>,
}

#[derive(Message)]
struct PutRequest {
    #[prost(bytes = "vec", tag = "1")]
    key: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    value: Vec<u8>,
}

#[derive(Message)]
struct TxnResponse {
    #[prost(bool, tag = "2")]
    succeeded: bool,
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    let key_count = Arc::new(AtomicU64::new(0));
    let mut workers = JoinSet::new();
    for member in args.members.iter().cycle().take(args.concurrency) {
        workers.spawn(put_keys(*member, args.batch, key_count.clone()));
    }
    let measure_rate = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        key_count.store(0, Ordering::Relaxed);
        tokio::time::sleep(Duration::from_secs(args.duration)).await;
        key_count.load(Ordering::Relaxed) / args.duration.max(1)
    };
    tokio::select! {
        rate = measure_rate => println!("etcd: {rate} keys/s in transactions of {}", args.batch),
        Some(result) = workers.join_next() => result??,
    }
    Ok(())
}

async fn put_keys(member: SocketAddr, batch_len: u64, key_count: Arc<AtomicU64>) -> Result<()> {
    let stream = TcpStream::connect(member).await?;
    stream.set_nodelay(true)?;
    let (sender, connection) = h2::client::handshake(stream).await?;
    tokio::spawn(connection);
    loop {
        let mut request = TxnRequest::default();
        for _ in 0..batch_len {
            let key = rand::random::<[u8; 32]>().to_vec();
            request.compare.push(Compare { target: 1, key: key.clone(), create_revision: Some(0) });
            request
                .success
                .push(RequestOp { request_put: Some(PutRequest { key, value: vec![1; 48] }) });
        }
        let response = send_transaction(sender.clone(), member, &request).await?;
        ensure!(response.succeeded, "etcd found a random key already present");
        key_count.fetch_add(batch_len, Ordering::Relaxed);
    }
}

async fn send_transaction(
    sender: SendRequest<Bytes>,
    member: SocketAddr,
    request: &TxnRequest,
) -> Result<TxnResponse> {
    let head = http::Request::post(format!("http://{member}/etcdserverpb.KV/Txn"))
        .header("content-type", "application/grpc")
        .header("te", "trailers");
    let (response, mut stream) = sender.ready().await?.send_request(head.body(())?, false)?;
    // A gRPC message follows a compression flag and its length.
    let mut frame = vec![0];
    frame.put_u32(request.encoded_len() as u32);
    request.encode(&mut frame)?;
    stream.send_data(frame.into(), true)?;

    let (head, mut body) = response.await?.into_parts();
    let mut reply = Vec::new();
    while let Some(chunk) = body.data().await.transpose()? {
        body.flow_control().release_capacity(chunk.len())?;
        reply.extend_from_slice(&chunk);
    }
    let message = reply
        .get(5..)
        .with_context(|| format!("etcd refused: {:?}", head.headers.get("grpc-message")))?;
    Ok(TxnResponse::decode(message)?)
}
