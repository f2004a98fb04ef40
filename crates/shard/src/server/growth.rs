//! How a shard goes from three members to five.
//!
//! The first three, its *founders*, go on as a shard of three until all of them have configs of five, and
//! the other two answer. Each then begins a new run as one of five, and its folder records that.
//!
//! Members of different sizes do not talk, and the new ones have empty disks, so they do not vote. The first
//! leader of five thus needs the votes of all the founders, and by then no shard of three is left.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::join_all;
use keelhaul_catalog::transport::remote::protocol::{self, Request, Status};
use keelhaul_mux::Connection;
use keelhaul_node::{Role, Shutdown};
use prost::Message as _;
use tokio::time::{sleep, timeout};

use super::{CLOSED_POLL, Server, open_folder};
use crate::config::FOUNDERS;
use crate::timers::RETRY_AFTER;
use crate::{Config, Error, MemberConfig};

impl Server {
    /// [Serves](Self::serve) with as many members as its folder has had, and then with those of its config.
    pub(crate) async fn serve_and_grow(
        mut self: Arc<Self>,
        shutdown: &Shutdown,
    ) -> Result<(), Error> {
        if let Some(founders) = self.config.founders() {
            match self.clone().serve(open_folder, shutdown).await {
                Err(Error::OtherOwner(owner)) if founders.owns(&owner) => {}
                result => return result,
            }
            self = self.with(founders).await?;
        }
        let stop = shutdown.child_token();
        let watch = async {
            self.until_it_may_grow().await;
            self.is_growing.store(true, Ordering::SeqCst);
            stop.cancel();
            std::future::pending().await
        };
        tokio::select! {
            result = self.clone().serve(open_folder, &stop) => result?,
            () = watch => {}
        }
        if shutdown.is_cancelled() {
            return Ok(());
        }
        tracing::info!("the shard grows to five members");
        let grown = Config { may_grow: true, ..self.listed.borrow().clone() };
        self.with(grown).await?.serve(open_folder, shutdown).await
    }

    /// The same server with another config, once this one's last run has closed its files.
    async fn with(&self, config: Config) -> Result<Arc<Self>, Error> {
        while let Err(Error::InUse) = open_folder(&config) {
            sleep(CLOSED_POLL).await;
        }
        self.node.set_ready(false);
        Ok(Arc::new(Self {
            settings: config.settings()?,
            config,
            node: self.node.clone(),
            listed: self.listed.clone(),
            metrics: self.metrics.clone(),
            workers: self.workers.clone(),
            threads: self.threads.clone(),
            is_growing: false.into(),
            _buffers: self._buffers.clone(),
        }))
    }

    async fn until_it_may_grow(&self) {
        let mut listed = self.listed.clone();
        let has_more = |it: &Config| it.members.len() > self.settings.size;
        if listed.wait_for(has_more).await.is_err() {
            return std::future::pending().await;
        }
        let mut connections = vec![None; listed.borrow().members.len()];
        loop {
            let members = listed.borrow().sorted_members();
            let asks = members.iter().zip(&mut connections).map(|(it, link)| self.ask(it, link));
            if may_grow(&join_all(asks).await) {
                return;
            }
            sleep(RETRY_AFTER / 2).await;
        }
    }

    /// It asks as an operator would, since a member of another size is refused.
    async fn ask(&self, member: &MemberConfig, kept: &mut Option<Connection>) -> Option<Status> {
        let exchange = async {
            let hello = protocol::Hello {
                shard: self.settings.shard,
                is_client: true,
                ..Default::default()
            };
            let name = Role::Catalog.node_dns_name(&member.name);
            let connection = match kept.take() {
                Some(connection) => connection,
                None => {
                    let dialer = self.node.dialer(protocol::transport());
                    dialer.dial(&member.address, &name, hello.encode_to_vec().into()).await.ok()?.0
                }
            };
            let status = Request::default().send(&connection).await.ok()?.status;
            *kept = Some(connection);
            Some(status)
        };
        timeout(self.settings.election_timeout, exchange).await.ok().flatten()
    }
}

/// Whether all five members, in the order of their ids, are ready, or a founder has already found so.
fn may_grow(all: &[Option<Status>]) -> bool {
    let (founders, others) = all.split_at(FOUNDERS);
    let is_grown = |it: &Status| it.size as usize == all.len();
    let is_ready = |it: &Status| it.may_grow && it.waiting.is_none() && it.leader != 0;
    // A founder that starts with an empty disk takes its size from its config.
    founders.iter().flatten().any(|it| is_grown(it) && it.has_served)
        || founders.iter().all(|it| it.as_ref().is_some_and(is_ready))
            && others.iter().all(|it| it.as_ref().is_some_and(is_grown))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_grows_only_once_all_five_can_take_part_and_then_every_founder_follows() {
        let ready =
            Status { size: 3, leader: 1, may_grow: true, has_served: true, ..Status::default() };
        let empty = Status { size: 5, ..Status::default() };
        let with = |at: usize, status: Option<&Status>| {
            let mut all = [&ready, &ready, &ready, &empty, &empty].map(|it| Some(it.clone()));
            all[at] = status.cloned();
            may_grow(&all)
        };
        assert!(with(0, Some(&ready)) && (0..5).all(|at| !with(at, None)));
        assert!(!with(1, Some(&Status { may_grow: false, ..ready.clone() })));
        assert!(!with(1, Some(&Status { waiting: Some(String::new()), ..ready.clone() })));
        assert!(!with(1, Some(&empty)));
        assert!(may_grow(&[None, Some(Status { has_served: true, ..empty }), None, None, None]));
    }
}
