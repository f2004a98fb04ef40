//! The metrics say what each bucket holds, and what it has served.

use keelhaul_lab::{Cluster, http_get, wait_until};

#[test]
fn each_buckets_traffic_and_contents_are_counted() {
    let cluster = Cluster::builder().gateways(1).storage(3).start();
    let file = cluster.dir().join("clip");
    std::fs::write(&file, vec![7; 100_000]).unwrap();
    let file = file.to_str().unwrap();
    for command in [
        &["mb", "kh://masters"][..],
        &["mb", "kh://proxies"],
        &["cp", file, "kh://masters/a"],
        &["cp", file, "kh://masters/b"],
        &["cp", "kh://masters/a", "kh://proxies/a"],
        &["cp", "kh://proxies/a", "/dev/null"],
        &["cat", "kh://proxies/a", "--wait=1m"],
    ] {
        cluster.run(command);
    }
    assert!(!cluster.command().args(["stat", "kh://made-up/a"]).output().unwrap().status.success());

    let figure = |node: &str, metric: &str, bucket: &str| {
        let series = format!("keelhaul_bucket_{metric}{{tenant=\"default\",bucket=\"{bucket}\"}} ");
        let metrics = cluster.get(node, "/metrics").unwrap();
        metrics.lines().find_map(|line| line.strip_prefix(&series)?.parse::<u64>().ok())
    };
    let traffic = |bucket| {
        ["requests_total", "uploaded_bytes_total", "downloaded_bytes_total"]
            .map(|metric| figure("gateway-0", metric, bucket))
    };
    assert_eq!(traffic("masters"), [Some(3), Some(200_000), Some(0)]);
    assert_eq!(traffic("proxies"), [Some(4), Some(0), Some(200_000)]);
    assert_eq!(traffic("made-up"), [None; 3]);

    let keepers = cluster.names("keeper");
    let stored = |bucket| {
        ["objects", "stored_bytes"]
            .map(|metric| keepers.iter().filter_map(|it| figure(it, metric, bucket)).sum::<u64>())
    };
    wait_until("both are counted", || {
        [stored("masters"), stored("proxies")] == [[2, 200_000], [1, 100_000]]
    });
    cluster.run(&["rm", "kh://proxies/a"]);
    wait_until("an empty bucket has no figures", || stored("proxies") == [0, 0]);

    // A scrape with no token has the sums, and no name (S-5). One with a wrong token has nothing.
    let mut pages = String::new();
    for node in cluster.nodes() {
        let address = node.metrics.split('/').nth(2).unwrap();
        pages += &http_get(address, "/metrics").unwrap();
        let patience = std::time::Duration::from_secs(60);
        let guess = keelhaul_node::http::get_as(Some("guess"), address, "/metrics", patience);
        assert!(!guess.is_ok_and(|page| page.contains("keelhaul_bucket_")));
    }
    assert!(!["masters", "proxies", "\"default\""].iter().any(|name| pages.contains(name)));
    assert!(
        pages.contains("keelhaul_bucket_uploaded_bytes_total{tenant=\"\",bucket=\"\"} 200000\n")
    );
}
