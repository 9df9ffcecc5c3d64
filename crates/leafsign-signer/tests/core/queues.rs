//! Batching, admission and fairness.

use std::time::Duration;

use leafsign_protocol::*;
use leafsign_signer::core::{CallId, Input};
use leafsign_signer::jobs::SignJob;

use crate::harness::*;

fn take_batch_lens(harness: &mut Harness) -> Vec<usize> {
    harness.take_batches().iter().map(|batch| batch.requests.len()).collect()
}

#[test]
fn sends_requests_at_once_up_to_a_bounded_message_rate() {
    let mut harness = Harness::start();
    harness.backlog_ms = 10;
    harness.advance_ms(200);
    (0..50).for_each(|call_id| harness.request(1, call_id..call_id + 1));
    assert_eq!(take_batch_lens(&mut harness), [1; 16]);
    harness.advance_ms(4);
    assert_eq!(take_batch_lens(&mut harness), [34]);
    for call_id in 50..450 {
        harness.request(1, call_id..call_id + 1);
        harness.advance_ms(1);
    }
    assert_eq!(take_batch_lens(&mut harness), [4; 100]);
}

#[test]
fn sends_one_batch_per_millisecond_after_a_burst_if_the_ledger_has_no_backlog() {
    let mut harness = Harness::start();
    harness.advance_ms(200);
    (0..50).for_each(|call_id| harness.request(1, call_id..call_id + 1));
    assert_eq!(take_batch_lens(&mut harness), [1; 16]);
    harness.advance_ms(1);
    assert_eq!(take_batch_lens(&mut harness), [34]);
    for call_id in 50..130 {
        harness.time.monotonic += Duration::from_micros(250);
        harness.request(1, call_id..call_id + 1);
    }
    assert_eq!(take_batch_lens(&mut harness), [4; 20]);
}

#[test]
fn sends_more_frequent_batches_at_a_moderate_load_if_the_ledger_has_no_backlog() {
    for (requests_per_ms, expected_batch_count) in [(1, 48), (4, 12)] {
        let mut harness = Harness::start_with_capacity(8192);
        let mut call_ids = 0..;
        let [_, batch_count] = [150, 48].map(|duration_ms| {
            for _ in 0..duration_ms {
                for call_id in call_ids.by_ref().take(requests_per_ms) {
                    harness.request(1, call_id..call_id + 1);
                }
                harness.advance_ms(1);
            }
            harness.take_batches().len()
        });
        assert_eq!(batch_count, expected_batch_count, "{requests_per_ms} requests per ms");
    }
}

/// Team 1 sends 300 single requests, team 2 one batch, and team 3 then 100 single requests. Returns
/// the calls in the order of their signatures, if the ledger answers them all after `stall_ms`.
fn sign_after_stall(stall_ms: u64) -> Vec<u64> {
    let mut harness = Harness::start_with_capacity(8192);
    (1..=3).for_each(|team| harness.sign_once(team, 1000 + u64::from(team)));
    (0..300).for_each(|call_id| harness.request(1, call_id..call_id + 1));
    harness.request(2, 300..400);
    harness.advance_ms(20);
    (400..500).for_each(|call_id| harness.request(3, call_id..call_id + 1));
    harness.advance_ms(stall_ms);
    harness.take_batches().iter().for_each(|batch| harness.bind(batch));
    harness.sign_all().into_iter().map(|(call_id, _)| call_id).collect()
}

#[test]
fn signs_the_single_requests_of_a_stall_oldest_first_and_others_in_turns() {
    let find_last_indexes = |call_ids: Vec<u64>| {
        [0..300, 300..400, 400..500]
            .map(|range| call_ids.iter().rposition(|call_id| range.contains(call_id)).unwrap())
    };
    let [oldest, batch, newest] = find_last_indexes(sign_after_stall(350));
    assert!(oldest < newest && newest < batch, "last indexes {oldest}, {batch} and {newest}");
    let [oldest, _, newest] = find_last_indexes(sign_after_stall(100));
    assert!(newest < oldest, "last indexes {oldest} and {newest}");
}

#[test]
fn signs_the_oldest_request_of_a_stall_as_soon_as_its_leaf_hashes_arrive() {
    let mut harness = Harness::start_with_capacity(8192);
    harness.request(1, 0..512);
    harness.take_batches().iter().for_each(|batch| harness.bind(batch));
    harness.sign_all();
    // Only the first of these requests has a leaf whose subtree is not cached.
    [1000].into_iter().chain(0..400).for_each(|call_id| harness.request(1, call_id..call_id + 1));
    harness.advance_ms(350);
    harness.take_batches().iter().for_each(|batch| harness.bind(batch));
    assert!(harness.sign_jobs.len() < 400, "the window has room");
    harness.run_tree_work();
    assert_eq!(harness.sign_jobs.last().map(SignJob::get_call_id), Some(CallId(1000)));
}

#[test]
fn gives_a_batch_a_small_share_of_the_cores_beside_the_backlog_of_a_stall() {
    let call_ids = sign_after_stall(350);
    let newest_index = call_ids.iter().rposition(|call_id| *call_id >= 400).unwrap();
    let batch_count = newest_index + 1 - 400;
    assert!((10..=58).contains(&batch_count), "{batch_count} requests of the batch went first");
}

#[test]
fn a_flooding_team_neither_locks_out_nor_precedes_another() {
    let mut harness = Harness::start_with_tree(20, None);
    harness.sign_once(1, 0);
    harness.sign_once(2, 1);
    harness.request(1, 2..1000);
    assert_eq!(harness.problems.len(), 998 - 500);
    let flood = harness.take_batch();
    harness.bind(&flood);

    harness.request(2, 1000..1001);
    let batch = harness.take_batch();
    harness.bind(&batch);
    let signatures = harness.sign_all();
    let index = signatures.iter().position(|(call_id, _)| *call_id == 1000).unwrap();
    assert_eq!(signatures.len(), 501);
    assert!(index < 200, "the other team's request finished at index {index}");
}

#[test]
fn refuses_a_request_unread_once_its_team_has_filled_its_share() {
    let mut harness = Harness::start();
    harness.sign_once(1, 0);
    harness.sign_once(2, 1);
    harness.request(1, 2..502);
    let now = harness.time.monotonic;
    assert!(harness.core.is_overloaded() && harness.problems.is_empty());
    let verdicts = [1, 2]
        .map(|team| harness.core.admit_sign_request(now, team.into(), &TokenHash([team; 32])));
    assert_eq!(verdicts, [false, true]);
}

#[test]
fn binds_no_more_than_the_cores_can_sign_except_for_a_light_team() {
    let mut harness = Harness::start_with_capacity(8192);
    harness.sign_once(1, 0);
    harness.sign_once(2, 1);
    // A backlog without progress leaves only the smallest capacity of 32.
    harness.request(1, 2..202);
    let batch = harness.take_batch();
    harness.bind(&batch);
    harness.run_tree_work();
    harness.advance_ms(1000);
    harness.handle_input(Input::Abandon((2..202).map(CallId).collect()));
    let receipts = std::mem::take(&mut harness.sign_jobs).into_iter().map(SignJob::abandon);
    harness.handle_input(Input::SignJobsFinished(receipts.collect()));
    harness.request(1, 202..1000);
    assert_eq!(harness.take_batch().requests.len(), 32);
    harness.request(2, 1000..1001);
    assert_eq!(harness.take_batch().requests, [create_request(2, 1000)]);
}

/// As on a busy machine, any amount of work takes the ledger 400 ms, and the threads 50 ms.
#[test]
fn does_not_take_the_latency_of_the_threads_for_their_rate() {
    let mut harness = Harness::start_with_capacity(8192);
    for round in 0..12 {
        harness.request(1, 80 * round..80 * (round + 1));
        let batches = harness.take_batches();
        let sent_count: usize = batches.iter().map(|batch| batch.requests.len()).sum();
        assert!(round < 6 || sent_count == 80, "{sent_count} requests in round {round}");
        harness.advance_ms(400);
        batches.iter().for_each(|batch| harness.bind(batch));
        harness.run_tree_work();
        harness.advance_ms(50);
        harness.sign_all();
    }
}

#[test]
fn a_flood_of_unknown_tokens_locks_out_neither_a_team_nor_a_new_token() {
    let mut harness = Harness::start();
    harness.sign_once(1, 0);
    for call_id in 10_000..20_000u64 {
        let mut request = create_request(0, call_id);
        request.token_hash = TokenHash::from_token(&call_id.to_string());
        let (connection_id, calls) = (100 + call_id % 20, vec![(CallId(call_id), request)]);
        harness.handle_input(Input::Sign { connection_id, calls });
    }
    assert!(harness.problems.len() > 9000);
    harness.request(1, 1..400);
    harness.request(2, 400..410);
    assert!(harness.problems.keys().all(|&call_id| call_id >= 10_000));
}

#[test]
fn probes_with_one_request_while_a_tree_is_not_ready() {
    let mut harness = Harness::start();
    harness.request(1, 0..100);
    let mut batch = harness.take_batch();
    let first_request = batch.requests[0].clone();
    for _ in 0..100 {
        harness.refuse(&batch, &Refusal::TreeNotReady);
        // No other probe follows while this one is unanswered, and it returns to the front.
        (0..4).for_each(|_| harness.advance_ms(20));
        batch = harness.take_batch();
        assert_eq!(batch.requests, std::slice::from_ref(&first_request));
    }
    harness.bind(&batch);
    let batch = harness.take_batch();
    harness.bind(&batch);
    assert_eq!(harness.sign_all().len(), 100);
}

#[test]
fn drops_abandoned_requests_that_are_held_or_queued() {
    let mut harness = Harness::start_with_tree(20, None);
    harness.sign_once(1, 0);
    harness.request(1, 1..401);
    let batch = harness.take_batch();
    harness.bind(&batch);
    harness.request(1, 401..411);
    let batch = harness.take_batch();
    harness.refuse(&batch, &Refusal::TreeNotReady);

    harness.handle_input(Input::Abandon((300..411).map(CallId).collect()));
    assert_eq!(harness.sign_all().len(), 299);
    assert!(harness.problems.len() >= 110, "only a probe may be at the ledger");
}

#[test]
fn costly_replays_yield_to_new_requests_and_cost_nothing_once_cancelled() {
    let mut harness = Harness::start_with_tree(20, None);
    harness.sign_once(1, 0);
    let hedge_ids = (1..32).map(|subtree_index| subtree_index * 32);
    let calls = hedge_ids.clone().map(|id| (CallId(id), create_request(1, id))).collect();
    harness.handle_input(Input::Sign { connection_id: 1, calls });
    let hedges = harness.take_batch();
    harness.are_bindings_replayed = true;
    harness.bind(&hedges);
    harness.are_bindings_replayed = false;
    assert_eq!(harness.jobs.len(), 4, "four subtrees fill the window");

    harness.request(1, 1..32);
    let batch = harness.take_batch();
    harness.bind(&batch);
    let (job, _) = harness.jobs.remove(0);
    harness.handle_input(Input::JobFinished(job.run()));
    assert_eq!((harness.sign_jobs.len(), harness.jobs.len()), (32, 3));

    harness.handle_input(Input::Abandon(hedge_ids.take(28).map(CallId).collect()));
    assert_eq!(harness.sign_all().len(), 32 + 3);
    assert_eq!(harness.core.get_metrics().demanded_subtree_count, 1 + 4 + 3);
}

#[test]
fn sends_a_quiet_client_s_list_ahead_of_another_s_backlog() {
    let mut harness = Harness::start();
    for (call_id, connection_id) in (0..100).map(|id| (id, 1)).chain([(100, 2)]) {
        harness.handle_input(Input::Admin {
            identity: None,
            connection_id,
            call_id: CallId(call_id),
            token_hash: TokenHash([connection_id as u8; 32]),
            request: admin::AdminRequest::ListKeys { after: None, limit: 1000 },
        });
    }
    let mut commands = harness.take_commands();
    assert_eq!(commands.len(), 5);
    assert!(matches!(
        commands[4].2,
        signer::SignerCommand::Admin { token_hash: TokenHash([2, ..]), .. }
    ));

    let (slot, sequence, signer::SignerCommand::Admin { operation_id, .. }) = commands.remove(0)
    else {
        panic!("expected an admin command");
    };
    let result = Err(Refusal::Unauthenticated);
    harness.answer(
        slot,
        sequence,
        signer::Outcome::Admin { operation_id, result, token_owner: Appended(None) },
    );
    assert_eq!(harness.take_commands().len(), 1);
    harness.advance_ms(6000);
    assert_eq!(harness.problems.len(), 101);
}

#[test]
fn paces_the_bytes_of_a_flood_and_lets_a_light_team_pass_them() {
    let mut harness = Harness::start_with_capacity(8192);
    let annotations: Attributes = [("file", "x".repeat(2000).as_str())].into_iter().collect();
    let create_call = |id| {
        (
            CallId(id),
            signer::SignRequest { annotations: annotations.clone(), ..create_request(1, id) },
        )
    };
    harness.handle_input(Input::Sign {
        connection_id: 1,
        calls: (0..1000).map(create_call).collect(),
    });
    assert_eq!(take_batch_lens(&mut harness), [30; 16]);
    harness.request(2, 1000..1001);
    assert_eq!(harness.take_batch().requests[0], create_request(2, 1000));
    harness.request(3, 1001..1002);
    harness.advance_ms(7);
    assert_eq!(take_batch_lens(&mut harness), [0; 0], "the borrowed token is repaid first");
    harness.advance_ms(5);
    assert_eq!(take_batch_lens(&mut harness), [31, 30]);
}

#[test]
fn starts_a_light_team_s_signature_while_a_flood_fills_the_window() {
    let mut harness = Harness::start();
    harness.request(1, 0..400);
    let flood = harness.take_batch();
    harness.bind(&flood);
    harness.run_tree_work();
    let job_count = harness.sign_jobs.len();
    harness.request(2, 400..401);
    let batch = harness.take_batch();
    harness.bind(&batch);
    harness.run_tree_work();
    assert!(job_count < 400);
    assert_eq!(harness.sign_jobs.get(job_count).map(SignJob::get_call_id), Some(CallId(400)));
}

#[test]
fn keeps_a_sent_list_in_the_window_after_its_caller_has_gone() {
    let mut harness = Harness::start();
    for call_id in (0..100).map(CallId) {
        let (token_hash, request) =
            (TokenHash([1; 32]), admin::AdminRequest::ListKeys { after: None, limit: 1000 });
        harness.handle_input(Input::Admin {
            connection_id: 1,
            call_id,
            token_hash,
            request,
            identity: None,
        });
        harness.handle_input(Input::Abandon([call_id].into()));
    }
    assert_eq!(harness.take_commands().len(), 4);
}

#[test]
fn refuses_a_held_request_in_time_if_each_probe_is_slow() {
    let mut harness = Harness::start();
    harness.request(1, 0..1);
    // Each refusal arrives after the next probe is due.
    for _ in 0..32_000 / 25 {
        let batches = harness.take_batches();
        harness.advance_ms(25);
        batches.iter().for_each(|batch| harness.refuse(batch, &Refusal::TreeNotReady));
    }
    assert!(harness.problems[&0].detail.contains("next tree"), "{:?}", harness.problems);
}

/// For `duration_ms`, the cores sign nothing, and team 1's callers leave 100 ms after their requests arrive.
fn cancel_queued_requests(harness: &mut Harness, duration_ms: u64) {
    for _ in 0..duration_ms / 100 {
        let first_id = harness.time.monotonic.as_millis() as u64 * 100 + 10_000;
        let call_ids = first_id..first_id + 4000;
        harness.request(1, call_ids.clone());
        harness.take_batches().iter().for_each(|batch| harness.bind(batch));
        harness.advance_ms(100);
        harness.handle_input(Input::Abandon(call_ids.map(CallId).collect()));
        harness.take_batches().iter().for_each(|batch| harness.bind(batch));
    }
}

fn is_admitted(harness: &mut Harness, team: u8) -> bool {
    harness.core.admit_sign_request(harness.time.monotonic, team.into(), &TokenHash([team; 32]))
}

/// Requests that have waited in a socket never reach their deadline in the core.
#[test]
fn cancellations_of_queued_requests_are_an_overload() {
    let mut harness = Harness::start_with_capacity(8192);
    harness.sign_once(1, 0);
    cancel_queued_requests(&mut harness, 800);
    assert!(!harness.core.is_overloaded());
    cancel_queued_requests(&mut harness, 1200);
    assert!(harness.core.is_overloaded());
    harness.advance_ms(500);
    assert!(!harness.core.is_overloaded());
}

#[test]
fn overload_refuses_an_unknown_token_only_while_it_has_a_backlog() {
    let mut harness = Harness::start_with_capacity(8192);
    harness.sign_once(1, 0);
    cancel_queued_requests(&mut harness, 2000);
    assert!(is_admitted(&mut harness, 2));
    harness.request(2, 1..900);
    assert_eq!([2, 3].map(|team| is_admitted(&mut harness, team)), [false, true]);
}

#[test]
fn token_of_a_login_counts_toward_its_team_from_its_first_request() {
    let (mut harness, token_hash) = (Harness::start(), TokenHash([9; 32]));
    let login = login::Login {
        audiences: Vec::new(),
        claims: Attributes::default(),
        team: None,
        token_hash,
        role: None,
    };
    harness.handle_input(Input::Admin {
        connection_id: 1,
        call_id: CallId(1),
        token_hash: login.hash_subject(),
        request: admin::AdminRequest::LogIn(login),
        identity: None,
    });
    let [(slot, sequence, signer::SignerCommand::Admin { operation_id, .. })] =
        harness.take_commands()[..]
    else {
        panic!("expected one admin command");
    };
    assert_eq!(harness.core.find_client(&token_hash), None);
    let owner = signer::TokenOwner { team_id: TeamId(7), role: admin::TokenRole::Signer };
    let result = Ok(admin::AdminReply::LoginRules(Vec::new()));
    harness.answer(
        slot,
        sequence,
        signer::Outcome::Admin { operation_id, result, token_owner: Appended(Some(owner)) },
    );
    assert_eq!(
        harness.core.find_client(&token_hash),
        Some(leafsign_signer::core::Client::Team(TeamId(7)))
    );
}
