//! Finds every member and storage node, and asks each what it has.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use keelhaul_catalog::Salvage;
use keelhaul_catalog::transport::Query;
use keelhaul_catalog::transport::recovery::{Account, Request, Visit};
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::note::{Author, HISTORY_KEY, History, Mark};
use keelhaul_mux::Dialer;
use keelhaul_node::Role;
use prost::Message;
use tokio::time::{Instant, sleep};

use crate::ledger::{Duty, Ledger, Post};
use crate::timers::{ANSWER_TIMEOUT, POLL};

/// So many nodes are dialled at once.
const PARALLEL: usize = 64;

/// What the nodes are visited for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Errand {
    /// One attempt at each.
    RollCall,
    Look,
    /// Only a node that has stopped serving counts as having answered.
    Retire,
}

/// What the nodes of a cluster have said.
pub(super) struct Survey {
    /// With the nodes that maps and notes have named.
    pub(super) ledger: Ledger,
    /// By address.
    pub(super) answers: BTreeMap<String, Result<Visit, String>>,
    /// The members whose stores can be read, by address.
    pub(super) copies: BTreeMap<String, Copy>,
    /// Those that have been built from the archive. Each is better than any member's of its shard.
    pub(super) rebuilt: Vec<Copy>,
    /// What is wrong with those of the other members, by address.
    pub(super) unreadable: BTreeMap<String, String>,
}

/// One member's copy of its shard.
#[derive(Clone)]
pub(super) struct Copy {
    pub(super) member: Visit,
    pub(super) history: History,
    pub(super) tip: Mark,
    pub(super) map: Option<ClusterMap>,
}

impl Copy {
    pub(super) async fn of(member: Visit) -> anyhow::Result<Self> {
        let request =
            Request { query: Some(Query::keys([HISTORY_KEY.into()])), ..Request::default() };
        let Account { found, last_write, .. } =
            member.ask(&request).await.map_err(anyhow::Error::msg)?;
        let history =
            History::decode(found.and_then(|mut it| it.values.pop()?.bytes).unwrap_or_default())?;
        Ok(Self {
            tip: history.tip(last_write),
            history,
            map: Salvage::map_of(&member).await?,
            member,
        })
    }

    pub(super) fn author(&self) -> &Author {
        &self.member.account.author
    }

    pub(super) fn generation(&self) -> u64 {
        self.member.account.tenure.generation
    }

    pub(super) fn has(&self, mark: &Mark) -> bool {
        !self.history.lacks(mark, self.tip.write)
    }
}

impl Survey {
    pub(super) async fn take(dialer: &Dialer, ledger: Ledger, errand: Errand) -> Self {
        let mut survey = Self::empty(ledger);
        survey.go_on(dialer, errand).await;
        survey
    }

    /// Visits the nodes that it has heard of since, and says whether there were any.
    pub(super) async fn go_on(&mut self, dialer: &Dialer, errand: Errand) -> bool {
        let (survey, mut is_any) = (self, false);
        survey.hear_of_others();
        while survey.visit_the_rest(dialer, errand).await {
            is_any = true;
            // The notes have been read by now, so a running shard does not seem to lack what they show.
            let is_known = |address: &String| {
                survey.copies.contains_key(address) || survey.unreadable.contains_key(address)
            };
            let new = survey.reached(Role::Catalog).filter(|it| !is_known(it.0));
            let read = async |(address, it): (&String, &Visit)| {
                (address.clone(), Copy::of(it.clone()).await)
            };
            for (address, copy) in futures::future::join_all(new.map(read)).await {
                match copy {
                    Ok(copy) => drop(survey.copies.insert(address, copy)),
                    Err(error) => drop(survey.unreadable.insert(address, error.to_string())),
                }
            }
            survey.hear_of_others();
        }
        is_any
    }

    /// Only asks the nodes of `ledger` who they are.
    pub(super) async fn roll_call(dialer: &Dialer, ledger: Ledger) -> Self {
        let mut survey = Self::empty(ledger);
        survey.visit_the_rest(dialer, Errand::RollCall).await;
        survey
    }

    fn empty(ledger: Ledger) -> Self {
        let (answers, copies, rebuilt, unreadable) = Default::default();
        Self { ledger, answers, copies, rebuilt, unreadable }
    }

    /// Says whether there were any.
    async fn visit_the_rest(&mut self, dialer: &Dialer, errand: Errand) -> bool {
        let rest = self.ledger.posts.iter().filter(|it| !self.answers.contains_key(it.0));
        let visit = async |(address, post): (&String, &Post)| {
            (address.clone(), visit(dialer, post.role(), address, errand).await)
        };
        let answers: Vec<_> =
            stream::iter(rest).map(visit).buffer_unordered(PARALLEL).collect().await;
        let is_any = !answers.is_empty();
        self.answers.extend(answers);
        is_any
    }

    fn hear_of_others(&mut self) {
        let mut ledger = self.ledger.clone();
        for Author { shard, members, .. } in self
            .reached(Role::Storage)
            .flat_map(|it| &it.1.account.notes)
            .filter_map(|it| it.author.as_ref())
        {
            for (name, address) in members {
                ledger.hear_of(address, name, Duty::Member { shard: *shard, size: members.len() });
            }
        }
        self.copies
            .values()
            .chain(&self.rebuilt)
            .filter_map(|it| it.map.as_ref())
            .for_each(|it| hear_of_map(&mut ledger, it));
        self.ledger = ledger;
    }

    /// Those of `role` that have answered, by address.
    pub(super) fn reached(&self, role: Role) -> impl Iterator<Item = (&String, &Visit)> {
        let answers = self.answers.iter().filter(move |it| self.ledger.posts[it.0].role() == role);
        answers.filter_map(|(address, answer)| Some((address, answer.as_ref().ok()?)))
    }

    pub(super) fn addresses_of(&self, name: &str) -> Vec<&str> {
        self.ledger.posts.iter().filter(|it| it.1.name == name).map(|it| it.0.as_str()).collect()
    }

    /// As `--abandon` takes them.
    pub(super) fn names<'a>(&self, addresses: impl IntoIterator<Item = &'a String>) -> String {
        let name = |address: &String| {
            let name = &self.ledger.posts[address].name;
            if self.addresses_of(name).len() == 1 { name.clone() } else { address.clone() }
        };
        Vec::from_iter(BTreeSet::from_iter(addresses.into_iter().map(name))).join(",")
    }

    /// Of the nodes that are `loose`, those that could go on together as a part of the cluster: a
    /// majority of some shard, or the storage nodes that a write needs.
    pub(super) fn island(&self, loose: impl Fn(&str, &Post) -> bool) -> Vec<(&String, &Post)> {
        let posts = || self.ledger.posts.iter();
        let loose = Vec::from_iter(posts().filter(|(address, post)| loose(address, post)));
        let domain = |post: &Post| match &post.duty {
            Duty::Storage { domain } => Some(domain.clone()),
            Duty::Member { .. } => None,
        };
        // Under three domains, each node counts as one.
        let has_three = BTreeSet::from_iter(posts().filter_map(|it| domain(it.1))).len() >= 3;
        let unit = |post: &Post| domain(post).filter(|_| has_three).unwrap_or(post.name.clone());
        let is_alone = posts().filter(|it| it.1.role() == Role::Storage).count() == 1;
        let is_enough = |post: &Post| {
            let peers = loose.iter().filter(|it| it.1.shard() == post.shard());
            let count = BTreeSet::from_iter(peers.map(|it| unit(it.1))).len();
            match post.duty {
                Duty::Member { size, .. } => count > size / 2,
                Duty::Storage { .. } => count > 1 || is_alone,
            }
        };
        loose.iter().copied().filter(|it| is_enough(it.1)).collect()
    }

    /// No generation, and no epoch of a map, that any node knows of is higher.
    pub(super) fn highest(&self) -> u64 {
        let accounts = self.answers.values().flatten().map(|it| &it.account);
        let epochs = self
            .copies
            .values()
            .chain(&self.rebuilt)
            .filter_map(|it| Some(it.map.as_ref()?.epoch.0));
        let all = accounts.map(|it| it.tenure.generation.max(it.epoch)).chain(epochs);
        all.fold(self.ledger.generation, u64::max)
    }
}

pub(super) fn hear_of_map(ledger: &mut Ledger, map: &ClusterMap) {
    for shard in &map.shards {
        let duty = Duty::Member { shard: shard.id.0, size: shard.endpoints.len() };
        shard.endpoints.iter().for_each(|address| ledger.hear_of(address, address, duty.clone()));
    }
    for node in &map.storage_nodes {
        ledger.hear_of(&node.address, &node.name, Duty::Storage { domain: node.domain.clone() });
    }
}

/// A node that seems to be silent may be given up, so it gets a second chance however slow the first
/// was. One that retires drops its connections, and takes a moment to listen again.
async fn visit(
    dialer: &Dialer,
    role: Role,
    address: &str,
    errand: Errand,
) -> Result<Visit, String> {
    let request = Request { retire: errand == Errand::Retire, ..Request::default() };
    let (give_up, mut is_last) = (Instant::now() + ANSWER_TIMEOUT, errand == Errand::RollCall);
    loop {
        let visit = Visit::begin(dialer, role, address, &request).await;
        let visit = visit.and_then(|it| match request.retire && !it.account.has_stopped {
            true => Err("it has yet to stop serving".to_owned()),
            false => Ok(it),
        });
        if visit.is_ok() || is_last {
            return visit;
        }
        is_last = Instant::now() >= give_up;
        sleep(4 * POLL).await;
    }
}
