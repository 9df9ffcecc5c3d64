use leafsign_protocol::{Ballot, Mark, Term};

use crate::consensus::{Entry, Log, Members};

/// Returns a history with one entry for each of `term_numbers`.
fn create_entries(term_numbers: &[u64], payload: &[u8]) -> Vec<Entry> {
    let mut entries = Vec::<Entry>::new();
    for number in term_numbers.iter().copied() {
        let ballot = Ballot { term: Term { number, ..Term::default() }, ..Ballot::default() };
        entries.push(Entry::new(entries.last().map(|last| last.mark), ballot, 0, None, payload));
    }
    entries
}

fn create_mark(term_numbers: &[u64], payload: &[u8]) -> Option<Mark> {
    create_entries(term_numbers, payload).last().map(|entry| entry.mark)
}

#[test]
fn passes_a_mark_that_it_contains_or_whose_ballot_it_has_outlived() {
    let mut log = Log::new(None, Members::default());
    create_entries(&[1, 1, 1, 3, 3], b"own").into_iter().for_each(|entry| log.append(entry));
    // Up to 3 compacted entries, the base has term 1; a fork of term 3 before it may be committed.
    for compacted_count in 0..=3 {
        log.compact(compacted_count, 0);
        for (term_numbers, payload, expected) in [
            (&[][..], &b"own"[..], true),
            (&[1], b"own", true),
            (&[1, 1, 1, 3, 3], b"own", true),
            (&[1, 2, 2, 2, 2, 2], b"fork", true),
            (&[1, 1, 1, 3, 3, 3], b"own", false),
            (&[1, 1, 1, 3], b"fork", false),
            (&[3], b"fork", false),
            (&[4], b"fork", false),
        ] {
            let is_passed = log.covers_mark(create_mark(term_numbers, payload));
            assert_eq!(is_passed, expected, "{term_numbers:?}, compacted_count {compacted_count}");
        }
    }
    log.compact(5, 0);
    assert!(log.covers_mark(create_mark(&[1, 1, 1, 3], b"own")));
    assert!(!log.covers_mark(create_mark(&[4], b"fork")));
}

#[test]
fn entry_follows_only_its_predecessor_and_only_while_intact() {
    let entries = create_entries(&[1, 1], b"own");
    let previous = Some(entries[0].mark);
    assert!(entries[1].follows(previous));
    assert!(!entries[1].follows(None) && !entries[1].follows(create_mark(&[1], b"fork")));
    for bit_index in 0..8 * entries[1].bytes.len() {
        let mut bytes = entries[1].bytes.to_vec();
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        assert!(!Entry::parse(bytes.into()).is_ok_and(|entry| entry.follows(previous)));
    }
}
