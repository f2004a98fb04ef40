//! `cp --live` and `cat --follow`

use std::io::{Read, Write};
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use keelhaul_lab::random_bytes;
use rustix::process::{Pid, Signal, kill_process};

use crate::shell::Shell;

fn pass_on(writer: &mut Child, follower: &mut Child, bytes: &[u8]) {
    let mut got = vec![0; bytes.len()];
    writer.stdin.as_mut().unwrap().write_all(bytes).unwrap();
    follower.stdout.as_mut().unwrap().read_exact(&mut got).unwrap();
    assert!(got == bytes);
}

#[test]
fn a_pipe_is_followed_as_it_flows() {
    let shell = Shell::new();
    shell.fails("cat kh://farm/a --follow", 3, "not found");
    let mut follower = shell.spawn("cat kh://farm/a --follow --wait 1m");
    let mut writer = shell.spawn("cp - kh://farm/a --live");
    for bytes in [&b"first"[..], &random_bytes(1, 50_000), b"last"] {
        pass_on(&mut writer, &mut follower, bytes);
    }
    shell.fails("cat kh://farm/a", 3, "not found");
    assert!(writer.wait().unwrap().success() && follower.wait().unwrap().success());
    assert_eq!(shell.ok("cat kh://farm/a --follow --range 50005-"), "last");

    shell.fails("cat kh://farm/a --follow --range 0-1", 1, "START-");
    shell.fails("cp kh://farm/a b --live", 1, "for uploads");
}

#[test]
fn p2_c_a_follower_fails_with_the_program_that_it_follows() {
    let shell = Shell::new();
    let mut follower = shell.spawn("cat kh://farm/a --follow --wait 1m");
    let mut writer = shell.spawn("cp kh://farm/a --live --exec cat;false");
    pass_on(&mut writer, &mut follower, b"half");
    assert_eq!([writer, follower].map(|mut it| it.wait().unwrap().code()), [Some(1); 2]);
    shell.fails("cat kh://farm/a --follow", 3, "not found");
}

#[test]
fn o_167_a_signal_cancels_a_live_upload_and_ends_its_program() {
    let shell = Shell::new();
    let cases = [(Signal::INT, "-"), (Signal::TERM, "--exec=sleep 100 & cat; sleep 100")];
    let followers = cases.map(|(signal, source)| {
        let url = format!("kh://farm/{}", signal.as_raw());
        let mut follower = shell.spawn(&format!("cat {url} --follow --wait 1m"));
        let mut writer = shell.command("cp --live");
        let mut writer = writer
            .args([source, &url])
            .stdin(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        pass_on(&mut writer, &mut follower, b"half");
        let since = Instant::now();
        kill_process(Pid::from_child(&writer), signal).unwrap();
        // This closes its input at once, and waits for every process that shares its standard error.
        assert!(!writer.wait_with_output().unwrap().status.success());
        (follower, since)
    });
    for (mut follower, since) in followers {
        assert_eq!(follower.wait().unwrap().code(), Some(1));
        assert!(
            since.elapsed() < Duration::from_secs(90),
            "it was expected to resume, or its program ran on"
        );
    }
}
