//! Audit searches by a file, a digest or a signature, each of which can need several queries.

use std::collections::VecDeque;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use clap::ValueEnum;
use leafsign_client::{Client, Error, Message};
use leafsign_lms::{HssPublicKey, HssSignature, verify_hss};
use leafsign_pkix::{SignedDocument, create_signed_attributes};
use leafsign_protocol::admin::KeyStatus;
use leafsign_protocol::audit::{AuditGap, AuditHistory, AuditPage, AuditQuery, AuditRecord};
use leafsign_protocol::{KeyLeafIndex, MessageDigest};
use rayon::prelude::*;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::caliptra::Bundle;
use crate::formats::{
    Prehash, convert_signature_to_hss, has_valid_certificates, open_message_file, parse_signature,
};
use crate::input::read_small_file;

const QUEUED_PAGE_COUNT: usize = 3;
/// A longer file is no certificate or request.
const MAX_DOCUMENT_LEN: u64 = 1 << 20;

/// A file in every form in which `sign` can have sent it.
pub struct SearchedFile {
    content: Message,
    /// One for each value of `--prehash`, starting with SHA-256.
    digests: Vec<Bytes>,
    /// The message of a file that is exactly one certificate or request.
    signed_part: Option<Bytes>,
    /// What to search for instead, if only a part of the file has a signature in it.
    pub advice: Option<&'static str>,
}

/// The leaf that a signature names.
pub struct SignedLeaf {
    pub key: String,
    pub leaf_index: KeyLeafIndex,
}

/// The records of several queries, oldest first.
pub struct MergedRecords {
    searches: Vec<(PagePipeline<AuditPage>, VecDeque<AuditRecord>)>,
    gaps: Vec<AuditGap>,
    /// Of the first page that had one. An earlier release may send none.
    history: Option<AuditHistory>,
}

/// The pages of one query. While a task fetches one, other threads decode and convert earlier ones.
pub struct PagePipeline<T> {
    receiver: mpsc::Receiver<JoinHandle<Result<T, Error>>>,
    /// `None` once its result was taken.
    fetcher: Option<JoinHandle<()>>,
}

impl SearchedFile {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let content = Message::from(open_message_file(path)?);
        let prehashes = Prehash::value_variants().par_iter();
        let digests =
            prehashes.map(|prehash| prehash.compute_digest(&content)).collect::<Result<_, _>>()?;
        let mut bytes = Vec::new();
        if content.get_len() <= MAX_DOCUMENT_LEN {
            content.read_chunks(|chunk| bytes.extend_from_slice(chunk))?;
        }
        let signed_part = split_document(&bytes).map(|(signed_part, _)| signed_part.into());
        let advice = if signed_part.is_none() && !SignedDocument::parse_file(&bytes).is_empty() {
            Some(
                "the file has a certificate or a request beside other text: to find that one, save it by itself",
            )
        } else {
            Bundle::parse(bytes).is_ok().then_some(
                "the file is a Caliptra bundle: to find a signature in it, pass the output of `caliptra header`",
            )
        };
        Ok(Self { content, digests, signed_part, advice })
    }

    /// Returns every `digest` that a record of this file can have.
    pub fn list_record_digests(&self) -> Vec<String> {
        let digests = self.digests.iter().flat_map(|digest| list_record_digests(digest));
        digests.chain(self.signed_part.as_deref().map(hash_message)).collect()
    }

    fn is_signed_by(&self, public_key: &[u8], signature: &[u8]) -> anyhow::Result<bool> {
        let mut digests = Vec::from_iter(self.digests.iter().cloned().map(Message::from));
        digests.push(create_signed_attributes(&self.digests[0]).into());
        digests.extend(self.signed_part.clone().map(Message::from));
        for message in digests.iter().chain([&self.content]) {
            if Message::verify_signature(message, public_key, signature)?.is_ok() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Returns every `digest` that a record can have if `file_digest` is a [`Prehash`] of the
/// signed file. A record holds the SHA-256 of the message, which with `--prehash` is `file_digest`.
pub fn list_record_digests(file_digest: &[u8]) -> Vec<String> {
    let mut digests = vec![hash_message(file_digest)];
    if file_digest.len() == size_of::<MessageDigest>() {
        digests.extend([
            hex::encode(file_digest),
            hash_message(&create_signed_attributes(file_digest)),
        ]);
    }
    digests
}

fn hash_message(message: &[u8]) -> String {
    hex::encode(MessageDigest::from_message(message).0)
}

/// Returns the signed part and the HSS signature of a file that is exactly one certificate or request.
fn split_document(bytes: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
    SignedDocument::parse_whole_file(bytes)?.split_signature().ok()
}

/// Finds the key among `keys` that made the signature at `path`. Without `file`, only the
/// parameters and the upper level identify the key.
pub fn find_signed_leaf(
    path: &Path,
    file: Option<&SearchedFile>,
    keys: Vec<KeyStatus>,
) -> anyhow::Result<SignedLeaf> {
    let read_parts = || {
        let bytes = read_small_file(path)?;
        anyhow::Ok(match split_document(&bytes) {
            Some((signed_part, signature)) => (Some(signed_part), signature),
            None => (None, parse_signature(&bytes)?.hss_signature),
        })
    };
    let (signed_part, signature) =
        read_parts().with_context(|| format!("signature {}", path.display()))?;
    let mut leaves = Vec::new();
    for key in keys {
        let public_key = hex::decode(&key.public_key).context("invalid reply: public_key")?;
        let parsed_key = HssPublicKey::parse(&public_key)?;
        let signature = convert_signature_to_hss(signature.clone(), None, &parsed_key)?;
        let Ok(parsed) = HssSignature::parse(&parsed_key, &signature) else { continue };
        if has_valid_certificates(&parsed)
            && signed_part.as_ref().is_none_or(|it| verify_hss(&public_key, it, &signature).is_ok())
            && file.map_or(Ok(true), |file| file.is_signed_by(&public_key, &signature))?
            && let Some(leaf_index) = parsed.compute_key_leaf_index()
        {
            leaves.push(SignedLeaf { key: key.name, leaf_index });
        }
    }
    let path = path.display();
    match (leaves.len(), file) {
        (1, _) => Ok(leaves.remove(0)),
        (0, Some(_)) => bail!("{path} is not a signature of --file by any searched key"),
        (0, None) => bail!("{path} is not a signature by any searched key"),
        (count, _) => bail!(
            "{count} keys have the parameters of {path}, such as {:?} and {:?}: pass --file or --key",
            leaves[0].key,
            leaves[1].key
        ),
    }
}

impl<T: Send + 'static> PagePipeline<T> {
    pub fn start(client: &Client, query: AuditQuery, convert: fn(AuditPage) -> T) -> Self {
        let (client, (sender, receiver)) = (client.clone(), mpsc::channel(QUEUED_PAGE_COUNT));
        let fetcher = tokio::spawn(async move {
            let mut pages = client.list_audit_pages(query);
            while let Ok(permit) = sender.reserve().await
                && let Some(page) = pages.fetch_encoded_page().await.transpose()
            {
                let is_error = page.is_err();
                permit.send(spawn_blocking(move || Ok(convert(page?.decode()?))));
                if is_error {
                    break;
                }
            }
        });
        Self { receiver, fetcher: Some(fetcher) }
    }

    /// Returns `None` after the last page.
    pub async fn receive_page(&mut self) -> anyhow::Result<Option<T>> {
        let Some(conversion) = self.receiver.recv().await else {
            // A panic closes the channel too, and must not look like the end of the log.
            if let Some(fetcher) = self.fetcher.take() {
                fetcher.await?;
            }
            return Ok(None);
        };
        Ok(Some(conversion.await??))
    }
}

impl MergedRecords {
    pub fn new(client: &Client, queries: Vec<AuditQuery>) -> Self {
        let start_search =
            |query| (PagePipeline::start(client, query, |page| page), VecDeque::new());
        Self {
            searches: queries.into_iter().map(start_search).collect(),
            gaps: Vec::new(),
            history: None,
        }
    }

    /// Returns the lost records that the fetched pages have passed, and that may have matched.
    pub fn list_gaps(&self) -> &[AuditGap] {
        &self.gaps
    }

    /// Returns the next records, or none at the end.
    pub async fn fetch_records(&mut self) -> anyhow::Result<Vec<AuditRecord>> {
        let fetches = self.searches.iter_mut().map(async |(pages, records)| {
            let (mut gaps, mut histories) = (Vec::new(), Vec::new());
            while records.is_empty()
                && let Some(page) = pages.receive_page().await?
            {
                *records = page.records.into();
                gaps.extend(page.gap);
                histories.extend(page.history);
            }
            anyhow::Ok((gaps, histories))
        });
        for (gaps, histories) in futures_util::future::try_join_all(fetches).await? {
            self.gaps.extend(gaps);
            for history in histories {
                let first = self.history.get_or_insert_with(|| history.clone());
                // The cursor of an earlier page can be beyond the records that the restore has kept.
                ensure!(
                    (&first.origin, &first.restores) == (&history.origin, &history.restores),
                    "a restore has replaced the ledger's history during the search: run it again"
                );
            }
        }
        self.gaps.sort_unstable_by_key(|gap| gap.offset);
        self.gaps.dedup();
        self.searches.retain(|(_, records)| !records.is_empty());
        let mut merged = Vec::new();
        // An empty queue sorts first and ends the loop: its next page may hold the oldest record.
        while let Some((_, records)) =
            self.searches.iter_mut().min_by_key(|(_, records)| records.front().map(get_time_ms))
            && let Some(record) = records.pop_front()
        {
            merged.push(record);
        }
        Ok(merged)
    }
}

fn get_time_ms(record: &AuditRecord) -> u64 {
    let (AuditRecord::Binding { time_ms, .. } | AuditRecord::Admin { time_ms, .. }) = record;
    *time_ms
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::audit::{AuditHead, RestoreBoundary};

    use super::*;

    /// Merges one search whose pages are empty, and have these counts of restores or no history.
    async fn fetch_pages(restore_counts: [Option<usize>; 3]) -> anyhow::Result<Vec<AuditRecord>> {
        let (sender, receiver) = mpsc::channel(restore_counts.len());
        for (end_cursor, restore_count) in (0..).zip(restore_counts) {
            let (epoch, head) = (String::new(), AuditHead::default());
            let restore = RestoreBoundary { epoch, time_ms: 0, cursor: 0, head };
            let restores = restore_count.map(|count| vec![restore; count]);
            let history = restores.map(|restores| AuditHistory {
                origin: String::new(),
                end_cursor,
                restores,
            });
            let page = AuditPage {
                records: Vec::new(),
                next_cursor: None,
                head: None,
                gap: None,
                history,
            };
            sender.try_send(spawn_blocking(|| Ok(page))).unwrap();
        }
        drop(sender);
        let searches = vec![(PagePipeline { receiver, fetcher: None }, VecDeque::new())];
        MergedRecords { searches, gaps: Vec::new(), history: None }.fetch_records().await
    }

    #[tokio::test]
    async fn search_fails_if_a_restore_lies_between_two_pages() {
        assert!(fetch_pages([Some(1), None, Some(1)]).await.is_ok());
        let error = fetch_pages([Some(1), None, Some(2)]).await.unwrap_err();
        assert!(error.to_string().contains("a restore has replaced"), "{error}");
    }
}
