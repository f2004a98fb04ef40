//! Members that come back from before their shard was last created.

use keelhaul_lab::files_under;
use keelhaul_lab::one_minute::eventually;
use rustix::process::Signal;

use crate::harness::Shard;
use crate::ledger::Ledger;
use crate::scenes::Disk;

/// A shard whose logs are longer than a new one's, and of a later term. Also gives its leader.
async fn with_a_past(size: usize) -> (Shard, usize) {
    let mut shard = Shard::start(size, "").await;
    for index in (0..size).cycle().take(8) {
        shard.kill(&[index]);
        shard.bring_back(&[index]).await;
    }
    Ledger::new(&shard).save(200).await;
    let leader = shard.wait_until_healthy().await;
    (shard, leader)
}

fn create_again(shard: &mut Shard, indexes: &[usize]) {
    shard.kill(indexes);
    for &index in indexes {
        shard.members[index].keep_old_disk();
        shard.members[index].swap_disk(Disk::Empty);
        shard.members[index].create();
    }
}

async fn p1_b_a_disk_from_an_earlier_creation_gives_way(size: usize, keeps_marks: bool) {
    let ((mut shard, old), all) = (with_a_past(size).await, Vec::from_iter(0..size));
    create_again(&mut shard, &all);
    shard.bring_back(&all).await;
    let ledger = Ledger::new(&shard);
    ledger.save(20).await;
    shard.wait_until_healthy().await;
    shard.kill(&all);
    shard.members[old].swap_disk(Disk::Old);
    let marks = files_under(&shard.members[old].data_dir.join("marks"));
    marks.iter().filter(|_| !keeps_marks).for_each(|mark| std::fs::remove_file(mark).unwrap());
    shard.bring_back(&all).await;
    ledger.verify(&shard).await;
    assert!(!files_under(&shard.members[old].data_dir.join("kept")).is_empty());
}
cases!(p1_b_a_disk_from_an_earlier_creation_gives_way:
    three(3, true), five(5, true), without_its_empty_files(3, false));

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_b_a_leader_that_slept_through_a_new_creation_gives_way() {
    let (mut shard, sleeper) = with_a_past(5).await;
    shard.members[sleeper].signal(Signal::STOP);
    let others = Vec::from_iter((0..5).filter(|index| *index != sleeper));
    create_again(&mut shard, &others);
    shard.launch(&others);
    let ledger = Ledger::new(&shard);
    ledger.save(20).await;
    shard.members[sleeper].signal(Signal::CONT);
    eventually("it gives way", async || shard.members[sleeper].has_said(&["to kept/"])).await;
    shard.wait_until_healthy().await;
    ledger.verify(&shard).await;
}

/// Two members of three are created by mistake, and nothing shows whether that is so.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_b_no_disk_gives_way_to_a_creation_that_has_never_served() {
    let mut shard = Shard::start(3, "").await;
    let ledger = Ledger::new(&shard);
    ledger.save(20).await;
    create_again(&mut shard, &[1, 2]);
    shard.launch(&[1, 2]);
    shard.stay_silent(&[1, 2], "another creation").await;
    shard.kill(&[1, 2]);
    shard.members[1..].iter().for_each(|member| member.swap_disk(Disk::Old));
    shard.bring_back(&[1, 2]).await;
    ledger.verify(&shard).await;
    assert!(!shard.members[0].data_dir.join("kept").exists());
}

/// Such a folder has no marks.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_folders_of_an_earlier_version_still_make_a_shard() {
    let mut shard = Shard::start(3, "").await;
    let ledger = Ledger::new(&shard);
    ledger.save(20).await;
    shard.kill(&[0, 1, 2]);
    shard.members.iter().for_each(|it| drop(std::fs::remove_dir_all(it.data_dir.join("marks"))));
    shard.bring_back(&[0, 1, 2]).await;
    ledger.verify(&shard).await;
    assert!(shard.members.iter().all(|member| member.count("disk_failures") == 0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_has_met_another_and_never_served_may_be_created_again() {
    let mut shard = Shard::plan(3, "");
    shard.members.iter().for_each(|member| member.create());
    shard.launch(&[0, 1]);
    shard.wait_for_reason(1, "until 1 more").await;
    shard.kill(&[0]);
    shard.members[0].create();
    shard.bring_back(&[0, 2]).await;
}

/// That is how a folder is left when its files have been set aside as damaged.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_b_a_shard_that_is_created_beside_its_old_marks_is_another_creation() {
    let (mut shard, old) = with_a_past(3).await;
    shard.kill(&[0, 1, 2]);
    for member in &shard.members {
        member.keep_old_disk();
        for file in [member.files_named("tally"), member.files_named("complete")].concat() {
            std::fs::remove_dir_all(file.parent().unwrap()).unwrap();
        }
        member.create();
    }
    shard.bring_back(&[0, 1, 2]).await;
    let ledger = Ledger::new(&shard);
    ledger.save(20).await;
    shard.wait_until_healthy().await;
    shard.kill(&[0, 1, 2]);
    shard.members[old].swap_disk(Disk::Old);
    shard.bring_back(&[0, 1, 2]).await;
    ledger.verify(&shard).await;
}
