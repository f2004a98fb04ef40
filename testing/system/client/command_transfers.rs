//! The cases of `docs/spec/vectors/transfers.json`, through the command.

use std::io::Read;
use std::os::unix::fs::FileExt;

use keelhaul_client::Config;
use keelhaul_lab::{MIB, random_bytes};
use rustix::process::{Pid, Signal, kill_process};

use crate::doubt::stalling_relay;
use crate::shell::Shell;
use crate::transfers::table;

/// Another process can be stopped within a file only by its link, so this is more than any window.
const FILE_BYTES: usize = 30 * MIB;

/// Uploads the file `source`, and says whether that has succeeded.
async fn upload_file(shell: &Shell, event: &str) -> bool {
    let gateway = Config::load(shell.cluster.client_config()).unwrap().gateways.remove(0);
    let (relay, has_stalled) = stalling_relay(gateway);
    let config = shell.config_with(|config| {
        config.extend(toml::toml! {
            gateways = [relay]
            discover = false
            connections = 1
        });
    });
    let mut copy = shell.spawn(&format!("cp source kh://farm/a --config {config}"));
    let go_on = has_stalled.await.unwrap();
    let file = std::fs::File::options().write(true).open(shell.path("source")).unwrap();
    match event {
        "shrinks" => file.set_len(FILE_BYTES as u64 * 3 / 4).unwrap(),
        "grows" => file.write_all_at(b"more", FILE_BYTES as u64).unwrap(),
        "is rewritten" => file.write_all_at(b"other", 0).unwrap(),
        "is cancelled" => kill_process(Pid::from_child(&copy), Signal::TERM).unwrap(),
        _ => panic!("{event} is no event"),
    }
    go_on.send(()).unwrap();
    copy.wait().unwrap().success()
}

fn upload_stream(shell: &Shell, event: &str) -> bool {
    let end = match event {
        "nothing" => "cat",
        "fails" => "false",
        "is cancelled" => "kill $PPID; cat",
        "is cancelled and ends" => "kill $PPID",
        _ => panic!("{event} is no event"),
    };
    let line = format!("exec <source; head -c {}; {end}", FILE_BYTES / 2);
    shell.command("cp kh://farm/a --exec").arg(line).output().unwrap().status.success()
}

/// Each run opens its source anew, so there is no repeat to try.
#[tokio::test(flavor = "multi_thread")]
async fn p2_c_the_commands_uploads_of_the_shared_table() {
    let shell = Shell::new();
    shell.write("old", "old");
    for case in table("uploads") {
        let (kind, event) = (case["source"].as_str().unwrap(), case["event"].as_str().unwrap());
        let whole = random_bytes(1, if kind == "empty file" { 0 } else { FILE_BYTES });
        shell.write("source", &whole);
        shell.ok("cp old kh://farm/a");
        let is_saved = match (kind, event) {
            ("stream", _) => upload_stream(&shell, event),
            (_, "nothing") => shell.ok("cp source kh://farm/a").is_empty(),
            // Only the library's tests can put these between two reads of the same `FileSource`.
            ("file", "fails") | ("empty file", "grows") => continue,
            _ => upload_file(&shell, event).await,
        };
        assert_eq!(case["saved"], is_saved, "{case}");
        let expected: &[u8] = if is_saved { &whole } else { b"old" };
        assert!(shell.bytes("cat kh://farm/a") == expected, "{case}");
    }
}

#[test]
fn p4_d_the_commands_reads_of_the_shared_table() {
    let (shell, whole) = (Shell::new(), random_bytes(1, FILE_BYTES));
    shell.write("whole", &whole);
    shell.write("new", "new");
    for case in table("reads") {
        shell.ok("cp whole kh://farm/a");
        let (mut cat, mut got) = (shell.spawn("cat kh://farm/a"), vec![0]);
        cat.stdout.as_mut().unwrap().read_exact(&mut got).unwrap();
        match case["event"].as_str().unwrap() {
            "is replaced" => _ = shell.ok("cp new kh://farm/a"),
            "is deleted" => _ = shell.ok("rm kh://farm/a"),
            "times out" => shell.cluster.pause("serve"),
            event => panic!("{event} is no event"),
        }
        let output = cat.wait_with_output().unwrap();
        if case["event"] == "times out" {
            shell.cluster.resume("serve");
        }
        got.extend(output.stdout);
        assert_eq!(case["may_fail"], !output.status.success());
        assert!(whole.starts_with(&got) && output.status.success() == (got == whole), "{case}");
    }
}
