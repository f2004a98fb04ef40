//! What a peer says that it speaks, in its TLS hello (ALPN).
//!
//! A node names the number of the protocol between nodes, and its cluster's generation. It also
//! offers what clients speak, so that two nodes which differ get far enough to say why they part.

use std::sync::Arc;

use keelhaul_wire::ALPN;
use rustls::{ClientConfig, ServerConfig};

/// The number of the protocol between nodes. Raise it whenever a message or a record between them
/// changes so that an older program would misread it, or take a missing field for a value.
pub const NODE_PROTOCOL: u32 = 6;

/// Who may talk to whom.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dialect {
    /// A node of this generation.
    Node(u64),
    /// `keelhaul recover`, which must reach the nodes of every generation.
    Recovery,
}

impl Dialect {
    /// As it is written in a hello.
    pub fn name(self) -> Vec<u8> {
        match self {
            Self::Node(generation) => {
                format!("keelhaul-node/{NODE_PROTOCOL}, generation {generation}")
            }
            Self::Recovery => format!("keelhaul-recover/{NODE_PROTOCOL}"),
        }
        .into()
    }

    /// Whether `refusal` is that of a node whose generation is later than its caller's, which it names first.
    pub fn shows_later_generation(refusal: &str) -> bool {
        let number =
            |rest: &str| rest.split(|c: char| !c.is_ascii_digit()).next()?.parse::<u64>().ok();
        let generations = Vec::from_iter(refusal.split(", generation ").skip(1).map(number));
        matches!(generations[..], [Some(own), Some(other)] if own < other)
    }

    /// The same settings for dialling, in this dialect alone.
    pub fn for_client(self, mut config: Arc<ClientConfig>) -> Arc<ClientConfig> {
        Arc::make_mut(&mut config).alpn_protocols = vec![self.name(), ALPN.into()];
        config
    }

    /// The same settings for listening, with this dialect as the server's own, beside any others.
    pub fn for_server(self, mut config: Arc<ServerConfig>) -> Arc<ServerConfig> {
        Arc::make_mut(&mut config).alpn_protocols.insert(0, self.name());
        config
    }
}
