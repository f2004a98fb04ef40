//! A storage node as its callers see it.

#![allow(clippy::unwrap_used, reason = "the harness is test code too")]

mod harness;

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use keelhaul_lab::TIMEOUT;
use keelhaul_lab::one_minute::eventually;
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::chunk::{
    Abandon, Append, Chunk, DropGroup, Fetch, Fetched, GroupEpoch, Health, Holding, Inventory,
    InventoryPage, NodeStatus, RaiseMinEpoch, Remove, Request, Seal, Status,
};
use keelhaul_model::units::{Rate, Size, Time};
use keelhaul_model::{BLOCK_SIZE, ColumnId, Epoch, ErrorKind, GroupId, NodeId};
use keelhaul_mux::Open;
use keelhaul_node::{Role, Shutdown};
use keelhaul_storage::{Config, Error, OpenError, Storage, Throttle};
use prost::Message;

use crate::harness::{Caller, Running, Sample, Site, kind};

const KIB: usize = 1024;

/// Inverts a bit of one block, wherever the node has put it.
fn flip(node: &Running, sample: &Sample, block: usize) {
    let wanted = &sample.bytes[block * BLOCK_SIZE..][..32];
    for entry in fs::read_dir(&node.data_dir).unwrap() {
        let path = entry.unwrap().path();
        if let Some(at) =
            fs::read(&path).unwrap_or_default().windows(32).position(|bytes| bytes == wanted)
        {
            let file = fs::File::options().write(true).open(path).unwrap();
            return file.write_all_at(&[wanted[0] ^ 1], at as u64).unwrap();
        }
    }
    panic!("the block is not on the disk");
}

fn disk_usage(node: &Running) -> u64 {
    usage_of(node, |_| true)
}

fn usage_of(node: &Running, is_counted: impl Fn(&str) -> bool) -> u64 {
    let entries = fs::read_dir(&node.data_dir).unwrap().flatten();
    let counted = entries.filter(|entry| is_counted(&entry.file_name().to_string_lossy()));
    let files = counted.filter_map(|entry| entry.metadata().ok());
    files.map(|file| file.blocks() * 512).sum()
}

async fn until(keeper: &Caller, condition: impl Fn(&NodeStatus) -> bool) {
    let holds = async || condition(&keeper.status().await);
    eventually("the node's status is as wanted", holds).await;
}

async fn fetch(
    keeper: &Caller,
    samples: &[&Sample],
    sources: &[NodeId],
    epoch: Epoch,
) -> Vec<ErrorKind> {
    let holdings = samples.iter().map(|sample| sample.holding()).collect();
    let fetch =
        Operation::Fetch(Fetch { holdings, sources: sources.to_vec(), epoch, ..Fetch::default() });
    let failures = keeper.ask::<Fetched>(fetch).await.unwrap().failures;
    failures.iter().map(|f| ErrorKind::from_code(keelhaul_mux::Code(f.code as u16))).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn p1_g_chunks_of_every_size_read_back_after_a_restart() {
    let site = Site::new();
    let config = site.config("a");
    let node = site.start(config.clone()).await;
    let gateway = site.call_in_bulk(&node).await;
    let edges = [1, 16 * KIB, 256 * KIB, 1024 * KIB];
    let sizes = edges.into_iter().flat_map(|edge| [edge - 1, edge, edge + 1]).chain([32 << 20]);
    let samples: Vec<_> = sizes.zip(0..).map(|(size, n)| Sample::new(n, size)).collect();
    try_join_all(samples.iter().map(|sample| gateway.put(sample))).await.unwrap();
    let before = site.call(Role::Keeper, &node).await.status().await;
    node.stop().await;

    let node = site.start(config).await;
    let gateway = site.call(Role::Gateway, &node).await;
    try_join_all(samples.iter().map(|sample| gateway.get(sample))).await.unwrap();
    gateway.read(&samples[12], 2040..2060).await.unwrap();
    assert_eq!(gateway.read(&samples[12], 2048..2049).await, Err(ErrorKind::BadRange));
    let after = site.call(Role::Keeper, &node).await.status().await;
    assert_eq!((after.disk_id, after.chunks), (before.disk_id, 13));
    assert_eq!(after.digests, before.digests);
    assert_ne!(after.incarnation, before.incarnation);
}

#[tokio::test(flavor = "multi_thread")]
async fn p2_c_an_open_chunk_is_never_served_and_can_be_abandoned() {
    let site = Site::new();
    let node = site.start(site.config("a")).await;
    let gateway = site.call(Role::Gateway, &node).await;
    let [kept, abandoned] = [1, 2].map(|number| Sample::new(number, 60 * KIB));
    for sample in [&kept, &abandoned] {
        gateway.append(sample, 2..4, None).await.unwrap();
        assert_eq!(
            gateway.append(sample, 0..1, Some(Epoch(1))).await,
            Err(ErrorKind::ChunkMissing)
        );
        gateway.append(sample, 1..2, None).await.unwrap();
        assert_eq!(gateway.get(sample).await, Err(ErrorKind::ChunkMissing));
    }
    gateway.ask::<()>(Operation::Abandon(Abandon { id: abandoned.chunk.id })).await.unwrap();
    assert_eq!(
        gateway.append(&abandoned, 0..0, Some(Epoch(1))).await,
        Err(ErrorKind::ChunkMissing)
    );
    gateway.append(&kept, 0..0, Some(Epoch(1))).await.unwrap();
    gateway.get(&kept).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_i_an_append_that_its_abandon_has_overtaken_opens_no_chunk() {
    let site = Site::new();
    let node = site.start(site.config("a")).await;
    let (gateway, sample) = (site.call(Role::Gateway, &node).await, Sample::new(1, 60 * KIB));
    gateway.ask::<()>(Operation::Abandon(Abandon { id: sample.chunk.id })).await.unwrap();
    let _ = gateway.append(&sample, 0..1, None).await;
    assert_eq!(site.call(Role::Keeper, &node).await.status().await.open_chunks, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn p6_d_a_seal_whose_time_has_run_out_is_not_made() {
    let site = Site::new();
    let node = site.start(site.config("a")).await;
    let gateway = site.call(Role::Gateway, &node).await;
    let sample = Sample::new(1, KIB);
    gateway.append(&sample, 0..1, None).await.unwrap();

    let Holding { chunk, owner, .. } = sample.holding();
    let Chunk { id, salt, origin, .. } = sample.chunk;
    let seal = Some(Seal { chunk, owner, epoch: Epoch(1), ..Seal::default() });
    let operation = Some(Operation::Append(Append { id, first_block: 0, salt, origin, seal }));
    let request =
        Request { id: 1, tenant: 0, client: 0, time_left_ms: 1, operation }.encode_to_vec();
    let stream = gateway.link.open(Open::new(request)).await.unwrap();
    // The request's one millisecond begins when the node has read it.
    until(&site.call(Role::Keeper, &node).await, |status| status.load > 0).await;
    tokio::time::sleep(Duration::from_millis(2)).await;
    stream.end(Bytes::new());
    assert_eq!(stream.answer().await.map_err(kind), Err(ErrorKind::TimedOut));
    assert_eq!(gateway.get(&sample).await, Err(ErrorKind::ChunkMissing));
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_many_appends_get_through_a_tiny_budget() {
    let site = Site::new();
    let mut config = site.config("a");
    config.node.memory = Some(Size::mib(2));
    let node = site.start(config).await;
    let gateway = site.call(Role::Gateway, &node).await;
    let samples: Vec<_> =
        (0..200).map(|n| Sample::new(n, [250, 700][n as usize % 2] * KIB)).collect();
    try_join_all(samples.iter().map(|sample| gateway.put(sample))).await.unwrap();
    try_join_all(samples.iter().map(|sample| gateway.get(sample))).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn callers_may_do_only_what_their_role_allows() {
    let site = Site::new();
    let node = site.start(site.config("a")).await;
    // A member may only leave notes.
    let member = site.call(Role::Catalog, &node).await;
    let order = Operation::DropGroup(DropGroup { column: ColumnId(3), epoch: Epoch(1) });
    assert!(member.ask::<()>(order).await.is_err());
    for role in [Role::Gateway, Role::Storage] {
        let caller = site.call(role, &node).await;
        let order = Operation::DropGroup(DropGroup { column: ColumnId(3), epoch: Epoch(1) });
        assert_eq!(caller.ask::<()>(order).await, Err(ErrorKind::Forbidden));
        let status = Operation::Status(Status::default());
        assert_eq!(
            caller.call(status.clone(), Vec::new(), None).await.err(),
            Some(ErrorKind::Forbidden)
        );
        assert_eq!(caller.ask::<()>(status).await, Err(ErrorKind::Forbidden));
        for (request, expected) in [
            (&b"\xff\xff"[..], ErrorKind::Invalid),
            (b"", ErrorKind::Unsupported),
            (b"\x12\x00", ErrorKind::Invalid),
        ] {
            let open = Open { end: Some(Bytes::new()), ..Open::new(request) };
            let answer = caller.link.open(open).await.unwrap().answer().await;
            assert_eq!(answer.map_err(kind), Err(expected));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_in_use_or_of_another_cluster_is_refused() {
    let site = Site::new();
    let mut config = site.config("a");
    let node = site.start(config.clone()).await;
    let second = Storage::start(config.clone()).await;
    assert!(matches!(second, Err(Error::Folder { reason: OpenError::InUse, .. })));
    node.stop().await;
    config.node.cluster_id = "another".into();
    let stranger = Storage::start(config).await;
    assert!(matches!(stranger, Err(Error::Folder { reason: OpenError::OtherCluster(_), .. })));
}

#[tokio::test(flavor = "multi_thread")]
async fn p1_b_a_node_whose_folder_is_deleted_stops() {
    let site = Site::new();
    let mut config = site.config("a");
    let folder = config.data_dir.to_path_buf();
    // It must notice even while it waits for a catalog that does not answer.
    let silent = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    config.catalog.endpoints = vec![silent.local_addr().unwrap().to_string()];
    let running = tokio::spawn(keelhaul_storage::run(config, Shutdown::new()));
    let _unanswered = tokio::time::timeout(TIMEOUT, silent.accept()).await.unwrap().unwrap();
    eventually("it has made its folder", async || folder.join("superblock").exists()).await;
    assert!(!running.is_finished());
    fs::remove_file(folder.join("superblock")).unwrap();
    let ended = tokio::time::timeout(Duration::from_secs(60), running).await.unwrap();
    assert!(matches!(ended.unwrap(), Err(Error::FolderGone(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn p4_f_repair_makes_a_good_copy_out_of_damaged_ones() {
    let site = Site::new();
    let mut nodes = Vec::new();
    for name in ["a", "b", "c"] {
        nodes.push(site.start(Config { scrub_pause: Time::millis(10), ..site.config(name) }).await);
    }
    let keepers = try_join_all(nodes.iter().map(|n| site.try_call(Role::Keeper, n))).await.unwrap();
    let [small, large, doomed] =
        [(1, 100), (2, 900), (3, 20)].map(|(n, kib)| Sample::new(n, kib * KIB));
    for (node, block) in [(0, 2), (1, 3)] {
        for (sample, block) in [(&small, block), (&large, block), (&doomed, 0)] {
            keepers[node].put(sample).await.unwrap();
            flip(&nodes[node], sample, block);
        }
        until(&keepers[node], |status| (status.chunks, status.damage.len()) == (0, 3)).await;
    }
    assert_eq!(keepers[0].get(&small).await, Err(ErrorKind::ChunkDamaged));

    let sources = [NodeId(99), nodes[0].id, nodes[1].id];
    let failures = fetch(&keepers[2], &[&small, &large, &doomed], &sources, Epoch(1)).await;
    assert_eq!(failures, [ErrorKind::ChunkDamaged]);
    assert_eq!(keepers[2].get(&doomed).await, Err(ErrorKind::ChunkMissing));
    assert_eq!(fetch(&keepers[0], &[&small, &large], &[nodes[2].id], Epoch(1)).await, []);
    for keeper in [&keepers[0], &keepers[2]] {
        keeper.get(&small).await.unwrap();
        keeper.get(&large).await.unwrap();
    }
    let [mended, new] = [keepers[0].status().await, keepers[2].status().await];
    assert_eq!((mended.digests[0].digest, mended.damaged_chunks), (new.digests[0].digest, 1));
    assert_eq!(new.open_chunks, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_does_not_fetch_a_chunk_whose_seal_is_waiting_for_the_disk() {
    let site = Site::new();
    let operations = 60.try_into().unwrap();
    let throttle = Some(Throttle { operations, rate: Rate(0), cache: Size::mib(64) });
    let node = site.start(Config { throttle, ..site.config("a") }).await;
    let (keeper, sample) = (site.call(Role::Keeper, &node).await, Sample::new(1, 300 * KIB));
    let end = sample.blocks();
    keeper.append(&sample, 0..end, None).await.unwrap();
    let fetch_from_nowhere = async {
        while keeper.status().await.open_chunks > 0 {}
        fetch(&keeper, &[&sample], &[], Epoch(1)).await
    };
    let seal = keeper.append(&sample, end..end, Some(Epoch(1)));
    assert_eq!(tokio::join!(seal, fetch_from_nowhere), (Ok(()), vec![]));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_keeper_lists_raises_epochs_removes_and_drops() {
    let site = Site::new();
    let node = site.start(site.config("a")).await;
    let keeper = site.call(Role::Keeper, &node).await;
    let samples: Vec<_> = (0..1001).map(|number| Sample::new(number, 100)).collect();
    try_join_all(samples.iter().map(|sample| keeper.put(sample))).await.unwrap();
    let list = async |after| {
        let inventory = Operation::Inventory(Inventory {
            sum_pages: 0,
            column: ColumnId(3),
            after,
            limit: 0,
            brief: false,
        });
        keeper.ask::<InventoryPage>(inventory).await.unwrap()
    };
    let holdings: Vec<_> = samples.iter().map(Sample::holding).collect();
    assert!(
        list(None).await
            == InventoryPage { sum: None, holdings: holdings[..1000].to_vec(), more: true }
    );
    let last_page = list(samples[999].chunk.id).await;
    assert_eq!(
        last_page,
        InventoryPage { sum: None, holdings: holdings[1000..].to_vec(), more: false }
    );

    let groups = vec![GroupEpoch { group: GroupId(3), epoch: Epoch(2) }];
    keeper
        .ask::<()>(Operation::RaiseMinEpoch(RaiseMinEpoch { groups, without_disk: false }))
        .await
        .unwrap();
    assert_eq!(keeper.put(&Sample::new(2000, 1)).await, Err(ErrorKind::StaleEpoch));
    assert_eq!(fetch(&keeper, &[&samples[0]], &[], Epoch(1)).await, [ErrorKind::StaleEpoch]);

    let ids = [0, 0, 7].map(|number| samples[number].chunk.id.unwrap()).to_vec();
    keeper
        .ask::<()>(Operation::Remove(Remove { column: ColumnId(3), ids, only_damaged: false }))
        .await
        .unwrap();
    assert_eq!(keeper.get(&samples[7]).await, Err(ErrorKind::ChunkMissing));
    let digest = keeper.status().await.digests[0];
    assert_eq!((digest.chunks, digest.bytes, digest.min_epoch), (999, 99_900, Epoch(2)));

    keeper
        .ask::<()>(Operation::DropGroup(DropGroup { column: ColumnId(3), epoch: Epoch(2) }))
        .await
        .unwrap();
    assert_eq!(list(None).await, InventoryPage::default());
}

#[tokio::test(flavor = "multi_thread")]
async fn p1_e_a_full_node_refuses_and_gets_real_space_back_by_deleting() {
    let site = Site::new();
    let node = site.start(Config { capacity: Some(Size::mib(40)), ..site.config("a") }).await;
    let is_reserve = |name: &str| name.starts_with(".ballast-") || name.starts_with("notes-");
    assert!(usage_of(&node, |name| !is_reserve(name)) < 64 << 10);
    assert!(usage_of(&node, is_reserve) < 3 << 19);
    let keeper = site.call(Role::Keeper, &node).await;
    let mut samples = Vec::new();
    let refusal = loop {
        let number = samples.len();
        let sample = Sample::new(number as u64, [100, 500, 900][number % 3] * KIB);
        match keeper.put(&sample).await {
            Ok(()) => samples.push(sample),
            Err(refusal) => break refusal,
        }
    };
    assert_eq!((refusal, keeper.status().await.health()), (ErrorKind::StorageFull, Health::Full));
    assert!((35 << 20..42 << 20).contains(&disk_usage(&node)));

    let (kept, removed): (Vec<_>, Vec<_>) = samples.iter().partition(|s| s.chunk.salt % 4 == 0);
    let ids = removed.iter().map(|sample| sample.chunk.id.unwrap()).collect();
    keeper
        .ask::<()>(Operation::Remove(Remove { column: ColumnId(3), ids, only_damaged: false }))
        .await
        .unwrap();
    until(&keeper, |status| status.used_bytes < 17 << 20).await;
    assert!(disk_usage(&node) < 17 << 20);
    try_join_all(kept.iter().map(|sample| keeper.get(sample))).await.unwrap();
    keeper.put(&Sample::new(1000, 5 << 20)).await.unwrap();
}

#[tokio::test]
async fn a_spinning_disk_keeps_each_cell_in_one_place_though_its_blocks_arrive_among_others() {
    let site = Site::new();
    let node = site.start(site.config("storage-0")).await;
    site.map.send_modify(|map| {
        let map = std::sync::Arc::make_mut(map);
        (map.epoch, map.storage_nodes[0].spinning) = (Epoch(9), true);
    });
    let caller = site.call(Role::Keeper, &node).await;
    while caller.status().await.map_epoch < Epoch(9) {}
    let samples = [1, 2].map(|number| Sample::new(number, 600_000));
    caller.append_by_turns(&samples, 20).await;
    for sample in &samples {
        caller.append(sample, 20..sample.blocks(), Some(Epoch(9))).await.unwrap();
        caller.get(sample).await.unwrap();
    }
    let mut files = keelhaul_lab::files_under(&node.data_dir).into_iter();
    let heap = files.find(|file| file.extension().is_some_and(|it| it == "heap"));
    let heap = std::fs::read(heap.unwrap()).unwrap();
    for sample in &samples {
        assert!(heap.chunks(256 << 10).any(|cell| cell == &sample.bytes[..256 << 10]));
    }
}
