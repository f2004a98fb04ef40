//! Who may seal: each group's latest known epoch, and the seals that are under way. The columns of
//! a coded group share its epoch.

use std::collections::BTreeMap;
use std::sync::Arc;

use keelhaul_model::cluster::{ClusterMap, Group};
use keelhaul_model::{Epoch, GroupId, Paged};
use parking_lot::{Condvar, Mutex};
use rustc_hash::FxHashMap;

use super::Error;
use super::chunk::ChunkKey;

/// Bounds the commit queues.
const MAX_CLAIMS: usize = 65_536;

pub(super) struct Epochs {
    state: Mutex<State>,
    released: Condvar,
}

struct State {
    /// `None` until a map has been read. Until then the node may have missed any number of
    /// changes, and a disk that was swapped for an older one has lost its minimum epochs too.
    map_epoch: Option<Epoch>,
    known: FxHashMap<GroupId, Epoch>,
    /// Those of the last map, whose epochs are in `known`.
    learnt: Paged<Group>,
    /// Seals from before these epochs must fail, even those that were under way.
    disowned_before: FxHashMap<GroupId, Epoch>,
    /// The group and epoch of each chunk that is being sealed.
    claims: FxHashMap<ChunkKey, (GroupId, Epoch)>,
}

/// The sole right to seal one chunk.
pub(super) struct Claim {
    epochs: Arc<Epochs>,
    key: ChunkKey,
}

impl Epochs {
    pub(super) fn new(min_epochs: &BTreeMap<GroupId, Epoch>) -> Self {
        let known = min_epochs.iter().map(|(&group, &epoch)| (group, epoch)).collect();
        let (learnt, disowned_before, claims) = Default::default();
        let state = State { map_epoch: None, known, learnt, disowned_before, claims };
        Self { state: Mutex::new(state), released: Condvar::new() }
    }

    pub(super) fn learn(&self, map: &ClusterMap) {
        let mut state = self.state.lock();
        state.map_epoch = state.map_epoch.max(Some(map.epoch));
        let learnt = std::mem::replace(&mut state.learnt, map.groups.clone());
        for (index, group) in map.groups.changed(&learnt) {
            state.raise(GroupId(index as u32), group.epoch);
        }
    }

    pub(super) fn map_epoch(&self) -> Option<Epoch> {
        self.state.lock().map_epoch
    }

    /// Fails unless `epoch` is the group's latest, as far as this node can tell.
    pub(super) fn check(&self, group: GroupId, epoch: Epoch) -> Result<(), Error> {
        self.state.lock().check(group, epoch)
    }

    pub(super) fn is_claimed(&self, key: ChunkKey) -> bool {
        self.state.lock().claims.contains_key(&key)
    }

    pub(super) fn claim(
        self: &Arc<Self>,
        key: ChunkKey,
        group: GroupId,
        epoch: Epoch,
    ) -> Result<Claim, Error> {
        let mut state = self.state.lock();
        state.check(group, epoch)?;
        if state.claims.contains_key(&key) {
            return Err(Error::Busy("the chunk is being sealed already"));
        }
        if state.claims.len() >= MAX_CLAIMS {
            return Err(Error::Busy("too many seals are waiting for the disk"));
        }
        // The writer may have seen a newer map than this node has. From now on, an order to drop
        // the group that was given under an older one must not take this chunk with it.
        state.raise(group, epoch);
        state.claims.insert(key, (group, epoch));
        Ok(Claim { epochs: Arc::clone(self), key })
    }

    /// Refuses seals with earlier epochs, and blocks until those under way have ended.
    pub(super) fn shut_out(&self, min_epochs: &BTreeMap<GroupId, Epoch>) {
        let mut state = self.state.lock();
        min_epochs.iter().for_each(|(&group, &epoch)| state.raise(group, epoch));
        let is_too_old = |(group, epoch): &(GroupId, Epoch)| min_epochs.get(group) > Some(epoch);
        self.released.wait_while(&mut state, |state| state.claims.values().any(is_too_old));
    }

    /// The same without waiting: those under way will not be [confirmed](Claim::confirm).
    pub(super) fn disown(&self, group: GroupId, min_epoch: Epoch) {
        let mut state = self.state.lock();
        state.raise(group, min_epoch);
        let before = state.disowned_before.entry(group).or_default();
        *before = min_epoch.max(*before);
    }
}

impl Claim {
    /// Whether the seal may be answered as a success. Its chunk must be in the index by now, so that
    /// whoever disowns it later finds it there.
    pub(super) fn confirm(&self) -> Result<(), Error> {
        let state = self.epochs.state.lock();
        match state.claims.get(&self.key) {
            Some((group, epoch)) if state.disowned_before.get(group) > Some(epoch) => {
                state.check(*group, *epoch)
            }
            _ => Ok(()),
        }
    }
}

impl State {
    fn check(&self, group: GroupId, epoch: Epoch) -> Result<(), Error> {
        self.map_epoch.ok_or(Error::NoMap)?;
        match self.known.get(&group) {
            Some(&known) if known > epoch => Err(Error::StaleEpoch { group, known }),
            _ => Ok(()),
        }
    }

    fn raise(&mut self, group: GroupId, epoch: Epoch) {
        let known = self.known.entry(group).or_default();
        *known = epoch.max(*known);
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.epochs.state.lock().claims.remove(&self.key);
        self.epochs.released.notify_all();
    }
}
