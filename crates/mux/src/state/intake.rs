//! Keeps a connection's uploads to what the server can pass on soon.

use std::mem;

use keelhaul_wire::policy::InHand;

use super::{State, StreamState};

impl State {
    /// Credit that is far above a ceiling which has just fallen is taken back.
    pub(super) fn tick_intake(&mut self) {
        let Some(intake) = &mut self.supply.intake else { return };
        let (mut in_hand, mut excessive) = (InHand::default(), Vec::new());
        for (&id, entry) in &self.streams {
            let Some(pages) = entry.receiver.as_ref().map(|it| it.occupancy()) else { continue };
            let blocks = pages.held.saturating_sub(pages.credit);
            in_hand.blocks += blocks;
            in_hand.streams += u32::from(blocks > 0);
            excessive.extend((pages.credit / 2 > entry.ceiling(intake.ceiling())).then_some(id));
        }
        intake.report(in_hand, self.flow.received);
        excessive.into_iter().for_each(|id| self.held_stream(id).take_credit_back());
    }
}

impl StreamState<'_> {
    fn take_credit_back(&mut self) {
        if let Some(receiver) = &mut self.entry.receiver {
            receiver.forfeit(self.wire.drop_withheld(self.id));
            self.wire.reclaim(self.id);
        }
        self.renew();
    }

    /// See [`ServerStream::expect_blocks`](crate::ServerStream::expect_blocks).
    pub(crate) fn expect_blocks(&mut self, blocks: u32) {
        let blocks = blocks.try_into().unwrap_or(u8::MAX);
        if mem::replace(&mut self.entry.placed, blocks) < blocks {
            self.renew();
        }
    }
}
