//! Many readers of one object, so that gateways share their reads and keep their blocks.

use futures::future::join_all;
use keelhaul_client::{Client, GetOptions, PutOptions, Result};
use tokio::time::{sleep, timeout};

use super::body::{Body, content, draw_size, draw_stall};
use super::history::next_number;
use super::scripts::BUCKET;
use crate::cluster::verdict::{Check, count, require};
use crate::kernel;

const READERS: usize = 6;

/// Saves an object, and reads it in two waves. Some of the readers stall, and some give up.
pub(super) async fn read_together(client: &Client) -> Result<()> {
    let write = next_number();
    let (name, bytes) = (&format!("crowd-{write}"), content(write, 1 + draw_size(0.3)));
    client.put(BUCKET, name, Body::plain(bytes), PutOptions::default()).await?;
    let read = async || {
        let start = (kernel::pick(&[0.0, kernel::fraction()]) * bytes.len() as f64) as usize;
        let range = Some((start as u64..bytes.len() as u64).into());
        let download = client.get(BUCKET, name, GetOptions { range, ..Default::default() }).await?;
        if kernel::chance(0.2) {
            sleep(draw_stall() / 8).await;
        }
        require!(download.bytes().await? == bytes[start..], Check::Script, "{name} is wrong");
        count("one of a crowd has read its object");
        Result::<()>::Ok(())
    };
    for _ in 0..2 {
        join_all([(); READERS].map(|()| timeout(draw_stall(), read()))).await;
    }
    Ok(())
}
