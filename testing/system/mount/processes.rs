//! A job's processes end with it, and only they can use its folder.

use std::fs;
use std::io::Write;
use std::process::Stdio;

use keelhaul_lab::{StartJob, wait_until};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};

use crate::scene::{Scene, errno, failed, scene, signal};

/// It has left the job's session and its parent, and ignores a request to stop.
const STRAY: &str = "(setsid sh -c 'trap \"\" TERM; echo $$ > $L/next; mv $L/next $L/stray
    exec sleep 1000' > /dev/null 2>&1 &); until [ -e $L/stray ]; do sleep 0.01; done";

/// Takes the id that a job has left in `$L`.
fn take_id(scene: &Scene, name: &str) -> Pid {
    scene.await_sign(name);
    let path = scene.cluster.dir().join(name);
    let id = fs::read_to_string(&path).unwrap().trim().parse().unwrap();
    fs::remove_file(path).unwrap();
    Pid::from_raw(id).unwrap()
}

fn has_ended(process: Pid) -> bool {
    fs::read_link(format!("/proc/{process}/exe")).is_err()
}

#[test]
fn a_jobs_processes_are_gone_before_its_folder_is_free() {
    scene(|scene| {
        for victim in ["run", "its group", "its warden"] {
            let script =
                format!("echo half > a; echo $PPID > $L/warden; {STRAY}; : > $L/ready; sleep 1000");
            let mut job = scene.job(&script);
            let mut job = std::os::unix::process::CommandExt::process_group(&mut job, 0).job();
            scene.await_sign("ready");
            fs::remove_file(scene.cluster.dir().join("ready")).unwrap();
            let (stray, warden) = (take_id(scene, "stray"), take_id(scene, "warden"));
            match victim {
                "run" => signal(&job, Signal::KILL),
                "its group" => {
                    rustix::process::kill_process_group(Pid::from_child(&job), Signal::KILL)
                        .unwrap()
                }
                _ => kill_process(warden, Signal::KILL).unwrap(),
            }
            assert!(!job.wait().unwrap().success());
            scene.run(&format!("[ ! -e /proc/{stray}/exe ]"));
            assert!(scene.names().is_empty() && !scene.dir.exists(), "{victim}");
        }
    });
}

#[test]
fn a_process_that_is_left_behind_is_killed() {
    scene(|scene| {
        scene.run(&format!("echo > a; {STRAY}"));
        assert!(has_ended(take_id(scene, "stray")) && scene.names() == ["a"]);
    });
}

#[test]
fn a_job_that_leaves_a_writer_behind_saves_nothing() {
    scene(|scene| {
        thread_each(
            ["exec 3> b; sleep 1000 &", "{ cp a b; sleep 1000; cp a c; } &"],
            |index, script| {
                let folder = scene.cluster.dir().join(index.to_string());
                let mut job = scene.cluster.command();
                job.args(["run", "kh://video"]).arg(&folder).args(["--", "sh", "-c"]);
                let said = failed(job.arg(format!("cd \"$0\"; echo > a; {script}")).arg(folder)).1;
                assert!(said.contains("left behind") && scene.names().is_empty(), "{said}");
            },
        );
    });
}

fn thread_each<const N: usize>(scripts: [&str; N], test: impl Fn(usize, &str) + Sync) {
    std::thread::scope(|scope| {
        for (index, script) in scripts.into_iter().enumerate() {
            let test = &test;
            scope.spawn(move || test(index, script));
        }
    });
}

#[test]
fn no_other_process_can_use_a_jobs_folder() {
    scene(|scene| {
        scene.put("saved", "saved");
        let mut job =
            scene.job("echo mine > a; mkdir in; : > $L/ready; cat > b").stdin(Stdio::piped()).job();
        scene.await_sign("ready");
        let [a, saved, new, folder] = ["a", "saved", "new", "in"].map(|it| scene.path(it));
        let refusals = [
            errno(fs::write(&a, "theirs")),
            errno(fs::write(&saved, "theirs")),
            errno(fs::write(&new, "theirs")),
            errno(fs::read(&a)),
            errno(fs::read_dir(&scene.dir)),
            errno(fs::remove_file(&saved)),
            errno(fs::rename(&a, &new)),
            errno(fs::create_dir(&new)),
            errno(fs::remove_dir(&folder)),
            errno(nix::unistd::truncate(&a, 0).map_err(Into::into)),
        ];
        assert_eq!(refusals, [Errno::ACCESS; 10]);
        assert!(failed(&mut scene.job("true")).1.contains("mounted there already"));
        job.stdin.take().unwrap().write_all(b"input").unwrap();
        assert!(job.wait().unwrap().success());
        assert_eq!(scene.names(), ["a", "b", "saved"]);
        assert_eq!(["a", "b"].map(|it| scene.text(it).unwrap()), ["mine\n", "input"]);
    });
}

#[test]
fn of_jobs_that_begin_together_on_one_folder_only_one_has_it() {
    scene(|scene| {
        for round in 0..20 {
            let script = format!("echo >> $L/began-{round}; echo > a; read line || true");
            let start = |_| scene.job(&script).stdin(Stdio::piped()).stderr(Stdio::null()).job();
            let mut jobs = [(); 4].map(start);
            let began = || {
                fs::read(scene.cluster.dir().join(format!("began-{round}")))
                    .map_or(0, |it| it.len())
            };
            wait_until("each has begun or is refused", || {
                jobs.iter_mut().filter_map(|it| it.try_wait().unwrap()).count() + began() == 4
            });
            let saved = jobs.iter_mut().filter_map(|it| it.wait().unwrap().success().then_some(()));
            assert_eq!((saved.count(), began()), (1, 1));
        }
    });
}

#[test]
fn a_job_may_run_another_and_killing_it_leaves_neither_mounted() {
    scene(|scene| {
        scene.cluster.run(&["mb", "kh://other"]);
        scene.put("a", "nested");
        scene.run("$K run kh://other $L/inner -- sh -c 'cp a $L/inner; cp a b'");
        assert_eq!(
            [scene.cluster.run(&["cat", "kh://other/a"]), scene.text("b").unwrap()],
            ["nested"; 2]
        );
        let job = scene.job("$K run kh://other $L/inner -- sh -c ': > $L/ready; sleep 1000'").job();
        scene.await_sign("ready");
        drop(job);
        let inner = scene.cluster.dir().join("inner");
        wait_until("both are gone", || {
            [&inner, &scene.dir].iter().all(|it| it.try_exists().is_ok_and(|it| !it))
        });
    });
}

/// A service's group is orphaned from the start. One that *becomes* so with a stopped member gets SIGHUP.
#[test]
fn a_jobs_end_does_not_hang_up_on_its_callers_group() {
    scene(|scene| {
        let script = "sleep 100 > /dev/null 2>&1 & kill -STOP $!; trap 'kill -KILL $!' EXIT
            $K run kh://video $D -- sh -c 'echo > $D/a; sleep 0.5'";
        let (mut service, job) = (std::process::Command::new("setsid"), scene.job(""));
        service
            .args(["-w", "sh", "-ec", script])
            .envs(job.get_envs().filter_map(|it| Some((it.0, it.1?))));
        assert!(service.status().unwrap().success() && scene.names() == ["a"]);
    });
}

#[test]
fn a_mount_that_is_killed_is_swept_away() {
    scene(|scene| {
        scene.put("a", "old");
        let mount = scene.mount(&[]);
        let _open = fs::File::open(scene.path("a")).unwrap();
        drop(mount);
        wait_until("the mount and its folder are gone", || {
            !scene.is_mounted() && !scene.dir.exists()
        });
    });
}
