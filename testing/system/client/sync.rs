//! `sync`, `du`, patterns and profiles.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use crate::shell::Shell;

/// What a command printed, in order of name rather than of completion.
fn actions(shell: &Shell, line: &str) -> Vec<String> {
    let mut lines: Vec<_> = shell.ok(line).lines().map(str::to_owned).collect();
    lines.sort();
    lines
}

fn write_all(shell: &Shell, names: &[&str]) {
    names.iter().for_each(|name| shell.write(name, name));
}

#[test]
fn sync_copies_only_what_differs_in_every_direction() {
    let shell = Shell::new();
    write_all(&shell, &["in/same", "in/a/edited", "in/a/b/gone", "neighbour"]);
    shell.write("in/empty", "");
    shell.ok("cp neighbour kh://farm/up2");
    let hops = ["in kh://farm/up", "kh://farm/up kh://farm/across", "kh://farm/across out"];
    for hop in hops {
        assert_eq!(actions(&shell, &format!("sync {hop}")).len(), 4);
        assert_eq!(shell.ok(&format!("sync {hop} --delete")), "");
    }
    let untouched = shell.json("stat kh://farm/up/same --json");

    // The same size, so only the checksum can tell.
    shell.write("in/a/edited", "in/a/EDITED");
    fs::remove_dir_all(shell.path("in/a/b")).unwrap();
    for hop in hops {
        assert_eq!(shell.ok(&format!("sync {hop} --size-only")), "");
        let changes = ["copy a/edited", "delete a/b/gone"];
        assert_eq!(actions(&shell, &format!("sync {hop} --delete --dry-run")), changes);
        assert_eq!(actions(&shell, &format!("sync {hop} --delete")), changes);
    }
    assert_eq!(shell.tree("out"), shell.tree("in"));
    assert!(!shell.path("out/a/b").exists());
    assert_eq!(shell.json("stat kh://farm/up/same --json"), untouched);
    assert_eq!(shell.ok("cat kh://farm/up2"), "neighbour");

    // A file becomes a folder, and a folder a file.
    write_all(&shell, &["swapped/same/inner", "swapped/a"]);
    shell.ok("sync swapped kh://farm/up --delete");
    shell.ok("sync kh://farm/up out --delete");
    assert_eq!(shell.tree("out"), shell.tree("swapped"));
}

#[test]
fn sync_never_writes_or_deletes_outside_its_target() {
    let shell = Shell::new();
    write_all(&shell, &["work/secret", "work/elsewhere/kept", "work/out/extra", "evil"]);
    symlink("../elsewhere", shell.path("work/out/link")).unwrap();
    symlink("../secret", shell.path("work/out/alias")).unwrap();
    for name in ["../secret", "a/../../new", "/rooted", "link/kept", "alias", "fine"] {
        shell.ok(&format!("cp evil kh://farm/in/{name}"));
    }
    let assert_untouched = || {
        assert_eq!(fs::read(shell.path("work/secret")).unwrap(), b"work/secret");
        assert_eq!(shell.tree("work/elsewhere"), [("kept".into(), "work/elsewhere/kept".into())]);
        assert!(!shell.path("work/new").exists());
    };

    shell.fails("sync kh://farm/in work/out", 1, "5 of 6 failed");
    assert_untouched();
    // The links go, but not what they lead to. And after a failed copy, nothing else goes.
    shell.fails("sync kh://farm/in work/out --delete", 1, "3 of 6 failed");
    assert_untouched();
    let names: Vec<_> = shell.tree("work/out").into_iter().map(|(name, _)| name).collect();
    assert_eq!(names, ["alias", "extra", "fine", "link/kept"].map(std::path::PathBuf::from));

    shell.fails("sync kh://farm/typo work/out --delete", 3, "not found");
    shell.fails("sync typo kh://farm/in --delete", 1, "not a folder");
    shell.fails("sync kh://farm/in/a kh://farm/in --delete", 1, "overlap");
    assert_eq!((shell.tree("work/out").len(), shell.names("ls -r kh://farm").len()), (4, 6));
}

#[test]
fn patterns_choose_what_is_copied_counted_and_removed() {
    let shell = Shell::new();
    write_all(&shell, &["in/a.ts", "in/a.log", "in/hd/b.ts", "in/hd/tmp/c.ts"]);
    shell.ok("cp -r in kh://farm/some --include *.ts --exclude tmp");
    assert_eq!(shell.names("ls -r kh://farm"), ["some/a.ts", "some/hd/b.ts"]);
    shell.ok("cp -r kh://farm/some out --exclude /a.ts");
    assert_eq!(shell.tree("out"), [("hd/b.ts".into(), "in/hd/b.ts".into())]);

    write_all(&shell, &["out/mine.log", "out/old.ts"]);
    let done = actions(&shell, "sync kh://farm/some out --delete --include *.ts");
    assert_eq!(done, ["copy a.ts", "delete old.ts"]);

    symlink("nowhere", shell.path("in/broken")).unwrap();
    shell.fails("sync in kh://farm/all", 1, "1 of 5 failed");
    assert_eq!(shell.ok("sync in kh://farm/all --exclude broken"), "");
    let usage = shell.ok("du kh://farm/all --depth 1 --exclude *.log");
    let usage: Vec<_> = usage.split_whitespace().collect();
    assert_eq!(usage, ["24", "2", "kh://farm/all/hd/", "31", "3", "kh://farm/all"]);
    assert_eq!(shell.json("du --json")["objects"], 6);

    assert_eq!(shell.ok("rm -r kh://farm/all --include *.log -n"), "kh://farm/all/a.log\n");
    shell.fails("rm kh://farm/all/a.log --exclude *.log", 1, "need -r");
    shell.ok("rm -r kh://farm/all --exclude *.log");
    assert_eq!(shell.names("ls -r kh://farm/all"), ["all/a.log"]);
}

#[test]
fn a_flag_outranks_the_environment_and_a_file_outranks_a_profile() {
    let shell = Shell::new();
    let works = |line: &str, config: &str, profile: &str| {
        let mut command = shell.command(line);
        command.env("XDG_CONFIG_HOME", shell.path("home"));
        command.env("KEELHAUL_CONFIG", config).env("KEELHAUL_PROFILE", profile);
        command.output().unwrap().status.success()
    };
    let file = shell.cluster.client_config().display().to_string();
    assert!(works(&format!("profile add lab {file}"), "", ""));
    assert!(!works(&format!("profile add lab {file}"), "", ""));
    assert!(!works(&format!("profile add ../lab {file}"), "", ""));
    let saved = fs::metadata(shell.path("home/keelhaul/lab.toml")).unwrap();
    assert_eq!(saved.permissions().mode() & 0o077, 0);

    assert!(works("ls --profile lab", "missing", "") && works("--profile lab ls", "missing", ""));
    assert!(works("ls", "", "lab") && works("ls", &file, "missing"));
    assert!(!works("ls --profile missing", &file, "lab") && !works("ls", "", ""));
    assert!(works(&format!("profile add default {file}"), "", "") && works("ls", "", ""));
    assert!(works("profile rm default", "", "") && !works("ls", "", ""));
}

#[test]
fn sync_deletes_nothing_under_a_link_that_it_could_not_follow() {
    let shell = Shell::new();
    write_all(&shell, &["in/intro.ts", "in/old.ts", "disk/0.ts"]);
    symlink("../disk", shell.path("in/hd")).unwrap();
    let sync = "sync in kh://farm --delete --include *.ts";
    shell.ok(sync);
    fs::rename(shell.path("disk"), shell.path("unmounted")).unwrap();
    fs::rename(shell.path("in/old.ts"), shell.path("in/new.ts")).unwrap();
    shell.fails(sync, 1, "in/hd");
    assert_eq!(shell.names("ls -r kh://farm"), ["hd/0.ts", "intro.ts", "new.ts", "old.ts"]);
    assert_eq!(shell.ok(&format!("{sync} --exclude hd/*")), "delete old.ts\n");
}

#[test]
fn nothing_in_an_excluded_folder_stops_a_copy() {
    let shell = Shell::new();
    write_all(&shell, &["in/1.ts", "in/tmp/2.ts"]);
    symlink("..", shell.path("in/tmp/top")).unwrap();
    symlink("nowhere", shell.path("in/tmp/dangling")).unwrap();
    symlink(".", shell.path("in/again")).unwrap();
    let not_utf8 = <std::ffi::OsStr as std::os::unix::ffi::OsStrExt>::from_bytes(b"\xff.log");
    fs::write(shell.path("in").join(not_utf8), "").unwrap();
    for (verb, dest) in [("sync", "kh://farm/synced"), ("cp -r", "kh://farm/copied")] {
        let line = format!("{verb} in {dest} --exclude=*.log --exclude=again");
        shell.ok(&format!("{line} --exclude=tmp/"));
        assert_eq!(shell.ok(&format!("cat {dest}/1.ts")), "in/1.ts");
        shell.fails(&format!("{line} --exclude=tmp/2.ts"), 1, "loop");
    }
}
