//! `keelhaul serve`, on a disk that is full for a while.

use bytes::Bytes;
use keelhaul_client::{Client, Config, PutOptions};
use keelhaul_lab::{Lab, wait_until};

/// Fills the disk under `folder` of the server's data, until both a large and a small put have
/// failed. Once there is room again, both must succeed, with no restart.
fn writes_again_after_a_full_disk(folder: &str) {
    Lab::serve(folder, |lab| {
        lab.run(&["mb", "kh://media"]);
        let runtime = tokio::runtime::Runtime::new().expect("a runtime");
        let mut config = Config::load(lab.client_config()).expect("a config");
        config.timeout = std::time::Duration::from_secs(5);
        let client = runtime.block_on(async { Client::new(config) }).expect("a client");
        let put = |size: usize| {
            // Long names make the catalog grow quickly too.
            let name = format!("{:01000}", rand::random::<u64>());
            let body = Bytes::from(vec![7; size]);
            runtime.block_on(client.put("media", &name, body, PutOptions::default())).map(|_| name)
        };
        let sizes = [4 << 20, 100];
        let mut saved = Vec::from(sizes.map(|size| (put(size).expect("a put"), size)));

        lab.disk("serve").set_full(true);
        for size in sizes {
            saved.extend(std::iter::from_fn(|| Some((put(size).ok()?, size))));
        }
        lab.disk("serve").set_full(false);
        for size in sizes {
            wait_until("a put succeeds", || put(size).map(|name| saved.push((name, size))).is_ok());
        }

        for (name, size) in saved {
            let read =
                async { client.get("media", &name, Default::default()).await?.bytes().await };
            assert!(runtime.block_on(read).expect("a get") == vec![7; size]);
        }
    });
}

#[test]
fn p1_e_a_single_server_writes_again_after_its_storage_was_full() {
    writes_again_after_a_full_disk("chunks");
}

#[test]
fn p1_e_a_single_server_writes_again_after_its_whole_disk_was_full() {
    writes_again_after_a_full_disk("");
}
