//! A node that has missed the move of all the root's members finds them by its config.

use keelhaul_lab::Cluster;
use keelhaul_lab::farm::{BUCKET, client_at};
use keelhaul_lab::one_minute::eventually;

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_slept_while_every_member_of_the_root_moved_serves_again() {
    let cluster = Cluster::builder().gateways(2).storage(3).catalog_shards(1).start();
    cluster.wait_healthy();
    cluster.pause("gateway-1");
    for member in cluster.names("catalog") {
        let replace = ["cluster", "replace", cluster.dir().to_str().unwrap(), &member];
        cluster.allowing_kills(|| cluster.run(&replace));
        cluster.wait_status("only the gateway is amiss", |status| {
            let problems = status["problems"].as_array();
            problems.is_some_and(|all| all.iter().all(|it| it.to_string().contains("gateway-1")))
        });
    }
    cluster.resume("gateway-1");
    let client = client_at(&cluster, "gateway-1");
    client_at(&cluster, "gateway-0").create_bucket(BUCKET).await.unwrap();
    let put = async || client.put(BUCKET, "a", bytes::Bytes::from("a"), Default::default()).await;
    eventually("it finds a bucket that is new", async || put().await.is_ok()).await;
}
