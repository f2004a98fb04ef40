//! Who may call a member, and which starts are refused.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_catalog::transport::remote::protocol::{
    self, Execute, Operation, Query, Request, Span,
};
use keelhaul_mux::Connection;
use keelhaul_node::Role;
use keelhaul_node::pki::Authority;

use crate::calls::{Swap, copy_store};
use crate::harness::{CLUSTER_ID, Member, Shard};

/// The names of what the caller is allowed to do.
async fn rights(connection: Option<Connection>) -> String {
    let Some(connection) = connection else { return String::new() };
    let read = |span| {
        let queries = vec![Query { keys: vec!["Mmap".into()], span, ..Query::default() }];
        Some(Operation::Read(protocol::Read { queries, through_log: false }))
    };
    let span = Span { start: "A".into(), end: "z".into(), limit: Some(1), max_bytes: None };
    let write = Operation::Execute(Execute { commands: vec![Swap::set("x", None).command()] });
    let mut allowed = Vec::new();
    for (name, operation) in
        [("status", None), ("get", read(None)), ("list", read(Some(span))), ("write", Some(write))]
    {
        let request =
            Request { time_left_ms: 60_000, relay: true, operation, ..Request::default() };
        if request.send(&connection).await.is_ok_and(|response| response.failure.is_none()) {
            allowed.push(name);
        }
    }
    allowed.extend(copy_store(&connection, 0).await.map(|_| "copy"));
    // A link that is accepted gets no response.
    let link = Request { operation: Some(Operation::Link(())), ..Request::default() };
    let response = tokio::time::timeout(Duration::from_secs(2), link.send(&connection)).await;
    if !response.is_ok_and(|it| it.is_ok_and(|response| response.failure.is_some())) {
        allowed.push("link");
    }
    allowed.join(" ")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_role_may_do_only_what_it_needs() {
    let shard = Shard::start(3, "").await;
    let order = shard.leader_first().await;
    let (name, hello) = (&shard.members[order[1]].name, shard.hello(order[1], 0));
    let own = |role| Some(shard.certificate(role, name));
    let foreign = Authority::generate(CLUSTER_ID).unwrap().issue(Role::Catalog, name, &[]).ok();
    let stranger = Some(shard.certificate(Role::Catalog, "catalog-9"));
    let as_client = protocol::Hello { is_client: true, ..Default::default() };
    let as_client = prost::Message::encode_to_vec(&as_client).into();
    for (who, pem, hello, expected) in [
        ("a gateway", own(Role::Gateway), hello.clone(), "status get list write"),
        ("a keeper", own(Role::Keeper), hello.clone(), "status get list write"),
        ("a storage node", own(Role::Storage), hello.clone(), "status get"),
        ("a member", own(Role::Catalog), hello.clone(), "status get list write copy link"),
        ("another shard's member", own(Role::Catalog), shard.hello(order[1], 1), ""),
        ("a member at another address", own(Role::Catalog), shard.hello(order[2], 0), ""),
        ("a member that says nothing", own(Role::Catalog), Bytes::new(), ""),
        ("a member that would load a salvage", stranger.clone(), as_client, "status"),
        ("a member with another name", stranger, hello.clone(), ""),
        ("another authority's member", foreign, hello.clone(), ""),
        ("a caller with no certificate", None, hello.clone(), ""),
    ] {
        assert_eq!(
            rights(shard.dial(order[0], pem.as_ref(), hello).await).await,
            expected,
            "{who}"
        );
    }

    // A greeting of TLS 1.2, with one usual cipher suite and one signature scheme, gets an alert.
    let rest = [0, 0, 2, 0xc0, 0x2b, 1, 0, 0, 8, 0, 13, 0, 4, 0, 2, 4, 3];
    let greeting = [&[22, 3, 1, 0, 55, 1, 0, 0, 51, 3, 3][..], &[7; 32], &rest].concat();
    assert!(matches!(exchange(shard.members[0].address, &greeting)[..], [21, .., 70]));
}

fn exchange(address: SocketAddr, request: &[u8]) -> Vec<u8> {
    let (mut socket, mut response) = (TcpStream::connect(address).unwrap(), Vec::new());
    socket.write_all(request).unwrap();
    let _ = socket.read_to_end(&mut response);
    response
}

/// Checks that the member exits and gives `reason`, when its config has `new` in place of `old`.
async fn assert_refused(member: &Member, (old, new): (&str, &str), flags: &[&str], reason: &str) {
    let good = fs::read_to_string(&member.config).unwrap();
    assert!(good.contains(old));
    fs::write(&member.config, good.replacen(old, new, 1)).unwrap();
    fs::write(&member.log, "").unwrap();
    let mut command = tokio::process::Command::from(member.command());
    let status = command.args(flags).kill_on_drop(true).status();
    let status = tokio::time::timeout(crate::harness::TIMEOUT, status).await.expect(reason);
    let said = fs::read_to_string(&member.log).unwrap();
    assert!(!status.unwrap().success() && said.contains(reason), "not {reason:?}, but {said}");
    fs::write(&member.config, good).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wrong_start_is_refused_with_its_reason() {
    let mut shard = Shard::start(3, "").await;
    shard.flush().await;
    shard.kill(&[0, 1, 2]);
    let folder = |path: &Path| format!("data_dir = '{}'", path.display());
    let own = &shard.members[1].data_dir;
    let [own, other, parent] = [own, &shard.members[0].data_dir, own.parent().unwrap()].map(folder);
    let (name, owner) = ("[node]\nname = 'catalog-1'", "belongs to catalog-1 in shard 0");
    for (change, reason) in [
        (("shard = 0", "shard = 0\nelection = 5"), "unknown field `election`"),
        ((", address", ", port = 1, address"), "unknown field `port`"),
        (("shard = 0", ""), "missing field `shard`"),
        (("shard = 0", "shard = 0\nelection_timeout = '5ms'"), "20 ms or more"),
        ((name, "[node]\nname = 'z'"), "not among"),
        (("'catalog-2'", "'catalog-0'"), "shares its name"),
        ((name, "[node]\nname = 'catalog-2'"), "not for the catalog node catalog-2"),
        (("'test'", "'other'"), "of cluster test"),
        (("shard = 0", "shard = 8"), owner),
        (("'catalog-2'", "'catalog-3'"), owner),
        ((&own, &other), "belongs to catalog-0 in shard 0"),
        ((&own, &parent), "not a catalog member's"),
    ] {
        assert_refused(&shard.members[1], change, &[], reason).await;
    }
    assert_refused(&shard.members[1], ("", ""), &["--create"], "created only once").await;
    // A store with no log is a lost disk, and not a new one.
    fs::remove_dir_all(shard.members[2].files_named(".raftlog")[0].parent().unwrap()).unwrap();
    assert_refused(&shard.members[2], ("", ""), &["--create"], "created only once").await;

    shard.launch(&[0]);
    shard.wait_for_reason(0, "more of the members").await;
    let (ip, port) = (shard.members[0].address.ip(), shard.members[0].address.port());
    let health = exchange(SocketAddr::new(ip, port + 1), b"GET /healthz HTTP/1.0\r\n\r\n");
    assert!(String::from_utf8(health).unwrap().contains(" 200 OK"));
    assert_refused(&shard.members[1], (&own, &other), &[], "in use by another process").await;
}
