//! What a generation costs keys that are tiny, exhausted or hold leaves back.

use super::fixture::{KeyShape, ONE_LEVEL, SMALL_TWO_LEVELS, SignatureChecker, Site};
use crate::recovery_fixture::format_generation_command;

const TINY: KeyShape = KeyShape { params: "h5w2", capacity: 32, recovery_leaves: Some(3) };

#[test]
fn dry_run_shows_the_exact_loss_of_each_key_and_changes_nothing() {
    let (site, mut checker) = (Site::start(), SignatureChecker::default());
    let keys = [("exhausted", TINY), ("one", ONE_LEVEL), ("two", SMALL_TWO_LEVELS)];
    keys.iter().for_each(|(name, shape)| checker.create_key(&site, 0, name, *shape));
    assert_eq!(checker.exhaust_key(&site, 0, "exhausted"), 29);
    checker.sign_round(&site, 0, &["one", "two"]);
    let backup = site.take_backup("backup");
    site.lose_stores();
    site.restart_from_backup(&backup);

    // A dry run must not use up its number, or a lower one.
    let text = site.run_shell(&format!("{} --dry-run", format_generation_command(3)));
    assert!(text.contains("Key exhausted can never sign again"), "{text}");
    let result = site.start_generation(1, "");
    for (index, (name, skipped_count, remaining_count)) in
        [("exhausted", 0, 2), ("one", 893, 64), ("two", 856, 64)].into_iter().enumerate()
    {
        let loss = &result["losses"][index];
        assert!(loss["name"] == name && loss["skipped"] == skipped_count, "{loss}");
        assert_eq!(site.run_json(&format!("key status {name}"))["skipped"], skipped_count);
        assert_eq!(loss["remaining_after"], remaining_count);
        assert_eq!(checker.exhaust_key(&site, 1, name), remaining_count);
    }
}

#[test]
fn keys_lose_their_last_leaf_only_by_name_and_the_last_generation_creates_keys() {
    let (site, mut checker) = (Site::start(), SignatureChecker::default());
    let undivided = KeyShape { recovery_leaves: Some(0), ..TINY };
    let keys = [("tiny", TINY), ("two", SMALL_TWO_LEVELS), ("undivided", undivided)];
    keys.iter().for_each(|(name, shape)| checker.create_key(&site, 0, name, *shape));
    for (generation, lost_key, expected_counts) in
        [(2, "undivided", [1, 32, 0]), (3, "", [0, 32, 0]), (31, "", [0; 3])]
    {
        site.lose_stores();
        site.start_nodes();
        let mut options = String::new();
        if !lost_key.is_empty() {
            options = format!("--accept-key-loss {lost_key}");
            site.assert_failure(&format_generation_command(generation), 1, &options);
        }
        site.start_generation(generation, &options);
        let counts = keys.map(|(name, _)| checker.exhaust_key(&site, generation, name));
        assert_eq!(counts, expected_counts, "generation {generation}");
    }
    checker.create_key(&site, 31, "last", SMALL_TWO_LEVELS);
    assert_eq!(checker.exhaust_key(&site, 31, "last"), 896);
    site.lose_stores();
    site.start_nodes();
    site.assert_failure(&format_generation_command(31), 1, "shows generation 31");
}

#[test]
fn advises_and_reads_a_file_for_the_loss_of_many_keys() {
    let site = Site::start();
    site.run_shell("seq 101 | xargs -P 8 -I N leafsign key create key-N --params h5w2");
    site.run_shell("seq 101 | sed s/^/key-/ > all.txt; head -100 all.txt > most.txt");
    site.take_backup("backup");
    site.lose_stores();
    site.start_nodes();
    let command = format!("{} --accept-key-loss-file most.txt", format_generation_command(1));
    site.assert_failure(&command, 1, "add --accept-key-loss-file FILE");
    site.start_generation(1, "--accept-key-loss-file all.txt");
}

#[test]
fn held_leaves_stay_inside_the_sector_of_each_generation() {
    let (production, mut checker) = (Site::start(), SignatureChecker::default());
    // `two` holds more leaves than generation 1 has.
    let keys = [("one", ONE_LEVEL, 10), ("two", SMALL_TWO_LEVELS, 100)];
    for (name, shape, held_count) in keys {
        checker.create_key(&production, 0, name, shape);
        production.run_shell(&format!("leafsign key update {name} --held-leaves {held_count}"));
    }
    let other = production.start_generation_elsewhere(&production.take_backup("backup"), 1);
    for (site, generation, sector_len) in [(&production, 0, 896), (&other, 1, 64)] {
        for (name, _, held_count) in keys {
            let held_count = held_count.min(sector_len);
            assert_eq!(checker.exhaust_key(site, generation, name), sector_len - held_count);
            site.run_shell(&format!("leafsign key release {name}"));
            assert_eq!(checker.exhaust_key(site, generation, name), held_count);
        }
    }
}
