//! The same `cp`, run again after it was interrupted.

use std::fs;
use std::io::{Read, copy};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::process::Child;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_client::Config;
use keelhaul_lab::{MIB, random_bytes, wait_until};
use rustix::process::{Pid, Signal, kill_process};

use crate::shell::Shell;

/// Three parts. A connection has two under way, so the first two are saved before the third begins.
const SIZE: usize = 70 * MIB;

const STEP: usize = MIB / 4;

/// The command `line`, with one connection that passes only so many bytes each way.
pub(crate) fn on_a_rationed_link(shell: &Shell, line: &str, ration: usize) -> String {
    on_a_link(shell, line, ration, Duration::ZERO)
}

/// The same, on a link that rests for `pause` after each quarter of a MiB.
fn on_a_link(shell: &Shell, line: &str, ration: usize, pause: Duration) -> String {
    let gateway = Config::load(shell.cluster.client_config()).unwrap().gateways.remove(0);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let relay = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        let (near, far) = (listener.accept().unwrap().0, TcpStream::connect(gateway).unwrap());
        thread::scope(|scope| {
            for (from, mut to) in [(&near, &far), (&far, &near)] {
                scope.spawn(move || {
                    for _ in 0..ration / STEP {
                        _ = copy(&mut from.take(STEP as u64), &mut to);
                        thread::sleep(pause);
                    }
                    _ = copy(&mut { from }, &mut std::io::sink());
                    _ = to.shutdown(std::net::Shutdown::Both);
                });
            }
        });
    });
    let config = shell.config_with(|config| {
        config.extend(toml::toml! {
            gateways = [relay]
            discover = false
            connections = 1
            timeout = "10m"
        });
    });
    format!("{line} --config {config}")
}

fn stop(mut copy: Child, signal: Signal) {
    kill_process(Pid::from_child(&copy), signal).unwrap();
    assert!(!copy.wait().unwrap().success());
}

fn moved(shell: &Shell, metric: &str) -> usize {
    shell.cluster.metric("serve", &format!("keelhaul_{metric}_bytes_total")) as usize
}

/// The bytes that count towards the quota.
fn counted(shell: &Shell) -> usize {
    let status = shell.command("admin status --json").output().unwrap().stdout;
    let status: serde_json::Value = serde_json::from_slice(&status).unwrap();
    status["usage"]["holdings"][0]["bytes"].as_u64().unwrap_or(0) as usize
}

/// Runs `line`, and says by how much `metric` has grown.
fn moved_by(shell: &Shell, metric: &str, line: &str) -> usize {
    let before = moved(shell, metric);
    shell.ok(line);
    moved(shell, metric) - before
}

const UP: &str = "cp master kh://farm/master";

/// Kills an upload once it has saved a whole part.
fn interrupted_upload() -> (Shell, Bytes) {
    let (shell, master) = (Shell::new(), random_bytes(1, SIZE));
    shell.write("master", &master);
    let copy = shell.spawn(&on_a_rationed_link(&shell, UP, SIZE - MIB / 2));
    wait_until("a part is saved", || moved(&shell, "uploaded") > 65 * MIB);
    stop(copy, Signal::KILL);
    (shell, master)
}

#[test]
fn an_upload_goes_on_and_leaves_no_parts_and_is_made_again_once_it_has_finished() {
    let (shell, master) = interrupted_upload();
    assert!(moved_by(&shell, "uploaded", UP) <= SIZE - 32 * MIB);
    assert!(shell.bytes("cat kh://farm/master") == master);
    assert_eq!(shell.ok("upload ls kh://farm"), "");

    shell.ok("rm kh://farm/master");
    shell.ok(UP);
    assert!(shell.bytes("cat kh://farm/master") == master);
}

#[test]
fn an_upload_that_is_killed_before_any_part_is_whole_goes_on() {
    const SIZE: usize = 64 * MIB;
    let (shell, master) = (Shell::new(), random_bytes(1, SIZE));
    shell.write("master", &master);
    let copy = shell.spawn(&on_a_link(&shell, UP, SIZE / 10 * 7, Duration::from_millis(30)));
    wait_until("its parts have checkpoints", || counted(&shell) > SIZE / 10 * 3);
    stop(copy, Signal::KILL);
    assert!(moved_by(&shell, "uploaded", UP) < SIZE / 10 * 7);
    assert!(shell.bytes("cat kh://farm/master") == master);
    wait_until("only the object counts", || counted(&shell) == SIZE);
}

/// Each try saves a part or two, and all four together cannot finish. Their parts would fill the quota if
/// they were left.
#[test]
fn an_interrupted_upload_needs_no_more_quota_than_its_file() {
    const SIZE: usize = 288 * MIB;
    let (shell, master) = (Shell::new(), random_bytes(1, SIZE));
    shell.write("master", &master);
    shell.ok(&format!("admin quota default --space={}", SIZE / 6 * 7));
    for tries in 1..=4 {
        let before = moved(&shell, "uploaded");
        let copy = shell.spawn(&on_a_rationed_link(&shell, UP, 70 * MIB));
        wait_until("a part is saved", || moved(&shell, "uploaded") - before > 65 * MIB);
        stop(copy, Signal::TERM);
        wait_until("it counts", || counted(&shell) >= tries * 32 * MIB);
        assert_eq!(shell.ok("upload ls kh://farm").lines().count(), 1);
    }
    assert!(moved_by(&shell, "uploaded", UP) <= SIZE - 4 * 32 * MIB);
    assert!(shell.bytes("cat kh://farm/master") == master);
    assert_eq!(shell.ok("upload ls kh://farm"), "");
    wait_until("only the object counts", || counted(&shell) == SIZE);
}

#[test]
fn an_upload_keeps_no_byte_that_its_file_has_since_changed() {
    let (shell, master) = interrupted_upload();
    let mut edited = master[..SIZE - MIB].to_vec();
    [0, 32 * MIB, 64 * MIB].into_iter().for_each(|at| edited[at] ^= 1);
    shell.write("master", &edited);
    shell.ok(UP);
    assert!(shell.bytes("cat kh://farm/master") == edited);
    assert_eq!(shell.ok("upload ls kh://farm"), "");
}

const DOWN: &str = "cp kh://farm/master down/master";

/// Stops a download that has over half of its object, and gives its draft.
fn interrupted_download(signal: Signal) -> (Shell, Bytes, fs::File) {
    let (shell, master) = (Shell::new(), random_bytes(1, SIZE));
    shell.write("master", &master);
    shell.write("down/master", "old");
    shell.ok(UP);
    let copy = shell.spawn(&on_a_rationed_link(&shell, DOWN, 50 * MIB));
    let draft = || {
        let mut files = fs::read_dir(shell.path("down")).unwrap().flatten();
        files.find(|it| it.metadata().is_ok_and(|it| it.len() > 48 * MIB as u64))
    };
    wait_until("most of it has come", || draft().is_some());
    stop(copy, signal);
    assert_eq!(fs::read(shell.path("down/master")).unwrap(), b"old");
    let draft = fs::File::options().write(true).open(draft().unwrap().path()).unwrap();
    (shell, master, draft)
}

fn assert_has_only(shell: &Shell, bytes: &[u8]) {
    assert!(shell.tree("down") == [("master".into(), bytes.to_vec())]);
}

#[test]
fn a_download_goes_on_and_leaves_no_draft() {
    for signal in [Signal::TERM, Signal::KILL] {
        let (shell, master, _) = interrupted_download(signal);
        assert!(moved_by(&shell, "downloaded", DOWN) < SIZE - 30 * MIB);
        assert_has_only(&shell, &master);
    }
}

#[test]
fn p4_f_a_download_whose_draft_was_damaged_starts_again() {
    let (shell, master, draft) = interrupted_download(Signal::KILL);
    draft.write_all_at(&[!master[MIB]], MIB as u64).unwrap();
    shell.ok(DOWN);
    assert_has_only(&shell, &master);
}

#[test]
fn p4_d_a_download_keeps_nothing_of_an_object_that_has_been_replaced() {
    let (shell, ..) = interrupted_download(Signal::TERM);
    let newer = random_bytes(2, SIZE);
    shell.write("master", &newer);
    shell.ok(UP);
    shell.ok(DOWN);
    assert_has_only(&shell, &newer);
}

/// Its link is so slow that it is caught with its draft half made, and it is left paused there.
fn paused_download(shell: &Shell, line: &str) -> Child {
    let copy = shell.spawn(&on_a_link(shell, line, 2 * SIZE, Duration::from_millis(10)));
    wait_until("some has come", || {
        let mut files = fs::read_dir(shell.path("down")).into_iter().flatten().flatten();
        files.any(|it| it.metadata().is_ok_and(|it| it.len() > MIB as u64))
    });
    kill_process(Pid::from_child(&copy), Signal::STOP).unwrap();
    copy
}

#[test]
fn a_move_whose_draft_was_removed_puts_no_other_draft_in_place_and_keeps_its_object() {
    let (shell, master) = (Shell::new(), random_bytes(1, SIZE));
    shell.write("master", &master);
    shell.ok(UP);
    let line = "mv kh://farm/master down/master";
    let mut first = paused_download(&shell, line);
    fs::remove_dir_all(shell.path("down")).unwrap();
    stop(paused_download(&shell, line), Signal::KILL);
    kill_process(Pid::from_child(&first), Signal::CONT).unwrap();
    assert!(!first.wait().unwrap().success() && !shell.path("down/master").exists());
    shell.ok(line);
    assert_has_only(&shell, &master);
}

#[test]
fn a_sync_that_deletes_goes_on_from_its_draft_and_takes_no_object_for_one() {
    let (shell, master, _) = interrupted_download(Signal::TERM);
    for (name, _) in shell.tree("down").into_iter().filter(|it| it.0.as_os_str() != "master") {
        shell.ok(&format!("cp /proc/version kh://farm/{}", name.display()));
    }
    assert!(moved_by(&shell, "downloaded", "sync kh://farm down --delete") < SIZE - 30 * MIB);
    assert_has_only(&shell, &master);
    shell.ok("cp -r kh://farm/ down");
    assert_has_only(&shell, &master);
}

#[test]
fn a_download_does_not_get_the_mode_of_the_draft_that_it_goes_on_from() {
    let (shell, _, draft) = interrupted_download(Signal::TERM);
    draft.set_permissions(fs::Permissions::from_mode(0o777)).unwrap();
    fs::remove_file(shell.path("down/master")).unwrap();
    shell.ok(DOWN);
    let mode = |name| fs::metadata(shell.path(name)).unwrap().permissions().mode();
    assert_eq!(mode("down/master"), mode("master"));
}

#[test]
fn p2_c_an_upload_that_goes_on_from_its_last_part_is_still_held_to_its_size() {
    let shell = Shell::new();
    shell.write("master", random_bytes(1, 33 * MIB));
    let copy = shell.spawn(&on_a_rationed_link(&shell, UP, 24 * MIB));
    wait_until("the last part is saved", || {
        let uploads = shell.ok("upload ls kh://farm");
        let parts = |id| shell.ok(&format!("upload ls kh://farm/master --upload {id}"));
        uploads.split_whitespace().nth(1).is_some_and(|id| !parts(id).is_empty())
    });
    stop(copy, Signal::KILL);
    shell.fails(&format!("{UP} --size 60MiB"), 1, "size");
    shell.fails("stat kh://farm/master", 3, "not found");
}

#[test]
fn a_draft_does_not_keep_a_folder_in_the_way_of_a_sync_that_deletes() {
    let shell = Shell::new();
    shell.write("down/master/take/.keelhaul-a1b2c3-draft.part", "half");
    shell.write("master", "whole");
    shell.ok(UP);
    shell.ok("sync kh://farm down --delete");
    assert_has_only(&shell, b"whole");
}
