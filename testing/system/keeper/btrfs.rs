//! A storage node on a file system that frees no part of an extent. This needs root.

use std::fs;
use std::process::Command;

use keelhaul_lab::harness::{BUCKET, Harness};
use keelhaul_lab::{Cluster, isolated, random_bytes, wait_until};

#[test]
fn the_room_of_deleted_objects_comes_back_though_their_neighbours_stay() {
    const COUNT: u64 = 400;
    const SIZE: usize = 300_000;
    isolated(|| {
        let cluster = Harness::start(Cluster::builder().storage(3).set("keeper.grace=1s"));
        let run = |line: &str| {
            let mut shell = Command::new("sh");
            shell.args(["-c", line]).arg(cluster.node("storage-0").data_dir);
            shell.current_dir(cluster.dir()).output().unwrap()
        };
        cluster.kill("storage-0");
        let made = run("truncate -s 500M image && mkfs.btrfs image && mount -o loop image $0");
        assert!(made.status.success(), "{made:?}");
        scopeguard::defer! { cluster.kill("storage-0"); run("umount --lazy $0"); }
        cluster.start_node("storage-0");
        cluster.wait_healthy();

        let (folder, url) = (cluster.dir().join("files"), &format!("kh://{BUCKET}/files/"));
        fs::create_dir(&folder).unwrap();
        for n in 0..COUNT {
            let name = format!("{n:03}.{}", if n % 8 == 0 { "kept" } else { "doomed" });
            fs::write(folder.join(name), random_bytes(n, SIZE)).unwrap();
        }
        cluster.run(&["cp", "-r", "--jobs=64", &folder.to_string_lossy(), url]);
        cluster.wait_healthy();
        cluster.run(&["rm", "-r", url, "--exclude=*.kept"]);
        wait_until("two thirds of the room are free", || {
            let used = run("sync --file-system $0 && df -B1 --output=used $0 | tail -1").stdout;
            String::from_utf8_lossy(&used).trim().parse::<u64>().unwrap() < COUNT * SIZE as u64 / 3
        });
        cluster.run(&["cp", "-r", url, &cluster.dir().join("read").to_string_lossy()]);
        assert_eq!(cluster.metric("storage-0", "keelhaul_storage_damaged_chunks"), 0.0);
    });
}
