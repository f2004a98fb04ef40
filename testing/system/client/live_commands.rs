//! `cp --live` and `cat --follow`

use std::fs::File;
use std::io::{Read, Write, pipe};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use keelhaul_lab::random_bytes;
use rustix::fs::{OFlags, fcntl_setfl};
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
        let mut writer = shell.with_sigint("--default-signal", "cp --live");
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

#[test]
fn a_signal_that_is_ignored_ends_no_transfer() {
    let shell = Shell::new();
    let deaf = |line| shell.with_sigint("--ignore-signal", line).stdin(Stdio::piped()).spawn();
    let mut follower = shell.spawn("cat kh://farm/a --follow --wait 1m");
    let mut writer = deaf("cp - kh://farm/a --live").unwrap();
    let body = random_bytes(1, 3_000_000);
    pass_on(&mut writer, &mut follower, &body[..4]);
    kill_process(Pid::from_child(&writer), Signal::INT).unwrap();
    drop(follower.stdout.take());
    writer.stdin.take().unwrap().write_all(&body[4..]).unwrap();
    assert!(writer.wait().unwrap().success());
    follower.wait().unwrap();

    assert!(Command::new("mkfifo").arg(shell.path("out")).status().unwrap().success());
    let mut download = deaf("cp kh://farm/a out").unwrap();
    let (mut output, mut got) = (File::open(shell.path("out")).unwrap(), Vec::new());
    kill_process(Pid::from_child(&download), Signal::INT).unwrap();
    output.read_to_end(&mut got).unwrap();
    assert!(download.wait().unwrap().success() && got == body);
}

#[test]
fn pipes_that_do_not_block_are_waited_for() {
    let (shell, body) = (Shell::new(), random_bytes(1, 8_000_000));
    let mut follower = shell.spawn("cat kh://farm/a --follow --wait 1m");
    let (input, mut feed) = pipe().unwrap();
    fcntl_setfl(&input, OFlags::NONBLOCK).unwrap();
    let mut writer = shell.command("cp - kh://farm/a --live").stdin(input).spawn().unwrap();
    for piece in body.chunks(50_000) {
        feed.write_all(piece).unwrap();
        follower.stdout.as_mut().unwrap().read_exact(&mut vec![0; piece.len()]).unwrap();
    }
    drop(feed);
    assert!(writer.wait().unwrap().success() && follower.wait().unwrap().success());

    for line in ["cat kh://farm/a", "cat kh://farm/a --follow", "ls kh://farm", "stat kh://farm/a"]
    {
        let (mut output, mut end) = pipe().unwrap();
        fcntl_setfl(&end, OFlags::NONBLOCK).unwrap();
        let mut filling = 0;
        while let Ok(written) = end.write(&[0; 4096]) {
            filling += written;
        }
        let mut reader = shell.command(line).stdout(end).spawn().unwrap();
        // Meanwhile it comes to the full pipe.
        let (expected, mut got) = ([(); 3].map(|()| shell.bytes(line)), Vec::new());
        output.read_to_end(&mut got).unwrap();
        assert!(reader.wait().unwrap().success() && got[filling..] == expected[0], "{line}");
    }
}
