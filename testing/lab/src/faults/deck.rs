//! Deals faults in a seeded order.

use std::ops::Range;
use std::time::Duration;

use crate::Lab;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::faults::{Fault, Kind};

const ROLES: [&str; 4] = ["gateway", "storage", "catalog", "keeper"];

/// From less than any timeout, to more than an election, a keeper's lease, and the time after
/// which the suite's keepers give a storage node up.
const LASTS_MS: Range<u64> = 300..5000;

/// Has a card for each kind of fault on each role, and is shuffled again only when it is used up.
/// So a short run covers them all, where dice would leave gaps.
pub struct Deck {
    cards: Vec<Card>,
    dealt: usize,
    dice: StdRng,
}

struct Card {
    kind: Kind,
    /// Of one role.
    nodes: Vec<String>,
}

impl Deck {
    /// A deck of these kinds.
    pub fn new(lab: &Lab, kinds: &[Kind], seed: u64) -> Self {
        let mut cards = Vec::new();
        for role in ROLES {
            let nodes = lab.names(role);
            let kinds = kinds.iter().filter(|kind| kind.applies_to(role));
            cards.extend(kinds.map(|&kind| Card { kind, nodes: nodes.clone() }));
        }
        Self { dealt: cards.len(), cards, dice: StdRng::seed_from_u64(seed) }
    }

    /// The next fault.
    pub fn draw(&mut self) -> Fault {
        if self.dealt == self.cards.len() {
            self.cards.shuffle(&mut self.dice);
            self.dealt = 0;
        }
        let Card { kind, nodes } = &self.cards[self.dealt];
        self.dealt += 1;
        Fault {
            kind: *kind,
            node: nodes.choose(&mut self.dice).expect("a node of each role").clone(),
            lasts: Duration::from_millis(self.dice.random_range(LASTS_MS)),
            seed: self.dice.random::<u32>().into(),
        }
    }

    /// Up to `count` faults that three copies should survive together: they strike different
    /// nodes, and only one destroys data. A blackout comes last, to catch the others in the act.
    pub fn draw_hand(&mut self, count: usize) -> Vec<Fault> {
        let mut hand: Vec<Fault> = Vec::new();
        for _ in 0..count {
            let next = self.draw();
            let clashes = |held: &Fault| {
                held.node == next.node
                    || held.kind == Kind::Blackout
                    || held.kind.destroys() && next.kind.destroys()
            };
            if !hand.iter().any(clashes) {
                hand.push(next);
            }
        }
        hand
    }
}
