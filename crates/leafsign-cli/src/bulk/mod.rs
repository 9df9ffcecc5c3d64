//! Signs the lines of a JSON Lines file. One thread reads, the runtime signs, and one thread writes.

mod requests;
mod results;

use std::collections::VecDeque;
use std::time::Duration;

use indicatif::ProgressBar;
use leafsign_client::{BatchPipeline, Client};
use tokio::sync::mpsc;

use self::requests::RequestLine;
pub use self::requests::RequestReader;
use self::results::SignedLine;
pub use self::results::{LineCounts, ResultWriter};

/// An incomplete batch is sent once the input has paused for this long.
const FLUSH_DELAY: Duration = Duration::from_millis(20);
/// The chunks of lines that may wait between two threads.
const CHANNEL_CAPACITY: usize = 4;

/// Signs the remaining lines of `reader` with `client`.
///
/// It stops at the first line that fails, so the output has no gap.
pub async fn sign_lines(
    client: &Client,
    pipeline: BatchPipeline,
    mut reader: RequestReader,
    mut writer: ResultWriter,
    progress_bar: &ProgressBar,
) -> (LineCounts, anyhow::Result<()>) {
    let input_name = reader.get_name().to_owned();
    let (request_sender, request_receiver) = mpsc::channel(CHANNEL_CAPACITY);
    // It is not joined, since a pipe may block it after a failure. It sends the input's end too, so
    // that its panic does not look like one.
    std::thread::spawn(move || {
        loop {
            let chunk = reader.read_chunk();
            let is_last = !matches!(chunk, Ok(Some(_)));
            if request_sender.blocking_send(chunk).is_err() || is_last {
                break;
            }
        }
    });
    let (result_sender, mut result_receiver) = mpsc::channel::<Vec<SignedLine>>(CHANNEL_CAPACITY);
    let progress_bar = progress_bar.clone();
    let writer_task = tokio::task::spawn_blocking(move || {
        let mut chunks = std::iter::from_fn(|| result_receiver.blocking_recv());
        let result = chunks.try_for_each(|lines| writer.write_lines(&lines, &progress_bar));
        (writer.get_counts(), result.and_then(|()| writer.sync_output()))
    });
    let sign_result = tokio::select! {
        result = run_pipeline(client, pipeline, request_receiver, &result_sender, &input_name) => result,
        // The writer has failed.
        () = result_sender.closed() => Ok(()),
    };
    drop(result_sender);
    let (counts, write_result) = writer_task.await.expect("the writer does not panic");
    (counts, write_result.and(sign_result))
}

async fn run_pipeline(
    client: &Client,
    mut pipeline: BatchPipeline,
    mut request_receiver: mpsc::Receiver<anyhow::Result<Option<Vec<RequestLine>>>>,
    result_sender: &mpsc::Sender<Vec<SignedLine>>,
    input_name: &str,
) -> anyhow::Result<()> {
    let mut pending_lines = VecDeque::new();
    // Set once no further line will be pushed. Its error follows the results of the earlier lines.
    let mut input_result = None;
    while input_result.is_none() || !pending_lines.is_empty() {
        let can_push = input_result.is_none() && !pipeline.is_full();
        tokio::select! {
            biased;
            Some(results) = pipeline.take_results() => {
                let (mut lines, mut failure) = (Vec::with_capacity(results.len()), None);
                for result in results {
                    let (position, request_id) = pending_lines.pop_front().expect("each result has a line");
                    match result {
                        Ok(signature) => lines.push(SignedLine { position, request_id, signature }),
                        Err(error) => {
                            failure = Some((position.line_number, error));
                            break;
                        }
                    }
                }
                // The caller reports the error of a writer that has stopped.
                let _ = result_sender.send(lines).await;
                if let Some((line_number, error)) = failure {
                    let context = format!("cannot sign line {line_number} of {input_name}");
                    return Err(anyhow::Error::new(error).context(context));
                }
            }
            chunk = request_receiver.recv(), if can_push => match chunk.expect("the reader does not panic") {
                Ok(Some(lines)) => {
                    for RequestLine { position, request, annotations } in lines {
                        pending_lines.push_back((position, request.request_id.clone()));
                        pipeline.push(client, request, annotations);
                    }
                }
                end => {
                    input_result = Some(end.map(drop));
                    pipeline.flush(client);
                }
            },
            () = tokio::time::sleep(FLUSH_DELAY), if can_push && pipeline.has_unsent_requests() => {
                pipeline.flush(client);
            }
        }
    }
    input_result.expect("the loop has ended")
}
