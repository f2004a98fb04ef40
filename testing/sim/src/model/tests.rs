//! The model refuses each wrong answer about kept versions, and takes the right one.

use std::time::Duration;

use keelhaul_model::object::Versioning;

use super::Answer::{ConditionFailed, Done, Locked, NotFound, Unchanged};
use super::*;

type Step = (Op, Answer);

const FOREVER: u64 = Versioning::FOREVER;

/// The put that makes version `id`. Its bytes and its label are those of `write`.
fn put(write: u64, id: u64) -> Step {
    let (content, sending) = (Content::new(write, 10), Sending::Plain);
    (Op::Put { content, sending, test: Test::None, retention: None }, Done(Some(id)))
}

fn read(id: u64, write: u64) -> Step {
    let seen = Seen { sum: Content::new(write, 10).sum, label: write, tag: None };
    (Op::Get { id: Some(id), range: None }, Answer::Read(seen))
}

/// Of the versions that have these ids, each with the bytes of the write of that number.
fn list(ids: &[u64]) -> Step {
    let listed = |id: &u64| Listed {
        id: *id,
        number: *id,
        sum: Some(Content::new(*id, 10).sum),
        versioned: true,
        is_latest: *id == ids[0],
        retention: Duration::ZERO,
    };
    (Op::List { limit: 20 }, Answer::Versions(ids.iter().map(listed).collect()))
}

/// Whether the last of `steps` is taken, after two puts. Each takes a second, and the others must be right.
fn allows(keep_ms: u64, locked: bool, steps: &[Step]) -> bool {
    let setting = Setting::Versioning(Versioning { keep_ms, locked, ..Versioning::default() });
    let all = [&[(Op::Configure(setting), Done(None)), put(1, 1), put(2, 2)], steps].concat();
    let (mut bucket, mut name) =
        (Bucket::new(Features::default(), Duration::MAX, 0), Name::default());
    let mut verdict = Ok(());
    for (number, (op, answer)) in (0..).zip(all) {
        assert_eq!(verdict, Ok(()));
        let call = Call { number, op, via: Via::Native, first: None };
        let start = Duration::from_secs(number);
        name.begin(&mut bucket, &call, start);
        let during = During(start, start + Duration::from_millis(999));
        verdict = name.judge(&mut bucket, (&call, &answer), during);
    }
    verdict.is_ok()
}

#[test]
fn v_a_a_version_goes_only_once_it_is_old_and_its_time_has_passed() {
    let is_gone = |id| [(Op::Get { id: Some(id), range: None }, NotFound)];
    assert!(allows(FOREVER, false, &[list(&[2, 1])]) && !allows(FOREVER, false, &[list(&[2])]));
    assert!(allows(1000, false, &is_gone(1)) && !allows(9000, false, &is_gone(1)));
    assert!(!allows(1, false, &is_gone(2)));
}

#[test]
fn v_b_a_removed_version_stays_gone_and_its_id_is_not_used_again() {
    let after_removal = |step| allows(FOREVER, false, &[(Op::Remove { id: 1 }, Done(None)), step]);
    assert!(after_removal(list(&[2])) && !after_removal(list(&[2, 1])));
    assert!(after_removal(put(4, 3)) && !after_removal(put(4, 2)));
}

#[test]
fn v_c_only_a_lock_refuses_a_removal_and_it_does_for_all_its_time() {
    let removal = |answer| [(Op::Remove { id: 1 }, answer)];
    assert!(allows(1000, true, &removal(Done(None))) && !allows(9000, true, &removal(Done(None))));
    assert!(allows(9000, true, &removal(Locked)) && !allows(9000, false, &removal(Locked)));
}

#[test]
fn v_d_e_an_undo_gives_its_sources_bytes_and_spares_a_newer_write() {
    let undo = |latest, answer| (Op::Undo { id: 1, latest, by_library: false }, answer);
    let allows = |steps: &[Step]| allows(FOREVER, false, steps);
    assert!(allows(&[undo(2, Done(Some(3))), read(3, 1)]));
    assert!(!allows(&[undo(2, Done(Some(3))), read(3, 2)]) && !allows(&[undo(2, Unchanged)]));
    assert!(allows(&[undo(1, ConditionFailed)]) && !allows(&[undo(1, Done(Some(3)))]));
}
