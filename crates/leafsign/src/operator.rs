//! The operator's connection to the replicas, which works while the ledger is sealed.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use leafsign_process::SystemClock;
use leafsign_process::config::{check_ledger_addresses, load_toml};
use leafsign_process::resolver::resolve_address;
use leafsign_protocol::operation::{CallIdentity, derive_id};
use leafsign_protocol::operator::{
    OperatorError, OperatorFrame, OperatorReply, OperatorReplyFrame, OperatorRequest,
    OperatorRights, ReplicaStatus,
};
use leafsign_protocol::signer::Readiness;
use leafsign_protocol::{REMOVED_ADDRESS, ReplicaSet, Slot, SlotSet, decode, encode};
use leafsign_transport::{Credentials, Link, ReplicaLinks, Role, TlsFiles};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::output::quote_path;
use crate::secrets::generate_secret;

const DEFAULT_TIMEOUT_SECONDS: u32 = 60;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The system's resolver waits 5 s for each of up to two silent name servers before the third.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(12);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
/// A wait that is shorter than this is not worth a message.
const QUIET_PERIOD: Duration = Duration::from_secs(3);

pub const MISSING_ADDRESS: &str = "`ledgers` has no address for it";

/// Options of every command that reaches the replicas directly.
#[derive(clap::Args)]
pub struct OperatorOptions {
    /// The operator.toml from `cluster init` or `dev`
    #[arg(long, env = "LEAFSIGN_OPERATOR_CONFIG", value_name = "FILE")]
    pub operator_config: PathBuf,
    /// How long to wait for nodes that are starting or unreachable; 60 by default
    #[arg(long, value_name = "SECONDS")]
    pub timeout: Option<u32>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorConfig {
    /// `host:port` of every replica, in slot order.
    pub ledgers: Vec<String>,
    pub tls: TlsFiles,
}

pub struct Operator {
    pub config_path: PathBuf,
    pub timeout: Duration,
    rights: OperatorRights,
    links: ReplicaLinks,
    /// By slot.
    configured_addresses: Vec<String>,
    /// The latest that a replica has reported.
    replicas: Mutex<ReplicaSet>,
    pending: Arc<Mutex<HashMap<u64, oneshot::Sender<OperatorReplyFrame>>>>,
    next_sequence: AtomicU64,
}

#[derive(Debug, thiserror::Error)]
pub enum CallError {
    #[error(transparent)]
    Replica(#[from] OperatorError),
    /// The request was not sent.
    #[error("{0}")]
    Unreachable(String),
    #[error("{0} did not answer, so the outcome is unknown; see `leafsign cluster status`")]
    NoReply(Slot),
}

/// Returns the payload of `$reply`, which must be the variant `OperatorReply::$variant`.
macro_rules! expect_reply {
    ($reply:expr, $variant:ident) => {
        match $reply {
            leafsign_protocol::operator::OperatorReply::$variant(payload) => Ok(payload),
            _ => Err(anyhow::anyhow!("the replica's reply is not {}", stringify!($variant))),
        }
    };
}
pub(crate) use expect_reply;

impl OperatorOptions {
    pub async fn connect(&self) -> anyhow::Result<Operator> {
        Operator::connect(
            &self.operator_config,
            Duration::from_secs(self.timeout.unwrap_or(DEFAULT_TIMEOUT_SECONDS).into()),
        )
        .await
    }
}

impl Operator {
    /// Dials every replica, and returns once each first attempt has an outcome.
    pub async fn connect(config_path: &Path, timeout: Duration) -> anyhow::Result<Self> {
        let mut config: OperatorConfig = load_toml(config_path)?;
        check_ledger_addresses(config_path, &config.ledgers)?;
        config.tls.resolve_paths(config_path);
        let name_file = || config_path.display().to_string();
        let mut credentials = Credentials::load(&config.tls).with_context(name_file)?;
        if credentials.get_role().find_operator_rights().is_none() {
            credentials =
                credentials.check_role(&config.tls, Role::Operator).with_context(name_file)?;
        }

        let rights =
            credentials.get_role().find_operator_rights().expect("the role is an operator's");

        let pending = Arc::new(Mutex::new(HashMap::<u64, oneshot::Sender<_>>::new()));
        let link_pending = pending.clone();
        let connect = move |slot: Slot, address: String| {
            let pending = link_pending.clone();
            Link::connect(address, slot, credentials.clone(), move |frame| {
                if let Ok(reply) = decode::<OperatorReplyFrame>(&frame)
                    && let Some(sender) = pending.lock().remove(&reply.sequence)
                {
                    drop(sender.send(reply));
                }
            })
        };
        let operator = Self {
            config_path: config_path.to_owned(),
            timeout,
            rights,
            links: ReplicaLinks::new(&config.ledgers, None, connect),
            configured_addresses: config.ledgers,
            replicas: Mutex::default(),
            pending,
            next_sequence: 0.into(),
        };
        operator.wait_for_first_attempts().await;
        Ok(operator)
    }

    /// Fails as a replica would if the certificate may not send `request`. For commands that write files first.
    pub fn check_rights(&self, request: &OperatorRequest) -> anyhow::Result<()> {
        self.rights.find_refusal(request, false).map_or(Ok(()), |cause| bail!("refused: {cause}"))
    }

    /// Also dials `addresses`, which are by slot, unless the file or the ledger says otherwise.
    pub fn add_addresses(&self, addresses: &[String]) {
        let mut merged = self.configured_addresses.clone();
        merged.extend(addresses.iter().skip(merged.len()).cloned());
        self.links.set_configured_addresses(&merged);
    }

    /// Returns the replicas in slot order. They follow those that [`Self::get_statuses`] has shown.
    pub fn list_slots(&self) -> Vec<Slot> {
        self.links.list_links().iter().map(|link| link.get_slot()).collect()
    }

    /// Like [`Self::list_slots`], with the reported replicas that have no address. A restore takes its
    /// replicas from the stores, which hold none.
    fn list_known_slots(&self) -> Vec<Slot> {
        let reported_slots = self.replicas.lock().slots;
        self.list_slots().into_iter().fold(reported_slots, SlotSet::with_slot).iter().collect()
    }

    pub fn find_address(&self, slot: Slot) -> Option<String> {
        Some(self.links.find_link(slot)?.get_address())
    }

    /// Returns the addresses by slot, like a configuration's `ledgers`, once a replica has reported them.
    /// They end with the log's last slot: the files can have later ones, of additions that were given up.
    pub async fn list_addresses(&self) -> anyhow::Result<Vec<String>> {
        self.call_cluster(|| OperatorRequest::GetStatus).await?;
        self.get_statuses().await;
        let replicas = self.replicas.lock().clone();
        let end = match replicas.is_logged() {
            true => replicas.slots.get_end(),
            false => self.configured_addresses.len(),
        };
        let addresses = (0..end).map(|index| self.find_address(Slot(index as u8)));
        Ok(addresses.map(|address| address.unwrap_or_else(|| REMOVED_ADDRESS.into())).collect())
    }

    async fn wait_for_first_attempts(&self) {
        let links = self.links.list_links();
        let addresses = Vec::from_iter(links.iter().map(|link| link.get_address()));
        let lookups = addresses.iter().map(|address| resolve_address(address));
        // The links report a lookup that fails.
        let _ = tokio::time::timeout(LOOKUP_TIMEOUT, futures_util::future::join_all(lookups)).await;
        let start_time = Instant::now();
        let is_pending = |link: &Arc<Link>| !link.is_connected() && link.get_last_error().is_none();
        while links.iter().any(is_pending) && start_time.elapsed() < CONNECT_TIMEOUT {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the wire version of the link to `slot`, or `None` while it is down.
    pub fn get_wire_version(&self, slot: Slot) -> Option<u32> {
        self.links.find_link(slot)?.get_wire_version()
    }

    /// Sends `request` once to `slot`, and waits while that connection lasts.
    pub async fn call_replica(
        &self,
        slot: Slot,
        request: OperatorRequest,
    ) -> Result<OperatorReply, CallError> {
        let Some(link) = self.links.find_link(slot) else {
            return Err(CallError::Unreachable(MISSING_ADDRESS.into()));
        };
        let Some(connection_number) = link.get_connection_number() else {
            let cause = link.get_last_error().unwrap_or_else(|| "no answer".into());
            return Err(CallError::Unreachable(cause));
        };
        // Planning a restore replays the log, so only a status request has a short timeout.
        let is_status = matches!(request, OperatorRequest::GetStatus | OperatorRequest::GetLinks);
        let reply_timeout =
            if is_status { STATUS_TIMEOUT } else { self.timeout.max(STATUS_TIMEOUT) };
        let sequence = self.next_sequence.fetch_add(1, Ordering::Relaxed);
        let (sender, receiver) = oneshot::channel();
        self.pending.lock().insert(sequence, sender);
        link.send(encode(&OperatorFrame { sequence, request }), leafsign_protocol::Priority::Log);
        let disconnection = async {
            while link.get_connection_number() == Some(connection_number) {
                sleep(POLL_INTERVAL).await;
            }
        };
        let reply = tokio::select! {
            biased;
            reply = receiver => reply.ok(),
            _ = timeout(reply_timeout, disconnection) => None,
        };
        if reply.is_none() {
            // This also removes the calls that were cancelled, and whose replies were lost.
            self.pending.lock().retain(|_, sender| !sender.is_closed());
        }
        Ok(reply.ok_or(CallError::NoReply(slot))?.result?)
    }

    /// Sends a request to the replica that must handle it, and returns that slot and its reply.
    /// It waits for replicas that are unreachable or unavailable; each attempt calls `create_request`.
    pub async fn call_cluster(
        &self,
        create_request: impl Fn() -> OperatorRequest,
    ) -> anyhow::Result<(Slot, OperatorReply)> {
        let start_time = Instant::now();
        let (mut reason, mut printed_reason) = (None, None);
        loop {
            for mut slot in self.list_slots() {
                // A replica that is still opening its disk accepts connections but drops frames.
                if self.get_status(slot).await.is_err() {
                    continue;
                }
                let mut result = self.call_replica(slot, create_request()).await;
                if let Err(CallError::Replica(OperatorError::Redirect(target))) = result {
                    ensure!(self.find_address(target).is_some(), "`ledgers` lacks {target}");
                    slot = target;
                    result = self.call_replica(slot, create_request()).await;
                }
                match result {
                    Ok(reply) => return Ok((slot, reply)),
                    Err(CallError::Replica(OperatorError::Refused(cause))) => {
                        bail!("refused: {}", self.insert_config_path(&cause))
                    }
                    Err(error @ CallError::NoReply(_)) => return Err(error.into()),
                    Err(error) => reason = Some(format!("{slot}: {error}")),
                }
            }
            let text = match reason.take() {
                Some(reason) => self.insert_config_path(&reason),
                None => self.describe_failures().await,
            };
            if start_time.elapsed() >= self.timeout {
                return Err(anyhow!(text).context(format!("gave up after {:?}", self.timeout)));
            }
            if start_time.elapsed() > QUIET_PERIOD && printed_reason.as_ref() != Some(&text) {
                eprintln!("waiting: {}", printed_reason.insert(text));
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Like [`Self::call_cluster`], for a request whose repetition is harmless: it also waits out a lost reply.
    pub async fn call_cluster_again(
        &self,
        create_request: impl Fn() -> OperatorRequest,
    ) -> anyhow::Result<(Slot, OperatorReply)> {
        let start_time = Instant::now();
        loop {
            match self.call_cluster(&create_request).await {
                Err(error) if error.is::<CallError>() && start_time.elapsed() < self.timeout => {}
                result => return result,
            }
        }
    }

    /// Returns a replica that serves; a follower if possible, to spare the leader.
    pub async fn wait_for_ready_replica(&self) -> anyhow::Result<Slot> {
        Ok(self.wait_for_ready_status().await?.id.slot)
    }

    /// Returns the ID for all attempts of a call that starts now, by the ledger's clock.
    pub async fn create_operation_id(&self, request: &impl Serialize) -> anyhow::Result<u128> {
        let status = self.wait_for_ready_status().await?;
        let started_at_ms = status.ledger_time_ms.0.unwrap_or(status.wall_time_ms);
        let nonce = derive_id(&(*generate_secret(), SystemClock.get_monotonic_time())).to_string();
        Ok(CallIdentity { started_at_ms, nonce }.derive_operation_id(request))
    }

    async fn wait_for_ready_status(&self) -> anyhow::Result<ReplicaStatus> {
        let start_time = Instant::now();
        loop {
            let statuses = self.get_statuses().await;
            let has_answer = statuses.iter().any(Result::is_ok);
            let ready = statuses
                .into_iter()
                .flatten()
                .filter(|status| status.readiness == Readiness::Ready);
            if let Some(status) = ready.min_by_key(|status| status.leader == Some(status.id.slot)) {
                return Ok(status);
            }
            if start_time.elapsed() >= self.timeout {
                let cause = match has_answer {
                    true => "see `leafsign cluster status`".into(),
                    false => self.describe_failures().await,
                };
                bail!("no replica is ready after {:?}; {cause}", self.timeout);
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Returns each replica's status, or why it has none, in slot order.
    pub async fn get_statuses(&self) -> Vec<anyhow::Result<ReplicaStatus>> {
        self.get_slot_statuses().await.into_iter().map(|(_, result)| result).collect()
    }

    /// Like [`Self::get_statuses`], with each slot. It asks again if a status shows other replicas.
    pub async fn get_slot_statuses(&self) -> Vec<(Slot, anyhow::Result<ReplicaStatus>)> {
        loop {
            let slots = self.list_known_slots();
            let requests = slots.iter().map(async |slot| (*slot, self.get_status(*slot).await));
            let statuses = futures_util::future::join_all(requests).await;
            if self.list_known_slots() == slots {
                return statuses;
            }
            self.wait_for_first_attempts().await;
        }
    }

    async fn describe_failures(&self) -> String {
        let statuses = self.get_slot_statuses().await.into_iter();
        let statuses = statuses.filter(|(slot, _)| self.find_address(*slot).is_some());
        let mut failures = Vec::from_iter(
            statuses.filter_map(|(slot, status)| Some(format!("{slot}: {}", status.err()?))),
        );
        // A removed replica with an old disk learns the present ones from the stores, which hold no address.
        let slots = self.replicas.lock().slots;
        let unknown_slots =
            SlotSet::from_iter(slots.iter().filter(|it| self.find_address(*it).is_none()));
        if !unknown_slots.is_empty() {
            failures.push(format!(
                "the replicas have changed, and {} has no address for {unknown_slots}: use the file that \
                 `leafsign cluster apply` wrote",
                self.config_path.display()
            ));
        }
        match failures.is_empty() {
            true => "the replicas have only just started to answer".into(),
            false => format!("no replica answers ({})", failures.join("; ")),
        }
    }

    /// Rewrites the commands in a replica's `text` so that they run as they are.
    pub fn insert_config_path(&self, text: &str) -> String {
        let option = format!("--operator-config {}", quote_path(&self.config_path));
        text.replace("--operator-config operator.toml", &option)
    }

    pub async fn get_status(&self, slot: Slot) -> anyhow::Result<ReplicaStatus> {
        let status = match self.call_replica(slot, OperatorRequest::GetStatus).await {
            Err(CallError::NoReply(_)) => bail!("connected, but no answer; it may be starting"),
            result => *expect_reply!(result?, Status)?,
        };
        let mut latest = self.replicas.lock();
        if let Some(replicas) = status.membership.0.as_ref().map(|it| &it.replicas)
            && replicas.is_logged()
            && replicas.get_rank() >= latest.get_rank()
        {
            latest.clone_from(replicas);
            self.links.set_replicas(replicas);
        }
        Ok(status)
    }
}

/// Fails if a replica answers that cannot decode the requests of wire version 6.
pub async fn check_releases(operator: &Operator) -> anyhow::Result<()> {
    let mut statuses = operator.get_statuses().await.into_iter().flatten();
    match statuses.find(|status| status.version.max_cluster_version < 5) {
        Some(status) => anyhow::bail!(
            "nothing was changed: {} runs release {}. Restart every replica on this release, and run the \
             command again",
            status.id.slot,
            status.version.release
        ),
        None => Ok(()),
    }
}
