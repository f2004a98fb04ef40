//! Any request, to a real gateway with a real catalog and storage node behind it.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::Path;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_catalog::Catalog;
use keelhaul_model::ErrorKind;
use keelhaul_model::checksum::{BodySum, Position};
use keelhaul_model::cluster::{ClusterMap, Group, StorageNode};
use keelhaul_model::object::request::Operation;
use keelhaul_model::object::{CreateBucket, Hello, IdempotencyKey, Put, PutEnd, Request};
use keelhaul_mux::{Budget, Connection, Credit, Error, Open};
use keelhaul_node::pki::Authority;
use keelhaul_node::token::{Claims, Signer};
use keelhaul_node::{Node, Role, Shutdown};
use prost::Message;
use tokio::runtime::{Builder, Runtime};

/// Short, so that a fuzzer soon finds it: the name of the bucket, and of its first object.
const NAME: &str = "a";

static GATEWAY: LazyLock<(Runtime, Connection)> = LazyLock::new(|| {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let dir = Path::new(env!("CARGO_MANIFEST_DIR")).join("target/cluster");
    let _ = std::fs::remove_dir_all(&dir);
    let connection = runtime.block_on(start(&dir));
    (runtime, connection)
});

/// A panic in any of the servers' tasks ends the run. So does an answer that blames the gateway.
pub fn request(input: &[u8]) {
    let (runtime, connection) = &*GATEWAY;
    match runtime.block_on(send(connection, Bytes::copy_from_slice(input))) {
        Ok(()) => {}
        Err(Error::Closed { code, .. }) => assert_ne!(code, ErrorKind::Internal.code()),
        Err(error) => panic!("{error}"),
    }
}

/// Gives a put a short body, and reads whatever comes back.
async fn send(connection: &Connection, request: Bytes) -> Result<(), Error> {
    let operation = Request::decode(request.clone()).ok().and_then(|it| it.operation);
    let mut open = Open { credit: Credit::Window, end: Some(Bytes::new()), ..Open::new(request) };
    if let Some(Operation::Put(put)) = operation {
        let mut page = Budget::new(1 << 20).account("").lease(1).await.page().unwrap();
        let (body, mut sum) = (b"some bytes", BodySum::default());
        page.extend(body);
        sum.update(body);
        open.body = vec![page.into_block(Position { salt: put.salt, offset: 0 }.checksum(body))];
        let end = PutEnd { size: sum.size, checksum: sum.checksum, ..PutEnd::default() };
        open.end = Some(end.encode_to_vec().into());
    }
    let stream = connection.open(open).await?;
    while stream.recv().await?.is_some() {}
    stream.answer().await.map(drop)
}

async fn start(dir: &Path) -> Connection {
    let (authority, signer) = (Authority::generate("c").unwrap(), Signer::generate().unwrap());
    let [storage, gateway, caller] = [Role::Storage, Role::Gateway, Role::Keeper]
        .map(|role| authority.provision(dir, role, role.as_str(), free_address()).unwrap());
    let (name, address) = (storage.name.clone(), storage.listen.to_string());
    let map = ClusterMap {
        cluster_id: "c".into(),
        storage_nodes: vec![StorageNode { name, address, ..StorageNode::default() }],
        groups: vec![Group { epoch: 1, members: vec![0], leavers: Vec::new() }],
        write_quorum: 1,
        ..ClusterMap::default()
    };
    let catalog = Catalog::embedded(&dir.join("catalog")).unwrap();
    catalog.create_map(map).await.unwrap();
    std::fs::write(dir.join("token.pub"), signer.public_pem()).unwrap();

    let address = gateway.listen.to_string();
    let storage = keelhaul_storage::Config::new(storage, dir.join("data"));
    let gateway = keelhaul_gateway::Config::new(gateway, vec![dir.join("token.pub").into()]);
    tokio::spawn(keelhaul_storage::run_on(storage, catalog.clone(), Shutdown::new()));
    tokio::spawn(keelhaul_gateway::run_on(gateway, catalog, Shutdown::new()));

    let claims = Claims { admin: false, ..Claims::unrestricted("t", "s", Duration::MAX) };
    let hello = Hello { token: signer.sign(&claims).unwrap(), ..Hello::default() }.encode_to_vec();
    let dialer = Node::start(&caller, Role::Keeper).await.unwrap().dialer(Default::default());
    let connection = loop {
        match dialer.dial(&address, "gateway.keelhaul", hello.clone().into()).await {
            Ok((connection, _)) => break connection,
            Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    };
    let key = Some(IdempotencyKey { id: "first".into(), issued_ms: 0 });
    for operation in [
        Operation::CreateBucket(CreateBucket { bucket: NAME.into(), key: key.clone() }),
        Operation::Put(Put { bucket: NAME.into(), name: NAME.into(), key, ..Put::default() }),
    ] {
        let request = Bytes::from(Request { id: 0, operation: Some(operation) }.encode_to_vec());
        while send(&connection, request.clone()).await.is_err() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
    connection
}

fn free_address() -> SocketAddr {
    TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap().local_addr().unwrap()
}
