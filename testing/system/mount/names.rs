//! Folders, renaming, and what is refused.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;

use rustix::io::Errno;

use crate::scene::{errno, failed, listed, scene};

#[test]
fn folders_are_made_listed_moved_and_removed() {
    scene(|scene| {
        let _mount = scene.mount(&[]);
        for name in ["x/a", "x/a.1", "x/a/hidden", "x/b/c", "y//z", "y/../z", "y/fit"] {
            scene.put(name, name);
        }
        assert_eq!(listed(&scene.path("x")), ["a", "a.1", "b"]);
        assert_eq!(listed(&scene.path("y")), ["fit"]);
        fs::remove_file(scene.path("y/fit")).unwrap();
        assert_eq!(errno(fs::remove_dir(scene.path("y"))), Errno::NOTEMPTY);
        scene.cluster.run(&["rm", "-r", "kh://video/y/"]);
        scene.cluster.run(&["rm", "kh://video/x/a/hidden"]);

        scene.bash("mkdir -p n/empty; mv x n; mv n/x/a n/list.m3u8; rm -r n/x/b; rmdir y");
        assert_eq!(scene.names(), ["n/list.m3u8", "n/x/a.1"]);
        assert_eq!(scene.stat("n/list.m3u8")["content_type"], "application/vnd.apple.mpegurl");
        let found = scene.bash("find . | LC_ALL=C sort | xargs");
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
fn what_cannot_be_done_safely_is_refused_and_changes_nothing() {
    scene(|scene| {
        scene.put("in/a", "old");
        let (mount, a, b) = (scene.mount(&[]), scene.path("in/a"), scene.path("b"));
        assert_eq!(errno(File::options().append(true).open(&a)), Errno::PERM);
        assert_eq!(errno(File::options().read(true).write(true).open(&a)), Errno::PERM);
        assert_eq!(errno(fs::hard_link(&a, &b)), Errno::PERM);
        assert_eq!(errno(std::os::unix::fs::symlink(&a, &b)), Errno::PERM);
        assert_eq!(errno(fs::rename(scene.path("in"), &b)), Errno::XDEV);
        assert_eq!(errno(File::open(&a).unwrap().lock()), Errno::NOLCK);
        assert_eq!(errno(File::create(scene.dir.join(OsStr::from_bytes(b"\xff")))), Errno::ILSEQ);
        let deep = scene.path(&vec!["d".repeat(200); 6].join("/"));
        assert_eq!(errno(fs::create_dir_all(deep)), Errno::NAMETOOLONG);
        assert!(failed(&mut scene.command("mount")).1.contains("mounted there already"));
        drop(mount);

        keelhaul_lab::wait_until("it is swept away", || !scene.is_mounted() && !scene.dir.exists());
        let _mount = scene.mount(&["--read-only"]);
        assert_eq!(errno(fs::write(&a, "new")), Errno::ROFS);
        assert_eq!(errno(fs::remove_file(&a)), Errno::ROFS);
        assert_eq!(
            (scene.names(), scene.text("in/a").unwrap()),
            (vec!["in/a".into()], "old".into())
        );
    });
}

#[test]
fn a_mount_that_cannot_begin_says_why() {
    scene(|scene| {
        let (code, said) =
            failed(scene.cluster.command().args(["mount", "kh://none"]).arg(&scene.dir));
        assert!(code == 3 && said.contains("kh://none"), "{said}");
        let said = failed(scene.command("mount").args(["--spool", "/none"])).1;
        assert!(said.contains("cannot spool in /none"), "{said}");
        assert!(failed(scene.command("run").args(["--", "/none"])).1.contains("cannot run /none"));
        assert!(!scene.dir.exists());

        fs::create_dir_all(scene.path("mine")).unwrap();
        assert!(failed(&mut scene.command("mount")).1.contains("not empty"));
        let script = "unshare -m sh -c 'mount --bind -o nodev /dev/fuse /dev/fuse; exec $K mount kh://video mine'";
        assert!(failed(&mut scene.shell("sh", script)).1.contains("cannot open /dev/fuse"));
    });
}
