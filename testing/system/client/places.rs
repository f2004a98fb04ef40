//! Odd sources and destinations of `cp`, `mv` and `sync`.

use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::process::Stdio;

use keelhaul_client::PutOptions;
use keelhaul_lab::farm::connect;
use keelhaul_lab::wait_until;

use crate::shell::Shell;

fn with_objects(names: &[&str]) -> Shell {
    let shell = Shell::new();
    for name in names {
        shell.write("next", name);
        shell.ok(&format!("mv next kh://farm/{name}"));
    }
    shell
}

#[test]
fn an_object_that_is_a_folder_too_is_copied_or_named() {
    let shell = with_objects(&["film", "film/720p"]);
    shell.fails("cp -r kh://farm/film out", 1, "kh://farm/film is an object as well");
    shell.fails("cp -r kh://farm/film kh://farm/to/", 1, "kh://farm/film is an object as well");
    shell.ok("cp -r kh://farm/film/ out");
    shell.ok("cp -r kh://farm/film out --include *p");
    shell.ok("mv -r kh://farm/film kh://farm/to");
    assert_eq!(shell.names("ls -r kh://farm"), ["to", "to/720p"]);

    let shell = with_objects(&["show/final", "show/final/final"]);
    shell.fails("mv -r kh://farm/show/final kh://farm/show", 1, "also a source");
    assert_eq!(shell.ok("cat kh://farm/show"), "show/final");
}

#[test]
fn a_missing_source_is_not_found_whatever_the_patterns() {
    let shell = with_objects(&["show/1.ts"]);
    shell.fails("cp -r kh://farm/shwo out --exclude *.tmp", 3, "not found");
    shell.fails("mv -r kh://farm/shwo kh://farm/done --include *.ts", 3, "not found");
}

#[test]
fn a_missing_bucket_hides_no_other_source_or_failure() {
    let shell = with_objects(&["a", "b"]);
    fs::create_dir_all(shell.path("out/a/a")).unwrap();
    shell.fails("cp -j1 kh://farm/a kh://absent/c kh://farm/b out", 1, "kh://absent/c");
    assert_eq!(shell.tree("out"), [("b".into(), "b".into())]);
}

#[test]
fn one_of_several_sources_does_not_go_into_a_folder_of_its_own_name() {
    let shell = with_objects(&["a", "b"]);
    fs::create_dir_all(shell.path("out/a")).unwrap();
    shell.fails("cp kh://farm/a kh://farm/b out", 1, "a folder");
    assert_eq!(shell.tree("out"), [("b".into(), "b".into())]);
}

#[test]
fn nothing_is_moved_to_what_keeps_no_bytes() {
    let shell = with_objects(&["a"]);
    symlink("/dev/null", shell.path("device")).unwrap();
    symlink("/proc/self/fd/1", shell.path("pipe")).unwrap();
    shell.fails("mv kh://farm/a device", 1, "not a regular file");
    shell.fails("mv kh://farm/a pipe", 1, "not a regular file");
    assert_eq!(shell.ok("cp kh://farm/a pipe"), "a");
}

#[test]
fn a_recursive_move_leaves_a_link_that_it_is_given() {
    let shell = Shell::new();
    shell.write("private", "master");
    symlink("private", shell.path("link")).unwrap();
    shell.fails("mv -r link kh://farm/", 1, "is a link");
    assert!(shell.path("link").is_symlink() && shell.names("ls kh://farm").is_empty());
}

#[test]
fn a_download_replaces_no_link_and_no_file_behind_standard_output() {
    let shell = with_objects(&["one", "two"]);
    symlink("/proc/self/fd/1", shell.path("stdout")).unwrap();
    let joined = File::create(shell.path("joined")).unwrap();
    for name in ["one", "two"] {
        let mut copy = shell.command(&format!("cp kh://farm/{name} stdout"));
        assert!(copy.stdout(joined.try_clone().unwrap()).status().unwrap().success());
    }
    assert_eq!(fs::read(shell.path("joined")).unwrap(), b"onetwo");
    symlink("unmounted/file", shell.path("link")).unwrap();
    shell.fails("cp kh://farm/one link", 1, "link");
    assert!(shell.path("stdout").is_symlink() && shell.path("link").is_symlink());
}

#[test]
fn p2_c_a_file_that_was_empty_is_watched_for_changes_as_any_other() {
    let shell = Shell::new();
    shell.write("take", "");
    shell.cluster.pause("serve");
    let mut copy = shell.command("cp take kh://farm/ --idempotency-key k --timeout 5m");
    let mut copy = copy.stderr(File::create(shell.path("log")).unwrap()).spawn().unwrap();
    let log = || fs::read_to_string(shell.path("log")).unwrap();
    wait_until("it has opened the file, and waits", || log().contains("still trying"));
    shell.write("take", "half");
    shell.cluster.resume("serve");
    let is_saved = copy.wait().unwrap().success();
    assert!(!is_saved || shell.ok("cat kh://farm/take").is_empty(), "{}", log());

    shell.ok("cp /proc/version kh://farm/");
    assert_eq!(shell.bytes("cat kh://farm/version"), fs::read("/proc/version").unwrap());
}

#[test]
fn what_a_killed_download_left_is_not_uploaded() {
    let shell = Shell::new();
    shell.write("in/.keelhaul-a1b2c3.part", "half");
    shell.write("in/whole", "whole");
    shell.ok("cp -r in kh://farm");
    shell.ok("sync in kh://farm");
    assert_eq!(shell.names("ls kh://farm"), ["whole"]);
}

#[test]
fn an_attribute_gives_a_copy_no_content_type() {
    let shell = with_objects(&["upload"]);
    shell.ok("cp kh://farm/upload kh://farm/page.html --attribute job=1");
    assert_eq!(shell.json("stat kh://farm/page.html --json")["content_type"], "");
}

#[test]
fn sync_removes_empty_folders_that_are_in_a_files_way() {
    let shell = with_objects(&["trailer"]);
    fs::create_dir_all(shell.path("out/trailer/tmp")).unwrap();
    shell.ok("sync kh://farm out --delete");
    assert!(shell.path("out/trailer").is_file());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_folders_marker_is_not_copied_to_a_buckets_top() {
    let shell = with_objects(&["show/1.ts"]);
    let client = connect(&shell.cluster, |_| {}).0;
    client.put("farm", "show/", bytes::Bytes::new(), PutOptions::default()).await.unwrap();
    shell.ok("mb kh://site");
    shell.ok("sync kh://farm/show kh://site --delete");
    shell.ok("cp -r kh://farm/show kh://site");
    assert_eq!(shell.names("ls -r kh://site"), ["1.ts"]);
}

#[test]
fn a_refusal_is_not_taken_for_no_object() {
    let shell = Shell::new();
    shell.ok("bucket set kh://farm --keep-old forever");
    shell.write("film", "12345");
    shell.ok("cp film kh://farm/");
    let then = humantime::format_rfc3339_millis(std::time::SystemTime::now());
    let dir = shell.cluster.dir().to_str().unwrap();
    let token = shell.cluster.run(&["token", dir, "--grant", "list,delete:farm"]);
    let config = shell.config_with(|config| {
        config.remove("token_file");
        config.insert("token".into(), token.trim().into());
    });
    shell.write("film", "123456");
    shell.ok("cp film kh://farm/");

    let job = format!("--config {config} kh://farm/film");
    assert_eq!(shell.json(&format!("du {job} --json"))["bytes"], 6);
    shell.fails(&format!("cp -r {job} out"), 1, "not allowed");
    shell.fails(&format!("undo -r {job} --since {then}"), 1, "not allowed");
    shell.ok(&format!("rm -r {job}"));
    assert!(shell.names("ls kh://farm").is_empty());
}

#[test]
fn a_log_that_cannot_be_written_changes_no_outcome() {
    let shell = with_objects(&["in/a"]);
    ["in/a", "in/b"].iter().for_each(|name| shell.write(name, "new"));
    let code = |line| {
        let full = Stdio::from(File::create("/dev/full").unwrap());
        shell.command(line).stderr(full).status().unwrap().code()
    };
    assert_eq!(code("stat kh://farm/none"), Some(3));
    assert_eq!(code("cp -r -j1 in kh://farm/in --if-absent"), Some(4));
    assert_eq!(shell.ok("cat kh://farm/in/b"), "new");
}

#[test]
fn a_download_to_a_descriptor_reaches_the_file_that_is_open() {
    let (shell, mut file) = (Shell::new(), tempfile::tempfile().unwrap());
    shell.write("a", "frames");
    shell.ok("cp a kh://farm/");
    file.set_len(100).unwrap();
    for (verb, succeeds) in [("mv", false), ("cp", true)] {
        let mut command = shell.command(&format!("{verb} kh://farm/a /dev/fd/0"));
        let output = command.stdin(file.try_clone().unwrap()).output().unwrap();
        assert_eq!(output.status.success(), succeeds, "{output:?}");
    }
    assert_eq!(std::io::read_to_string(&mut file).unwrap(), "frames");
}
