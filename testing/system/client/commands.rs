//! The client commands, as a script would use them.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::Stdio;

use keelhaul_lab::one_minute::eventually;
use keelhaul_lab::{MIB, SlowLink, random_bytes, wait_until};
use rustix::process::{Pid, Signal, kill_process};

use crate::shell::Shell;

#[test]
fn a_file_goes_up_across_and_down() {
    let shell = Shell::new();
    shell.write("clip.ts", "123456789");
    let put =
        shell.json("cp clip.ts kh://farm/in/ --json --content-type video/mp2t --attribute a=b=c");
    assert_eq!((&put["size"], &put["checksum"]), (&9.into(), &"ae8b14860a799888".into()));
    let stat = shell.json("stat kh://farm/in/clip.ts --json");
    assert_eq!((&stat["version"], &stat["attributes"]["a"]), (&put["version"], &"b=c".into()));

    shell.ok("cp kh://farm/in/clip.ts kh://farm/copy");
    assert!(shell.ok("stat kh://farm/copy").contains("video/mp2t"));
    assert_eq!(shell.json("cp kh://farm/copy out/ --json")["checksum"], put["checksum"]);
    assert_eq!(shell.tree("out"), [("copy".into(), b"123456789".into())]);
    shell.ok("cp kh://farm/copy /dev/null");
    assert_eq!(shell.ok("cp kh://farm/copy -"), "123456789");
    for (range, expected) in [("2-4", "345"), ("7-99", "89"), ("6-", "789"), ("-2", "89")] {
        assert_eq!(shell.ok(&format!("cat kh://farm/copy --range {range}")), expected);
    }

    assert_eq!(shell.names("ls kh://farm"), ["copy", "in/"]);
    assert_eq!(shell.ok("ls -r kh://farm/in").lines().count(), 1);
    assert_eq!(shell.names("ls"), ["farm"]);
    shell.fails("rb kh://farm", 1, "not empty");
    shell.ok("rm -r kh://farm");
    shell.ok("rb kh://farm");
    shell.cluster.wait_healthy();
    assert_eq!(shell.json("admin status --json")["healthy"], true);
    assert!(shell.ok("admin status").contains("healthy"));
}

#[test]
fn exit_codes_tell_scripts_what_happened() {
    let shell = Shell::new();
    shell.write("a", "first");
    shell.write("b", "second");
    for command in ["cat", "stat", "rm"] {
        shell.fails(&format!("{command} kh://farm/none"), 3, "kh://farm/none");
    }
    shell.fails("cp kh://farm/none out", 3, "not found");
    shell.fails("cp -r kh://farm/none out", 3, "not found");
    shell.fails("cp a kh://nowhere/a", 3, "bucket not found");
    shell.fails("ls kh://nowhere", 3, "bucket not found");

    let first = shell.json("cp a kh://farm/x --if-absent --idempotency-key k --json");
    shell.fails("cp b kh://farm/x --if-absent", 4, "condition");
    shell.fails("cp b kh://farm/x --idempotency-key k", 4, "idempotency key");
    shell.ok(&format!("cp b kh://farm/x --if-version {}", first["version"]));
    shell.fails(&format!("cp a kh://farm/x --if-version {}", first["version"]), 4, "condition");
    assert_eq!(shell.json("cp a kh://farm/x --if-absent --idempotency-key k --json"), first);
    shell.fails("cp kh://farm/x a --if-absent", 4, "exists");

    shell.fails("cat kh://farm/x --range 50-60", 1, "range");
    shell.fails("cp a kh://farm/x --size 6", 1, "size");
    shell.fails("cp missing kh://farm/x", 1, "missing");
    shell.fails("cp a b", 1, "kh://");
    shell.fails("mb kh://farm", 1, "exists");
    shell.write("typo.toml", "gatways = []");
    shell.fails("ls --config typo.toml", 1, "gatways");
    assert_eq!(shell.ok("cat kh://farm/x"), "second");
    assert_eq!(shell.tree(".").len(), 3, "a failed download left a file");
}

#[test]
fn a_tree_is_copied_in_every_direction() {
    let shell = Shell::new();
    for n in 0..1100 {
        shell.write(&format!("in/{}/thumb {n}é.jpg", n % 7), random_bytes(n, n as usize * 20));
    }
    shell.write("in/master", random_bytes(1, 3 * MIB));
    shell.ok("cp -r in kh://farm/take-1");
    shell.ok("cp -r kh://farm/take-1 kh://farm/take-10");
    shell.fails("cp -r kh://farm/take-1 kh://farm/take-1/again", 1, "itself");
    shell.ok("rm -r kh://farm/take-1");
    assert_eq!(shell.names("ls kh://farm"), ["take-10/"]);
    assert_eq!(shell.names("ls -r kh://farm").len(), 1101);
    shell.ok("cp -r kh://farm/take-10/ out");
    assert!(shell.tree("out") == shell.tree("in"));
}

#[test]
fn several_sources_go_into_a_folder_under_their_own_names() {
    let shell = Shell::new();
    for name in ["a", "b", "hd/1", "sd/1"] {
        shell.write(&format!("in/{name}"), name);
    }
    shell.ok("cp in/a --if-absent in/b -j1 kh://farm/two");
    assert_eq!(shell.names("ls -r kh://farm"), ["two/a", "two/b"]);
    shell.ok("cp -r in/a in/b in/hd in/sd/ kh://farm/all/");
    shell.ok("cp -r kh://farm/two/a kh://farm/two/b kh://farm/all/hd kh://farm/all/sd/ out");
    assert!(shell.tree("out") == shell.tree("in"));

    shell.fails("cp in/a", 1, "DEST is missing");
    shell.fails("cp in/hd/1 in/sd/1 kh://farm/", 1, "two sources have the name");
    shell.fails("cp kh://farm/two/a kh://farm/two/b in/a", 1, "need a folder");
    shell.fails("cp -r kh://farm/none kh://farm/two/b rest", 3, "1 of 2 failed");
    assert_eq!(shell.tree("rest"), [("b".into(), b"b".into())]);
}

#[test]
fn a_move_removes_only_what_it_has_saved() {
    let shell = Shell::new();
    for name in ["in/a", "in/hd/1", "outside/x"] {
        shell.write(name, name);
    }
    let files = shell.tree("in");
    symlink("../outside", shell.path("in/link")).unwrap();
    shell.fails("mv -r in kh://farm/one", 1, "not a regular file");
    assert_eq!(shell.tree("outside").len(), 1);
    fs::remove_file(shell.path("in/link")).unwrap();
    shell.ok("mv -r in kh://farm/one");
    assert!(!shell.path("in").exists());

    shell.ok("mv -r kh://farm/one kh://farm/two");
    shell.fails("mv kh://farm/two/a kh://farm/two/", 1, "itself");
    shell.fails("mv kh://farm/two/a kh://farm/two/hd/1 --if-absent", 4, "condition");
    shell.fails("mv kh://farm/two/a kh://nowhere/a", 3, "bucket not found");
    shell.fails("mv kh://farm/one/a kh://farm/b", 3, "not found");
    assert_eq!(shell.names("ls -r kh://farm"), ["two/a", "two/hd/1"]);
    shell.ok("mv -r kh://farm/two out");
    assert!(shell.tree("out") == files && shell.names("ls -r kh://farm").is_empty());
}

#[test]
fn no_copy_of_one_source_replaces_another_source() {
    let shell = Shell::new();
    shell.write("in/new/hd/old/1", "new");
    shell.write("in/hd/old/1", "old");
    shell.ok("cp -r in kh://farm");
    // The first source's copy is `hd/old/1`, which is also all that the second has.
    shell.fails("mv -r -j1 kh://farm/new/hd kh://farm/hd/old kh://farm/", 1, "also a source");
    shell.ok("cp -r kh://farm out");
    assert!(shell.tree("out") == shell.tree("in"));
}

#[tokio::test]
async fn a_move_keeps_a_source_that_was_replaced_meanwhile() {
    let shell = Shell::new();
    shell.write("old", random_bytes(5, 16 * MIB));
    shell.write("new", "newer");
    shell.ok("cp old kh://farm/clip");
    let config = shell.config_with(|config| {
        let gateway = SlowLink::new(8 << 20).to(config["gateways"][0].as_str().unwrap());
        config.insert("gateways".into(), vec![gateway].into());
        config.insert("discover".into(), false.into());
    });
    let mut moving = shell.spawn(&format!("mv kh://farm/clip out/ --config {config}"));
    eventually("the download has begun", async || shell.path("out").exists()).await;
    // The link runs on this thread, so the move cannot end meanwhile.
    shell.ok("cp new kh://farm/clip");
    eventually("the move has ended", async || moving.try_wait().unwrap().is_some()).await;
    assert!(fs::read(shell.path("out/clip")).unwrap() == random_bytes(5, 16 * MIB));
    assert_eq!(moving.wait().unwrap().code(), Some(4));
    assert_eq!(shell.ok("cat kh://farm/clip"), "newer");
}

#[test]
fn a_move_of_a_file_that_changes_during_its_upload_exits_with_4() {
    let shell = Shell::new();
    shell.write("live", random_bytes(7, 8 * MIB));
    shell.cluster.pause("serve");
    let mut moving = shell.spawn("mv live kh://farm/live");
    let is_live =
        |file: fs::DirEntry| fs::read_link(file.path()).is_ok_and(|it| it.ends_with("live"));
    let open_files = || fs::read_dir(format!("/proc/{}/fd", moving.id())).unwrap().flatten();
    wait_until("the file is open", || open_files().any(is_live));
    // If the edit comes before the upload has looked at the file, the removal is what notices.
    std::thread::sleep(std::time::Duration::from_secs(1));
    shell.write("live", random_bytes(8, 9 * MIB));
    shell.cluster.resume("serve");
    assert_eq!(moving.wait().unwrap().code(), Some(4));
    assert!(shell.path("live").exists());
}

#[test]
fn a_move_leaves_a_source_that_is_a_link_to_a_folder() {
    let shell = Shell::new();
    shell.write("library/master", "frames");
    symlink("library", shell.path("link")).unwrap();
    for source in ["link", "link/", "link/."] {
        shell.fails(&format!("mv -r {source} kh://farm/in"), 1, "link");
        assert_eq!(shell.tree("library").len(), 1, "{source}");
    }
    shell.ok("cp -r link kh://farm/in");
}

#[test]
fn a_move_takes_all_the_names_of_one_file() {
    let shell = Shell::new();
    shell.write("in/0", random_bytes(6, MIB));
    (1..20)
        .for_each(|n| fs::hard_link(shell.path("in/0"), shell.path(&format!("in/{n}"))).unwrap());
    shell.ok("mv -r in kh://farm/in");
    assert!(shell.tree("in").is_empty() && shell.names("ls -r kh://farm").len() == 20);
}

#[test]
fn no_two_sources_land_on_one_file_through_a_link() {
    let shell = Shell::new();
    shell.write("in/take", "first");
    shell.write("in/latest", "second");
    shell.ok("cp -r in kh://farm");
    fs::create_dir(shell.path("out")).unwrap();
    // It leads nowhere until the first source has been copied.
    symlink("take", shell.path("out/latest")).unwrap();
    shell.fails("mv -j1 kh://farm/take kh://farm/latest out", 1, "link");
    assert_eq!(shell.names("ls -r kh://farm"), ["latest", "take"]);
}

#[test]
fn a_key_that_could_not_be_honoured_is_refused() {
    let shell = Shell::new();
    shell.write("in/a", "a");
    shell.ok("cp -r in kh://farm/in");
    shell.fails("rm -r kh://farm/in --idempotency-key k", 2, "--idempotency-key");
    shell.fails("cp kh://farm/in/a out --idempotency-key k", 1, "--idempotency-key");
    assert!(shell.names("ls -r kh://farm") == ["in/a"] && !shell.path("out").exists());
}

#[test]
fn a_command_says_that_no_gateway_answers_while_it_goes_on_trying() {
    let shell = Shell::new();
    shell.cluster.kill("serve");
    let mut list = shell.command("ls --timeout 2m");
    let mut list = list.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(list.stderr.take().unwrap()).lines();
    let word = lines.next().unwrap().unwrap();
    assert!(word.contains("no gateway answers") && word.contains("connecting to"), "{word}");
    shell.cluster.start_node("serve");
    assert!(list.wait().unwrap().success() && lines.next().is_none());
}

#[test]
fn a_copy_never_replaces_one_of_its_own_sources() {
    let shell = Shell::new();
    shell.write("in/x", "outer");
    shell.write("in/logs/x", "inner");
    shell.ok("cp -r in kh://farm/logs");
    shell.fails("cp -r kh://farm/logs kh://farm", 1, "itself");
    assert_eq!(shell.ok("cat kh://farm/logs/x"), "outer");
    assert_eq!(shell.ok("cat kh://farm/x"), "outer");
}

#[test]
fn a_mistyped_place_is_not_taken_for_a_path() {
    let shell = Shell::new();
    shell.write("in/a", "x");
    shell.ok("cp -r in kh://farm/in");
    for dest in ["", "s3://farm/out", "kh:/farm/out"] {
        shell.fails(&format!("cp -r kh://farm/in {dest}"), 2, "path");
        shell.fails(&format!("sync kh://farm/in {dest}"), 2, "path");
    }
    shell.ok("cp -r kh://farm/in ./s3://farm");
}

#[test]
fn a_download_keeps_the_permissions_of_the_file_that_it_replaces() {
    let shell = Shell::new();
    shell.write("shared", "x");
    shell.ok("cp shared kh://farm/a");
    fs::set_permissions(shell.path("shared"), fs::Permissions::from_mode(0o666)).unwrap();
    shell.ok("cp kh://farm/a shared");
    assert_eq!(fs::metadata(shell.path("shared")).unwrap().permissions().mode() & 0o777, 0o666);
}

#[test]
fn a_failed_condition_does_not_hide_a_worse_failure() {
    let shell = Shell::new();
    shell.write("out/a", "there already");
    shell.ok("cp out/a kh://farm/in/a");
    shell.fails("cp -r --if-absent -j1 kh://farm/in out", 4, "1 of 1 failed");
    shell.ok("cp out/a kh://farm/in/b//unsafe");
    shell.fails("cp -r --if-absent -j1 kh://farm/in out", 1, "2 of 2 failed");
}

#[test]
fn p4_a_a_lookup_that_fails_does_not_pass_for_there_being_no_object() {
    let shell = Shell::new();
    shell.write("clip", "x");
    shell.ok("cp clip kh://farm/clip");
    // The list that would follow the lookup fails too, but its error names the folder.
    shell.cluster.pause("serve");
    shell.fails("rm -r --timeout 1s kh://farm/clip", 1, "kh://farm/clip: ");
    shell.fails("rm -r --timeout 1s kh://farm/clip/", 1, "kh://farm/clip/: ");
    shell.cluster.resume("serve");

    // Here the list would fail too, so the error has to be the lookup's.
    let too_long = format!("kh://farm/{}", "x".repeat(1025));
    shell.fails(&format!("rm -r {too_long}"), 1, "the object's name");
    shell.fails(&format!("cp -r {too_long} out"), 1, "the object's name");
}

#[test]
fn no_name_makes_a_download_write_outside_its_folder() {
    let shell = Shell::new();
    shell.write("bait", "x");
    let absolute = format!("job/{}", shell.path("absolute").display());
    for name in ["job/../escaped", "job/a/../../../escaped", &absolute, "job/..", "job/fine"] {
        shell.ok(&format!("cp bait kh://farm/{name}"));
    }
    shell.fails("cp -r kh://farm/job deep/out", 1, "4 of 5 failed");
    shell.fails("cp kh://farm/job/.. deep/out/", 1, "not safe");
    let files: Vec<_> = shell.tree(".").into_iter().map(|(path, _)| path).collect();
    assert_eq!(files, [Path::new("bait"), Path::new("deep/out/fine")]);

    // Nor through a link that is there already.
    symlink("../..", shell.path("deep/out/link")).unwrap();
    shell.ok("cp bait kh://farm/linked/link/escaped");
    shell.fails("cp -r kh://farm/linked deep/out", 1, "is a link");
    assert!(!shell.path("escaped").exists());
}

#[test]
fn pipes_work_both_ways() {
    let shell = Shell::new();
    let body = random_bytes(2, 5 * MIB + 1);
    let mut upload = shell.spawn("cp - kh://farm/piped");
    upload.stdin.take().unwrap().write_all(&body).unwrap();
    assert!(upload.wait().unwrap().success());
    assert!(shell.bytes("cat kh://farm/piped") == body);

    // As in `cat | head`: no complaint, but no claim of success either.
    let mut cat = shell.command("cat kh://farm/piped");
    let mut cat = cat.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    cat.stdout.take().unwrap().read_exact(&mut [0; 10]).unwrap();
    let output = cat.wait_with_output().unwrap();
    assert!(!output.status.success() && output.stderr.is_empty(), "{output:?}");
}

#[test]
fn p2_c_an_interrupted_upload_is_not_ended_by_its_pipe_closing() {
    let shell = Shell::new();
    let mut upload = shell.spawn("cp - kh://farm/piped");
    let mut pipe = upload.stdin.take().unwrap();
    pipe.write_all(&random_bytes(3, 4 * MIB)).unwrap();
    kill_process(Pid::from_child(&upload), Signal::TERM).unwrap();
    drop(pipe);
    assert!(!upload.wait().unwrap().success());
    shell.fails("stat kh://farm/piped", 3, "not found");
}

#[test]
fn p4_g_an_interrupted_download_leaves_the_old_file_and_nothing_else() {
    let shell = Shell::new();
    // A larger one leaves its draft, to resume from.
    shell.write("master", random_bytes(4, 30 * MIB));
    shell.ok("cp master kh://farm/master");
    shell.write("out/master", "old");
    let line = crate::resuming::on_a_rationed_link(&shell, "cp kh://farm/master out", 20 * MIB);
    let mut download = shell.with_sigint("--default-signal", &line).spawn().unwrap();
    let has_bytes = |file: fs::DirEntry| file.metadata().unwrap().len() > MIB as u64;
    keelhaul_lab::wait_until("some has come", || {
        fs::read_dir(shell.path("out")).unwrap().flatten().any(has_bytes)
    });
    kill_process(Pid::from_child(&download), Signal::INT).unwrap();
    assert_eq!(download.wait().unwrap().code(), Some(130));
    assert!(shell.tree("out") == [("master".into(), b"old".into())]);
}
