//! A job is not saved after anything has gone wrong in it, whatever its exit code.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use keelhaul_lab::StartJob;
use rustix::process::{Pid, Signal, kill_process_group};

use crate::scene::{Scene, failed, scene, succeeded};

/// Each leaves the job's exit code at 0.
const KILLS: [&str; 10] = [
    "sh -c 'exec > a; echo half; kill -KILL $$' || true",
    "sh -c 'exec > a; head -c 300K /dev/zero; kill -TERM $$' || true",
    "sh -c 'echo half; kill -PIPE $$' > a & wait",
    "dash -c \"sh -c 'kill -KILL \\$\\$' > a; true\"",
    "{ echo half; sh -c 'kill -KILL $$' || true; echo end; } > a",
    // Its parent's close may come before its own.
    "exec 3> a; sleep 100 >&3 & kill -KILL $!; exec 3>&-",
    "mkdir stage; sh -c 'echo half; kill -KILL $$' > stage/a & wait; mv stage out",
    "sh -c 'echo half; kill -KILL $$' > new & wait; cp new a; rm new",
    "sh -c 'echo half; kill -KILL $$' > a & wait; echo whole > a",
    // It is not dumpable, as if it had dropped root. So only root may read its exit code.
    "/usr/bin/python3 -Sc \"import ctypes, os; ctypes.CDLL(None).prctl(4, 0); \
     os.write(os.open('a', os.O_WRONLY | os.O_TRUNC), b'half'); os.kill(os.getpid(), 9)\" || true",
];

#[track_caller]
fn assert_spoiled(scene: &Scene, job: &mut Command, reason: &str) {
    let (code, said) = failed(job);
    let last = said.lines().last().unwrap();
    assert!(code == 1 && last.contains(reason), "{job:?}: {said}");
    assert_eq!((scene.names(), scene.text("a").unwrap()), (vec!["a".into()], "old".into()));
}

#[test]
fn p2_a_a_killed_writer_fails_its_job() {
    scene(|scene| {
        scene.put("a", "old");
        for user in scene.users() {
            for kill in KILLS {
                let script = format!("echo > b; set +e; {kill}; exit 0");
                assert_spoiled(scene, &mut scene.job_of(user, &script), "killed");
            }
        }
        assert_eq!(scene.parts(), None);
    });
}

/// Python's own `mmap` would keep a descriptor.
const MAPPER: &str = "import ctypes, os, sys
c = ctypes.CDLL(None); c.mmap.restype = ctypes.c_void_p
file = os.open('a', os.O_RDWR | os.O_TRUNC * bool(sys.argv[1])); exec(sys.argv[1])
at = c.mmap(None, ctypes.c_size_t(8), 3, 1, file, ctypes.c_long(0)); os.close(file)
fill = lambda: ctypes.memset(at, ord('x'), 8); die = lambda: os.kill(os.getpid(), 9)
exec(sys.argv[2])";

#[test]
fn p2_a_a_writer_that_is_killed_with_only_a_mapping_fails_its_job() {
    scene(|scene| {
        let (cut, gap) = ("os.ftruncate(file, 8)", "os.pwrite(file, bytes(1), 7)");
        let script = |sizing: &str, work: &str| {
            format!("/usr/bin/python3 -Sc \"{MAPPER}\" '{sizing}' '{work}' || true")
        };
        let trial = "python3 -c \"import mmap; f = open('t', 'w+'); f.truncate(1); mmap.mmap(f.fileno(), 1)\"";
        if failed(&mut scene.job(&format!("{trial}; exit 1"))).1.contains("No such device") {
            // Before Linux 6.15, no job can write through a mapping.
            return;
        }
        for user in scene.users() {
            scene.put("a", "old");
            for (sizing, work) in [
                (cut, "fill(); die()"),
                (cut, "die()"),
                (gap, "die()"),
                ("os.write(file, bytes(8))", "fill(); die()"),
                (cut, "os.wait() if os.fork() else (fill(), die())"),
            ] {
                assert_spoiled(scene, &mut scene.job_of(user, &script(sizing, work)), "killed");
            }
            // A second program finds the page cached, since the first still has it mapped.
            let first = script(cut, "fill(); os.mkdir(\"mapped\"); os.read(0, 1)");
            let second = script("", "fill(); die()");
            let both =
                format!("{{ until [ -d mapped ]; do sleep 0.01; done; {second}; }} | {first}");
            assert_spoiled(scene, &mut scene.job_of(user, &both), "killed");

            let plain =
                "/usr/bin/python3 -Sc 'import os; file = os.open(\"a\", os.O_WRONLY | os.O_TRUNC)
os.ftruncate(file, 8); os.close(file); os.kill(os.getpid(), 9)' || true";
            (0..10).for_each(|_| _ = succeeded(scene.job_of(user, plain).output().unwrap()));
            succeeded(scene.job_of(user, &script(cut, "fill()")).output().unwrap());
            assert_eq!(scene.text("a").unwrap(), "xxxxxxxx");
        }
    });
}

#[test]
fn a_process_that_fails_or_only_loses_its_reader_does_not() {
    scene(|scene| {
        for user in scene.users() {
            let script =
                "exec 2> log; seq 1000000 | head -1 > a; sh -c 'echo 2; exit 1' > b || true
                /usr/bin/python3 -c 'import os, threading, time
threading.Thread(target=time.sleep, args=(100,)).start(); os.write(1, b\"3\"); os._exit(0)' > c";
            succeeded(scene.job_of(user, script).output().unwrap());
            assert_eq!(
                ["log", "a", "b", "c"].map(|it| scene.text(it).unwrap()),
                ["", "1\n", "2\n", "3"]
            );
            scene.cluster.run(&["rm", "-r", "kh://video/"]);
        }
    });
}

#[test]
fn a_full_spool_saves_nothing_though_the_job_ignores_it() {
    scene(|scene| {
        let spool = scene.cluster.dir().join("spool");
        fs::create_dir(&spool).unwrap();
        let mut tmpfs = Command::new("mount");
        tmpfs.args(["-t", "tmpfs", "-o", "size=1M,nr_inodes=8", "none"]).arg(&spool);
        succeeded(tmpfs.output().unwrap());
        scene.put("a", "old");
        for script in [
            "echo 1 > c; head -c 2M /dev/zero > a",
            "head -c 2M /dev/zero > pass; size=$(wc -c < pass); rm pass; echo $size > a",
            "for it in {1..20}; do : > $it; done",
        ] {
            let mut job = scene.job(&format!("set +e; {script}; exit 0"));
            assert_spoiled(scene, job.env("TMPDIR", &spool), "No space left");
        }
        succeeded(Command::new("umount").arg(&spool).output().unwrap());
    });
}

#[test]
fn p2_a_a_job_that_is_stopped_together_with_run_is_never_saved() {
    scene(|scene| {
        for signal in [Signal::INT, Signal::TERM].repeat(75) {
            let mut job = scene.job("trap 'exit 0' INT TERM; echo half > a; echo; read line");
            job.stderr(Stdio::null());
            let mut job = job.process_group(0).stdin(Stdio::piped()).stdout(Stdio::piped()).job();
            let _input = job.stdin.take();
            BufReader::new(job.stdout.take().unwrap()).lines().next().unwrap().unwrap();
            kill_process_group(Pid::from_child(&job), signal).unwrap();
            assert_eq!(job.wait().unwrap().code(), Some(130));
        }
        assert!(scene.names().is_empty());
    });
}

#[test]
fn a_signal_that_comes_after_the_command_but_before_the_saves_stops_them() {
    scene(|scene| {
        let script = "exec 3> a; { while kill -0 $$; do sleep 0.01; done
            trap 'exit 0' TERM; : > $L/left; until [ -e $L/end ]; do :; done; } 2> /dev/null &";
        let mut job = scene.job(script).job();
        scene.await_sign("left");
        crate::scene::signal(&job, Signal::TERM);
        scene.give_sign("end");
        assert_eq!((job.wait().unwrap().code(), scene.get("a")), (Some(130), None));
    });
}

/// On some kernels, a read of a process's `stat` waits for its `exec`. A pipe in that file's place does too.
#[test]
fn a_close_by_exec_does_not_wait_for_that_exec() {
    scene(|scene| {
        let script = "mkfifo $L/stat; /usr/bin/python3 -c \"import os; file = open('a', 'w')
assert not os.system(f'mount --bind $L/stat /proc/{os.getpid()}/stat')
os.execlp('umount', 'umount', f'/proc/{os.getpid()}/stat')\"";
        let mut job = scene.job(script).job();
        keelhaul_lab::wait_until("the job ends", || job.try_wait().unwrap().is_some());
        assert_eq!(scene.names(), ["a"]);
    });
}

#[test]
fn a_refused_append_or_cut_fails_its_job() {
    scene(|scene| {
        scene.put("a", "old");
        for write in ["echo more >> a", "python3 -c 'import os; os.truncate(\"a\", 1)'"] {
            let script = format!("set +e; {write} 2> /dev/null; rm a; exit 0");
            assert_spoiled(scene, &mut scene.job(&script), "in place");
        }
    });
}
