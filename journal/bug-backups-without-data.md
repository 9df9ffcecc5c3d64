# A backup reported success, and did not hold the data

Found by model-made tests of the restore tools and of the operator's tools, on release 0.3.0.

| how it showed | cause | fix |
|---|---|---|
| With about 5,000 tokens, a continuous backup never read its records again, so a damaged one stayed. | The scrub walked the names in order, and each run added more checkpoint bytes than it read. | A pass has the names at its start, and reads them at a pace that ends it within a week. |
| Without its last manifest, a backup verified and restored as the generation before, in silence. | Only manifests named generations. | Readers rebuild a later generation from its checkpoint and the names of the records. If those are incomplete, they name the checkpoint. |
| A copy of the backups from before and after a restore verified as the older one. | Generations were ordered by number. | Readers order them by their marks. |
| At 1.4 MB/s, a backup to a bucket started again for ever. | The replica closed the export while an upload held up the download. | The backup reads one byte every 2 s meanwhile. |
| After one ENOSPC, every later run failed. | Temporary files were removed only after a successful run. | A run removes the leftovers in a directory before it writes. |
| A single backup ended the continuous one. | A held lock was a fatal error. | A continuous backup waits for the lock. |

A model-made test of these fixes found two more cases:

- In such a copy, a missing or damaged manifest of the later backup selected the earlier history in silence, because those two checks still compared numbers.
  They now compare the mark in the checkpoint, and a rebuilt generation prefers records that no earlier epoch lists (`does_not_select_the_earlier_history_if_the_later_manifest_is_damaged_or_missing`).
- A run that read a damaged object, to merge it with new records, left it to the weekly scrub. It now retries, and repairs it first (`reports_the_damaged_piece_that_an_append_has_read`).

Later model-made tests and reviews found three more:

- Readers reported a live backup as damaged if a generation expired between their listing and their read. They now list again (`ignores_a_generation_that_expires_after_the_listing`).
- Each process began a new pass of the scrub, so frequent restarts left objects unread. The clock now sets where its first pass starts (`scrub_reads_every_object_within_a_week_of_short_processes`).
- A slow repair let the replica close the export (`finishes_although_a_repair_outlasts_the_timeout_of_an_export`).

Failing on a checkpoint without a manifest was rejected: an interrupted run or a live copy leaves the same files, and both must restore.

A stalled upload was retried only after 10 s plus its length at 60 kB/s. The body now reports each 16 KiB that the socket takes, and 10 s without progress end the attempt.
Buffers can hide a slow upload's end, so each stall doubles that timeout (`retries_a_stalled_upload_like_any_stalled_request`, `second_attempt_outlasts_a_pause_that_ended_the_first`).

**Cost.** Behind such buffers, the first upload of a backup is sent again, up to four times.

**Tests.** In the order of the table: `scrub_reads_old_records_again_while_generations_are_added`, `reads_the_latest_generation_without_its_manifest`,
`selects_the_later_history_in_a_copy_of_two_backups`, `finishes_although_an_upload_outlasts_the_timeout_of_an_export`, `backup_succeeds_once_its_full_disk_has_room_again`
and `continuous_backup_waits_for_another_writer`.
