//! Draws faults in a seeded order.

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

/// Has a choice for each kind of fault on each role, and is shuffled again only when it is used up.
/// So a short run covers them all, where independent draws would leave gaps.
pub struct Schedule {
    choices: Vec<Choice>,
    drawn: usize,
    rng: StdRng,
}

struct Choice {
    kind: Kind,
    /// Of one role.
    nodes: Vec<String>,
}

impl Schedule {
    /// A schedule of these kinds.
    pub fn new(lab: &Lab, kinds: &[Kind], seed: u64) -> Self {
        let mut choices = Vec::new();
        for role in ROLES {
            let nodes = lab.names(role);
            let kinds = kinds.iter().filter(|kind| kind.applies_to(role));
            choices.extend(kinds.map(|&kind| Choice { kind, nodes: nodes.clone() }));
        }
        Self { drawn: choices.len(), choices, rng: StdRng::seed_from_u64(seed) }
    }

    /// The next fault.
    pub fn draw(&mut self) -> Fault {
        if self.drawn == self.choices.len() {
            self.choices.shuffle(&mut self.rng);
            self.drawn = 0;
        }
        let Choice { kind, nodes } = &self.choices[self.drawn];
        self.drawn += 1;
        Fault {
            kind: *kind,
            node: nodes.choose(&mut self.rng).expect("a node of each role").clone(),
            lasts: Duration::from_millis(self.rng.random_range(LASTS_MS)),
            seed: self.rng.random::<u32>().into(),
        }
    }

    /// Up to `count` faults that three copies should survive together: they strike different
    /// nodes, and only one destroys data. A blackout comes last, to catch the others in the act.
    pub fn draw_together(&mut self, count: usize) -> Vec<Fault> {
        let mut faults: Vec<Fault> = Vec::new();
        for _ in 0..count {
            let next = self.draw();
            let clashes = |held: &Fault| {
                held.node == next.node
                    || held.kind == Kind::Blackout
                    || held.kind.destroys() && next.kind.destroys()
            };
            if !faults.iter().any(clashes) {
                faults.push(next);
            }
        }
        faults
    }
}
