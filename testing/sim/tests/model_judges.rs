//! The model of a bucket takes right answers, and refuses wrong ones.

use std::time::Duration;

use keelhaul_model::object::{LifecycleRule, Versioning};
use keelhaul_sim::model::Answer::{Done, NotFound};
use keelhaul_sim::model::{
    Answer, Bucket, Content, During, Features, Listed, Name, Op, Seen, Sending, Setting, Test,
};

type Step = (Op, Answer);

const FOREVER: u64 = Versioning::FOREVER;

fn put(write: u64, id: u64) -> Step {
    let (content, sending) = (Content::new(write, 10), Sending::Plain);
    (Op::Put { content, sending, test: Test::None, retention: None }, Done(Some(id)))
}

/// Each version's id, and the write whose bytes it has. The first is the latest, and has this number.
fn list(number: u64, versions: &[(u64, u64)]) -> Step {
    let listed = |&(id, write): &(u64, u64)| {
        let (sum, is_latest) = (Some(Content::new(write, 10).sum), id == versions[0].0);
        Listed { id, number, sum, versioned: true, is_latest, retention: Duration::ZERO }
    };
    (Op::List { limit: 0 }, Answer::Versions(versions.iter().map(listed).collect()))
}

fn get(id: u64, write: u64, label: u64) -> Step {
    let seen = Seen { sum: Content::new(write, 10).sum, label, tag: None };
    (Op::Get { id: Some(id), range: None }, Answer::Read(seen))
}

fn undo(latest: u64, answer: Answer) -> Step {
    (Op::Undo { id: 1, latest, by_library: false }, answer)
}

fn remove(id: u64) -> Step {
    (Op::Remove { id }, Done(None))
}

fn expire_after(after_ms: Option<u64>) -> Step {
    let rule = after_ms.map(|after_ms| LifecycleRule { after_ms, ..LifecycleRule::default() });
    (Op::Configure(Setting::Lifecycle(rule)), Done(None))
}

/// The steps follow a change of versioning, and the puts of versions 1 and 2. Each takes a second.
fn passes((keep_ms, locked): (u64, bool), steps: &[Step]) -> bool {
    let (mut bucket, mut name) = (Bucket::new(Features::new(), Duration::ZERO, 0), Name::default());
    let versioning = Setting::Versioning(Versioning { keep_ms, locked, ..Versioning::default() });
    let first = [(Op::Configure(versioning), Done(None)), put(1, 1), put(2, 2)];
    first.iter().chain(steps).zip(0..).all(|((op, answer), second)| {
        let (call, start) = (bucket.call(op.clone()), Duration::from_secs(second));
        name.begin(&mut bucket, &call, start);
        name.judge(&mut bucket, (&call, answer), During(start, start + Duration::from_millis(999)))
            .is_ok()
    })
}

#[test]
fn v_a_only_an_old_version_goes_and_only_in_its_time() {
    assert!(passes((FOREVER, false), &[list(2, &[(2, 2), (1, 1)]), get(1, 1, 2)]));
    assert!(!passes((FOREVER, false), &[list(2, &[(2, 2)])]));
    assert!(!passes((FOREVER, false), &[(get(1, 1, 2).0, NotFound)]));
    assert!(passes((1000, false), &[list(2, &[(2, 2)])]));
    assert!(!passes((9000, false), &[list(2, &[(2, 2)])]));
    // A list may be torn by an expiry, but not again and again.
    assert!(!passes((1, false), &[list(0, &[]), list(0, &[]), list(0, &[])]));
}

#[test]
fn v_b_c_a_removed_version_stays_gone_and_a_locked_one_stays() {
    assert!(passes((FOREVER, false), &[remove(2), list(3, &[(1, 1)])]));
    assert!(!passes((FOREVER, false), &[remove(2), list(2, &[(1, 1)])]));
    assert!(!passes((FOREVER, false), &[remove(2), list(2, &[(2, 2), (1, 1)])]));
    assert!(!passes((FOREVER, false), &[remove(2), put(3, 2)]));
    assert!(!passes((FOREVER, false), &[(remove(1).0, Answer::Locked)]));
    assert!(passes((1000, true), &[remove(1), list(2, &[(2, 2)])]));
    assert!(!passes((9000, true), &[remove(1)]));
}

#[test]
fn v_d_e_an_undo_gives_its_sources_bytes_and_spares_a_newer_write() {
    let undone = undo(2, Done(Some(3)));
    assert!(passes((FOREVER, false), &[undone.clone(), get(3, 1, 2)]));
    assert!(!passes((FOREVER, false), &[undone.clone(), get(3, 2, 2)]));
    assert!(!passes((FOREVER, false), &[undone, get(3, 1, 3)]));
    assert!(!passes((FOREVER, false), &[undo(2, Answer::Unchanged)]));
    assert!(!passes((FOREVER, false), &[undo(1, Done(Some(3)))]));
}

#[test]
fn a_rule_deletes_only_while_it_is_in_force() {
    let current = Op::Get { id: None, range: None };
    let (there, gone) = ((current.clone(), get(2, 2, 3).1), (current, NotFound));
    let (set, lifted) = (expire_after(Some(1000)), expire_after(None));
    assert!(passes((FOREVER, false), &[set.clone(), lifted.clone(), gone.clone()]));
    assert!(!passes((FOREVER, false), &[set, lifted, there, gone.clone()]));
    assert!(!passes((FOREVER, false), &[expire_after(Some(9000)), gone]));
}

#[test]
fn a_write_that_was_settled_takes_no_effect_later() {
    let (settled, before) = ((put(3, 3).0, Answer::Settled), list(2, &[(2, 2), (1, 1)]));
    let after = list(3, &[(3, 3), (2, 2), (1, 1)]);
    assert!(passes((FOREVER, false), &[settled.clone(), after.clone()]));
    assert!(!passes((FOREVER, false), &[settled, before, after]));
}
