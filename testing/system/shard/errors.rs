//! Calls of the system that fail once, on a disk that is sound.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use keelhaul_lab::gave_up;
use keelhaul_lab::one_minute::eventually;
use rustix::process::Signal;

use crate::harness::{Member, Shard};
use crate::ledger::Ledger;
use crate::scenes::Disk;

impl Member {
    /// Has it start with `errors.c` from now on. Gives the file that says what is to go wrong.
    pub(crate) fn invite_trouble(&mut self) -> PathBuf {
        let [source, library, trouble] =
            ["c", "so", "trouble"].map(|it| self.log.with_extension(it));
        fs::write(&source, include_str!("errors.c")).unwrap();
        let mut compiler = Command::new("cc");
        compiler.args(["-D_GNU_SOURCE", "-shared", "-fPIC", "-o"]).args([&library, &source]);
        assert!(compiler.arg("-ldl").status().unwrap().success());
        let paths = [("LD_PRELOAD", &library), ("TROUBLE", &trouble), ("DATA_DIR", &self.data_dir)];
        self.environment.extend(paths.map(|(name, path)| (name, path.display().to_string())));
        trouble
    }
}

/// The member is alone, so that nothing can mend what it destroys. It has keys that are only in its
/// store, and others that are only in its log. Each start is from the same files.
async fn p1_a_no_call_of_a_start_costs_a_write_by_failing(kind: &str) {
    let mut shard = Shard::start(1, "").await;
    let ledger = Ledger::new(&shard);
    ledger.save(20).await;
    shard.members[0].stop(Signal::TERM);
    shard.bring_back(&[0]).await;
    shard.wait_for_ticks(2).await;
    ledger.fill(1).await;
    shard.kill(&[0]);
    let trouble = shard.members[0].invite_trouble();

    for number in 1.. {
        println!("call {number} of the kind {kind:?} fails");
        let member = &mut shard.members[0];
        member.keep_old_disk();
        fs::write(&trouble, format!("fail {kind} {number}")).unwrap();
        member.start();
        eventually("it serves or stops", async || {
            !member.is_alive() || member.metric("ready") == Some(1.0)
        })
        .await;
        let was_reached = fs::remove_file(&trouble).is_err();
        assert!(!member.has_said(&["the data is damaged"]), "sound files count as damaged");
        assert!(member.is_alive(), "it has stopped");
        assert_eq!(ledger.reconnect(&shard).missing().await, 0);
        shard.kill(&[0]);
        shard.members[0].swap_disk(Disk::Old);
        if !was_reached {
            assert!(number > 1, "no call failed");
            break;
        }
    }
}
cases!(p1_a_no_call_of_a_start_costs_a_write_by_failing:
    open("open"), list("list"), stat("stat"), read("read"), write("write"), sync("sync"),
    thread("thread"));

/// Whichever thread is the first to be refused, the member either does without it, or says why not.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_gets_no_more_threads_stops_with_a_clear_message() {
    let mut shard = Shard::plan(1, "");
    let member = &mut shard.members[0];
    member.create();
    let trouble = member.invite_trouble();
    for number in 2.. {
        fs::write(&trouble, format!("stay thread {number}")).unwrap();
        member.start();
        eventually("it serves or stops", async || {
            !member.is_alive() || member.metric("ready") == Some(1.0)
        })
        .await;
        if member.is_alive() {
            assert!(number > 2, "no thread was refused");
            member.signal(Signal::KILL);
            member.wait();
            break;
        }
        assert!(gave_up(member.wait()) && member.has_said(&["keeps refusing"]), "thread {number}");
    }
}
