//! Which gateways there are, and which one each subchannel should dial. No I/O.
//!
//! Each subchannel is *assigned* a gateway. One of a few *assigners* deals them out
//! round-robin, so the connections of all clients together spread evenly. A subchannel whose gateway
//! is down stays elsewhere and keeps trying to return, which is how a gateway gets its share back
//! (P6.c) without anything ever moving for another reason.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use keelhaul_mux::Cooldown;
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::time::Instant;

use crate::retry::at_least;
use crate::timing::{MEMBERSHIP_AGE, SETTLE_TIME};

/// More than any cluster has. It bounds what a gateway can make us remember.
const MAX_GATEWAYS: usize = 2048;

/// How many gateways are asked for assignments. Each counts by itself, so with more the busiest gateway
/// may have so many more connections than the idlest. With fewer, one that hangs delays more new clients.
const ASSIGNERS: usize = 4;

/// A subchannel stays away from a gateway for several times as long as it took to leave, so it cannot flap.
/// Each return to one that has not mended makes some calls late.
const COOLDOWNS: RangeInclusive<Duration> = SETTLE_TIME.saturating_mul(4)..=Duration::from_secs(64);

/// The same, up to twice this, for one that was only behind. Nothing but a return shows that it has room again, and
/// those who return to one that has none make others leave.
const RELIEF: Duration = Duration::from_secs(32);

/// A gateway's `host:port`.
pub(super) type Address = Arc<str>;

pub(super) struct Gateways {
    /// In order of address, so that all clients assign from the same list.
    known: Vec<Gateway>,
    subchannels: Vec<Assignment>,
    /// Where this client starts to assign for itself, until a gateway has.
    first: usize,
    was_assigned: bool,
    has_learned: bool,
}

struct Gateway {
    address: Address,
    /// Whether it may be assigned. One that is not is still dialled as a last resort: it is
    /// another name for a gateway that is, or it has been down for long.
    is_member: bool,
    is_configured: bool,
    /// The first and the last of an unbroken run of failures.
    failing: Option<(Instant, Instant)>,
    shunned: Cooldown,
}

#[derive(Clone, Default)]
struct Assignment {
    assigned: Option<Address>,
    /// Where it is connected, or dialling.
    at: Option<Address>,
}

impl Gateways {
    pub(super) fn new(subchannels: usize, first: usize) -> Self {
        let subchannels = vec![Assignment::default(); subchannels];
        Self { known: Vec::new(), subchannels, first, was_assigned: false, has_learned: false }
    }

    /// Adds addresses from the config, or from the DNS names in it.
    pub(super) fn configure(&mut self, addresses: impl IntoIterator<Item = String>) {
        let added = self.insert(addresses, true);
        self.assign(&added, !self.has_learned);
    }

    /// Takes in the list that the gateway at `from` sent with its welcome.
    pub(super) fn learn(&mut self, from: &str, addresses: Vec<String>) {
        if addresses.is_empty() {
            return;
        }
        let is_alias = !addresses.iter().any(|address| address == from);
        let added = self.insert(addresses, false);
        if let Some(gateway) = self.find(from).filter(|gateway| gateway.is_configured) {
            gateway.is_member = !is_alias;
        }
        let is_first = !std::mem::replace(&mut self.has_learned, true);
        self.assign(&added, is_first);
    }

    /// The members that are not failing.
    pub(super) fn sound(&self) -> Vec<String> {
        let sound = self.known.iter().filter(|it| it.is_member && it.failing.is_none());
        sound.map(|it| it.address.to_string()).collect()
    }

    /// Has the first subchannel begin at an assigner. Clients that know the same gateways take the same
    /// ones for those.
    pub(super) fn turn_to_assigner(&mut self) {
        let assigners = self.known.iter().step_by(self.known.len().div_ceil(ASSIGNERS).max(1));
        self.subchannels[0].assigned =
            assigners.choose(&mut rand::rng()).map(|it| it.address.clone());
    }

    /// How many assignments `subchannel` should ask a gateway for. One subchannel asks for all, once.
    pub(super) fn assignments_wanted(&self, subchannel: usize) -> u32 {
        if subchannel == 0 && !self.was_assigned { self.subchannels.len() as u32 } else { 0 }
    }

    /// Takes the assignments that a gateway made, from a list that has been [learnt](Self::learn).
    pub(super) fn take_assignments(&mut self, addresses: &[String]) {
        self.was_assigned = true;
        for (subchannel, address) in self.subchannels.iter_mut().zip(addresses.iter().cycle()) {
            subchannel.assigned = Some(address.as_str().into());
        }
    }

    /// Returns the addresses that have become members.
    fn insert(
        &mut self,
        addresses: impl IntoIterator<Item = String>,
        is_configured: bool,
    ) -> Vec<Address> {
        let mut added = Vec::new();
        for address in addresses {
            match self.position(&address) {
                Ok(index) => {
                    let gateway = &mut self.known[index];
                    if !is_configured && !std::mem::replace(&mut gateway.is_member, true) {
                        added.push(gateway.address.clone());
                    }
                }
                Err(index) if self.known.len() < MAX_GATEWAYS => {
                    let address = Address::from(address);
                    added.push(address.clone());
                    let shunned = Cooldown::default();
                    let gateway =
                        Gateway { address, is_member: true, is_configured, failing: None, shunned };
                    self.known.insert(index, gateway);
                }
                Err(_) => {}
            }
        }
        added
    }

    /// Assigns every subchannel one of the members. Unless it starts `afresh`, it moves only as
    /// many as the `added` gateways should have.
    fn assign(&mut self, added: &[Address], afresh: bool) {
        let members = self.known.iter().filter(|gateway| gateway.is_member);
        let members: Vec<_> = members.map(|gateway| &gateway.address).collect();
        if members.is_empty() {
            return;
        }
        for (index, subchannel) in self.subchannels.iter_mut().enumerate() {
            if afresh
                || subchannel.assigned.as_ref().is_none_or(|assigned| !members.contains(&assigned))
            {
                subchannel.assigned = Some(members[(self.first + index) % members.len()].clone());
            } else if let Some(new) = added.get(rand::random_range(..members.len())) {
                subchannel.assigned = Some(new.clone());
            }
        }
    }

    /// The best gateway for `subchannel` to dial, apart from those in `except`. One that has failed
    /// comes last, even if it is the assigned one: a subchannel that has no connection cannot afford a
    /// guess. One on the same host as those in `except` may well share their trouble.
    pub(super) fn choose(&mut self, subchannel: usize, except: &[Address]) -> Option<Address> {
        self.subchannels[subchannel].at = None;
        let now = Instant::now();
        let rank = |gateway: &Gateway| {
            let is = |address: &Option<Address>| address.as_ref() == Some(&gateway.address);
            let failed_at = gateway.failing.map(|(_, last)| last);
            let load = self.subchannels.iter().filter(|other| is(&other.at)).count();
            let is_away = !is(&self.subchannels[subchannel].assigned);
            let is_near = except.iter().any(|other| host(other) == host(&gateway.address));
            (failed_at, gateway.shunned.is_active(now), is_away, !gateway.is_member, is_near, load)
        };
        let candidates = self.known.iter().filter(|gateway| !except.contains(&gateway.address));
        let ranked: Vec<_> = candidates.map(|gateway| (rank(gateway), &gateway.address)).collect();
        let best = ranked.iter().map(|(rank, _)| *rank).min()?;
        let equals: Vec<_> = ranked.iter().filter(|(rank, _)| *rank == best).collect();
        let chosen = equals.choose(&mut rand::rng())?.1.clone();
        self.subchannels[subchannel].at = Some(chosen.clone());
        Some(chosen)
    }

    /// One of the members other than `except`, at random. If it can, it passes over the one that has just
    /// `refused`, or with none, those that have lately failed or been left.
    pub(super) fn any_but(&self, except: &Address, refused: Option<&Address>) -> Option<Address> {
        let others = self.known.iter().filter(|it| it.is_member && it.address != *except);
        let is_trusted = |it: &&Gateway| match refused {
            Some(refused) => it.address != *refused,
            None => it.failing.is_none() && !it.shunned.is_active(Instant::now()),
        };
        let trusted = others.clone().filter(is_trusted).choose(&mut rand::rng());
        trusted.or_else(|| others.choose(&mut rand::rng())).map(|it| it.address.clone())
    }

    pub(super) fn count(&self) -> usize {
        self.known.len()
    }

    /// A subchannel has left this gateway, for its trials.
    pub(super) fn shun(&mut self, address: &str) {
        self.find(address).into_iter().for_each(|it| it.shunned.begin(COOLDOWNS, Instant::now()));
    }

    /// A subchannel has left it for what it delivers.
    pub(super) fn relieve(&mut self, address: &str) {
        let time = at_least(RELIEF);
        self.find(address).into_iter().for_each(|it| it.shunned.begin(time..=time, Instant::now()));
    }

    pub(super) fn is_shunned(&mut self, address: &str) -> bool {
        self.find(address).is_some_and(|it| it.shunned.is_active(Instant::now()))
    }

    pub(super) fn assigned(&self, subchannel: usize) -> Option<Address> {
        self.subchannels[subchannel].assigned.clone()
    }

    pub(super) fn settle(&mut self, subchannel: usize, address: Address) {
        self.subchannels[subchannel].at = Some(address);
    }

    pub(super) fn answered(&mut self, address: &str) {
        if let Some(gateway) = self.find(address) {
            gateway.failing = None;
        }
    }

    pub(super) fn failed(&mut self, address: &str) {
        let now = Instant::now();
        let Some(gateway) = self.find(address) else { return };
        let since = gateway.failing.map_or(now, |(since, _)| since);
        gateway.failing = Some((since, now));
        // One that has failed for so long has probably left the cluster.
        if gateway.is_member && now >= since + MEMBERSHIP_AGE {
            gateway.is_member = false;
            self.assign(&[], false);
        }
    }

    fn find(&mut self, address: &str) -> Option<&mut Gateway> {
        self.position(address).ok().map(|index| &mut self.known[index])
    }

    fn position(&self, address: &str) -> Result<usize, usize> {
        self.known.binary_search_by(|gateway| (*gateway.address).cmp(address))
    }
}

fn host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _port)| host)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn cluster(count: usize) -> Vec<String> {
        (0..count).map(|index| format!("gateway-{index:02}:7300")).collect()
    }

    /// Six hundred clients that have learned of `count` gateways from one.
    fn farm(count: usize) -> Vec<Gateways> {
        let client = |index: usize| {
            let mut gateways = Gateways::new(4, index * 4);
            gateways.configure(cluster(1));
            gateways.learn(&cluster(1)[0], cluster(count));
            gateways
        };
        (0..600).map(client).collect()
    }

    fn dial_all(farm: &mut [Gateways]) -> Vec<Address> {
        let dial = |client: &mut Gateways| [0, 1, 2, 3].map(|p| client.choose(p, &[]).unwrap());
        farm.iter_mut().flat_map(dial).collect()
    }

    fn count_each(addresses: &[Address]) -> BTreeMap<&str, usize> {
        let mut count_each = BTreeMap::new();
        addresses.iter().for_each(|address| *count_each.entry(&**address).or_default() += 1);
        count_each
    }

    #[test]
    fn connections_spread_over_gateways_that_were_only_learned_of() {
        let dialled = dial_all(&mut farm(40));
        assert_eq!(count_each(&dialled).into_values().collect::<Vec<_>>(), [60; 40]);
    }

    #[test]
    fn connections_spread_evenly_over_many_gateways_that_each_count_by_themselves() {
        let all = cluster(72);
        let mut counters = BTreeMap::new();
        let client = |_| {
            let mut gateways = Gateways::new(4, rand::random_range(..72));
            gateways.configure(all.clone());
            gateways.turn_to_assigner();
            let asked = gateways.choose(0, &[]).unwrap();
            let next = counters.entry(asked.clone()).or_insert_with(|| rand::random_range(0..72));
            let mut list = all.clone();
            list.rotate_left(*next % 72);
            *next += 4;
            gateways.learn(&asked, list.clone());
            gateways.take_assignments(&list);
            gateways
        };
        let dialled = dial_all(&mut Vec::from_iter((0..600).map(client)));
        assert!(count_each(&dialled).values().all(|count| (29..=37).contains(count)));
    }

    #[test]
    fn assignments_that_a_gateway_made_outlast_later_welcomes() {
        let mut gateways = farm(40).remove(0);
        assert_eq!([0, 1].map(|subchannel| gateways.assignments_wanted(subchannel)), [4, 0]);
        gateways.take_assignments(&cluster(40)[17..]);
        gateways.learn(&cluster(1)[0], cluster(40));
        assert_eq!(gateways.assignments_wanted(0), 0);
        assert!(dial_all(&mut [gateways]).iter().map(|it| &**it).eq(&cluster(21)[17..]));
    }

    #[test]
    fn p6_c_a_dead_gateways_share_scatters_and_comes_back() {
        let (mut farm, dead) = (farm(4), &cluster(4)[2]);
        let before = dial_all(&mut farm);
        farm.iter_mut().for_each(|client| client.failed(dead));
        let during = dial_all(&mut farm);
        assert!(count_each(&during).values().all(|count| (700..900).contains(count)));

        farm.iter_mut().for_each(|client| client.answered(dead));
        assert_eq!(dial_all(&mut farm), before);
    }

    #[test]
    fn a_new_gateway_gets_its_share_and_nothing_else_moves() {
        let mut farm = farm(4);
        let before = dial_all(&mut farm);
        farm.iter_mut().for_each(|client| client.learn(&cluster(1)[0], cluster(5)));
        let after = dial_all(&mut farm);
        let moved: Vec<_> = after.iter().zip(&before).filter(|(new, old)| new != old).collect();
        assert!((350..610).contains(&moved.len()), "{} of 2400 moved", moved.len());
        assert!(moved.iter().all(|(new, _)| ***new == cluster(5)[4]));
    }

    #[test]
    fn a_subchannel_that_leaves_a_gateway_prefers_another_host() {
        let mut gateways = Gateways::new(1, 0);
        gateways.configure(["a:1", "a:2", "a:3", "a:4", "b:1"].map(String::from));
        assert!((0..20).all(|_| gateways.choose(0, &["a:1".into()]).as_deref() == Some("b:1")));
    }

    #[test]
    fn a_detour_passes_over_a_gateway_that_was_left_until_another_has_refused() {
        let [own, left, other] = ["a:1", "b:1", "c:1"].map(Address::from);
        let mut gateways = Gateways::new(1, 0);
        gateways.configure([&own, &left, &other].map(|it| it.to_string()));
        gateways.shun(&left);
        assert!((0..20).all(|_| gateways.any_but(&own, None) == Some(other.clone())));
        assert!((0..20).all(|_| gateways.any_but(&own, Some(&other)) == Some(left.clone())));
        gateways.failed(&other);
        assert!(gateways.any_but(&own, None).is_some_and(|it| it != own));
    }

    #[test]
    fn another_name_for_a_gateway_is_only_a_last_resort() {
        let mut gateways = Gateways::new(4, 0);
        gateways.configure(["balancer:7300".to_owned()]);
        gateways.learn("balancer:7300", cluster(2));
        assert!(
            (0..4)
                .all(|subchannel| gateways.choose(subchannel, &[]).unwrap().starts_with("gateway"))
        );
        cluster(2).iter().for_each(|address| gateways.failed(address));
        assert_eq!(gateways.choose(0, &[]).as_deref(), Some("balancer:7300"));
    }

    #[tokio::test(start_paused = true)]
    async fn a_gateway_that_stays_down_stops_being_assigned() {
        let (mut gateways, dead) = (farm(4).remove(0), &cluster(4)[0]);
        gateways.failed(dead);
        assert_eq!(gateways.assigned(0).as_deref(), Some(&**dead));
        tokio::time::advance(MEMBERSHIP_AGE).await;
        gateways.failed(dead);
        assert_ne!(gateways.assigned(0).as_deref(), Some(&**dead));
    }
}
