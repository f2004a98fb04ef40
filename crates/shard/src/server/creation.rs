//! Keeps a disk from before a shard was last created out of that shard.
//!
//! A shard that is restored, or removed and added again, has the same number and members as before,
//! and counts its terms from nothing. To Raft, an earlier disk would have the best log.
//!
//! So `--create` draws a random *mark* for its member. Members tell each other all the marks that
//! they know, and keep those that they are told before they act on any message of the teller. Two
//! members that know different marks for the same member are *strangers*, and ignore each other. A
//! disk that has ever held a write knows the marks of a majority, so it is a stranger to those
//! members of any later creation. A member that has lost its disk knows none, and learns them all.
//!
//! A member gives way, and goes on as one with a lost disk, only to a majority of its shard that has
//! already served. Its files are then kept for an operator, in case that creation was the mistake.

use std::collections::BTreeMap;

use keelhaul_model::checksum::BodySum;
use parking_lot::Mutex;
use prost::Message as _;

use super::{Event, Run, blocking};
use crate::config::FOUNDERS;
use crate::engine::{Engine, Marks};
use crate::member::{DiskError, MemberId};

impl Marks {
    /// For a member that is being created, and has never served. If that is being repeated, it keeps
    /// its own mark, which the others may have learnt.
    pub(crate) fn for_creating(&self, own: MemberId) -> Self {
        let mark = self.by_member.get(&own.0).copied().unwrap_or_else(rand::random);
        Self { by_member: [(own.0, mark)].into() }
    }

    /// For a member whose marks have been removed.
    pub(crate) fn of_no_creation(size: usize) -> Self {
        Self { by_member: (1..=size as u64).map(|id| (id, 0)).collect() }
    }

    /// For a shard that [grows](super::growth) to this size. A new member that was created by mistake would
    /// vote with an empty log. These marks make it a stranger, so that it goes on as one with a lost disk.
    pub(crate) fn with_newcomers(mut self, size: usize) -> Self {
        self.by_member.extend((FOUNDERS as u64 + 1..=size as u64).map(|id| (id, 0)));
        self
    }

    pub(super) fn agree_with(&self, other: &Self) -> bool {
        self.by_member.iter().all(|(id, mark)| other.by_member.get(id).is_none_or(|it| it == mark))
    }

    fn digest(&self) -> u64 {
        let mut sum = BodySum::default();
        sum.update(&self.encode_to_vec());
        sum.checksum
    }
}

/// What a member says on its links before anything else, and again whenever it changes.
#[derive(Clone, PartialEq, prost::Message)]
pub(super) struct Introduction {
    #[prost(message, required, tag = "1")]
    pub(super) marks: Marks,
    /// It has entries, and has not lost its disk.
    #[prost(bool, tag = "2")]
    has_served: bool,
}

impl Introduction {
    /// Its first byte on a link, which no kind of [`Message`](crate::member::Message) has.
    pub(super) const KIND: u8 = 0x80;
}

/// Which creation of its shard a member belongs to, and who does not.
pub(super) struct Creation {
    /// With the digest of its marks. They are on the disk.
    own: Mutex<(Introduction, u64)>,
    /// What each said last.
    strangers: Mutex<BTreeMap<MemberId, Introduction>>,
    /// Held while marks are written.
    learning: tokio::sync::Mutex<()>,
}

impl Creation {
    pub(super) fn new(marks: Marks, has_served: bool) -> Self {
        let digest = marks.digest();
        let own = Mutex::new((Introduction { marks, has_served }, digest));
        Self { own, strangers: Mutex::default(), learning: Default::default() }
    }

    pub(super) fn introduction(&self) -> Introduction {
        self.own.lock().0.clone()
    }

    /// Equal for the members of one creation, once they have heard from each other.
    pub(super) fn digest(&self) -> u64 {
        self.own.lock().1
    }

    pub(super) fn has_served(&self) -> bool {
        self.own.lock().0.has_served
    }

    pub(super) fn has_caught_up(&self) {
        self.own.lock().0.has_served = true;
    }

    pub(super) fn strangers(&self) -> Vec<MemberId> {
        self.strangers.lock().keys().copied().collect()
    }

    /// For when a member has begun a new link, perhaps with another disk.
    pub(super) fn forget(&self, id: MemberId) {
        self.strangers.lock().remove(&id);
    }
}

impl<E: Engine> Run<E> {
    /// Says whether the messages that follow `theirs` may be acted on.
    pub(super) async fn meet(&self, id: MemberId, theirs: Introduction) -> bool {
        match self.learn(id, theirs).await {
            Ok(is_kin) => is_kin,
            Err(error) => {
                self.tell(Event::Failed(error)).await;
                false
            }
        }
    }

    async fn learn(&self, id: MemberId, theirs: Introduction) -> Result<bool, DiskError> {
        let (creation, settings) = (&self.creation, &self.server.settings);
        let _learning = creation.learning.lock().await;
        let own = creation.introduction().marks;
        if !own.agree_with(&theirs.marks) {
            let (mut strangers, marks) = (creation.strangers.lock(), theirs.marks.clone());
            if strangers.insert(id, theirs).is_none() {
                let member = self.member(id).name;
                tracing::warn!(member, "ignoring a member of another creation of this shard");
            }
            let theirs =
                strangers.values().filter(|it| it.has_served && it.marks.agree_with(&marks));
            let is_outnumbered = theirs.count() >= settings.majority();
            return if is_outnumbered { Err(DiskError::OtherCreation) } else { Ok(false) };
        }
        let mut both = theirs.marks;
        both.by_member.retain(|id, _| (1..=settings.size as u64).contains(id));
        both.by_member.extend(&own.by_member);
        if both != own {
            let (folder, marks) = (self.folder.clone(), both.clone());
            blocking(move || Ok(folder.keep_marks(&marks)?)).await?;
            let (introduction, digest) = &mut *creation.own.lock();
            (*digest, introduction.marks) = (both.digest(), both);
        }
        Ok(true)
    }
}
