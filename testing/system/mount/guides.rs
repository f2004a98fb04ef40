//! The commands of the guide and of the example.

use std::fs;
use std::io::{self, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use keelhaul_lab::{StartJob, keelhaul, wait_until};

use crate::scene::{scene, succeeded};

/// Runs the page's `sh` blocks, in order, as one script.
fn run(page: &str) {
    scene(|scene| {
        scene.cluster.run(&["rb", "kh://video"]);
        let blocks = page.split("```").skip(1).step_by(2);
        let script: String = blocks.filter_map(|block| block.strip_prefix("sh\n")).collect();
        let script = format!("trap 'kill $(jobs -p) 2> /dev/null || true' EXIT\n{script}");
        let (dir, programs) = (scene.cluster.dir(), keelhaul().with_file_name(""));
        let examples = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples");
        std::os::unix::fs::symlink(examples, dir.join("examples")).unwrap();
        let mut bash = Command::new("timeout");
        bash.args(["300", "bash", "-euxo", "pipefail", "-c", &script]).current_dir(dir);
        bash.env("PATH", format!("{}:{}", programs.display(), std::env::var("PATH").unwrap()));
        bash.env("KEELHAUL_CONFIG", scene.cluster.client_config()).env("TMPDIR", dir);
        assert!(succeeded(bash.output().unwrap()).contains("index.m3u8"));
    });
}

#[test]
fn the_guide_runs() {
    run(include_str!("../../../docs/guide/transcoders.md"));
}

#[test]
fn the_example_runs() {
    run(include_str!("../../../examples/ingest/README.md"));
}

/// Two posts of one name overlap when the notifier is restarted.
#[test]
fn the_examples_jobs_for_one_film_take_turns() {
    scene(|scene| {
        let (dir, port) = (scene.cluster.dir(), "8000");
        // It stands for the encoder. The old master's goes on until the new one's has ended, or has had time to.
        let encoder = "#!/bin/sh\ncat <&3 > index.m3u8; : > $L/began
            grep -q new index.m3u8 || for it in $(seq 30); do [ -e $L/done ] || sleep 0.1; done";
        fs::write(dir.join("ffmpeg"), encoder).unwrap();
        fs::set_permissions(dir.join("ffmpeg"), fs::Permissions::from_mode(0o755)).unwrap();
        let programs =
            [dir.to_owned(), keelhaul().with_file_name("")].map(|it| it.display().to_string());
        let mut worker =
            Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/ingest/worker.py"));
        worker
            .arg(port)
            .env("PATH", format!("{}:{}", programs.join(":"), std::env::var("PATH").unwrap()));
        worker
            .env("KEELHAUL_CONFIG", scene.cluster.client_config())
            .env("TMPDIR", dir)
            .env("L", dir);
        let (_worker, address) = (worker.job(), format!("127.0.0.1:{port}"));
        wait_until("it listens", || TcpStream::connect(&address).is_ok());
        let post = |master| {
            scene.put("masters/film", master);
            let event = r#"{"Records": [{"eventName": "ObjectCreated:Put",
                "s3": {"bucket": {"name": "video"}, "object": {"key": "masters/film"}}}]}"#;
            let mut link = TcpStream::connect(&address).unwrap();
            write!(link, "POST / HTTP/1.0\r\nContent-Length: {}\r\n\r\n{event}", event.len())
                .unwrap();
            move || assert!(io::read_to_string(link).unwrap().contains(" 204 "))
        };
        let await_first = post("old");
        scene.await_sign("began");
        post("new")();
        scene.give_sign("done");
        await_first();
        assert_eq!(scene.text("streams/film/index.m3u8").unwrap(), "new");
    });
}
