//! What a [`Probe`](crate::Probe) sees.

use keelhaul_wire::StreamId;

use super::State;
use super::entry::Entry;
use crate::probe::{Label, StreamSnapshot};

impl State {
    pub(crate) fn set_label(&mut self, id: StreamId, label: Label) {
        if let Some(entry) = self.streams.get_mut(&id) {
            entry.label = Some(label);
        }
    }

    pub(crate) fn look(&self) -> Option<Vec<StreamSnapshot>> {
        let look = |id: StreamId, entry: &Entry| {
            let window = entry.window.as_ref();
            Some(StreamSnapshot {
                label: entry.label.clone()?,
                receiving_pages: window.map_or(0, |window| window.account().held()),
                unread: entry.unread(),
                peer_lacks_credit: window.is_some_and(|window| window.wanted > 0)
                    && self.wire.promised(id) == 0,
                peer_has_ended: entry.trailer.is_some(),
                credit: self.wire.credit(id),
                queued: self.wire.queued(id),
            })
        };
        let looks = self.streams.iter().filter_map(|(id, entry)| look(*id, entry));
        self.loss.is_none().then(|| looks.collect())
    }
}
