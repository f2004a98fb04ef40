//! An exhaustive check of the real state machine.
//!
//! A state is both ends and the frames between them. A step is one act of either application, one
//! frame written, or one frame read, so every way in which frames can cross is visited. Each
//! scenario bounds how often the applications may do what; answering a WANT is always allowed.
//!
//! `KEELHAUL_MODEL=large cargo test --release -p keelhaul-wire model -- --nocapture` uses wider
//! bounds, which take minutes.

use std::collections::VecDeque;

use keelhaul_wire::{Content, Side, StreamId, Violation};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::harness::endpoint::{ALLOWANCE, Action, Endpoint, Fault, Frame};

/// How many more times one end's application may do each thing, over all of its streams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Fuel {
    sends: u8,
    /// Grants that nobody asked for.
    gifts: u8,
    reclaims: u8,
    finishes: u8,
    cancels: u8,
}

#[derive(Clone, Default)]
struct Scenario {
    /// The client's requests, in order.
    opens: Vec<Action>,
    /// Whether the server's gifts and take-backs may be of the opening allowance.
    allowance: bool,
    client: Fuel,
    server: Fuel,
    /// Scheduler each frame that is written into what the peer gets.
    tamper: Option<fn(Frame) -> Vec<Frame>>,
}

/// Index 0 is the client, and 1 the server.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    ends: [Endpoint; 2],
    /// The frames on their way to each end.
    in_flight: [VecDeque<Frame>; 2],
    fuel: [Fuel; 2],
    fault: Option<Fault>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Act(Action),
    /// One block, in answer to a WANT.
    Answer(StreamId),
    Write,
    Read,
}

impl Fuel {
    fn gauge(&mut self, action: Action) -> Option<&mut u8> {
        match action {
            Action::Send(_) => Some(&mut self.sends),
            Action::Grant(..) => Some(&mut self.gifts),
            Action::Reclaim(_) => Some(&mut self.reclaims),
            Action::Finish(_) => Some(&mut self.finishes),
            Action::Cancel(_) => Some(&mut self.cancels),
            _ => None,
        }
    }
}

impl State {
    fn check(&self) -> Result<(), Fault> {
        self.ends.iter().try_for_each(Endpoint::check_backing)?;
        let [client, server] = &self.ends;
        let is_at_rest = self.in_flight.iter().all(VecDeque::is_empty)
            && self.ends.iter().all(|end| end.wire.clone().poll_frame().is_none());
        if is_at_rest {
            client.check_at_rest(server).and(server.check_at_rest(client))
        } else {
            Ok(())
        }
    }
}

impl Model for Scenario {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let [mut client, mut server] = [Side::Client, Side::Server].map(Endpoint::new);
        server.act(Action::Slots(self.opens.len() as u8));
        client.receive(server.wire.poll_frame().unwrap()).unwrap();
        let (ends, fuel) = ([client, server], [self.client, self.server]);
        vec![State { ends, in_flight: Default::default(), fuel, fault: None }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Self::Action>) {
        if state.fault.is_some() {
            return;
        }
        let opened = state.ends[0].wire.newest().0 as usize;
        steps.extend(self.opens.get(opened).map(|&open| (0, Step::Act(open))));
        for (index, end) in state.ends.iter().enumerate() {
            steps.push((index, Step::Write));
            steps.extend(state.in_flight[index].front().map(|_| (index, Step::Read)));
            for (&id, books) in &end.streams {
                let (is_stream, is_receiving) = (id != ALLOWANCE, !books.peer_has_finished);
                let choices = [
                    (Action::Send(id), is_stream && !books.has_finished),
                    (Action::Finish(id), is_stream && !books.has_finished),
                    (Action::Cancel(id), is_stream),
                    (Action::Grant(id, 1), is_receiving && is_stream != self.allowance),
                    (Action::Reclaim(id), books.pages > 0),
                ];
                let mut fuel = state.fuel[index];
                for (action, makes_sense) in choices {
                    if makes_sense && fuel.gauge(action).is_some_and(|left| *left > 0) {
                        steps.push((index, Step::Act(action)));
                    }
                }
                if is_stream && books.is_wanted {
                    steps.push((index, Step::Answer(id)));
                }
            }
        }
    }

    fn next_state(&self, before: &State, (index, step): Self::Action) -> Option<State> {
        let mut state = before.clone();
        let end = &mut state.ends[index];
        match step {
            Step::Act(action) => {
                state.fuel[index].gauge(action).into_iter().for_each(|left| *left -= 1);
                end.act(action);
            }
            Step::Answer(id) => end.act(Action::Grant(id, 1)),
            Step::Write => match (end.wire.poll_frame(), self.tamper) {
                (Some(frame), Some(tamper)) => state.in_flight[1 - index].extend(tamper(frame)),
                (frame, _) => state.in_flight[1 - index].extend(frame),
            },
            Step::Read => state.fault = end.receive(state.in_flight[index].pop_front()?).err(),
        }
        // Otherwise the ration of idle frames would tell equal states apart by their history.
        end.wire.tick();
        state.fault = state.fault.or_else(|| state.check().err());
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn either(state: &State, test: fn(keelhaul_wire::Balance) -> bool) -> bool {
            state.ends.iter().any(|end| test(end.wire.balance()))
        }
        vec![
            Property::always("sound", |_, state: &State| state.fault.is_none()),
            // A scenario that never gets this far proves nothing.
            Property::sometimes("spends", |_, state| either(state, |b| b.incoming.spent > 0)),
            Property::sometimes("forfeits", |_, state| either(state, |b| b.incoming.forfeited > 0)),
            Property::sometimes("settles", |_, state| either(state, |b| b.unsettled > 0)),
        ]
    }
}

impl Scenario {
    fn explore(self) -> impl Checker<Self> {
        let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
        self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join()
    }

    fn prove(self, name: &str) {
        let checker = self.explore();
        println!("{name}: {} states, {} deep", checker.unique_state_count(), checker.max_depth());
        checker.assert_properties();
    }
}

/// `usual`, unless wider bounds have been asked for.
fn bound(usual: u8, large: u8) -> u8 {
    if std::env::var("KEELHAUL_MODEL").is_ok_and(|size| size == "large") { large } else { usual }
}

fn open(credit: u8) -> Action {
    Action::Open { credit, whole: None }
}

fn sender(sends: u8) -> Fuel {
    Fuel { sends, finishes: 1, cancels: 1, ..Fuel::default() }
}

fn receiver(gifts: u8, reclaims: u8) -> Fuel {
    Fuel { gifts, reclaims, cancels: 1, ..Fuel::default() }
}

#[test]
fn p5_b_t_25_an_upload_crossed_by_take_backs_and_cancels() {
    let client = sender(bound(2, 3));
    let server = Fuel { finishes: 1, ..receiver(bound(1, 2), 2) };
    Scenario { opens: vec![open(0)], client, server, ..Scenario::default() }.prove("upload");
}

#[test]
fn p5_b_t_26_a_download_crossed_by_take_backs_and_cancels() {
    let (client, server) = (receiver(bound(1, 2), 2), sender(bound(2, 3)));
    Scenario { opens: vec![open(1)], client, server, ..Scenario::default() }.prove("download");
}

#[test]
fn t_22_both_directions_of_a_stream_at_once() {
    let client = Fuel { reclaims: 1, cancels: bound(0, 1), ..sender(1) };
    let server = Fuel { reclaims: bound(0, 1), cancels: 0, ..sender(1) };
    Scenario { opens: vec![open(1)], client, server, ..Scenario::default() }.prove("both ways");
}

#[test]
fn p5_c_t_27_two_uploads_share_the_connections_window() {
    let client = Fuel { finishes: bound(0, 1), ..sender(1) };
    let server = Fuel { cancels: bound(0, 1), ..receiver(1, 1) };
    Scenario { opens: vec![open(0); 2], client, server, ..Scenario::default() }
        .prove("two uploads");
}

#[test]
fn p5_c_t_28_two_downloads_share_the_connections_window() {
    let client = receiver(0, 1);
    let server = Fuel { cancels: 0, ..sender(bound(1, 2)) };
    Scenario { opens: vec![open(1); 2], client, server, ..Scenario::default() }
        .prove("two downloads");
}

#[test]
fn t_30_two_small_uploads_race_a_take_back_of_the_allowance() {
    let opens = vec![Action::Open { credit: 0, whole: Some(1) }; 2];
    let client = Fuel { cancels: bound(0, 1), ..Fuel::default() };
    let server = receiver(bound(1, 2), 1);
    Scenario { opens, allowance: true, client, server, tamper: None }.prove("allowance");
}

/// The fault that the check finds when one upload's frames are tampered with.
fn fault_with(tamper: fn(Frame) -> Vec<Frame>) -> Option<Fault> {
    let (client, server) = (sender(1), receiver(1, 1));
    let scenario = Scenario { opens: vec![open(0)], client, server, ..Scenario::default() };
    let checker = Scenario { tamper: Some(tamper), ..scenario }.explore();
    checker.discovery("sound")?.last_state().fault
}

#[test]
fn the_check_catches_a_sender_that_overruns() {
    let fault = fault_with(|frame| match frame.content {
        Content::Want { .. } => {
            vec![Frame { content: Content::Data { checksum: 0, block: vec![0] }, ..frame }]
        }
        _ => vec![frame],
    });
    let expected = [Fault::Violation(Violation::Overrun), Fault::WrongBody, Fault::Leak];
    assert!(expected.contains(&fault.unwrap()), "{fault:?}");
}

#[test]
fn the_check_catches_a_sender_that_ignores_a_take_back() {
    let fault =
        fault_with(|frame| if frame.content == Content::Reclaim { vec![] } else { vec![frame] });
    assert_eq!(fault, Some(Fault::CreditKept));
}

#[test]
fn the_check_catches_credit_that_is_never_settled() {
    let fault = fault_with(|frame| match frame.content {
        Content::Forfeit { .. } if frame.stream == ALLOWANCE => vec![],
        _ => vec![frame],
    });
    assert_eq!(fault, Some(Fault::Leak));
}

#[test]
fn the_check_catches_a_sender_that_waits_without_asking() {
    let fault = fault_with(|frame| match frame.content {
        Content::Want { .. } => vec![],
        _ => vec![frame],
    });
    assert_eq!(fault, Some(Fault::Deadlock));
}
