//! Brings a shard into the state that a test needs, and confirms that it is there.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use keelhaul_catalog::transport::Query;
use keelhaul_lab::one_minute::{eventually, eventually_some};
use keelhaul_lab::{files_under, was_killed};
use rustix::process::{Pid, Signal, WaitOptions, waitpid};
use tokio::time::sleep;

use crate::calls::{Swap, get, soon};
use crate::harness::{Member, Shard};

/// Five election timeouts: a shard that could serve would have begun to.
const SILENCE: Duration = Duration::from_millis(2500);

/// How a member's disk comes back.
#[derive(Clone, Copy)]
pub(crate) enum Disk {
    Intact,
    /// As it was at [`Shard::copy_disk`].
    Old,
    Empty,
    Damaged,
}

impl Shard {
    /// The indexes of the members that have been started.
    pub(crate) fn running(&self) -> Vec<usize> {
        (0..self.members.len()).filter(|index| self.members[*index].is_up()).collect()
    }

    /// The same once they are healthy, with the leader's first.
    pub(crate) async fn leader_first(&self) -> Vec<usize> {
        let (leader, mut all) = (self.wait_until_healthy().await, self.running());
        all.sort_by_key(|index| *index != leader);
        all
    }

    /// The index of an entry that is no earlier than any write that has been answered.
    pub(crate) async fn applied(&self) -> u64 {
        let mut latest = 0;
        for index in self.running() {
            let status =
                eventually_some("a member answers", async || self.status(index).await).await;
            latest = latest.max(status.applied);
        }
        latest
    }

    /// Kills them at nearly the same instant.
    pub(crate) fn kill(&mut self, indexes: &[usize]) {
        for &index in indexes {
            assert!(self.members[index].is_alive(), "member {index} has ended by itself");
            self.members[index].signal(Signal::KILL);
        }
        for &index in indexes {
            assert!(was_killed(self.members[index].wait()), "member {index} has ended by itself");
        }
    }

    pub(crate) fn launch(&mut self, indexes: &[usize]) {
        indexes.iter().for_each(|index| self.members[*index].start());
    }

    /// Starts them, and waits until all that run have caught up.
    pub(crate) async fn bring_back(&mut self, indexes: &[usize]) {
        self.launch(indexes);
        self.wait_until_healthy().await;
    }

    /// Restarts a member, to take the copy that [`Disk::Old`] puts back.
    pub(crate) async fn copy_disk(&mut self, index: usize) {
        self.kill(&[index]);
        self.members[index].keep_old_disk();
        self.bring_back(&[index]).await;
    }

    /// Takes that copy at the instant when `others` are killed, so that its log ends where theirs do.
    pub(crate) fn copy_disk_and_kill(&mut self, index: usize, others: &[usize]) {
        let pid = Pid::from_raw(self.members[index].pid() as i32);
        self.members[index].signal(Signal::STOP);
        self.kill(others);
        assert!(waitpid(pid, WaitOptions::UNTRACED).unwrap().unwrap().1.stopped());
        self.members[index].keep_old_disk();
        self.members[index].signal(Signal::CONT);
    }

    /// Waits until every running member has all writes so far in its store's files.
    pub(crate) async fn flush(&self) {
        let applied = self.applied().await;
        for index in self.running() {
            eventually_some("a member flushes", async || self.own_rows(index, applied).await).await;
            let flushed = || self.members[index].metric("catalog_flushed_entries");
            eventually("it has noticed that", async || flushed() >= Some(applied as f64)).await;
        }
    }

    /// Waits until the logs no longer reach back to the start, so that only files can fill a member.
    pub(crate) async fn trim_logs(&self) {
        self.flush().await;
        // Logs are trimmed at each tick.
        self.wait_for_ticks(2).await;
    }

    pub(crate) async fn wait_for_ticks(&self, count: u64) {
        let client = self.client();
        let clock = async || Some(client.read(Query::default(), soon()).await.ok()?.clock);
        let first = eventually_some("the shard answers", &clock).await;
        let end = first.now_ms + count * first.period_ms;
        eventually_some("the clock ticks", async || clock().await.filter(|it| it.now_ms >= end))
            .await;
    }

    /// Waits until a member gives `reason` for not having caught up.
    pub(crate) async fn wait_for_reason(&self, index: usize, reason: &str) {
        let gives = async || self.status(index).await?.waiting.filter(|it| it.contains(reason));
        eventually_some(&format!("member {index} says {reason:?}"), gives).await;
    }

    /// Checks that the members give and log `reason`, and serve no client for a long time.
    pub(crate) async fn stay_silent(&self, indexes: &[usize], reason: &str) {
        for &index in indexes {
            self.wait_for_reason(index, reason).await;
        }
        let end = Instant::now() + SILENCE;
        let watch = async |&index: &usize| {
            let (member, client) = (&self.members[index], self.through(index));
            let write = Swap::set("unsaved", None);
            while Instant::now() < end {
                let (read, write) = tokio::join!(get(&client, "k"), write.send(&client));
                assert!(read.is_err() && write.is_err(), "{} answers", member.name);
                assert_eq!(member.metric("ready"), Some(0.0));
                sleep(Duration::from_millis(50)).await;
            }
            eventually("it logs why it waits", async || member.has_said(&[reason])).await;
        };
        futures::future::join_all(indexes.iter().map(watch)).await;
    }
}

impl Member {
    fn old_disk(&self) -> PathBuf {
        self.data_dir.with_extension("old")
    }

    pub(crate) fn keep_old_disk(&self) {
        let (disk, copy) = (&self.data_dir, self.old_disk());
        let _ = fs::remove_dir_all(&copy);
        for file in files_under(disk) {
            let target = copy.join(file.strip_prefix(disk).unwrap());
            fs::create_dir_all(target.parent().unwrap()).unwrap();
            fs::copy(file, target).unwrap();
        }
    }

    /// Puts it on its old disk, and keeps the present one in that one's place. It must be stopped.
    pub(crate) fn exchange_disks(&self) {
        let between = self.data_dir.with_extension("between");
        fs::rename(&self.data_dir, &between).unwrap();
        fs::rename(self.old_disk(), &self.data_dir).unwrap();
        fs::rename(between, self.old_disk()).unwrap();
    }

    /// It must be stopped.
    pub(crate) fn swap_disk(&self, disk: Disk) {
        match disk {
            Disk::Intact => {}
            Disk::Empty => fs::remove_dir_all(&self.data_dir).unwrap(),
            Disk::Old => {
                fs::remove_dir_all(&self.data_dir).unwrap();
                fs::rename(self.old_disk(), &self.data_dir).unwrap();
            }
            Disk::Damaged => {
                for manifest in self.files_named("MANIFEST") {
                    fs::write(manifest, "not a database. ".repeat(4096)).unwrap();
                }
            }
        }
    }

    /// Its files, apart from those that it has set aside, whose names contain `part`.
    pub(crate) fn files_named(&self, part: &str) -> Vec<PathBuf> {
        let is_aside = |path: &Path| {
            ["damaged", "kept", "scratch"].iter().any(|it| path.starts_with(self.data_dir.join(it)))
        };
        let is_named = |path: &Path| path.file_name().unwrap().to_string_lossy().contains(part);
        files_under(&self.data_dir).into_iter().filter(|it| is_named(it) && !is_aside(it)).collect()
    }

    /// Tells it, as an operator would, to go on without the members that it waits for.
    pub(crate) fn override_wait(&self) {
        fs::write(self.data_dir.join("proceed-without-proof"), "").unwrap();
    }

    /// Whether one line that it has logged since its last start has all these parts.
    pub(crate) fn has_said(&self, parts: &[&str]) -> bool {
        let log = fs::read_to_string(&self.log).unwrap();
        let mut lines = log[self.log_offset..].lines();
        lines.any(|line| parts.iter().all(|part| line.contains(part)))
    }

    /// One of its counters, or 0 if it does not answer.
    pub(crate) fn count(&self, name: &str) -> u64 {
        self.metric(&format!("catalog_{name}_total")).unwrap_or(0.0) as u64
    }
}
