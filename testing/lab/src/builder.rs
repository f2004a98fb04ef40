//! Says what cluster a test wants.

use keelhaul_model::units::Size;
use keelhaul_node::machine;

use crate::Cluster;

/// Says what cluster a test wants. The defaults are those of `keelhaul cluster up`, but for
/// [`caching`](Self::caching).
#[derive(Clone, Debug, Default)]
#[must_use]
pub struct Builder {
    pub(crate) arguments: Vec<String>,
    pub(crate) environment: Vec<(String, String)>,
    pub(crate) is_caching: bool,
}

impl Builder {
    /// So many gateways: `gateway-0` and up.
    pub fn gateways(self, count: usize) -> Self {
        self.argument(format!("--gateways={count}"))
    }

    /// So many storage nodes: `storage-0` and up.
    pub fn storage(self, count: usize) -> Self {
        self.argument(format!("--storage={count}"))
    }

    /// So many failure domains. `storage-N` is in zone `N % count`, and so is the root's member `N`.
    pub fn zones(self, count: usize) -> Self {
        self.argument(format!("--zones={count}"))
    }

    /// So many catalog shards. Member 2 of shard 0 is `catalog-0-2`.
    pub fn catalog_shards(self, count: usize) -> Self {
        self.argument(format!("--catalog-shards={count}"))
    }

    /// So many members in each catalog shard: 3 or 5.
    pub fn catalog_members(self, count: usize) -> Self {
        self.argument(format!("--catalog-members={count}"))
    }

    /// A separate S3 front, `s3-0`.
    pub fn front(self) -> Self {
        self.argument("--s3".to_owned())
    }

    /// Each gateway's budget, such as `"64MiB"`. The program's memory is given besides.
    pub fn gateway_memory(self, budget: &str) -> Self {
        let size = budget.parse::<Size>().expect("a size").0 + machine::PROGRAM_MEMORY.0;
        let least = machine::least_memory(keelhaul_node::Role::Gateway);
        assert!(size >= least.0, "`generate` would raise a budget of {budget}");
        self.set(&format!("gateway.node.memory={size}B"))
    }

    /// A config field for every node of a role, such as `"keeper.grace=2s"`.
    pub fn set(self, setting: &str) -> Self {
        self.argument(format!("--set={setting}"))
    }

    /// An environment variable for every node and every command.
    pub fn env(mut self, name: &str, value: &str) -> Self {
        self.environment.push((name.into(), value.into()));
        self
    }

    /// Its gateways have their cache. Otherwise every read shows what the storage nodes have, so that
    /// a test cannot miss a loss.
    pub fn caching(self) -> Self {
        Self { is_caching: true, ..self }
    }

    /// Starts the cluster, and returns once it serves.
    pub fn start(self) -> Cluster {
        Cluster::up(self)
    }

    /// Starts `keelhaul serve` in place of a cluster. Its one node is called `serve`.
    pub fn serve(self) -> Cluster {
        Cluster::serve(self)
    }

    fn argument(mut self, argument: String) -> Self {
        self.arguments.push(argument);
        self
    }
}
