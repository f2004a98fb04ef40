//! What a reader sees.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::FileExt;

use keelhaul_lab::{MIB, random_bytes};

use crate::scene::scene;

#[test]
fn p4_d_an_open_file_keeps_its_version_whoever_replaces_it() {
    scene(|scene| {
        let (_mount, path) = (scene.mount(&[]), scene.path("a"));
        let bodies = [9, 5, 7].map(|size| random_bytes(size as u64, size * MIB + 1));
        scene.put("a", &bodies[0]);
        let first = File::open(&path).unwrap();
        scene.put("a", &bodies[1]);
        let second = File::open(&path).unwrap();
        scene.put("a", &bodies[2]);
        let third = File::open(&path).unwrap();
        scene.cluster.run(&["rm", "kh://video/a"]);
        for (mut file, body) in [first, second, third].into_iter().zip(bodies) {
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes).unwrap();
            assert!(bytes == body && file.metadata().unwrap().len() == body.len() as u64);
        }
    });
}

#[test]
fn p4_d_an_open_file_keeps_its_version_though_its_own_job_replaces_it() {
    scene(|scene| {
        scene.put("a", "old");
        assert_eq!(
            scene.run("exec 3< a; printf new > a; exec 4< a; rm a; cat <&3; cat <&4"),
            "oldnew"
        );
    });
}

#[test]
fn p4_b_an_open_sees_the_latest_write() {
    scene(|scene| {
        let _mount = scene.mount(&[]);
        let read = || fs::read_to_string(scene.path("in/a")).ok();
        for text in ["one", "two", "three", ""] {
            scene.put("in/a", text);
            assert_eq!(read().as_deref(), Some(text));
        }
        scene.cluster.run(&["rm", "kh://video/in/a"]);
        assert_eq!(read(), None);
        scene.put("in/a", "back");
        assert_eq!(read().as_deref(), Some("back"));
    });
}

#[test]
fn readers_that_seek_and_go_on_get_the_right_bytes_from_a_small_budget() {
    scene(|scene| {
        let (_mount, body) = (scene.mount(&["--memory", "16MiB"]), random_bytes(1, 30 * MIB + 77));
        (0..4).for_each(|name| scene.put(&name.to_string(), &body));
        let read = |seed: usize| {
            let file = File::open(scene.path(&(seed % 4).to_string())).unwrap();
            let mut bytes = vec![0; 30_001 + seed * 41_003];
            for start in [seed * 3_000_017, 11, 25 * MIB] {
                for offset in (start..body.len().min(start + 9 * MIB)).step_by(bytes.len()) {
                    let len = file.read_at(&mut bytes, offset as u64).unwrap();
                    assert!(bytes[..len] == body[offset..body.len().min(offset + bytes.len())]);
                }
            }
        };
        std::thread::scope(|scope| (0..8).for_each(|seed| _ = scope.spawn(move || read(seed))));
    });
}
