//! Leaves a large salvage where it is, so that each shard's records are loaded by a machine of its own.

use std::collections::BTreeSet;
use std::io::Read;

use anyhow::{anyhow, ensure};
use futures::future::{join_all, try_join_all};
use keelhaul_catalog::transport::recovery::{Account, Request, Visit};
use keelhaul_catalog::{Backup, Home, Salvage};
use keelhaul_node::Role;

use super::Recovery;
use super::survey::{Copy, Survey};

/// Stands for the address of this process, which holds the shards that it has rebuilt.
const HERE: &str = "recover";

/// Where a salvage's records are kept until they have been loaded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Keeping {
    /// In the file while that is quick, since the file is a backup that needs no member.
    #[default]
    BySize,
    /// All in one file. Every record passes through this process.
    File,
    /// In the stores that have them, which members set aside.
    Stores,
}

impl Keeping {
    /// Stores of this size have about ten million records, and the file would take a minute or two.
    const LARGE_BYTES: u64 = 1 << 30;
}

impl Recovery {
    /// Has the stores of `salvage` set aside, under numbers from `generation` on, if they are to be.
    pub(super) async fn find_homes(
        &self,
        survey: &Survey,
        salvage: &Salvage,
        generation: u64,
    ) -> anyhow::Result<Vec<Home>> {
        // A restore reads the salvage's records, and must be able to go back to them.
        let is_wanted = self.backup.is_none()
            && match self.keeping {
                Keeping::BySize => salvage.bytes().await? >= Keeping::LARGE_BYTES,
                other => other == Keeping::Stores,
            };
        let members = salvage.members().into_iter().filter(|_| is_wanted);
        let homes = members.zip(generation..).map(|(it, store)| self.find_home(survey, it, store));
        Ok(try_join_all(homes).await?.into_iter().flatten().collect())
    }

    /// There is none unless two members that stay have these keys, since one disk must not be all that has them.
    /// The records then go into the file.
    async fn find_home(
        &self,
        survey: &Survey,
        member: &Visit,
        store: u64,
    ) -> anyhow::Result<Option<Home>> {
        let own = survey.copies.values().find(|it| it.member.is(member));
        let twins = survey.copies.iter().filter(|(address, copy)| {
            let post = &survey.ledger.posts[*address];
            own.is_some_and(|own| has_same_keys(own, copy))
                && self.staying.contains(*address)
                && post.name == copy.member.account.name
                && !self.abandons(address, post)
        });
        let mut holders = Vec::from_iter(twins.map(|(address, it)| (address.as_str(), &it.member)));
        match own {
            None => holders.push((HERE, member)),
            Some(_) if holders.len() < 2 => return Ok(None),
            Some(_) => {}
        }
        let holder = holders[0].1;
        try_join_all(holders.iter().map(|(_, holder)| set_aside(holder, store))).await?;
        let holders = holders.iter().map(|it| it.0.to_owned()).collect();
        Ok(Some(Home { member: member.clone(), holder: holder.clone(), store, holders }))
    }

    /// Connects to the holders of what `backup` has left at home. It does without those that do not answer.
    pub(super) async fn reach_homes(&self, backup: &mut Backup<impl Read>) -> anyhow::Result<()> {
        let mut addresses = BTreeSet::from_iter(backup.homes().into_iter().map(str::to_owned));
        if addresses.remove(HERE) {
            let account = Account { name: "this machine".into(), ..Account::default() };
            backup.reach_home(HERE, Visit::local((self.new_replica)()?, account));
        }
        let (dialer, request) = (self.dialer()?, Request::default());
        let visits = addresses.iter().map(|it| Visit::begin(&dialer, Role::Catalog, it, &request));
        for (address, visit) in addresses.iter().zip(join_all(visits).await) {
            visit.into_iter().for_each(|visit| backup.reach_home(address, visit));
        }
        Ok(())
    }
}

fn has_same_keys(one: &Copy, other: &Copy) -> bool {
    (one.tip, &one.history, one.generation()) == (other.tip, &other.history, other.generation())
        && one.author().is_same_creation(other.author())
}

async fn set_aside(holder: &Visit, store: u64) -> anyhow::Result<()> {
    let (request, name) =
        (Request { set_aside: Some(store), ..Request::default() }, &holder.account.name);
    let answer = holder.ask(&request).await;
    let answer = answer.map_err(|why| anyhow!("{name} cannot set its store aside: {why}"))?;
    ensure!(
        answer.is_set_aside,
        "{name} runs an earlier version: upgrade it, or give --salvage=file"
    );
    Ok(())
}
