//! What a gateway tells a keeper about the shards and storage nodes that it cannot reach.
//!
//! A keeper shows its certificate and asks with its hello, and the answer is the reason of the refusal.
//! So asking needs no room for a connection, which clients may have taken.

use std::time::Duration;

use keelhaul_env::net::TcpStream;
use serde::{Deserialize, Serialize};

/// The hello that asks. It is no valid hello of a client.
pub const QUESTION: &[u8] = b"\0reach";

/// Each list has at most this many entries, so that the answer fits in a refusal.
pub const MAX_LISTED: usize = 64;

/// The result of a gateway's last probe. Each question has it make another.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Unreached {
    /// The number of the probe that found this.
    pub probe: u64,
    /// The number of the latest probe that has begun. Only a later one is newer than the question.
    pub begun: u64,
    /// Their ids.
    pub shards: Vec<u32>,
    /// Their ids.
    pub storage_nodes: Vec<u32>,
    /// Catalog members: each one's shard, and its place among that shard's endpoints.
    pub members: Vec<(u32, usize)>,
    /// The earliest probe before which it sealed chunks that the catalog does not name yet, and still may.
    pub naming_since: Option<u64>,
}

/// Whether anything accepts a connection at `address`. It costs no handshake and no buffer, and a
/// node that is only busy passes.
pub async fn accepts(address: &str, timeout: Duration) -> bool {
    matches!(tokio::time::timeout(timeout, TcpStream::connect(address)).await, Ok(Ok(_)))
}
