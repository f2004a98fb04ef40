//! Transfers on links that they fill. The simulator's `--only-load` has more.

use std::time::Duration;

use futures::future::{join, join_all};
use keelhaul_client::{GetOptions, PutOptions};
use keelhaul_lab::harness::{BUCKET, Harness};
use keelhaul_lab::{Cluster, Lab, MIB, random_bytes};

const SIZE: usize = 2 * MIB;
const EACH_WAY: usize = 36;

/// They need about twice their timeout in all, on links of 50 Mbit/s.
#[test]
fn p5_j_transfers_that_fill_the_gateways_links_wait_their_turn_and_none_fails() {
    Lab::run(Cluster::builder().gateways(3).storage(7), |lab| {
        let cluster = Harness::on(&**lab);
        let client = cluster.client.with_timeout(Duration::from_secs(10));
        let body = random_bytes(1, SIZE);
        let put = async |name: String| {
            let saved = client.put(BUCKET, &name, body.clone(), PutOptions::default()).await;
            saved.unwrap_or_else(|error| panic!("put {name}: {error}"));
        };
        let get = async |_| {
            let read =
                async { client.get(BUCKET, "master", GetOptions::default()).await?.bytes().await };
            assert!(read.await.expect("a download") == body);
        };
        cluster.runtime.block_on(put("master".into()));
        lab.names("gateway").iter().for_each(|name| lab.network().throttle(name, 6_250_000));
        let uploads = join_all((0..EACH_WAY).map(|number| put(format!("new/{number}"))));
        cluster.runtime.block_on(join(uploads, join_all((0..EACH_WAY).map(get))));
        lab.network().heal();
        (0..EACH_WAY).for_each(|number| cluster.record(&format!("new/{number}"), 1, SIZE));
        cluster.verify();
    });
}
