//! Whether a member can be sure that its machine has not been put back on a snapshot of its memory.
//!
//! No connection outlasts a snapshot, so a restored member hears from others only on new links. A new
//! link is therefore *in doubt* until the member has had a round trip, begun since, on one that is not.
//! A leader whose election or lead rests on such a link has only its witnesses' notes to go by.

use std::collections::BTreeMap;

use crate::member::{MemberId, Pong};

/// The links that are in doubt, each with the time at which it was made, as in a ping.
#[derive(Default)]
pub(crate) struct Continuity(BTreeMap<MemberId, u64>);

impl Continuity {
    pub(crate) fn linked(&mut self, from: MemberId, own_us: u64) {
        self.0.insert(from, own_us);
    }

    /// A leader that `is_followed` can also vouch for a member that has lost all its links.
    pub(crate) fn hear(&mut self, from: MemberId, pong: Pong, is_followed: bool) {
        if self.is_sure_of(from) || is_followed && pong.vouches {
            self.0.retain(|_, made_us| *made_us > pong.sent_us);
        }
    }

    /// It has been shown in some other way to lack no write.
    pub(crate) fn restore(&mut self) {
        self.0.clear();
    }

    pub(crate) fn is_sure_of(&self, id: MemberId) -> bool {
        !self.0.contains_key(&id)
    }

    pub(crate) fn is_unbroken(&self) -> bool {
        self.0.is_empty()
    }
}
