//! The commands on file systems that behave unlike ext4, and on other users' files.
//! These need root.

use std::fs;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use keelhaul_lab::isolated;

use crate::shell::Shell;

const EXFAT: &str = "mkfs.exfat image && mount -t exfat-fuse -o loop image drive";
const BTRFS: &str = "mkfs.btrfs image && mount -o loop image drive";

/// Runs `test` with the folder `drive`, which `mount` makes of the file `image`.
fn with_drive(mount: &str, test: fn(&Shell)) {
    isolated(|| {
        let shell = Shell::new();
        let run = |line: &str| {
            Command::new("sh").args(["-c", line]).current_dir(&shell.folder).output().unwrap()
        };
        let made = run(&format!("mkdir drive && truncate -s 200M image && {mount}"));
        assert!(made.status.success(), "{made:?}");
        scopeguard::defer! { run("umount drive"); }
        test(&shell);
    });
}

#[test]
fn a_drive_that_ignores_case_keeps_the_file_of_another_name() {
    with_drive(EXFAT, |shell| {
        for names in [["a.MP4", "a.mp4"], ["Reel/1", "reel/1"]] {
            names.iter().for_each(|name| shell.write(&format!("in/{name}"), name));
            shell.ok("mv -r in kh://farm");
            shell.fails("mv -r kh://farm drive", 1, "another case");
            shell.fails("mv -r kh://farm drive", 1, "another case");
            let left = shell.names("ls -r kh://farm");
            let moved = fs::read_to_string(shell.path("drive").join(names[0])).unwrap();
            assert!(left.len() == 1 && left[0] != moved, "{left:?}");

            let before = shell.tree("drive");
            shell.fails("sync kh://farm drive --delete", 1, "another case");
            assert_eq!(shell.tree("drive"), before);
            shell.ok(&format!("mv kh://farm/{} kh://farm/{moved}", left[0]));
            shell.ok("mv -r kh://farm drive");
            assert_eq!(fs::read_to_string(shell.path("drive").join(moved)).unwrap(), left[0]);
        }
        // It would pass for the file of `day/1` there.
        shell.write("drive/day/0", "frames");
        shell.ok("cp drive/day/0 kh://farm/Day/1");
        shell.fails("mv -r kh://farm drive", 1, "another case");
    });
}

#[test]
fn a_name_whose_case_has_changed_on_such_a_drive_is_deleted_from_the_store() {
    with_drive(EXFAT, |shell| {
        shell.write("drive/take", "frames");
        shell.ok("cp drive/take kh://farm/TAKE");
        assert_eq!(shell.ok("sync drive kh://farm --delete"), "copy take\ndelete TAKE\n");
    });
}

#[test]
fn a_file_that_is_replaced_while_its_folder_is_read_is_neither_deleted_nor_left_out() {
    with_drive(BTRFS, |shell| {
        (0..5000).for_each(|number| shell.write(&format!("drive/{number}.ts"), ""));
        shell.write("drive/index", "playlist");
        let is_over = AtomicBool::new(false);
        std::thread::scope(|scope| {
            scopeguard::defer! { is_over.store(true, Ordering::Relaxed); }
            scope.spawn(|| {
                while !is_over.load(Ordering::Relaxed) {
                    shell.write("drive/next", "playlist");
                    fs::rename(shell.path("drive/next"), shell.path("drive/index")).unwrap();
                    std::thread::sleep(Duration::from_millis(1));
                }
            });
            shell.write("index", "playlist");
            shell.ok("cp index kh://farm/");
            for _ in 0..20 {
                assert_eq!(shell.ok("sync drive kh://farm --delete --include index"), "");
            }
        });

        // The file is replaced once, just as the command opens its folder.
        use rustix::fs::inotify::{CreateFlags, WatchFlags, add_watch, init};
        for _ in 0..20 {
            shell.write("drive/next", "playlist");
            let events = init(CreateFlags::CLOEXEC).unwrap();
            add_watch(&events, shell.path("drive"), WatchFlags::OPEN).unwrap();
            let copy = shell.spawn("sync drive kh://farm/new --include index --dry-run");
            rustix::io::read(&events, &mut [0; 512]).unwrap();
            fs::rename(shell.path("drive/next"), shell.path("drive/index")).unwrap();
            assert_eq!(copy.wait_with_output().unwrap().stdout, b"copy index\n");
        }
    });
}

#[test]
fn a_download_keeps_the_owner_of_the_file_that_it_replaces() {
    use std::os::unix::fs::{MetadataExt, chown};
    isolated(|| {
        let shell = Shell::new();
        shell.write("index", "playlist");
        chown(shell.path("index"), Some(33), Some(34)).unwrap();
        shell.ok("cp index kh://farm/");
        shell.ok("cp kh://farm/index index");
        let file = shell.path("index").metadata().unwrap();
        assert_eq!((file.uid(), file.gid()), (33, 34));
    });
}

#[test]
fn a_move_empties_a_disk_that_has_no_room_for_another_name() {
    with_drive(
        "truncate -s 4M image && mkfs.ext4 -N 2000 image && mount -o loop,nodelalloc image drive",
        |shell| {
            shell.write("drive/spool/first", "");
            let mut filler = fs::File::create(shell.path("drive/filler")).unwrap();
            while std::io::Write::write_all(&mut filler, &[1; 1024]).is_ok() {}
            (0..).find(|it| fs::write(shell.path(&format!("drive/spool/{it}")), "").is_err());
            shell.ok("mv -r drive/spool kh://farm");
            assert!(!shell.path("drive/spool").exists());
        },
    );
}

#[test]
fn two_moves_at_once_to_a_drive_that_ignores_case_lose_nothing() {
    with_drive(EXFAT, |shell| {
        let names = Vec::from_iter((0..100).flat_map(|n| [format!("{n}.MP4"), format!("{n}.mp4")]));
        names.iter().for_each(|name| shell.write(&format!("in/{name}"), name));
        for round in 0..15 {
            shell.ok(&format!("cp -r in kh://farm/{round}"));
            let moves = ["MP4", "mp4"].map(|kind| {
                let line = format!("mv -r kh://farm/{round} drive/{round} --include *.{kind}");
                shell.command(&line).stderr(Stdio::null()).spawn().unwrap()
            });
            moves.into_iter().for_each(|mut it| _ = it.wait().unwrap());
            let left = shell.names(&format!("ls -r kh://farm/{round}/"));
            assert!(left.len() < names.len());
            for name in names.iter().filter(|name| !left.contains(&format!("{round}/{name}"))) {
                let moved = fs::read_to_string(shell.path(&format!("drive/{round}/{name}")));
                assert_eq!(moved.unwrap(), *name);
            }
        }
    });
}

#[test]
fn a_folder_that_was_typed_may_be_listed_in_another_case() {
    with_drive(EXFAT, |shell| {
        shell.write("drive/SHOOT/old", "frames");
        shell.ok("cp drive/SHOOT/old kh://farm/shoot/a");
        shell.ok("sync kh://farm/shoot drive/shoot");
        shell.ok("cp -r kh://farm/shoot drive/shoot");
        shell.ok("mv kh://farm/shoot/a drive/shoot/a");
        assert_eq!(shell.tree("drive/SHOOT").len(), 2);
    });
}
