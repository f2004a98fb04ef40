//! Tasks that take every slot, and each pipe a download into an upload.

use futures::future::join_all;
use keelhaul_client::Download;
use keelhaul_lab::farm::{BUCKET, Farm};
use keelhaul_lab::{Cluster, MIB, random_bytes};

async fn with_slots(slots: u32) -> Farm {
    let cluster = Cluster::builder().set(&format!("gateway.max_streams={slots}")).serve();
    Farm::on(cluster, |config| config.connections = 1).await
}

/// With `download_first`, downloads take every slot. Otherwise uploads do.
async fn relay_all(farm: &Farm, tasks: usize, download_first: bool) {
    let master = &random_bytes(1, 4 * MIB);
    farm.put("master", master).await;
    let slow = farm.client.with_read_ahead(256 << 10);
    let open = async || slow.get(BUCKET, "master", Default::default()).await.unwrap();
    let relay = async |number: usize| {
        let name = format!("copy-{number}");
        let early: Option<Download> = if download_first { Some(open().await) } else { None };
        let mut upload = farm.client.upload(BUCKET, &name, None, Default::default());
        let leader = if download_first { 0 } else { 2 * MIB };
        upload.write(master.slice(..leader)).await.unwrap();
        let mut download = match early {
            Some(download) => download,
            None => open().await,
        };
        while let Some(chunk) = download.next().await.unwrap() {
            upload.write(chunk.to_vec()).await.unwrap();
        }
        upload.finish().await.unwrap();
        let copy = farm.client.get(BUCKET, &name, Default::default()).await.unwrap();
        assert!(copy.bytes().await.unwrap() == [&master[..leader], master].concat());
    };
    join_all((0..tasks).map(relay)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_j_uploads_pass_the_downloads_that_wait_for_them() {
    relay_all(&with_slots(2).await, 7, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_j_downloads_pass_the_uploads_that_wait_for_them() {
    relay_all(&with_slots(2).await, 2, false).await;
}

/// The downloads that get the first slots belong to the uploads that began last.
#[tokio::test(flavor = "multi_thread")]
async fn p5_j_uploads_that_have_no_bytes_yet_do_not_take_every_slot() {
    const TASKS: u32 = 8;
    let (farm, master) = (with_slots(2).await, &random_bytes(1, 4 * MIB));
    farm.put("master", master).await;
    let relay = async |number: u32| {
        let mut upload = farm.client.upload(BUCKET, &number.to_string(), None, Default::default());
        tokio::time::sleep(std::time::Duration::from_millis(50) * (TASKS - number)).await;
        let slow = farm.client.with_read_ahead(256 << 10);
        let mut download = slow.get(BUCKET, "master", Default::default()).await.unwrap();
        while let Some(chunk) = download.next().await.unwrap() {
            upload.write(chunk.to_vec()).await.unwrap();
        }
        assert_eq!(upload.finish().await.unwrap().size, master.len() as u64);
    };
    join_all((0..TASKS).map(relay)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_j_uploads_pass_them_beside_a_transfer_that_keeps_moving() {
    let farm = with_slots(3).await;
    let mut recording = farm.client.upload(BUCKET, "recording", None, Default::default());
    let mut record = async || recording.write(random_bytes(2, 2 * MIB)).await.unwrap();
    record().await;
    let keep_recording = async {
        loop {
            tokio::time::sleep(std::time::Duration::from_millis(500)).await;
            record().await;
        }
    };
    tokio::select! {
        () = relay_all(&farm, 3, true) => {}
        () = keep_recording => {}
    }
}
