//! Real programs make the same files as on a local disk.

use std::process::Command;

use crate::scene::{Scene, scene, succeeded};

const ENCODES: &str = r#"
    f() { ffmpeg -v error -nostdin -i ../clip.mp4 -c copy -fflags +bitexact "$@"; }
    f plain.mp4; f -movflags +faststart fast.mp4; f master.mov
    mkdir hls dash
    f -hls_time 1 -hls_list_size 0 -hls_flags temp_file hls/a.m3u8
    f -seg_duration 1 dash/a.mpd"#;

const COPIES: &str = "
    cp -rp $L/tree one; rsync -r $L/tree/ two; echo changed > two/a/small; rsync -rc $L/tree/ two
    tar -C $L -c tree | tar -x; cp -r one three; rm -r three/a/b";

/// Runs `script` in a local folder and as a job, and reads the result through a mount too.
fn compare(scene: &Scene, script: &str) {
    let script = |folder| format!("mkdir {folder}; cd {folder}\n{script}");
    let dir = scene.cluster.dir();
    let mut local = Command::new("bash");
    succeeded(
        local.args(["-ec", &script("local")]).current_dir(dir).env("L", dir).output().unwrap(),
    );
    scene.run(&script("job"));
    let _mount = scene.mount(&[]);
    scene.bash("$K cp -r kh://video/ $L/saved; for it in job $L/saved/job; do diff -r $L/local $it >&2; done");
}

#[test]
fn ffmpeg_writes_mp4_mov_hls_and_dash() {
    scene(|scene| {
        let clip = scene.cluster.dir().join("clip.mp4");
        let make = "-v error -f lavfi -i testsrc2=s=320x180,noise=alls=60:allf=t -t 4 -g 25 -qp 0 -preset ultrafast -threads 1";
        succeeded(Command::new("ffmpeg").args(make.split(' ')).arg(&clip).output().unwrap());
        scene.put("clip.mp4", std::fs::read(clip).unwrap());
        compare(scene, ENCODES);
    });
}

#[test]
fn cp_rsync_and_tar_copy_a_tree() {
    scene(|scene| {
        let tree = scene.cluster.dir().join("tree");
        std::fs::create_dir_all(tree.join("a/b")).unwrap();
        for (name, size) in [("empty", 0), ("a/small", 100), ("a/b/large", 9 << 20)] {
            std::fs::write(tree.join(name), keelhaul_lab::random_bytes(1, size)).unwrap();
        }
        compare(scene, COPIES);
    });
}

#[test]
fn files_can_be_mapped_but_only_a_job_writes_through_a_mapping() {
    scene(|scene| {
        scene.put("a", "mapped");
        let python = |code: &str| format!("python3 -c \"import mmap, os; {code}\"");
        let read = python("print(mmap.mmap(os.open('a', 0), 0, prot=mmap.PROT_READ)[:].decode())");
        let write =
            python("f = open('b', 'w+'); f.truncate(3); mmap.mmap(f.fileno(), 3)[:] = b'new'");
        assert_eq!(scene.run(&read), "mapped\n");
        // Kernels before 6.15 refuse it there too.
        let output = scene.job(&write).output().unwrap();
        assert_eq!(scene.text("b").as_deref(), output.status.success().then_some("new"));
        assert!(
            output.status.success()
                || String::from_utf8_lossy(&output.stderr).contains("No such device")
        );
        let _mount = scene.mount(&[]);
        assert_eq!(scene.bash(&read), "mapped\n");
        assert!(crate::scene::failed(&mut scene.shell("sh", &write)).1.contains("Read-only"));
    });
}
