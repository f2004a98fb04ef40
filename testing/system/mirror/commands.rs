//! `--dest-config`, and `bucket set --feed`.

use std::fs;
use std::path::Path;
use std::time::Duration;

use keelhaul_client::{ErrorKind, WatchFrom};
use keelhaul_lab::{Cluster, MIB};

use crate::copying::label;
use crate::sites::{BUCKET, Site, body, small};

#[tokio::test(flavor = "multi_thread")]
async fn o_107_an_added_feed_has_every_later_write_of_every_gateway_and_shard() {
    let site = Site::of(Cluster::builder().gateways(2).catalog_shards(2).start());
    site.run("mb kh://old");
    let put_all = async |prefix: &str| {
        let names = Vec::from_iter((10..50).map(|number| format!("{prefix}{number}")));
        for (index, name) in names.iter().enumerate() {
            site.client
                .on_connection(index)
                .put("old", name, body(1), Default::default())
                .await
                .unwrap();
        }
        names
    };
    let changes = async || site.client.changes("old", "", &WatchFrom::Start, Duration::ZERO).await;
    put_all("before").await;
    assert_eq!(changes().await.unwrap_err().kind(), ErrorKind::NoFeed);

    site.run("bucket set kh://old --feed");
    let names = put_all("after").await;
    site.run("bucket set kh://old --feed --keep-old 1h");
    assert_eq!(
        site.client.delete_bucket("old").await.unwrap_err().kind(),
        ErrorKind::BucketNotEmpty
    );
    let mut seen = Vec::from_iter(changes().await.unwrap().changes.into_iter().map(|it| it.name));
    seen.sort();
    assert_eq!(seen, names);
    assert!(site.run("bucket show kh://old --json").contains(r#""feed":true"#));
}

#[tokio::test(flavor = "multi_thread")]
async fn cp_sync_and_mv_reach_a_second_cluster_with_the_metadata() {
    let [east, west] = Site::pair();
    let across = |line| east.run(&format!("{line} --dest-config {}", west.config().display()));
    for (name, size) in [("show", 0), ("show/1.ts", 3 * MIB), ("master", 130 * MIB)] {
        east.put(name, size).await;
        label(&east, name, "first").await;
    }
    across("cp -r kh://masters kh://masters");
    assert_eq!(west.contents(BUCKET).await, east.contents(BUCKET).await);

    east.put("show", 5).await;
    east.delete("master").await;
    assert_eq!(across("sync kh://masters kh://masters --delete"), "copy show\ndelete master\n");
    assert_eq!(west.contents(BUCKET).await, east.contents(BUCKET).await);

    // Another config for the same cluster must not let a move destroy its only copy.
    let mut onto_itself = east.cluster.command();
    onto_itself
        .args(["mv", "kh://masters/show", "kh://masters/show", "--dest-config"])
        .arg(east.config());
    assert!(String::from_utf8(onto_itself.output().unwrap().stderr).unwrap().contains("to itself"));
    across("mv kh://masters/show kh://masters/show");
    assert_eq!(east.names().await, ["show/1.ts"]);
    assert_eq!(west.names().await, ["show", "show/1.ts"]);
}

fn refusal(site: &Site, line: &str, dest_config: &Path) -> String {
    let mut command = site.cluster.command();
    command.args(line.split(' ')).arg("--dest-config").arg(dest_config);
    String::from_utf8(command.output().unwrap().stderr).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_config_from_before_a_rotation_is_not_taken_for_another_cluster() {
    let [site] = Site::several([small]);
    site.put("show/1.ts", 1).await;
    let (dir, old) = (site.cluster.dir(), site.cluster.dir().join("old.toml"));
    fs::copy(dir.join("ca.pem"), dir.join("old.pem")).unwrap();
    fs::write(&old, fs::read_to_string(site.config()).unwrap().replace("ca.pem", "old.pem"))
        .unwrap();
    site.run(&format!("rotate authority {} begin", dir.display()));

    let said = refusal(&site, "sync kh://masters/show kh://masters --delete", &old);
    assert_eq!(site.names().await, ["show/1.ts"]);
    assert!(said.contains("overlap"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_fails_says_in_which_cluster() {
    let [east, west] = Site::pair();
    let copy = || refusal(&east, "cp kh://masters/a kh://masters/a", &west.config());
    assert!(copy().contains("at the source"), "{}", copy());
    east.put("a", 1).await;
    west.run("rb kh://masters");
    assert!(copy().contains("to the destination"), "{}", copy());
}

#[tokio::test(flavor = "multi_thread")]
async fn o_109_a_repeated_copy_gets_its_first_result_whatever_has_become_of_its_source() {
    let [east, west] = Site::pair();
    east.put("other", 5).await;
    for size in [1, 70 * MIB] {
        let line = format!(
            "cp kh://masters/film kh://masters/copy --json --idempotency-key={size} --dest-config {}",
            west.config().display()
        );
        east.put("film", size).await;
        let first = east.run(&line);
        east.put("film", 2).await;
        west.put("copy", 3).await;
        assert_eq!(east.run(&line), first);
        east.delete("film").await;
        assert_eq!(east.run(&line), first);
        let reuse =
            east.cluster.command().args(line.replacen("film", "other", 1).split(' ')).status();
        assert_eq!((reuse.unwrap().code(), west.contents(BUCKET).await["copy"].0), (Some(4), 3));
    }
}
