//! The cluster falls silent at each request of a real job in turn. The job is saved whole, or not at all.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use keelhaul_lab::StartJob;

use crate::scene::{Scene, scene};

const TIMEOUT: Duration = Duration::from_secs(1);

/// Like many a real one, it takes every error for the end of a file, or for a file that is not there.
const JOB: &str = "
    cd \"$0\"; [ -e master.ts ] || exit 0
    ffmpeg -v quiet -nostdin -y -i master.ts -c copy -fflags +bitexact -hls_time 1 -hls_list_size 0 index.m3u8
    cat notes/* > all; mv master.ts done.ts; rm -r notes; exit 0";

/// Leads to a gateway, and holds back what is sent from the piece numbered `at` on, until it is over.
struct Outage {
    at: usize,
    pieces: AtomicUsize,
    is_over: AtomicBool,
}

impl Outage {
    fn has_begun(&self) -> bool {
        self.pieces.load(SeqCst) > self.at
    }

    fn listen(self: Arc<Self>, gateway: String) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(&gateway) else { return };
                [&near, &far].iter().for_each(|it| _ = it.set_nodelay(true));
                let (mut from, mut to) = (far.try_clone().unwrap(), near.try_clone().unwrap());
                thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
                let outage = self.clone();
                thread::spawn(move || outage.carry(&near, &far));
            }
        });
        address
    }

    fn carry(&self, mut near: &TcpStream, mut far: &TcpStream) {
        let mut bytes = vec![0; 1 << 20];
        while let Ok(len @ 1..) = near.read(&mut bytes) {
            self.pieces.fetch_add(1, SeqCst);
            while self.has_begun() && !self.is_over.load(SeqCst) {
                thread::sleep(Duration::from_millis(10));
            }
            _ = far.write_all(&bytes[..len]);
        }
        _ = far.shutdown(Shutdown::Both);
    }
}

/// The name, size and checksum of each object under a prefix.
fn contents(scene: &Scene, url: &str) -> Vec<String> {
    let describe = |line| {
        let it: serde_json::Value = serde_json::from_str(line).unwrap();
        let name = it["name"].as_str().unwrap().split_once('/').unwrap().1;
        assert!(!it["checksum"].is_null());
        format!("{name} {} {}", it["size"], it["checksum"])
    };
    scene.cluster.run(&["ls", "-r", "--json", url]).lines().map(describe).collect()
}

/// Gives what the job has left, how it failed if it did, and whether the outage came before its end.
fn play(scene: &Scene, at: usize, timeout: Duration) -> (Vec<String>, Option<String>, bool) {
    let (dir, url) = (scene.cluster.dir(), format!("kh://video/{at}/"));
    scene.cluster.run(&["cp", "-r", "kh://video/before/", &url]);
    let outage = Arc::new(Outage { at, pieces: 0.into(), is_over: false.into() });
    let mut config: toml::Table =
        fs::read_to_string(scene.cluster.client_config()).unwrap().parse().unwrap();
    let gateway = outage.clone().listen(config["gateways"][0].as_str().unwrap().to_owned());
    config.insert("gateways".into(), vec![gateway].into());
    config.insert("discover".into(), false.into());
    config.insert("connections".into(), 1.into());
    config.insert("timeout".into(), format!("{}s", timeout.as_secs()).into());
    let (path, folder) = (dir.join(format!("{at}.toml")), dir.join(format!("job-{at}")));
    fs::write(&path, config.to_string()).unwrap();
    let mut command = scene.cluster.command();
    command.env("KEELHAUL_CONFIG", path).args(["run", &url]).arg(&folder);
    let mut job = command.args(["--", "sh", "-c", JOB]).arg(&folder).stderr(Stdio::piped()).job();
    let ((sender, lines), errors) = (mpsc::channel(), BufReader::new(job.stderr.take().unwrap()));
    thread::spawn(move || errors.lines().for_each(|it| _ = sender.send(it.unwrap())));
    // The outage ends once a call has failed, so that nothing else keeps the job from being saved.
    let (mut said, mut began) = (String::new(), Instant::now());
    loop {
        match lines.recv_timeout(Duration::from_millis(20)) {
            Ok(line) => said = line,
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            Err(mpsc::RecvTimeoutError::Disconnected) => break,
        }
        if !outage.has_begun() {
            began = Instant::now();
        }
        if said.contains("kh://") || began.elapsed() > 8 * timeout {
            outage.is_over.store(true, SeqCst);
        }
    }
    let failure = (!job.wait().unwrap().success()).then_some(said);
    (contents(scene, &url), failure, outage.has_begun())
}

#[test]
fn p2_a_a_job_is_saved_whole_or_not_at_all_whichever_of_its_requests_fails() {
    scene(|scene| {
        let make = "-v error -f lavfi -i testsrc2=s=160x120 -t 3 -g 25 -qp 0 -preset ultrafast -f mpegts -";
        let master = Command::new("ffmpeg").args(make.split(' ')).output().unwrap().stdout;
        scene.put("before/master.ts", master);
        ["index.m3u8", "notes/a", "notes/b"]
            .iter()
            .for_each(|it| scene.put(&format!("before/{it}"), it));
        let before = contents(scene, "kh://video/before/");
        let (after, failure, _) = play(scene, usize::MAX, 60 * TIMEOUT);
        assert!(failure.is_none() && after.len() == 6, "{after:?}, {failure:?}");

        let (next, spoiled, outlasted) = <(AtomicUsize, AtomicUsize, AtomicUsize)>::default();
        let work = || loop {
            let at = next.fetch_add(1, SeqCst);
            let (left, failure, has_begun) = play(scene, at, TIMEOUT);
            assert_eq!(
                &left,
                if failure.is_some() { &before } else { &after },
                "{at}: {failure:?}"
            );
            match failure {
                None if !has_begun => return,
                None => outlasted.fetch_add(1, SeqCst),
                Some(said) => spoiled.fetch_add(said.contains("exited with 0").into(), SeqCst),
            };
        };
        thread::scope(|scope| (0..8).for_each(|_| _ = scope.spawn(work)));
        let counts = [next, spoiled, outlasted].map(AtomicUsize::into_inner);
        println!("tried, spoiled and outlasted: {counts:?}");
        assert!(counts[1] >= 5 && counts[2] >= 1);
    });
}

#[test]
fn a_lost_cluster_is_an_error_and_a_mount_outlasts_it() {
    scene(|scene| {
        scene.put("a", "old");
        let _mount = scene.mount(&["--timeout", "10s"]);
        scene.cluster.kill_all();
        assert_eq!(crate::scene::errno(fs::metadata(scene.path("b"))), rustix::io::Errno::IO);
        scene.cluster.start_all();
        keelhaul_lab::wait_until("it reads again", || {
            fs::read(scene.path("a")).is_ok_and(|it| it == b"old")
        });
    });
}
