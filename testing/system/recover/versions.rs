//! Two versions together refuse each other in plain words, in both directions.
//!
//! A node of the version before protocols had numbers is played here: it has a node's certificate, and
//! its TLS hello offers only what clients speak.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use bytes::Bytes;
use keelhaul_lab::{Cluster, wait_until};
use keelhaul_model::level::OWN;
use keelhaul_mux::tls::{self, Dialect};
use keelhaul_mux::{Admitted, Budget, Code, Dialer, Error, Hello, Server, ServerStream, Service};
use keelhaul_node::{Pem, Role};

const CLIENTS: &str = "keelhaul/1";

fn credentials(cluster: &Cluster, name: &str) -> Pem {
    let read =
        |file| fs::read_to_string(cluster.dir().join("nodes").join(name).join(file)).unwrap();
    Pem { ca: read("ca.pem"), certificate: read("node.pem"), key: read("node.key") }
}

async fn dial(cluster: &Cluster, caller: &str, offer: &[&[u8]], name: &str) -> Result<(), Error> {
    let mut tls = credentials(cluster, caller).client_tls(Dialect::Node(0)).unwrap();
    Arc::make_mut(&mut tls).alpn_protocols = offer.iter().map(|it| it.to_vec()).collect();
    let (dialer, node) = (
        Dialer { tls, budget: Budget::new(1 << 24), config: Default::default() },
        cluster.node(name),
    );
    dialer
        .dial(&node.address, &node.role.parse::<Role>().unwrap().dns_name(), Bytes::new())
        .await
        .map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn every_role_refuses_a_node_of_another_version_or_generation_and_says_why() {
    let cluster = Cluster::builder().gateways(1).storage(3).catalog_shards(1).start();
    let (clients, later) = (CLIENTS.as_bytes(), b"keelhaul-node/99, generation 0");
    for (caller, name) in [
        ("keeper-0", "catalog-0-0"),
        ("keeper-0", "storage-0"),
        ("keeper-0", "gateway-0"),
        ("gateway-0", "keeper-0"),
    ] {
        let Err(Error::Closed { payload, .. }) = dial(&cluster, caller, &[clients], name).await
        else {
            panic!("{name} has let an older node in");
        };
        assert!(String::from_utf8_lossy(&payload).contains("serve at the cluster's level"));
        assert!(
            fs::read_to_string(cluster.node(name).log)
                .unwrap()
                .contains("serve at the cluster's level")
        );
        for other in [&later[..], &Dialect::Node(7).names().next().unwrap()] {
            let said =
                dial(&cluster, caller, &[other, clients], name).await.unwrap_err().to_string();
            let speaks = format!("it speaks keelhaul-node/{OWN}, generation 0");
            assert!(said.contains(&speaks), "{said}");
        }
    }
    let recovery = [&Dialect::Recovery.names().next().unwrap()[..], clients];
    assert!(dial(&cluster, "keeper-0", &recovery, "storage-0").await.is_ok());
    for (caller, name) in [("gateway-0", "storage-0"), ("storage-0", "catalog-0-0")] {
        assert!(
            dial(&cluster, caller, &recovery, name).await.is_err(),
            "{caller} could retire {name}"
        );
    }
}

/// Lets everyone in, and counts their requests.
#[derive(Default)]
struct OldNode(AtomicUsize);

impl Service for OldNode {
    type Session = ();

    fn admit(&self, _: &Hello) -> Result<Admitted<()>, (Code, Bytes)> {
        Ok(Admitted { tenant: String::new(), session: (), welcome: Bytes::new() })
    }

    async fn serve(self: Arc<Self>, _: Arc<()>, _: Bytes, _: ServerStream) {
        self.0.fetch_add(1, SeqCst);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_request_goes_to_an_older_node_and_the_status_says_why() {
    let cluster = Cluster::builder().gateways(1).storage(4).catalog_shards(1).start();
    let old = Arc::new(OldNode::default());
    for name in ["storage-3", "catalog-0-2"] {
        cluster.kill(name);
        let Pem { certificate, key, .. } = credentials(&cluster, name);
        let identity = tls::Identity::from_pem(certificate.as_bytes(), key.as_bytes()).unwrap();
        let tls = tls::server_config(&identity, None).unwrap();
        let server = Server { tls, budget: Budget::new(1 << 26), config: Default::default() };
        let (listener, old) = (
            keelhaul_node::listen(cluster.node(name).address.parse().unwrap()).unwrap(),
            old.clone(),
        );
        tokio::spawn(
            async move { server.serve(listener, old, std::future::pending::<()>()).await },
        );
    }
    wait_until("the status explains both", || {
        let problems = cluster.admin_status()["problems"].as_array().cloned().unwrap_or_default();
        let explained = |name| {
            problems
                .iter()
                .filter_map(|it| it.as_str())
                .any(|it| it.contains(name) && it.contains("it runs an earlier version"))
        };
        explained("storage-3") && explained(&cluster.node("catalog-0-2").address)
    });
    cluster.run(&["mb", "kh://videos"]);
    assert_eq!(old.0.load(SeqCst), 0);
}
