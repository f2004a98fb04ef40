//! Short sequences that check their own results, for the operations that a history cannot express.
//!
//! Each has names that nobody else uses, and gives up as soon as a step has no answer.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use keelhaul_client::{
    Client, CompleteOptions, CopyOptions, DeleteOptions, ErrorKind, GetOptions, Key, Metadata,
    MultipartOptions, PutOptions, Result,
};
use tokio::time::sleep;

use super::body::{Body, content, draw_size, draw_stall};
use super::history::next_number;
use super::{Phase, is_in};
use crate::cluster::plan::Load;
use crate::cluster::verdict::{Check, count, require};
use crate::kernel;

pub(super) const BUCKET: &str = "scripted";

/// The bytes of objects, by their bucket and name.
type Objects = BTreeMap<(String, String), &'static [u8]>;

/// What was confirmed as saved, and is neither replaced nor deleted before the ending. A list cannot
/// stand in for this, since it does not show an object whose record has been lost.
pub(super) fn kept() -> MutexGuard<'static, Objects> {
    static KEPT: Mutex<Objects> = Mutex::new(BTreeMap::new());
    KEPT.try_lock().expect("no thread blocks while it has the objects")
}

pub(super) fn keep(bucket: &str, name: &str, bytes: &'static [u8]) {
    kept().insert((bucket.to_owned(), name.to_owned()), bytes);
}

/// Runs one after another while there are faults.
pub(super) async fn run(client: Client, load: Load) {
    let mut replaced = Vec::new();
    while is_in(Phase::Faults) || is_in(Phase::Lull) {
        let (client, name) = (&client, &format!("script-{}", next_number()));
        let (script, result) = match kernel::pick(&[0, 0, 0, 1, 2, 3, 4, 5]) {
            0 => ("an object is kept", object_is_kept(client, name, load).await),
            1 => ("a copy outlives its source", copy_outlives_its_source(client, name).await),
            2 => {
                ("a copy onto itself undoes nothing", self_copy_undoes_nothing(client, name).await)
            }
            3 => {
                ("an upload ends with its bucket", upload_ends_with_its_bucket(client, name).await)
            }
            4 => ("a late resend removes nothing", late_resend(client, name, &mut replaced).await),
            _ => ("a bucket with an object stays", bucket_with_an_object_stays(client, name).await),
        };
        if result.is_ok() {
            count(format!("script: {script}"));
        }
        let rests = if is_in(Phase::Lull) { 32 } else { 8 };
        sleep(rests * load.rest.mul_f64(kernel::fraction())).await;
    }
}

/// Uses each operation once, and requires that it succeeds. The cluster must be healthy.
pub(crate) async fn try_everything(client: &Client) {
    let (name, bytes) = (&format!("script-{}", next_number()), content(next_number(), 300_000));
    let attempt = async {
        let upload = client.create_multipart(BUCKET, name, MultipartOptions::default()).await?;
        let part = upload.put_part(1, Body::plain(bytes), None).await?;
        upload.complete(&[part], CompleteOptions::default()).await?;
        let options = GetOptions { range: Some((1000..200_000).into()), ..Default::default() };
        let found = client.get(BUCKET, name, options).await?.bytes().await?;
        require!(found == bytes[1000..200_000], Check::Script, "a range of {name} is wrong");
        client.head(BUCKET, name, None).await?;
        late_resend(client, name, &mut Vec::new()).await?;
        copy_outlives_its_source(client, name).await?;
        upload_ends_with_its_bucket(client, name).await
    };
    let result = attempt.await;
    require!(result.is_ok(), Check::Recovery, "a healthy cluster fails: {result:?}");
    super::follows::try_flushes(client).await;
}

/// It is never replaced, so whatever is lost of it shows at the end. Its upload may be very slow.
async fn object_is_kept(client: &Client, name: &str, load: Load) -> Result<()> {
    let bytes = content(next_number(), draw_size(5.0 * load.large_share));
    client.put(BUCKET, name, Body::draw(bytes), PutOptions::default()).await?;
    keep(BUCKET, name, bytes);
    expect(client, BUCKET, name, bytes).await
}

/// Deletes a name and writes it. Then it resends the delete of a name that it has `replaced` so before.
async fn late_resend(
    client: &Client,
    name: &str,
    replaced: &mut Vec<(String, &'static [u8])>,
) -> Result<()> {
    let delete = async |name: &str| {
        let options = DeleteOptions { key: Some(Key::new("delete")), ..Default::default() };
        client.delete(BUCKET, name, options).await
    };
    delete(name).await?;
    replaced.push((name.to_owned(), put(client, BUCKET, name).await?));
    let (name, bytes) = kernel::pick(replaced);
    delete(&name).await?;
    expect(client, BUCKET, &name, bytes).await
}

async fn copy_outlives_its_source(client: &Client, name: &str) -> Result<()> {
    let (bytes, copy) = (put(client, BUCKET, name).await?, format!("{name}-copy"));
    client.copy(BUCKET, name, BUCKET, &copy, CopyOptions::default()).await?;
    keep(BUCKET, &copy, bytes);
    client.delete(BUCKET, name, DeleteOptions::default()).await?;
    sleep(draw_stall()).await;
    expect(client, BUCKET, &copy, bytes).await
}

async fn self_copy_undoes_nothing(client: &Client, name: &str) -> Result<()> {
    put(client, BUCKET, name).await?;
    let options = CopyOptions { metadata: Some(Metadata::default()), ..Default::default() };
    let (_, bytes) =
        tokio::join!(client.copy(BUCKET, name, BUCKET, name, options), put(client, BUCKET, name));
    let bytes = bytes?;
    keep(BUCKET, name, bytes);
    expect(client, BUCKET, name, bytes).await
}

async fn upload_ends_with_its_bucket(client: &Client, bucket: &str) -> Result<()> {
    client.create_bucket(bucket).await?;
    let upload = client.create_multipart(bucket, "name", MultipartOptions::default()).await?;
    let part = upload.put_part(1, Body::plain(content(0, 100)), None).await?;
    client.delete_bucket(bucket).await?;
    client.create_bucket(bucket).await?;
    let completed = upload.complete(&[part], CompleteOptions::default()).await;
    require!(completed.is_err(), Check::Script, "an upload has outlived the bucket {bucket}");
    client.delete_bucket(bucket).await
}

/// A put races the deletion of its bucket, and at most one of them may succeed.
async fn bucket_with_an_object_stays(client: &Client, bucket: &str) -> Result<()> {
    client.create_bucket(bucket).await?;
    let (bytes, deleted) = tokio::join!(put(client, bucket, "name"), client.delete_bucket(bucket));
    require!(
        bytes.is_err() || deleted.is_err(),
        Check::Script,
        "{bucket} went with an object in it"
    );
    let bytes = bytes?;
    keep(bucket, "name", bytes);
    expect(client, bucket, "name", bytes).await
}

pub(super) async fn put(client: &Client, bucket: &str, name: &str) -> Result<&'static [u8]> {
    let write = next_number();
    let bytes = content(write, draw_size(0.02));
    let options = PutOptions { key: Some(Key::new(write.to_string())), ..Default::default() };
    client.put(bucket, name, Body::plain(bytes), options).await.map(|_| bytes)
}

pub(super) async fn expect(client: &Client, bucket: &str, name: &str, bytes: &[u8]) -> Result<()> {
    let read = async { client.get(bucket, name, GetOptions::default()).await?.bytes().await }.await;
    let is_wrong = match &read {
        Ok(found) => found != bytes,
        Err(error) => matches!(error.kind(), ErrorKind::NotFound | ErrorKind::BucketNotFound),
    };
    let found = read.as_ref().map(|found| found.len());
    require!(
        !is_wrong,
        Check::Script,
        "{bucket}/{name} has not its {} bytes: {found:?}",
        bytes.len()
    );
    read.map(drop)
}
