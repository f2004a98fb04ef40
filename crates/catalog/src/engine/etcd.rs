//! Stands in for the client of `keelhaul-shard`, until that is written.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use keelhaul_model::cluster::Shard;
use tokio::time::Instant;

use super::{Answer, Cluster, Engine, Export, Fault, MemberStatus, Query};

/// A cluster that never answers.
pub struct Etcd;

impl Etcd {
    /// Connects to nothing.
    pub fn new(_root_endpoints: Vec<String>, _tls: &rustls::ClientConfig) -> Self {
        Self
    }
}

impl Cluster for Etcd {
    fn root(&self) -> Arc<dyn Engine> {
        Arc::new(Self)
    }

    fn shard(&self, _: &Shard) -> Arc<dyn Engine> {
        Arc::new(Self)
    }
}

fn unavailable<'a, T>() -> BoxFuture<'a, Result<T, Fault>> {
    Box::pin(async { Err(Fault::Unavailable("there is no client for shards yet".into())) })
}

impl Engine for Etcd {
    fn read(&self, _: Query, _: Instant) -> BoxFuture<'_, Result<Answer, Fault>> {
        unavailable()
    }

    fn execute(&self, _: Bytes, _: Instant) -> BoxFuture<'_, Result<Bytes, Fault>> {
        unavailable()
    }

    fn export(&self, _: Bytes, _: Bytes, _: Instant) -> BoxFuture<'_, Result<Export, Fault>> {
        unavailable()
    }

    fn members(&self) -> BoxFuture<'_, Vec<MemberStatus>> {
        Box::pin(async { Vec::new() })
    }
}
