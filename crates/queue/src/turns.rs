//! The order among one tenant's clients.

use std::collections::{BTreeMap, VecDeque};

use crate::{Client, Waiter};

/// After so many newcomers in a row one of the others is served, or a crowd could starve those.
const NEWCOMERS_IN_A_ROW: u8 = 3;

/// One tenant's waiters. Its clients take turns, and each one's waiters keep their order.
///
/// A client that had nobody waiting goes first, once. So one that asks for less than its share hardly waits,
/// however many others have queues. Routers do the same (RFC 8290), and it costs nothing while nobody waits.
#[derive(Debug)]
pub(crate) struct Turns<W> {
    /// Each of these clients is in one of the two lines. It stays until a turn finds its queue empty.
    queues: BTreeMap<Client, VecDeque<W>>,
    newcomers: VecDeque<Client>,
    regulars: VecDeque<Client>,
    newcomers_in_a_row: u8,
    len: usize,
}

impl<W: Waiter> Turns<W> {
    pub(crate) fn new() -> Self {
        let (queues, newcomers, regulars) = Default::default();
        Self { queues, newcomers, regulars, newcomers_in_a_row: 0, len: 0 }
    }

    /// Some that have left may be counted.
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn push(&mut self, client: Client, waiter: W) {
        let queue = self.queues.entry(client).or_insert_with(|| {
            self.newcomers.push_back(client);
            VecDeque::new()
        });
        self.len -= queue.len();
        if queue.len() == queue.capacity() {
            // Grow only for those who still wait, or cancelling would be a way to use memory.
            queue.retain(|waiter| !waiter.has_left());
            queue.reserve(queue.len());
        }
        queue.push_back(waiter);
        self.len += queue.len();
    }

    /// The waiter that has waited longest, of those behind which the client's next would be.
    pub(crate) fn oldest_before(&mut self, client: Client) -> Option<&W> {
        let ahead =
            if self.queues.contains_key(&client) { client } else { *self.newcomers.front()? };
        self.forget_leavers_of(ahead);
        self.queues[&ahead].front()
    }

    /// Makes [`Self::next`] one that is still waiting. Says whether there is any.
    pub(crate) fn forget_leavers(&mut self) -> bool {
        while let Some(&client) = self.line().front() {
            if self.forget_leavers_of(client) {
                return true;
            }
            self.queues.remove(&client);
            self.line_mut().pop_front();
        }
        false
    }

    /// [`Self::forget_leavers`] must have found one.
    pub(crate) fn next(&self) -> &W {
        &self.queues[&self.line()[0]][0]
    }

    /// Takes out the [next](Self::next).
    pub(crate) fn pop(&mut self) -> Option<W> {
        let is_newcomer = self.is_newcomers_turn();
        let client = self.line_mut().pop_front()?;
        self.newcomers_in_a_row =
            if is_newcomer { self.newcomers_in_a_row.saturating_add(1) } else { 0 };
        self.regulars.push_back(client);
        self.len -= 1;
        self.queues.get_mut(&client)?.pop_front()
    }

    /// Says whether the client still has a waiter.
    fn forget_leavers_of(&mut self, client: Client) -> bool {
        let Some(queue) = self.queues.get_mut(&client) else { return false };
        while queue.pop_front_if(|first| first.has_left()).is_some() {
            self.len -= 1;
        }
        !queue.is_empty()
    }

    fn is_newcomers_turn(&self) -> bool {
        let is_owed = self.newcomers_in_a_row >= NEWCOMERS_IN_A_ROW && !self.regulars.is_empty();
        !self.newcomers.is_empty() && !is_owed
    }

    fn line(&self) -> &VecDeque<Client> {
        if self.is_newcomers_turn() { &self.newcomers } else { &self.regulars }
    }

    fn line_mut(&mut self) -> &mut VecDeque<Client> {
        if self.is_newcomers_turn() { &mut self.newcomers } else { &mut self.regulars }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Waiter for u16 {
        fn has_left(&self) -> bool {
            false
        }
    }

    fn serve(turns: &mut Turns<u16>) -> Option<u16> {
        turns.forget_leavers().then(|| turns.pop())?
    }

    #[test]
    fn p5_i_a_modest_client_goes_before_any_number_of_greedy_ones() {
        let mut turns = Turns::new();
        (0..10_000).for_each(|it| turns.push(Client(it % 100), it % 100));
        let first = Vec::from_iter((0..500).filter_map(|_| serve(&mut turns)));
        assert!((0..100).all(|client| first.contains(&client)), "a greedy one has had no turn");
        turns.push(Client(777), 777);
        assert_eq!(serve(&mut turns), Some(777));
    }

    #[test]
    fn p5_i_a_client_gains_nothing_by_asking_for_one_at_a_time() {
        let mut turns = Turns::new();
        (0..1000).for_each(|_| turns.push(Client(1), 1));
        turns.push(Client(2), 2);
        let mut sly = 0;
        for _ in 0..100 {
            if serve(&mut turns) == Some(2) {
                sly += 1;
                turns.push(Client(2), 2);
            }
        }
        assert_eq!(sly, 50);
    }

    #[test]
    fn p5_i_a_stream_of_newcomers_starves_nobody() {
        let mut turns = Turns::new();
        (0..5).for_each(|_| turns.push(Client(0), 0));
        let served = (1..=100).filter_map(|newcomer| {
            [newcomer, newcomer + 1000].into_iter().for_each(|it| turns.push(Client(it), it));
            serve(&mut turns)
        });
        assert_eq!(served.filter(|it| *it == 0).count(), 5);
    }
}
