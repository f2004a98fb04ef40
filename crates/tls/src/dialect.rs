//! What a peer says that it speaks, in its TLS hello (ALPN).
//!
//! A node names each [level] at which it serves, and its cluster's generation. It also
//! offers what clients speak, so that two nodes which differ get far enough to say why they part.

use std::sync::Arc;

use keelhaul_model::level;
use keelhaul_wire::ALPN;
use rustls::{ClientConfig, ServerConfig};

/// Who may talk to whom.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dialect {
    /// A node of this generation.
    Node(u64),
    /// `keelhaul recover`, which must reach the nodes of every generation.
    Recovery,
}

impl Dialect {
    /// As it is written in a hello, for each level that this program serves at. The newest is first.
    pub fn names(self) -> impl Iterator<Item = Vec<u8>> {
        level::served().rev().map(move |level| match self {
            Self::Node(generation) => {
                format!("keelhaul-node/{level}, generation {generation}").into()
            }
            Self::Recovery => format!("keelhaul-recover/{level}").into(),
        })
    }

    /// The level in the first such name that `text` has. What clients speak has none.
    pub fn level_in(text: &[u8]) -> Option<u32> {
        let text = str::from_utf8(text).ok()?;
        let (_, rest) =
            text.split_once("keelhaul-node/").or(text.split_once("keelhaul-recover/"))?;
        rest.split(|c: char| !c.is_ascii_digit()).next()?.parse().ok()
    }

    /// Whether two nodes that have agreed on `protocol` may work together.
    pub fn is_acceptable(protocol: &[u8]) -> bool {
        Self::level_in(protocol).is_some_and(|it| it >= level::floor())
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
        Arc::make_mut(&mut config).alpn_protocols = self.names().chain([ALPN.into()]).collect();
        config
    }

    /// The same settings for listening, with this dialect as the server's own, beside any others.
    pub fn for_server(self, mut config: Arc<ServerConfig>) -> Arc<ServerConfig> {
        Arc::make_mut(&mut config).alpn_protocols.splice(..0, self.names());
        config
    }
}
