//! Signs many files in bounded memory: small files and digests in batches, large files streamed.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use leafsign_client::{
    BatchRequest, Client, Error, FileVersion, Message, MessageFile, Signature, UploadWindow,
};
use leafsign_lms::{HssPublicKey, HssSignature};
use leafsign_pkix::CmsSigner;
use leafsign_protocol::{Attributes, ErrorCode, KeyLeafIndex, MessageDigest};
use sha2::{Digest, Sha256};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use crate::formats::{Prehash, open_message_file};
use crate::output::is_standard_output;
use crate::output_file::write_file;
use crate::profiles::SignSettings;

/// A longer file is streamed by itself.
const MAX_BATCHED_FILE_LEN: u64 = 256 * 1024;
const MAX_GROUP_FILE_COUNT: usize = 256;
pub const MAX_GROUP_BYTE_COUNT: u64 = 512 * 1024;
/// With `--prehash` only digests are sent, so this bounds what one thread hashes for a group.
const MAX_PREHASH_GROUP_BYTE_COUNT: u64 = 8 << 20;
const CONCURRENT_GROUP_COUNT: usize = 16;
/// What a shorter message counts in the upload window: its signature takes at least this on the link.
const MIN_TRANSFER_LEN: u64 = 1024;
/// What signing a file counts on the progress bar, beside its bytes.
const FILE_PROGRESS_LEN: u64 = 64 * 1024;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct FileJob {
    pub input: PathBuf,
    pub output: PathBuf,
    /// `None` for a pipe.
    pub len: Option<u64>,
    /// Of `input` when the command started; `None` for a pipe.
    pub version: Option<FileVersion>,
    pub annotations: Attributes,
}

#[derive(Clone)]
pub struct SignOptions {
    pub key: String,
    /// Only for a single file.
    pub request_id: Option<String>,
    pub settings: SignSettings,
    /// With [`Prehash::CmsAttributes`], wraps each signature.
    pub cms_signer: Option<Arc<CmsSigner>>,
    /// The file of the pinned public key.
    pub public_key_path: Option<PathBuf>,
}

pub struct SignedFile {
    pub leaf_index: KeyLeafIndex,
    pub replayed: bool,
    /// Whether the leaf is in the second half of the key.
    pub is_in_second_half: bool,
}

#[derive(Clone, Eq, PartialEq)]
pub struct FileError {
    pub text: String,
    pub code: Option<ErrorCode>,
    /// Whether the call timed out without any reply from a signer.
    is_unanswered: bool,
    /// Of the message, if it needs an approval.
    pub unapproved_digest: Option<MessageDigest>,
    pub approval_id: Option<String>,
}

/// The context of an `approval_pending` refusal.
#[derive(Debug, thiserror::Error)]
#[error("the message with the SHA-256 {} is not approved", hex::encode(.0.0))]
struct UnapprovedMessage(MessageDigest);

pub type FileResult = Result<SignedFile, FileError>;
/// A signature, with the message that it signs.
type SignResult = Result<(Signature, Message), FileError>;

impl From<anyhow::Error> for FileError {
    fn from(error: anyhow::Error) -> Self {
        let is_unanswered =
            matches!(error.downcast_ref(), Some(Error::Unavailable { problem: None, .. }));
        Self {
            text: format!("{error:#}"),
            code: crate::connection::find_error_code(&error),
            is_unanswered,
            unapproved_digest: error.downcast_ref().map(|UnapprovedMessage(digest)| *digest),
            approval_id: None,
        }
    }
}

struct FileSigner<'a> {
    options: &'a SignOptions,
    progress_bar: ProgressBar,
    /// Set once a timeout shows that the remaining groups would each wait as long.
    outage: OnceLock<FileError>,
    signature_count: AtomicUsize,
    /// `signature_count` at the end of the latest unanswered call, or when a stalled one stopped
    /// counting in the upload window.
    signature_count_at_timeout: AtomicUsize,
}

/// Signs each job's input, writes the verified signature to its output, and returns one result
/// per job. A failed file does not stop the others.
pub async fn sign_files(
    client: &Client,
    jobs: &[FileJob],
    options: SignOptions,
) -> Vec<FileResult> {
    let is_rate_limited = |result: &FileResult| {
        result.as_ref().is_err_and(|error| error.code == Some(ErrorCode::RateLimited))
    };
    let (mut results, mut outage) = try_each_file(client, jobs, &options).await;
    // Some groups time out while others advance: they compete for the team's rate limit, or a load
    // balancer sends their attempts to a frozen signer.
    let mut has_advanced = results.iter().any(Result::is_ok);
    while has_advanced && !outage.is_some_and(|error| error.is_unanswered) {
        let (retries, old_results): (Vec<_>, Vec<_>) = (jobs.iter().zip(&mut results))
            // A pipe cannot be read again.
            .filter(|(job, _)| job.len.is_some())
            .filter(|(_, result)| {
                is_rate_limited(result) || result.as_ref().is_err_and(|error| error.is_unanswered)
            })
            .map(|(job, result)| (job.clone(), result))
            .unzip();
        let new_results;
        (new_results, outage) = try_each_file(client, &retries, &options).await;
        has_advanced = new_results.iter().any(Result::is_ok);
        for (old, new) in old_results.into_iter().zip(new_results) {
            // Only a signature settles the unknown outcome of an unanswered call.
            if new.is_ok() || (is_rate_limited(old) && !is_rate_limited(&new)) {
                *old = new;
            }
        }
    }
    results
}

/// Returns one result per job, and the error of the outage that ended the pass, if any.
async fn try_each_file(
    client: &Client,
    jobs: &[FileJob],
    options: &SignOptions,
) -> (Vec<FileResult>, Option<FileError>) {
    let style = ProgressStyle::with_template("signing {wide_bar} {percent}% ({eta})")
        .expect("the template is valid");
    let progress_bar =
        ProgressBar::new(jobs.iter().map(|job| job.len.unwrap_or(0) + FILE_PROGRESS_LEN).sum());
    let progress_bar = progress_bar.with_style(style).with_finish(ProgressFinish::AndClear);
    let signer = &FileSigner {
        options,
        progress_bar,
        outage: OnceLock::new(),
        signature_count: AtomicUsize::new(0),
        signature_count_at_timeout: AtomicUsize::new(0),
    };
    let count_upload_bytes =
        |range: &Range<usize>| count_transfer_bytes(&jobs[range.clone()], options.settings.prehash);
    let mut groups = split_into_groups(jobs, options.settings.prehash).into_iter().peekable();
    let (mut running_groups, mut results) = (FuturesUnordered::new(), Vec::new());
    let mut window = UploadWindow::new(MAX_GROUP_BYTE_COUNT);
    // Both by the index of a group's first job.
    let (mut counted_bytes, mut stalled_groups) = (HashMap::new(), BTreeSet::new());
    let (stall_sender, mut stall_receiver) = mpsc::unbounded_channel();
    loop {
        stalled_groups.retain(|index| counted_bytes.contains_key(index));
        if let Some(index) = stalled_groups.first()
            && groups.peek().is_some()
            && window.try_exclude(counted_bytes[index])
        {
            counted_bytes.remove(index);
            signer.record_timeout();
        }
        while running_groups.len() < CONCURRENT_GROUP_COUNT
            && let Some(range) =
                groups.next_if(|range| window.try_start(Instant::now(), count_upload_bytes(range)))
        {
            let (index, stall_sender) = (range.start, stall_sender.clone());
            counted_bytes.insert(index, count_upload_bytes(&range));
            let client = client.with_stall_handler(move || _ = stall_sender.send(index));
            running_groups
                .push(async move { (index, signer.sign_group(&client, &jobs[range]).await) });
        }
        tokio::select! {
            finished_group = running_groups.next() => {
                let Some((index, group_results)) = finished_group else { break };
                let is_signed = group_results.iter().any(Result::is_ok);
                window.finish(Instant::now(), counted_bytes.remove(&index).unwrap_or(0), is_signed);
                results.push((index, group_results));
            }
            Some(index) = stall_receiver.recv() => {
                stalled_groups.insert(index);
            }
        }
    }
    results.sort_by_key(|(start_index, _)| *start_index);
    (results.into_iter().flat_map(|(_, results)| results).collect(), signer.outage.get().cloned())
}

fn count_transfer_bytes(jobs: &[FileJob], prehash: Option<Prehash>) -> u64 {
    let get_len = |job: &FileJob| job.len.filter(|_| prehash.is_none()).unwrap_or(0);
    jobs.iter().map(|job| get_len(job).max(MIN_TRANSFER_LEN)).sum()
}

/// Splits `jobs` into runs of small files, and single large files.
fn split_into_groups(jobs: &[FileJob], prehash: Option<Prehash>) -> Vec<Range<usize>> {
    let (max_file_len, max_byte_count) = match prehash {
        Some(_) => (MAX_PREHASH_GROUP_BYTE_COUNT, MAX_PREHASH_GROUP_BYTE_COUNT),
        None => (MAX_BATCHED_FILE_LEN, MAX_GROUP_BYTE_COUNT),
    };
    let mut groups: Vec<Range<usize>> = Vec::new();
    let mut byte_count = 0u64;
    for (index, job) in jobs.iter().enumerate() {
        let len = job.len.filter(|&len| len <= max_file_len).unwrap_or(u64::MAX);
        byte_count = byte_count.saturating_add(len.max(1));
        match groups.last_mut() {
            Some(group) if group.len() < MAX_GROUP_FILE_COUNT && byte_count <= max_byte_count => {
                group.end += 1
            }
            _ => {
                groups.push(index..index + 1);
                byte_count = len;
            }
        }
    }
    groups
}

impl FileSigner<'_> {
    async fn sign_group(&self, client: &Client, jobs: &[FileJob]) -> Vec<FileResult> {
        let baseline_count = self.signature_count_at_timeout.load(Ordering::Relaxed);
        let results = match (self.outage.get(), jobs) {
            (Some(error), _) => vec![Err(error.clone()); jobs.len()],
            (None, [job]) => {
                vec![
                    self.sign_single_file(client, job)
                        .await
                        .map_err(|error| self.record_error(error)),
                ]
            }
            (None, _) => self.sign_small_files(client, jobs).await,
        };
        self.detect_outage(baseline_count, &results);
        let (settings, outputs) = (self.options.settings, jobs.to_vec());
        let cms_signer = self.options.cms_signer.clone();
        // The client has verified each signature, so it has the public key.
        let public_key = match results.iter().any(Result::is_ok) {
            true => client.get_public_key(&self.options.key).await.unwrap_or_default(),
            false => Bytes::new(),
        };
        let write_outputs = move || {
            outputs
                .into_iter()
                .zip(results)
                .map(|(job, result)| {
                    write_signature(job, result?, settings, cms_signer.as_deref(), &public_key)
                })
                .collect()
        };
        let results =
            spawn_blocking(write_outputs).await.expect("writing signatures does not panic");
        self.progress_bar.inc(jobs.len() as u64 * FILE_PROGRESS_LEN);
        results
    }

    /// An unanswered call shows an outage only if `signature_count` is still `baseline_count`: its
    /// value at the last timeout before the call started, or else 0.
    fn detect_outage(&self, baseline_count: usize, results: &[SignResult]) {
        let new_count = results.iter().flatten().count();
        let total_count = self.signature_count.fetch_add(new_count, Ordering::Relaxed) + new_count;
        let mut errors = results.iter().filter_map(|result| result.as_ref().err());
        if let Some(error) = errors.find(|error| error.is_unanswered) {
            self.record_timeout();
            if total_count == baseline_count {
                self.outage.get_or_init(|| error.clone());
            }
        }
    }

    fn record_timeout(&self) {
        let signature_count = self.signature_count.load(Ordering::Relaxed);
        self.signature_count_at_timeout.store(signature_count, Ordering::Relaxed);
    }

    async fn sign_single_file(
        &self,
        client: &Client,
        job: &FileJob,
    ) -> anyhow::Result<(Signature, Message)> {
        let SignOptions { key, request_id, settings, .. } = self.options;
        let (client, input) =
            (client.with_annotations(job.annotations.clone())?, job.input.clone());
        if let (Some(prehash), None) = (settings.prehash, job.len)
            && !settings.is_prehash_implied
        {
            let digest = spawn_blocking(move || prehash.compute_stream_digest(&input)).await??;
            let result = client.sign(key, request_id.as_deref(), digest.clone()).await;
            return attach_message(result, digest.into());
        }
        let file = Arc::new(open_message_file(&input)?);
        settings.check_input_len(input.display(), file.get_len())?;
        let sign = async {
            let mut message = Message::File(file.clone());
            if let Some(prehash) = settings.prehash {
                message = spawn_blocking(move || prehash.compute_digest(&message)).await??.into();
            }
            attach_message(client.sign(key, request_id.as_deref(), message.clone()).await, message)
        };
        self.show_read_progress(&file, sign).await
    }

    async fn sign_small_files(&self, client: &Client, jobs: &[FileJob]) -> Vec<SignResult> {
        let (prehash, inputs) = (
            self.options.settings.prehash,
            jobs.iter().map(|job| job.input.clone()).collect::<Vec<_>>(),
        );
        let read_inputs =
            move || inputs.into_iter().map(|path| read_message(path, prehash)).collect::<Vec<_>>();
        let messages = spawn_blocking(read_inputs).await.expect("reading files does not panic");
        self.progress_bar.inc(jobs.iter().filter_map(|job| job.len).sum());

        let create_request =
            |message: &Bytes| BatchRequest { request_id: None, message: message.clone() };
        let requests: Vec<_> = messages.iter().flatten().map(create_request).collect();
        let readable_jobs = jobs.iter().zip(&messages).filter(|(_, message)| message.is_ok());
        let annotations: Vec<_> = readable_jobs.map(|(job, _)| job.annotations.clone()).collect();
        let reply = client.sign_annotated_batch(&self.options.key, &requests, &annotations).await;
        let mut signatures =
            reply.unwrap_or_else(|error| vec![Err(error); requests.len()]).into_iter();
        let results = messages.into_iter().map(|message| {
            let message = message?.into();
            attach_message(signatures.next().expect("one per request"), message)
        });
        results.map(|result| result.map_err(|error| self.record_error(error))).collect()
    }

    /// Advances the progress bar as `work` reads `file`.
    async fn show_read_progress<T>(&self, file: &MessageFile, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        let mut shown_len = 0;
        loop {
            let output = tokio::time::timeout(PROGRESS_INTERVAL, &mut work).await;
            let read_len = file.get_read_len();
            self.progress_bar.inc(read_len - std::mem::replace(&mut shown_len, read_len));
            if let Ok(output) = output {
                return output;
            }
        }
    }

    fn record_error(&self, error: anyhow::Error) -> FileError {
        let is_outage =
            matches!(error.downcast_ref(), Some(Error::Unavailable { problem: Some(_), .. }));
        let mut error = FileError::from(error);
        if let SignOptions { key, public_key_path: Some(path), .. } = self.options
            && error.code == Some(ErrorCode::PublicKeyMismatch)
        {
            error.text =
                format!("the cluster's public key of key {key:?} differs from {}", path.display());
        }
        // Each unapproved message needs its own error, which has its digest.
        if is_outage && error.unapproved_digest.is_none() {
            self.outage.get_or_init(|| error.clone());
        }
        error
    }
}

/// Pairs a signature with its message, and an `approval_pending` refusal with the message's digest.
fn attach_message(
    result: Result<Signature, Error>,
    message: Message,
) -> anyhow::Result<(Signature, Message)> {
    match result {
        Err(error) if error.get_code() == Some(ErrorCode::ApprovalPending) => {
            let mut hasher = Sha256::new();
            message.read_chunks(|chunk| hasher.update(chunk))?;
            let digest = MessageDigest(hasher.finalize().into());
            Err(anyhow::Error::from(error).context(UnapprovedMessage(digest)))
        }
        result => Ok((result?, message)),
    }
}

fn read_message(path: PathBuf, prehash: Option<Prehash>) -> Result<Bytes, Error> {
    let message = Message::from(MessageFile::open(&path)?);
    if let Some(prehash) = prehash {
        return prehash.compute_digest(&message);
    }
    if message.get_len() > MAX_BATCHED_FILE_LEN {
        return Err(Error::File {
            path,
            cause: "the file changed after the command started".into(),
        });
    }
    let mut bytes = Vec::new();
    message.read_chunks(|chunk| bytes.extend_from_slice(chunk))?;
    Ok(bytes.into())
}

fn write_signature(
    FileJob { input, output: path, version, .. }: FileJob,
    (signature, message): (Signature, Message),
    settings: SignSettings,
    cms_signer: Option<&CmsSigner>,
    public_key: &[u8],
) -> FileResult {
    // A digest or a small file is read only once, before its request.
    if version.is_some() && version != input.metadata().ok().as_ref().map(FileVersion::from) {
        return Err(anyhow::anyhow!("the file changed while it was being signed").into());
    }
    let bytes = match (cms_signer, message) {
        (Some(signer), Message::Bytes(attributes)) => {
            &signer.encode_signature(&attributes, &signature.bytes).map_err(anyhow::Error::from)?
        }
        _ => settings.encode_signature(&signature.bytes).map_err(anyhow::Error::from)?,
    };
    if is_standard_output(&path) || !is_file_equal(&path, bytes) {
        write_file(&path, bytes)?;
    }
    let Signature { leaf_index, replayed, .. } = signature;
    let is_in_second_half = leaf_index >= compute_capacity(public_key, &signature.bytes)? / 2;
    Ok(SignedFile { leaf_index, replayed, is_in_second_half })
}

/// Only a signature shows the height of a key's lower level.
fn compute_capacity(public_key: &[u8], signature: &[u8]) -> anyhow::Result<u64> {
    let signature = HssSignature::parse(&HssPublicKey::parse(public_key)?, signature)?;
    Ok(signature.levels().iter().map(|level| level.public_key.params().leaf_count()).product())
}

/// A rerun leaves an identical signature, and so its modification time, alone.
fn is_file_equal(path: &Path, bytes: &[u8]) -> bool {
    path.metadata().is_ok_and(|metadata| metadata.is_file() && metadata.len() == bytes.len() as u64)
        && std::fs::read(path).is_ok_and(|content| content == bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_job(len: Option<u64>) -> FileJob {
        FileJob {
            input: PathBuf::new(),
            output: PathBuf::new(),
            len,
            version: None,
            annotations: Attributes::default(),
        }
    }

    #[test]
    fn starts_two_full_batches_of_short_messages_on_an_unmeasured_link() {
        let jobs = vec![create_job(Some(100)); MAX_GROUP_FILE_COUNT];
        for prehash in [None, Some(Prehash::Sha256)] {
            let mut window = UploadWindow::new(MAX_GROUP_BYTE_COUNT);
            let byte_count = count_transfer_bytes(&jobs, prehash);
            let starts = (0..CONCURRENT_GROUP_COUNT)
                .take_while(|_| window.try_start(Instant::now(), byte_count));
            assert_eq!(starts.count(), 2);
        }
    }

    #[test]
    fn keeps_large_files_and_pipes_out_of_batches() {
        let mut lens = vec![Some(0), Some(9), Some(MAX_BATCHED_FILE_LEN + 1), Some(0), None];
        lens.extend([Some(32); MAX_GROUP_FILE_COUNT]);
        lens.extend([Some(MAX_BATCHED_FILE_LEN); 9]);
        let jobs: Vec<_> = lens.into_iter().map(create_job).collect();
        let list_group_lens =
            |prehash| split_into_groups(&jobs, prehash).iter().map(Range::len).collect::<Vec<_>>();
        assert_eq!(list_group_lens(None), [2, 1, 1, 1, MAX_GROUP_FILE_COUNT, 2, 2, 2, 2, 1]);
        assert_eq!(list_group_lens(Some(Prehash::Sha256)), [4, 1, MAX_GROUP_FILE_COUNT, 9]);
    }
}
