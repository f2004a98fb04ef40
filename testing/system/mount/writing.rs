//! What a job can do to a file's bytes.

use std::fs;

use keelhaul_lab::{MIB, StartJob, random_bytes, wait_until};

use crate::scene::{failed, scene};

#[test]
fn parts_that_were_sent_can_be_rewritten_cut_off_and_left_empty() {
    scene(|scene| {
        let mut body = random_bytes(1, 33 * MIB).to_vec();
        fs::write(scene.cluster.dir().join("body"), &body).unwrap();
        let script = format!(
            "exec 3> a; cat $L/body >&3; until [ -e $L/go ]; do sleep 0.05; done
            for at in 5 9M; do printf rewritten | dd of=a seek=$at oflag=seek_bytes conv=notrunc; done
            truncate -s 20M a; truncate -s {} a",
            32 * MIB + 5
        );
        let mut job = scene.job(&script).job();
        wait_until("the full parts but the first are sent", || scene.parts() == Some(3));
        assert_eq!(scene.get("a"), None);
        scene.give_sign("go");
        assert!(job.wait().unwrap().success());
        [5, 9 * MIB].into_iter().for_each(|at| body[at..][..9].copy_from_slice(b"rewritten"));
        [20 * MIB, 32 * MIB + 5].into_iter().for_each(|size| body.resize(size, 0));
        assert!(scene.get("a").unwrap() == body);
        assert_eq!(scene.parts(), None);
    });
}

#[test]
fn shells_and_forked_writers_save_once_and_whole() {
    scene(|scene| {
        for shell in ["bash", "dash"] {
            for (script, text) in [
                ("/bin/echo a > f", "a\n"),
                (": > f", ""),
                ("{ /bin/echo a; /bin/false; $K cat kh://video/f; echo b; } > f", "a\noldb\n"),
                ("exec 3> f; (echo a >&3); $K cat kh://video/f >&3; exec 3>&-", "a\nold"),
                // The one that opened it is gone before its child writes, and so is the job's command.
                ("(exec > f; echo a; { sleep 0.3; echo b; } &)", "a\nb\n"),
            ] {
                scene.put("f", "old");
                scene.run(&format!("{shell} -c '{script}'"));
                assert_eq!(scene.text("f").unwrap(), text, "{shell}: {script}");
            }
        }
    });
}

#[test]
fn a_saved_file_can_be_written_only_once_it_is_emptied() {
    scene(|scene| {
        scene.put("a", "2\n1\n");
        let said = failed(&mut scene.job("echo 3 | dd of=a conv=notrunc || true; echo > b")).1;
        assert!(said.contains("in place") && scene.names() == ["a"], "{said}");
        scene.run("touch a; sort -o a a");
        assert_eq!(scene.text("a").unwrap(), "1\n2\n");
    });
}

#[test]
fn processes_that_open_a_saved_file_together_share_it() {
    scene(|scene| {
        let names = Vec::from_iter((0..20).map(|it| format!("log-{it}")));
        names.iter().for_each(|name| scene.put(name, ""));
        scene
            .run("for it in log-*; do for step in {1..8}; do echo $step >> $it & done; wait; done");
        names.iter().for_each(|name| assert_eq!(scene.text(name).unwrap().lines().count(), 8));
    });
}

/// The shell moves its descriptor for each note, and a thread's children have copies until their `exec`.
const BLOCKS: &str = r#"
import os, subprocess, threading
def fork():
    while writing:
        subprocess.run("true")
writing = True
(thread := threading.Thread(target=fork)).start()
shell = subprocess.Popen(["bash", "-c", """for film in {1..1000}; do {
    echo first; basename /second & for step in {1..20}; do echo >> /dev/null; done; wait; echo last
} > block-$film; done"""])
for number in range(200):
    with open(f"thread-{number}", "w") as file:
        file.write("first\nsecond\nlast\n")
code, writing = shell.wait(), False
exit(code)
"#;

#[test]
fn p2_a_a_thousand_shell_blocks_beside_a_forking_thread_are_saved_whole() {
    scene(|scene| {
        for user in scene.users() {
            let mut job = scene.job_of(user, "/usr/bin/python3 -c \"$BLOCKS\"");
            crate::scene::succeeded(job.env("BLOCKS", BLOCKS).output().unwrap());
            let listed = scene.cluster.run(&["ls", "-r", "--json", "kh://video"]);
            let size = |it| serde_json::from_str::<serde_json::Value>(it).unwrap()["size"].as_u64();
            assert_eq!(Vec::from_iter(listed.lines().map(size)), [Some(18); 1200]);
            scene.cluster.run(&["rm", "-r", "kh://video/"]);
        }
    });
}
