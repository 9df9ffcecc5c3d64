//! `leafsign cluster bootstrap`.

use leafsign_protocol::TokenHash;
use leafsign_protocol::operator::OperatorRequest;

use crate::GlobalOptions;
use crate::operator::OperatorOptions;
use crate::output::print_result;
use crate::secrets::generate_token;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    operator: OperatorOptions,
}

pub async fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<()> {
    let operator = args.operator.connect().await?;
    let token = generate_token();
    let admin_token_hash = TokenHash::from_token(&token);
    operator.call_cluster(|| OperatorRequest::Bootstrap { admin_token_hash }).await?;
    eprintln!("The ledger is running. Its first admin token is shown only now:");
    let document = serde_json::json!({ "id": admin_token_hash.to_token_id(), "token": token });
    print_result(options, &document, |_| token)?;
    Ok(())
}
