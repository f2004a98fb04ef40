//! Cuts and slows the links between nodes that all have the address 127.0.0.1.
//!
//! Each node runs with a group id of its own, which the firewall copies to the connections that it
//! opens. So a connection's mark tells who dialled, and its port who answered. Monitoring ports are
//! never touched, so a test can still watch a node that it has cut off.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::process::Command;

use crate::Cluster;
use crate::programs::stdout_of;

/// Stands for every process that is not a node, wherever a [`Network`] takes a name.
pub const CLIENTS: &str = "clients";

const FIRST_GROUP: u32 = 61_000;

/// Faults add up, and last until [`heal`](Self::heal).
pub struct Network {
    parties: BTreeMap<String, Host>,
}

#[derive(Clone, Copy)]
struct Host {
    /// Of the connections that it opens.
    mark: u32,
    port: Option<u16>,
}

impl Network {
    pub(super) fn new(cluster: &Cluster) -> Self {
        let mut parties = BTreeMap::from([(CLIENTS.to_owned(), Host { mark: 0, port: None })]);
        // Packets are dropped as they arrive. If they were as they leave, the sender would be told.
        let mut rules = String::from(
            "add table ip lab
             add chain ip lab marks { type filter hook output priority 0; }
             add chain ip lab leaving { type filter hook output priority 1; }
             add chain ip lab arriving { type filter hook input priority 0; }\n",
        );
        for (node, mark) in cluster.nodes().into_iter().zip(FIRST_GROUP..) {
            cluster.set_group(&node.name, mark);
            rules +=
                &format!("add rule ip lab marks ct state new skgid {mark} ct mark set {mark}\n");
            let address: SocketAddr = node.address.parse().expect("a node's address");
            parties.insert(node.name, Host { mark, port: Some(address.port()) });
        }
        nft(&rules);
        // Packets that are given no class bypass it.
        tc("qdisc add dev lo root handle 1: htb direct_qlen 100000");
        Self { parties }
    }

    /// Loses all that `from` sends to `to`. The other way still works.
    pub fn cut(&self, from: &[&str], to: &[&str]) {
        self.apply("arriving", from, to, "drop");
    }

    /// The same for only its large packets, as a path does that lacks jumbo frames.
    pub fn cut_large_packets(&self, from: &[&str], to: &[&str]) {
        self.apply("arriving", from, to, "meta length > 8500 drop");
    }

    /// Loses all that passes between the two sides.
    pub fn partition(&self, one: &[&str], other: &[&str]) {
        self.cut(one, other);
        self.cut(other, one);
    }

    /// Cuts a node off from all the others, and from clients.
    pub fn isolate(&self, name: &str) {
        self.partition(&[name], &self.others(name));
    }

    /// Loses this share of the packets to and from a node.
    pub fn lose(&self, name: &str, percent: u32) {
        self.apply_around("arriving", name, &format!("numgen random mod 100 < {percent} drop"));
    }

    /// Makes all that a node sends and receives queue for one link of this speed.
    pub fn throttle(&self, name: &str, bytes_per_second: u64) {
        let class = format!("1:{:x}", self.host(name).mark + 1);
        let limits = format!("rate {bytes_per_second}bps burst 128k cburst 128k quantum 65536");
        tc(&format!("class replace dev lo parent 1: classid {class} htb {limits}"));
        self.apply_around("leaving", name, &format!("meta priority set {class}"));
    }

    /// Ends every fault.
    pub fn heal(&self) {
        nft("flush chain ip lab leaving; flush chain ip lab arriving");
    }

    /// Every name but this one, [`CLIENTS`] included.
    pub fn others(&self, name: &str) -> Vec<&str> {
        self.parties.keys().map(String::as_str).filter(|&other| other != name).collect()
    }

    fn apply_around(&self, chain: &str, name: &str, action: &str) {
        self.apply(chain, &[name], &self.others(name), action);
        self.apply(chain, &self.others(name), &[name], action);
    }

    /// Does `action` to each packet from one set to the other, whichever of them dialled.
    fn apply(&self, chain: &str, from: &[&str], to: &[&str], action: &str) {
        let mut rules = String::new();
        for (diallers, listeners, side) in [(from, to, "dport"), (to, from, "sport")] {
            let marks: Vec<_> = diallers.iter().map(|d| self.host(d).mark.to_string()).collect();
            let ports = listeners.iter().filter_map(|listener| self.host(listener).port);
            let ports: Vec<_> = ports.map(|port| port.to_string()).collect();
            if !marks.is_empty() && !ports.is_empty() {
                let (marks, ports) = (marks.join(","), ports.join(","));
                let packets = format!("ct mark {{ {marks} }} tcp {side} {{ {ports} }}");
                rules += &format!("add rule ip lab {chain} {packets} {action}\n");
            }
        }
        nft(&rules);
    }

    #[track_caller]
    fn host(&self, name: &str) -> Host {
        *self.parties.get(name).unwrap_or_else(|| panic!("there is no node {name}"))
    }
}

fn nft(rules: &str) {
    stdout_of(Command::new("nft").arg(rules));
}

fn tc(command: &str) {
    stdout_of(Command::new("tc").args(command.split(' ')));
}
