//! Which close saves a file under `keelhaul mount`, and which does not.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::process::Command;

use keelhaul_lab::{MIB, StartJob, random_bytes, wait_until};
use rustix::io::Errno;
use rustix::process::Signal;

use crate::scene::{close, errno, scene, signal, succeeded};

#[test]
fn p2_a_a_file_is_saved_by_its_last_close_and_no_sooner() {
    scene(|scene| {
        let _mount = scene.mount(&[]);
        scene.put("a.m3u8", "old");
        let mut file = File::create(scene.path("a.m3u8")).unwrap();
        file.write_all(b"new").unwrap();
        file.sync_all().unwrap();
        close(file.try_clone().unwrap()).unwrap();
        assert_eq!(scene.bash("cat a.m3u8"), "old");
        assert_eq!(fs::read_to_string(scene.path("a.m3u8")).unwrap(), "new");
        assert_eq!(scene.text("a.m3u8").unwrap(), "old");
        file.write_all(b"er").unwrap();
        close(file).unwrap();
        assert_eq!(scene.text("a.m3u8").unwrap(), "newer");
        assert_eq!(scene.stat("a.m3u8")["content_type"], "application/vnd.apple.mpegurl");
    });
}

#[test]
fn parts_that_were_sent_can_be_rewritten_cut_off_and_left_empty() {
    scene(|scene| {
        let (_mount, mut body) = (scene.mount(&[]), random_bytes(1, 33 * MIB).to_vec());
        let mut file = File::create(scene.path("a")).unwrap();
        file.write_all(&body).unwrap();
        wait_until("the full parts but the first are sent", || scene.parts() == Some(3));
        for offset in [5, 9 * MIB] {
            file.write_all_at(b"rewritten", offset as u64).unwrap();
            body[offset..][..9].copy_from_slice(b"rewritten");
        }
        for size in [20 * MIB, 32 * MIB + 5] {
            file.set_len(size as u64).unwrap();
            body.resize(size, 0);
        }
        assert_eq!(scene.get("a"), None);
        close(file).unwrap();
        assert!(scene.get("a").unwrap() == body);
        assert_eq!(scene.parts(), None);
    });
}

#[test]
fn p2_a_a_writer_that_fails_or_is_killed_leaves_the_old_file() {
    scene(|scene| {
        let _mount = scene.mount(&[]);
        scene.put("a", "old");
        for shell in ["bash", "dash"] {
            for script in [
                "exec > a; echo half; kill -KILL $$",
                "exec > a; echo half; exit 3",
                "exec > a; head -c 20M /dev/zero; kill -TERM $$",
                "sh -c 'echo half; kill -KILL $$' > a; true",
                "sh -c 'kill -KILL $$' > a; true",
                "{ sh -c 'echo half; exit 1'; echo more; } > a",
            ] {
                scene.shell(shell, script).output().unwrap();
                assert_eq!(scene.text("a").unwrap(), "old", "{shell}: {script}");
            }
        }
        wait_until("the parts are freed", || scene.parts().is_none());
    });
}

#[test]
fn shells_and_forked_writers_save_once_and_whole() {
    scene(|scene| {
        let _mount = scene.mount(&[]);
        for shell in ["bash", "dash"] {
            for (script, text) in [
                ("/bin/echo a > f", "a\n"),
                (": > f", ""),
                ("{ /bin/echo a; /bin/false; $K cat kh://video/f; echo b; } > f", "a\noldb\n"),
                ("exec 3> f; (echo a >&3); $K cat kh://video/f >&3; exec 3>&-", "a\nold"),
                // The one that opened it is gone before its child writes.
                (
                    "mkfifo $L/go; (exec > f; echo a; { read x < $L/go; echo b; } &); \
                  [ $($K cat kh://video/f) = old ]; s=$?; echo > $L/go; rm $L/go; exit $s",
                    "a\nb\n",
                ),
            ] {
                scene.put("f", "old");
                succeeded(scene.shell(shell, script).output().unwrap());
                wait_until(script, || scene.text("f").unwrap() == text);
            }
        }
    });
}

#[test]
fn a_saved_file_can_be_written_only_once_it_is_emptied() {
    scene(|scene| {
        let _mount = scene.mount(&[]);
        scene.put("a", "2\n1\n");
        let mut file = File::options().write(true).open(scene.path("a")).unwrap();
        assert_eq!((errno(file.write_all(b"3")), errno(close(file))), (Errno::PERM, Errno::PERM));
        scene.bash("touch a; sort -o a a");
        assert_eq!(scene.text("a").unwrap(), "1\n2\n");
    });
}

#[test]
fn close_returns_the_clusters_refusal() {
    scene(|scene| {
        let _mount = scene.mount(&[]);
        let mut file = File::create_new(scene.path("a")).unwrap();
        file.write_all(b"second").unwrap();
        scene.put("a", "first");
        assert_eq!(errno(close(file)), Errno::EXIST);
        assert_eq!(fs::read_to_string(scene.path("a")).unwrap(), "first");
    });
}

#[test]
fn a_lost_cluster_is_an_error_and_the_mount_outlasts_it() {
    scene(|scene| {
        scene.put("a", "old");
        let _mount = scene.mount(&["--timeout", "10s"]);
        let mut file = File::create(scene.path("a")).unwrap();
        file.write_all(b"new").unwrap();
        scene.cluster.kill_all();
        assert_eq!(errno(close(file)), Errno::IO);
        assert_eq!(errno(fs::metadata(scene.path("b"))), Errno::IO);
        scene.cluster.start_all();
        wait_until("it reads again", || fs::read(scene.path("a")).is_ok_and(|it| it == b"old"));
    });
}

#[test]
fn a_full_spool_saves_nothing_though_the_writer_ignores_it() {
    scene(|scene| {
        let spool = scene.cluster.dir().join("spool");
        fs::create_dir(&spool).unwrap();
        let mut tmpfs = Command::new("mount");
        succeeded(
            tmpfs.args(["-t", "tmpfs", "-o", "size=1M", "none"]).arg(&spool).output().unwrap(),
        );
        let mut mount = scene.mount(&["--spool", spool.to_str().unwrap()]);
        scene.put("a", "old");
        let mut file = File::create(scene.path("a")).unwrap();
        assert_eq!(errno(file.write_all(&vec![1; 2 * MIB])), Errno::NOSPC);
        assert_eq!(errno(close(file)), Errno::NOSPC);
        wait_until("the room is free", || fs::write(scene.path("b"), vec![1; MIB / 2]).is_ok());
        signal(&mount, Signal::TERM);
        assert!(mount.wait().unwrap().success() && !scene.dir.exists());

        let mut job = scene.job("echo 1 > c; head -c 2M /dev/zero > a || true");
        assert_eq!(job.env("TMPDIR", &spool).status().unwrap().code(), Some(1));
        assert_eq!((scene.text("a").unwrap(), scene.get("c")), ("old".into(), None));
        succeeded(Command::new("umount").arg(&spool).output().unwrap());
    });
}

#[test]
fn a_mount_that_is_killed_saves_nothing_and_is_swept_away() {
    scene(|scene| {
        let mount = scene.mount(&[]);
        let _writer =
            scene.shell("bash", "exec > a; echo half; : > $L/open; exec sleep 1000").job();
        scene.await_sign("open");
        drop(mount);
        wait_until("the mount and its folder are gone", || {
            !scene.is_mounted() && !scene.dir.exists()
        });
        assert_eq!(scene.get("a"), None);
    });
}
