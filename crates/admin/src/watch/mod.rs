//! What `keelhaul top` and the status page share: asking the cluster, and making sense of it.
//!
//! Whoever watches asks each gateway itself. So no node works for a watcher who has left, and the
//! gateways can still be seen when the keepers or the catalog are the trouble.

mod findings;
mod overview;
pub mod page;
pub mod screen;
pub mod terminal;
mod words;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::StreamExt;
use keelhaul_client::{Client, Config, ErrorKind};
use keelhaul_gateway::view::View;
use keelhaul_keeper::status::Report;
use keelhaul_node::Role;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use self::overview::LatestReport;
pub use self::overview::Overview;
use crate::timers::{ANSWER_TIMEOUT, REFRESH};

/// A keeper's report asks something of every node, so it is fetched less often than the views. More
/// shows a node's failure later.
const REFRESHES_PER_REPORT: u32 = 10;

const PARALLEL_VIEWS: usize = 64;

/// Keeps the latest word from each gateway, and from the keeper.
pub struct Watcher {
    config: Config,
    any_gateway: Client,
    /// By address.
    gateways: BTreeMap<String, Client>,
    /// With the time at which it came.
    report: Option<(LatestReport, Instant)>,
    next_report: Option<AbortOnDropHandle<(LatestReport, Instant)>>,
}

impl Watcher {
    /// Fails unless a gateway answers, and takes the token for an admin's.
    pub async fn start(config: Config) -> anyhow::Result<Self> {
        let config = Config { connections: 1, for_operator: true, ..config };
        let any_gateway = Client::new(config.clone())?;
        any_gateway.admin_view("").await?;
        Ok(Self { config, any_gateway, gateways: BTreeMap::new(), report: None, next_report: None })
    }

    /// Gives the keeper's next report so long to come. It may take many seconds when a node is in
    /// trouble, which is just when the gateways' views are wanted.
    pub async fn await_report(&mut self, limit: Duration) {
        let client = self.any_gateway.clone();
        let fetch = async move { (LatestReport::of(fetch_report(&client).await), Instant::now()) };
        let next =
            self.next_report.get_or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(fetch)));
        if let Ok(fetched) = timeout(limit, next).await {
            (self.report, self.next_report) = (fetched.ok(), None);
        }
    }

    /// The cluster now. It lists only the connections and streams in which `text` occurs.
    pub async fn look(&mut self, text: &str) -> anyhow::Result<Overview> {
        self.refresh_report().await;
        self.follow_gateways()?;
        let ask = |(address, client): (String, Client)| {
            let text = text.to_owned();
            async move { (address, fetch_view(&client, &text).await) }
        };
        let views = futures::stream::iter(self.gateways.clone()).map(ask);
        let views = views.buffer_unordered(PARALLEL_VIEWS).collect().await;
        let report = self.report.clone().map_or_else(LatestReport::awaited, |(report, _)| report);
        Ok(Overview::new(report, views))
    }

    async fn refresh_report(&mut self) {
        if self
            .report
            .as_ref()
            .is_some_and(|(_, at)| at.elapsed() >= REFRESHES_PER_REPORT * REFRESH)
        {
            self.await_report(Duration::ZERO).await;
        }
        // The page asks nothing while nobody looks, and must not greet the next with old news.
        self.report.take_if(|(_, at)| at.elapsed() >= 6 * REFRESHES_PER_REPORT * REFRESH);
        if self.report.is_none() {
            self.await_report(REFRESH / 2).await;
        }
    }

    /// The keeper says which gateways there are. Without one, they are those known before, or
    /// else those of the config.
    fn follow_gateways(&mut self) -> anyhow::Result<()> {
        let nodes = self.report.iter().flat_map(|(latest, _)| &latest.report.nodes);
        let listed = nodes.filter(|node| node.role == Role::Gateway);
        let mut addresses: Vec<_> = listed.map(|node| node.address.clone()).collect();
        if addresses.is_empty() && self.gateways.is_empty() {
            addresses.clone_from(&self.config.gateways);
        }
        if !addresses.is_empty() {
            self.gateways.retain(|address, _| addresses.contains(address));
        }
        for address in addresses {
            if !self.gateways.contains_key(&address) {
                let (gateways, config) = (vec![address.clone()], self.config.clone());
                let client = Client::new(Config { gateways, discover: false, ..config })?;
                self.gateways.insert(address, client);
            }
        }
        Ok(())
    }
}

async fn fetch_report(client: &Client) -> anyhow::Result<Report> {
    serde_json::from_str(&client.admin_status().await?).context("the status is not understood")
}

async fn fetch_view(client: &Client, text: &str) -> anyhow::Result<View> {
    let json = timeout(ANSWER_TIMEOUT, client.admin_view(text)).await;
    let json = json.map_err(|_| ErrorKind::TimedOut)??;
    serde_json::from_slice(&json).context("its view is not understood")
}
