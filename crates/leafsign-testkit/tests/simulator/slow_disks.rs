//! One follower's slow disk must not be taken for a slow link, nor fill the leader's disk.

use leafsign_ledger::Policy;
use leafsign_protocol::Slot;
use leafsign_protocol::admin::AdminRequest;
use leafsign_testkit::simulator::{
    Answer, Build, Fault, MAIN_KEY, NodeId, Request, Settings, Stop, StoreDegradation, World,
    create_key_request, run_scenario,
};

use crate::script::*;

fn create_slow_disk_settings(log_retention_len: u64) -> Settings {
    let mut settings =
        Settings { log_retention_len, log_segment_len: 16 << 10, ..create_settings() };
    (settings.timing.max_clock_error_ms, settings.timing.checkpoint_interval_ms) = (1000, 1000);
    settings
}

fn run_load(world: &mut World, requests_per_second: usize, duration_ms: u64) -> Outcome {
    (0..duration_ms / 10).try_for_each(|_| {
        send_refused_requests(world, requests_per_second / 100);
        world.run_for(10)
    })
}

fn get_last_index(world: &World, slot: Slot) -> u64 {
    let status = world.list_statuses().find(|status| status.id.slot == slot);
    status.and_then(|status| status.last_log).expect("the replica has a log").index
}

#[test]
fn follower_with_a_slow_disk_keeps_receiving_the_log() {
    assert_passes(&create_slow_disk_settings(64 << 20), |world| {
        let slots = rank_slots(world);
        world.set_disk_delay(slots[2], 500);
        run_load(world, 5000, 5000)?;
        let lag = get_last_index(world, slots[0]) - get_last_index(world, slots[2]);
        assert!(lag < 20, "the follower lacks {lag} entries");
        world.set_disk_delay(slots[2], 0);
        Ok(())
    });
}

#[test]
fn signer_holds_no_request_back_for_slow_stores_or_disks() {
    for (store_delay_ms, disk_delay_ms) in [(300, 0), (0, 300)] {
        let report = run_scenario(0, create_slow_disk_settings(64 << 20), |world| {
            run_load(world, 1000, 500)?;
            let until_ms = world.now_ms + 10_000;
            let degradation =
                StoreDegradation { delay_ms: store_delay_ms, until_ms, ..Default::default() };
            world.inject_fault(Fault::DegradeStores { store_indexes: vec![0, 1, 2], degradation });
            let slots = world.list_slots();
            slots.iter().for_each(|slot| world.set_disk_delay(*slot, disk_delay_ms));
            run_load(world, 1000, 4000)?;
            for _ in 0..20 {
                run_load(world, 1000, 100)?;
                let metrics = world.get_signer_metrics(0).expect("the signer runs");
                assert!(
                    !metrics.is_ledger_congested && metrics.stages[0].delay.as_millis() > 250,
                    "{metrics:?}"
                );
            }
            slots.iter().for_each(|slot| world.set_disk_delay(*slot, 0));
            Ok(())
        });
        assert_eq!(report.violation, None);
    }
}

#[test]
fn leader_purges_its_log_while_a_follower_s_disk_hangs() {
    assert_passes(&create_slow_disk_settings(64 << 10), |world| {
        let slots = rank_slots(world);
        world.set_disk_delay(slots[2], 1_000_000);
        run_load(world, 1000, 20_000)?;
        let [leader_len, follower_len] = [0, 1].map(|rank| world.get_disk_len(slots[rank]));
        assert!(leader_len < follower_len + 500_000, "{leader_len} against {follower_len} bytes");
        kill(world, vec![NodeId::Replica(slots[2])], 0);
        Ok(())
    });
}

#[test]
fn refused_requests_fill_no_disk_between_two_timed_checkpoints() {
    let mut settings = create_slow_disk_settings(0);
    settings.timing.checkpoint_interval_ms = 600_000;
    assert_passes(&settings, |world| {
        let policy = Policy { max_unsaved_bytes: 50_000, ..Policy::default() };
        for slot in world.list_slots() {
            let build = Build { policy, ..Build::default() };
            world.inject_fault(Fault::InstallBuild { slot, build });
            world.run_for(1000)?;
            world.wait_for_recovery()?;
        }
        // The requests take about 1.2 MB of the log.
        for slot in world.list_slots() {
            world.inject_fault(Fault::FillDisk { slot, free_len: 400_000 });
        }
        run_load(world, 2000, 10_000)?;
        assert_eq!(world.list_exit_errors(), []);
        Ok(())
    });
}

#[test]
fn builds_no_tree_in_advance_while_a_follower_lacks_spare_space() {
    assert_passes(&Settings { min_free_bytes: 512 << 20, ..create_settings() }, |world| {
        let slot = rank_slots(world)[2];
        world.inject_fault(Fault::FillDisk { slot, free_len: 1 << 30 });
        world.run_for(3000)?;
        let mut request = create_key_request("prebuilt", "h10w2/h5w2", 40);
        if let AdminRequest::CreateKey(spec) = &mut request {
            spec.prebuilt_leaves = Some(4096);
        }
        let answer = world.call_signer(0, Request::Admin(request), 10_000)?;
        assert!(matches!(answer, Some(Answer::Admin(..))), "{answer:?}");
        world.run_for(20_000)?;
        let built_count = get_key_status(world, "prebuilt")?.built_leaves;
        assert!(built_count < 2048, "{built_count} leaves were built");
        // The follower restarts with its free space.
        world.end_faults();
        world.inject_fault(Fault::Stop {
            nodes: vec![NodeId::Replica(slot)],
            how: Stop::PowerLoss,
            downtime_ms: 100,
        });
        world.run_for(20_000)?;
        assert!(get_key_status(world, "prebuilt")?.built_leaves >= 4096);
        Ok(())
    });
}

#[test]
fn refused_requests_do_not_grow_a_full_ledger() {
    assert_passes(&Settings { min_free_bytes: 512 << 20, ..create_settings() }, |world| {
        sign(world, MAIN_KEY)?;
        for slot in world.list_slots() {
            world.inject_fault(Fault::FillDisk { slot, free_len: 256 << 20 });
        }
        world.run_for(20_000)?;
        let slot = world.list_slots()[0];
        let initial_len = world.get_archive_len(slot);
        // The archive gets the hashes of 4,096 entries at once, which takes an idle ledger hours.
        for _ in 0..4200 {
            assert!(!try_sign(world, 0, MAIN_KEY, 1000)?, "the ledger is not full");
        }
        let added_len = world.get_archive_len(slot) - initial_len;
        assert!(added_len == 0, "refused requests grow a full ledger, by {added_len} bytes");
        Ok(())
    });
}

#[test]
fn full_ledger_refuses_through_every_replica_and_answers_retries() {
    let settings = Settings { min_free_bytes: 512 << 20, signer_count: 3, ..create_settings() };
    assert_passes(&settings, |world| {
        let bound_request = world.create_sign_request(MAIN_KEY);
        world.call_signer(0, bound_request.clone(), 10_000)?;
        for slot in world.list_slots() {
            world.inject_fault(Fault::FillDisk { slot, free_len: 256 << 20 });
        }
        world.run_for(20_000)?;
        let (slot, start_ms) = (rank_slots(world)[0], world.now_ms);
        let first_index = get_last_index(world, slot);
        for signer_index in (0..3).cycle().take(300) {
            let request = world.create_sign_request(MAIN_KEY);
            let answer = world.call_signer(signer_index, request, 1000)?;
            let is_full =
                matches!(&answer, Some(Answer::Refusal(it)) if it.detail.contains("full"));
            assert!(is_full, "{answer:?}");
        }
        // The idle entries go on, since they show that the ledger commits.
        let (entry_count, seconds) =
            (get_last_index(world, slot) - first_index, (world.now_ms - start_ms) / 1000);
        assert!(
            (seconds / 5..seconds).contains(&entry_count),
            "{entry_count} entries in {seconds} s"
        );
        let answer = world.call_signer(1, bound_request, 10_000)?;
        assert!(matches!(answer, Some(Answer::Signature { .. })), "{answer:?}");
        Ok(())
    });
}
