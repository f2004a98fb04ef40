//! `keelhaul run` saves all of a job's changes, in order, or none.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use keelhaul_lab::{StartJob, wait_until};
use rustix::process::Signal;

use crate::scene::{Scene, failed, scene, signal};

const CHANGES: &str = "
    echo new > replaced; echo new > added; echo more >> added; head -c 20M /dev/zero > large
    rm removed; mv moved there; rm -r folder; echo gone > scratch; rm scratch";

fn lay_out(scene: &Scene) -> impl Fn() {
    let names = ["folder/in/a", "moved", "removed", "replaced"];
    names.iter().for_each(|name| scene.put(name, name));
    move || {
        assert_eq!(
            (scene.names(), scene.text("replaced").unwrap()),
            (names.map(String::from).into(), "replaced".into())
        )
    }
}

#[test]
fn a_job_sees_its_changes_and_others_do_once_it_has_succeeded() {
    scene(|scene| {
        let is_untouched = lay_out(scene);
        let script = format!(
            "{CHANGES}; [ \"$(echo * $(cat added there))\" = 'added large replaced there new more moved' ]
            [ ! -e folder ]; : > $L/done; until [ -e $L/end ]; do sleep 0.05; done"
        );
        let mut job = scene.job(&script).job();
        scene.await_sign("done");
        wait_until("the bytes go up while it works", || scene.parts() == Some(3));
        is_untouched();
        fs::write(scene.cluster.dir().join("end"), "").unwrap();
        assert!(job.wait().unwrap().success() && !scene.dir.exists());
        assert_eq!(scene.names(), ["added", "large", "replaced", "there"]);
        let texts = ["added", "replaced", "there"].map(|it| scene.text(it).unwrap());
        assert_eq!(texts, ["new\nmore\n", "new\n", "moved"]);
        assert!(scene.get("large").unwrap() == vec![0; 20 << 20] && scene.parts().is_none());
    });
}

#[test]
fn p2_a_a_job_that_fails_or_is_stopped_changes_nothing() {
    scene(|scene| {
        let is_untouched = lay_out(scene);
        for (ending, code) in [("exit 7", 7), ("kill -KILL $$", 137)] {
            assert_eq!(failed(&mut scene.job(&format!("{CHANGES}; {ending}"))).0, code);
            is_untouched();
        }
        for (name, sent, code) in [("term", Signal::TERM, Some(130)), ("kill", Signal::KILL, None)]
        {
            let wait = format!(
                "trap 'exit 0' TERM; echo $$ > $L/pid; : > $L/{name}; while sleep 0.05; do :; done"
            );
            let mut job = scene.job(&format!("{CHANGES}; {wait}")).job();
            scene.await_sign(name);
            signal(&job, sent);
            assert_eq!(job.wait().unwrap().code(), code);
            let pid = fs::read_to_string(scene.cluster.dir().join("pid")).unwrap();
            let has_ended = || fs::read_link(format!("/proc/{}/exe", pid.trim())).is_err();
            wait_until("nothing is left", || {
                has_ended() && !scene.is_mounted() && !scene.dir.exists()
            });
            is_untouched();
        }
    });
}

/// The first names in the bucket's feed.
fn order(scene: &Scene, count: usize) -> Vec<String> {
    let mut watch = scene.cluster.command();
    let mut watch =
        watch.args(["watch", "kh://video", "--from", "start"]).stdout(Stdio::piped()).job();
    let lines = BufReader::new(watch.stdout.take().unwrap()).lines().take(count);
    lines.map(|it| it.unwrap().rsplit(' ').next().unwrap().to_owned()).collect()
}

#[test]
fn files_are_saved_in_the_order_of_their_last_close_or_rename() {
    scene(|scene| {
        scene.cluster.run(&["bucket", "set", "kh://video", "--feed"]);
        scene.put("old", "old");
        scene.run(
            "rm old; exec 3> list; echo > tmp; head -c 9M /dev/zero > z; echo > y; echo > x
            echo again >> y; exec 3>&-; mv tmp renamed; head -c 9M /dev/zero > tmp; mv tmp large",
        );
        assert_eq!(order(scene, 8), ["old", "z", "x", "y", "list", "renamed", "large", "old"]);
    });
}

#[test]
fn a_playlist_is_saved_after_what_it_plays_and_before_what_was_written_after_it() {
    scene(|scene| {
        scene.cluster.run(&["bucket", "set", "kh://video", "--feed"]);
        scene.run(
            "mkdir stage stage/low dash; echo '#EXT-X-STREAM-INF:' > stage/all.m3u8
            for it in stage/low/{a.m3u8,b.ts} dash/{a.mpd,done,b.m4s} other.ts; do echo > $it; done",
        );
        let hls = ["stage/low/b.ts", "stage/low/a.m3u8", "stage/all.m3u8"];
        let dash = ["dash/b.m4s", "dash/a.mpd", "dash/done"];
        assert_eq!(order(scene, 7), [&hls[..], &dash, &["other.ts"]].concat());

        // Each of these is copied before its name is written again.
        scene.put("a.ts", "old");
        scene.run("echo > a.m3u8; mv a.ts a.old; printf new > a.ts");
        assert_eq!(["a.old", "a.ts"].map(|it| scene.text(it).unwrap()), ["old", "new"]);
    });
}

#[test]
fn saved_files_can_be_swapped_and_rotated() {
    scene(|scene| {
        ["a", "b", "c"].iter().for_each(|name| scene.put(name, name));
        scene.run("mv a t; mv b a; mv t b; mv c c.1; echo -n new > c; mv c.1 c.2; mv a x; mv x a");
        assert_eq!(scene.names(), ["a", "b", "c", "c.2"]);
        assert_eq!(
            ["a", "b", "c", "c.2"].map(|it| scene.text(it).unwrap()),
            ["b", "a", "new", "c"]
        );
    });
}

#[test]
fn a_job_whose_folder_is_the_current_one_is_saved() {
    scene(|scene| {
        std::fs::create_dir(&scene.dir).unwrap();
        let mut run = scene.cluster.command();
        run.current_dir(&scene.dir).args([
            "run",
            "kh://video",
            ".",
            "--",
            "sh",
            "-c",
            "printf new > a",
        ]);
        crate::scene::succeeded(run.output().unwrap());
        assert_eq!(scene.text("a").as_deref(), Some("new"));
    });
}
