//! Serves an in-memory S3 mock with the service times of Amazon S3, until it is killed.

use std::net::SocketAddr;

use clap::Parser;
use leafsign_testkit::s3::{S3Mock, ServiceClass};

/// The store's URL is s3://BUCKET/PREFIX?endpoint=http://ADDRESS, with any AWS_ACCESS_KEY_ID and
/// AWS_SECRET_ACCESS_KEY. `GET /_requests` returns the request counts.
#[derive(Parser)]
struct Args {
    /// The IP address and port to listen on
    address: SocketAddr,
    /// Whose service times to imitate, as median/p99
    #[arg(long, value_enum, default_value = "standard")]
    class: ServiceClass,
}

fn main() {
    let Args { address, class } = Args::parse();
    let mock = S3Mock::start(address, class);
    println!("listening on {}", mock.server.address);
    loop {
        std::thread::park();
    }
}
