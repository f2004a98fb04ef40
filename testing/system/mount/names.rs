//! Folders, renaming, and what is refused.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::process::Stdio;

use keelhaul_lab::{StartJob, wait_until};
use rustix::io::Errno;
use rustix::process::Signal;

use crate::scene::{errno, failed, listed, scene, signal};

#[test]
fn folders_are_made_listed_moved_and_removed() {
    scene(|scene| {
        for name in ["x/a", "x/a.1", "x/a/hidden", "x/b/c", "y//z", "y/../z", "y/fit"] {
            scene.put(name, name);
        }
        assert_eq!(scene.run("LC_ALL=C ls x | xargs; ls y; rm y/fit"), "a a.1 b\nfit\n");
        assert!(failed(&mut scene.job("rmdir y")).1.contains("not empty"));
        scene.cluster.run(&["rm", "-r", "kh://video/y/"]);
        scene.cluster.run(&["rm", "kh://video/x/a/hidden"]);

        let found = scene.run(
            "mkdir -p n/empty y; mv x n; mv n/x/a n/list.m3u8; rm -r n/x/b; rmdir y
            find . | LC_ALL=C sort | xargs",
        );
        assert_eq!(scene.names(), ["n/list.m3u8", "n/x/a.1"]);
        assert_eq!(scene.stat("n/list.m3u8")["content_type"], "application/vnd.apple.mpegurl");
        assert_eq!(found, ". ./n ./n/empty ./n/list.m3u8 ./n/x ./n/x/a.1\n");
    });
}

#[test]
fn a_folder_of_several_pages_lists_each_name_once() {
    scene(|scene| {
        let local = scene.cluster.dir().join("many");
        fs::create_dir(&local).unwrap();
        (0..2100).for_each(|it| fs::write(local.join(format!("{it:04}")), "").unwrap());
        scene.cluster.run(&["cp", "-r", &format!("{}/", local.display()), "kh://video/"]);
        let _mount = scene.mount(&[]);
        assert_eq!(listed(&scene.dir), listed(&local));
    });
}

#[test]
fn a_folder_that_a_job_has_used_does_not_hide_a_later_object() {
    scene(|scene| {
        scene.put("trailer/part", "part");
        let script =
            "rm trailer/part; printf joined | $K cp - kh://video/trailer; sleep 1.1; cat trailer";
        assert_eq!(scene.run(script), "joined");
    });
}

#[test]
fn names_that_are_no_longer_used_are_forgotten() {
    scene(|scene| {
        let local = scene.cluster.dir().join("many");
        fs::create_dir(&local).unwrap();
        let names = Vec::from_iter((0..2000).map(|it| format!("{it:0250}")));
        names.iter().for_each(|it| fs::write(local.join(it), "").unwrap());
        scene.cluster.run(&["cp", "-r", &format!("{}/", local.display()), "kh://video/"]);
        ["idle", "open"].iter().for_each(|it| scene.put(it, it));
        let _mount = scene.mount(&["--memory", "16MiB"]);
        let inode = |name: &str| fs::metadata(scene.path(name)).unwrap().ino();
        let (_open, before) =
            (File::open(scene.path("open")).unwrap(), ["idle", "open"].map(inode));
        wait_until("a name gets a new inode", || {
            names.iter().for_each(|it| _ = inode(it));
            inode("idle") != before[0]
        });
        assert_eq!(inode("open"), before[1]);
    });
}

const REFUSED: &str = r#"
import errno, fcntl, os
for call in (
    lambda: open("in/a", "r+"), lambda: os.link("in/a", "b"),
    lambda: os.symlink("in/a", "b"), lambda: os.rename("in", "b"),
    lambda: fcntl.flock(open("in/a"), fcntl.LOCK_EX), lambda: open(b"\xff", "w"),
    lambda: os.makedirs("/".join(["d" * 200] * 6)),
):
    try:
        call()
    except OSError as error:
        print(errno.errorcode[error.errno], end=" ")
"#;

#[test]
fn what_cannot_be_done_safely_is_refused_and_changes_nothing() {
    scene(|scene| {
        scene.put("in/a", "old");
        let output = scene.job("python3 -c \"$REFUSED\"").env("REFUSED", REFUSED).output().unwrap();
        let refusals = "EPERM EPERM EPERM EXDEV ENOLCK EILSEQ ENAMETOOLONG ";
        assert_eq!(crate::scene::succeeded(output), refusals);
        let said =
            failed(scene.command("run").args(["--read-only", "--", "sh", "-c", "rm $D/in/a"])).1;
        assert!(said.contains("Read-only"), "{said}");
        assert_eq!(
            (scene.names(), scene.text("in/a").unwrap()),
            (vec!["in/a".into()], "old".into())
        );
    });
}

#[test]
fn p2_a_a_mount_refuses_every_change_and_points_to_run() {
    scene(|scene| {
        scene.put("in/a", "old");
        scene.put("empty", "");
        for options in [&[][..], &["--read-only"]] {
            let mut mount = scene.command("mount").args(options).stderr(Stdio::piped()).job();
            wait_until("it is mounted", || scene.is_mounted());
            let [a, b, empty, folder] = ["in/a", "b", "empty", "in"].map(|it| scene.path(it));
            let refusals = [
                errno(fs::write(&a, "new")),
                errno(fs::write(&b, "new")),
                errno(File::options().append(true).open(&empty)),
                errno(nix::unistd::truncate(&a, 0).map_err(Into::into)),
                errno(fs::remove_file(&a)),
                errno(fs::rename(&a, &b)),
                errno(fs::create_dir(&b)),
                errno(fs::remove_dir(&folder)),
                errno(rustix::fs::access(&a, rustix::fs::Access::WRITE_OK).map_err(Into::into)),
            ];
            assert_eq!(refusals, [Errno::ROFS; 9]);
            assert!(failed(&mut scene.command("mount")).1.contains("mounted there already"));
            signal(&mount, Signal::TERM);
            let said = std::io::read_to_string(mount.stderr.take().unwrap()).unwrap();
            assert!(mount.wait().unwrap().success() && !scene.dir.exists());
            assert_eq!(said.contains("`keelhaul run`"), options.is_empty(), "{said}");
        }
        assert_eq!(scene.names(), ["empty", "in/a"]);
        assert_eq!(scene.text("in/a").unwrap(), "old");
    });
}

#[test]
fn a_mount_that_cannot_begin_says_why() {
    scene(|scene| {
        let (code, said) =
            failed(scene.cluster.command().args(["mount", "kh://none"]).arg(&scene.dir));
        assert!(code == 3 && said.contains("kh://none"), "{said}");
        let said = failed(scene.command("run").args(["--spool", "/none", "--", "true"])).1;
        assert!(said.contains("cannot spool in /none"), "{said}");
        assert!(failed(scene.command("run").args(["--", "/none"])).1.contains("cannot run /none"));
        assert!(!scene.dir.exists());

        fs::create_dir_all(scene.path("mine")).unwrap();
        assert!(failed(&mut scene.command("mount")).1.contains("not empty"));
        let script = "unshare -m sh -c 'mount --bind -o nodev /dev/fuse /dev/fuse; exec $K mount kh://video mine'";
        assert!(failed(&mut scene.shell("sh", script)).1.contains("cannot open /dev/fuse"));
    });
}
