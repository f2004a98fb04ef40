//! Which storage nodes must hold a note, and which must be heard. The two sets always meet.

use std::collections::BTreeSet;

use super::{Witness, WitnessList};

impl WitnessList {
    /// Each node, with a name that it shares with those that may fail together with it. That is its
    /// domain, but in a list of fewer than three domains each node counts as one.
    pub fn by_domain(&self) -> impl Iterator<Item = (&Witness, &str)> + Clone {
        let mut domains = BTreeSet::new();
        let has_three = self.nodes.iter().any(|it| domains.insert(&it.domain) && domains.len() > 2);
        self.nodes.iter().map(move |it| (it, if has_three { &*it.domain } else { &*it.name }))
    }

    /// Whether a note is safe on the nodes that `hold` it: they are in two domains, or are all there are.
    pub fn confirms(&self, hold: impl Fn(&Witness) -> bool) -> bool {
        self.spans_two_domains(&hold) || self.nodes.iter().all(hold)
    }

    /// Whether the nodes that are `heard` must include a holder of every such note.
    pub fn is_enough(&self, heard: impl Fn(&Witness) -> bool) -> bool {
        !self.spans_two_domains(|it| !heard(it))
            && (self.nodes.is_empty() || self.nodes.iter().any(heard))
    }

    /// The same, even if the nodes of any one failure domain are on old disks. Only those that are
    /// `current` are known to have forgotten nothing. Nodes that are all in one domain forget one at a time.
    pub fn is_enough_if_one_forgets(
        &self,
        heard: impl Fn(&Witness) -> bool,
        current: impl Fn(&Witness) -> bool,
    ) -> bool {
        let has_two = self.nodes.iter().any(|it| it.domain != self.nodes[0].domain);
        self.nodes.iter().all(|old| {
            let is_old =
                |it: &Witness| if has_two { it.domain == old.domain } else { it.name == old.name };
            self.is_enough(|it| heard(it) && (current(it) || !is_old(it)))
        })
    }

    fn spans_two_domains(&self, counts: impl Fn(&Witness) -> bool) -> bool {
        let mut domains = self.by_domain().filter(|(node, _)| counts(node)).map(|(_, it)| it);
        domains.next().is_some_and(|first| domains.any(|other| other != first))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list(domains: &str) -> WitnessList {
        let node = |(at, domain): (usize, char)| Witness {
            name: at.to_string(),
            domain: domain.into(),
            ..Witness::default()
        };
        WitnessList { nodes: domains.chars().enumerate().map(node).collect(), epoch: 0 }
    }

    fn among(set: u32) -> impl Fn(&Witness) -> bool {
        move |node| set >> node.name.parse::<u32>().unwrap() & 1 == 1
    }

    #[test]
    fn those_who_are_heard_always_include_a_holder() {
        for list in ["a", "aa", "ab", "aaa", "aabb", "abc", "aabbcc", "aaabcde"].map(list) {
            for holders in 0..1 << list.nodes.len() {
                assert!(!(list.confirms(among(holders)) && list.is_enough(among(!holders))));
            }
        }
    }

    #[test]
    fn a_holder_is_still_heard_when_any_one_domain_has_forgotten() {
        for list in ["ab", "aabb", "abc", "aabbc", "abcd"].map(list) {
            let sets = || 0..1u32 << list.nodes.len();
            for (heard, current) in sets().flat_map(|heard| sets().map(move |it| (heard, it))) {
                if !list.is_enough_if_one_forgets(among(heard), among(current)) {
                    continue;
                }
                for old in &list.nodes {
                    let remembers = |it: &Witness| it.domain != old.domain || among(current)(it);
                    let mut confirming = sets().filter(|holders| list.confirms(among(*holders)));
                    assert!(confirming.all(|holders| {
                        list.nodes.iter().any(|it| among(holders & heard)(it) && remembers(it))
                    }));
                }
            }
        }
    }

    #[test]
    fn a_domain_may_forget_if_all_are_heard_or_be_silent_if_the_rest_are_current() {
        let is_enough = |domains, heard, current| {
            list(domains).is_enough_if_one_forgets(among(heard), among(current))
        };
        assert!(is_enough("abc", 0b111, 0) && is_enough("aaa", 0b111, 0));
        assert!(is_enough("abc", 0b011, 0b011) && is_enough("aabc", 0b1100, 0b1100));
        assert!(!is_enough("abc", 0b011, 0b001) && !is_enough("aaa", 0b011, 0b001));
    }

    #[test]
    fn one_failure_domain_may_be_down() {
        for (domains, up) in [("aabc", 0b1100), ("aaa", 0b011), ("aabb", 0b1110), ("a", 1), ("", 0)]
        {
            assert!(list(domains).confirms(among(up)) && list(domains).is_enough(among(up)));
        }
        assert!(!list("aabc").confirms(among(0b0011)) && !list("abcd").is_enough(among(0b0011)));
    }
}
