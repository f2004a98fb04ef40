//! Which of the pool's connections an attempt asks for a slot, and how soon. No I/O.
//!
//! An attempt asks the connections that suit it best at once. It asks the others too after a
//! *delay*, so it never waits long beside a free slot (P5.j).

use std::time::Duration;

use super::record::Status;
use crate::timing::ANSWER_TIME;

/// A connection is passed over if it costs this much more than the cheapest, and so much of that again. Less
/// follows chance differences, and gives the best gateway all the work. More keeps slow machines in use.
const COST_SLACK: Duration = Duration::from_millis(2);
const COST_PARTS: u32 = 4;

/// Where an attempt would like to go.
#[derive(Clone, Copy, Default)]
pub(crate) struct Route<'a> {
    /// Its own subchannel, if the application has chosen one.
    pub(crate) subchannel: Option<usize>,
    /// The gateway that turned the last attempt down.
    pub(crate) avoid: Option<&'a str>,
    /// The gateway that has last been unable to reach what the operation needs.
    pub(crate) lacking: Option<&'a str>,
    /// It goes where answers are quick, and into a reserved slot if there is no other.
    pub(crate) is_small: bool,
}

/// What is known of a connection.
#[derive(Clone, Copy, Default)]
pub(super) struct Candidate {
    pub(super) status: Status,
    pub(super) is_avoided: bool,
    /// It is avoided for lack of what the operation needs.
    pub(super) is_lacking: bool,
    pub(super) is_own: bool,
    /// Its [load](super::load)'s.
    pub(super) cost: Duration,
}

impl Candidate {
    /// A gateway that lacks a shard answers pings promptly, and holds a request for longer than a
    /// slow one would take over it.
    fn standing(self) -> Status {
        if self.is_lacking { self.status.max(Status::Slow) } else { self.status }
    }
}

impl Route<'_> {
    /// Gives the delay of any of `all`, or `None` for one that is not to be asked.
    pub(super) fn delays(
        self,
        all: &[Candidate],
    ) -> impl Fn(Candidate) -> Option<Duration> + use<> {
        let Self { is_small, subchannel, .. } = self;
        let best = all.iter().map(|it| (it.standing(), it.is_avoided, it.cost)).min();
        let (best_status, must_return, least_cost) = best.unwrap_or_default();
        // A transfer keeps its slot for long. If those of one connection all moved at its first
        // trouble, they would fill the others. The pool replaces that connection instead.
        let own = all.iter().copied().find(|it| it.is_own);
        let stays = !is_small && subchannel.is_some() && own.is_none_or(|own| !own.is_avoided);
        let worst_status = if is_small { best_status } else { best_status.max(Status::Slow) };
        move |it| {
            if stays && it.is_own {
                Some(Duration::ZERO)
            } else if it.status > worst_status || (stays && own.is_none()) {
                None
            } else if stays || it.standing() > best_status || (it.is_avoided && !must_return) {
                // Slots follow demand, so a better connection may only have to ask for more.
                Some(ANSWER_TIME)
            } else if is_small && it.cost > least_cost + least_cost / COST_PARTS + COST_SLACK {
                Some((it.cost - least_cost).min(ANSWER_TIME))
            } else {
                Some(Duration::ZERO)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SMALL: Route = Route { subchannel: Some(0), avoid: None, lacking: None, is_small: true };
    const LARGE: Route = Route { is_small: false, ..SMALL };

    fn costing(millis: u64) -> Candidate {
        Candidate { cost: Duration::from_millis(millis), ..Candidate::default() }
    }

    fn own(candidate: Candidate) -> Candidate {
        Candidate { is_own: true, ..candidate }
    }

    fn with(status: Status) -> Candidate {
        Candidate { status, ..Candidate::default() }
    }

    fn delays_ms<const N: usize>(route: Route, all: [Candidate; N]) -> [Option<u128>; N] {
        all.map(route.delays(&all)).map(|delay| Some(delay?.as_millis()))
    }

    #[test]
    fn a_small_operation_passes_over_a_slow_connection_but_not_over_a_chance_difference() {
        let all = [own(costing(90)), costing(10), costing(14), costing(15), with(Status::Ejected)];
        assert_eq!(delays_ms(SMALL, all), [Some(80), Some(0), Some(0), Some(5), None]);
    }

    #[test]
    fn p5_j_a_transfer_leaves_its_own_connection_only_for_lack_of_a_slot() {
        let all = [own(with(Status::Ejected)), costing(1), with(Status::CutOff)];
        assert_eq!(delays_ms(LARGE, all), [Some(0), Some(500), None]);
        assert_eq!(delays_ms(LARGE, [costing(1)]), [None], "its own is being replaced");
    }

    #[test]
    fn a_retry_goes_back_at_once_only_if_no_other_gateway_is_as_good() {
        let avoided = own(Candidate { is_avoided: true, ..costing(1) });
        for route in [SMALL, LARGE] {
            assert_eq!(delays_ms(route, [avoided, costing(90)]), [Some(500), Some(0)]);
            assert_eq!(delays_ms(route, [avoided, with(Status::CutOff)]), [Some(0), None]);
        }
    }

    #[test]
    fn a_retry_prefers_a_slow_gateway_to_one_that_lacks_what_it_needs() {
        let lacking = own(Candidate { is_avoided: true, is_lacking: true, ..costing(1) });
        for route in [SMALL, LARGE] {
            for slow in [Status::Ejected, Status::Slow] {
                assert_eq!(delays_ms(route, [lacking, with(slow)]), [Some(500), Some(0)]);
            }
            for useless in [Status::CutOff, Status::Silent] {
                assert_eq!(delays_ms(route, [lacking, with(useless)]), [Some(0), None]);
            }
        }
    }
}
