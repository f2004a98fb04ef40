//! Pacers on a model of links.

mod network;
mod noise;

use keelhaul_wire::BLOCK_SIZE;
use keelhaul_wire::policy::Direction::{In, Out};

use self::network::{Figures, NEAR, Network, Path};

/// So many connections, of two processes in turn.
fn of_two(count: usize, path: Path) -> impl Iterator<Item = Path> {
    (0..count).map(move |n| Path { process: n % 2, ..path })
}

fn steady(mbit: f64, paths: impl IntoIterator<Item = Path>) -> Figures {
    let mut network = Network::new(&[mbit], paths);
    network.run(8.0);
    network.run(8.0)
}

#[test]
fn t_71_a_full_link_has_a_short_queue_in_either_direction() {
    assert!(steady(400.0, [Path { has_pacer: false, ..NEAR }; 16]).p99 > 100.0);
    for direction in [Out, In] {
        steady(400.0, [Path { direction, ..NEAR }; 16]).check(2.0, 0.93);
        steady(400.0, of_two(32, Path { direction, ..NEAR })).check(2.5, 0.93);
        steady(400.0, [Path { direction, ..NEAR }]).check(2.0, 0.93);
    }
}

#[test]
fn t_71_thousands_of_connections_share_one_window() {
    let figures = steady(500.0, of_two(2400, NEAR));
    figures.check(2.5, 0.93);
    assert!(figures.shares.iter().all(|it| *it > 0.5 / 2400.0));
}

#[test]
fn t_72_each_connection_knows_how_long_it_waits_and_whether_any_other_does() {
    let clear = Path { link: 1, ..NEAR };
    let paths = [clear, Path { process: 1, ..clear }].into_iter().chain([NEAR; 2000]);
    let mut network = Network::new(&[500.0, 100_000.0], paths);
    network.run(8.0);
    let round_of_turns = 2000.0 * BLOCK_SIZE as f64 * 8.0 / 500e6;
    for id in 2..2002 {
        let wait = network.turn_wait(id).unwrap() / round_of_turns;
        assert!((0.7..1.5).contains(&wait), "{wait}");
    }
    assert!(network.turn_wait(0).unwrap() < 0.01);
    assert_eq!(network.turn_wait(1), None);
}

#[test]
fn t_71_slow_fast_and_long_links_are_kept_full() {
    for direction in [Out, In] {
        let path = |round_trip| Path { direction, round_trip, tcp_window: 2048, ..NEAR };
        steady(10.0, [Path { tcp_window: 64, ..path(0.0002) }]).check(45.0, 0.9);
        steady(10.0, [Path { tcp_window: 64, ..path(0.04) }]).check(45.0, 0.9);
        steady(100.0, of_two(8, Path { tcp_window: 32, ..path(0.08) })).check(30.0, 0.93);
        steady(10_000.0, of_two(16, Path { tcp_window: 256, ..path(0.0002) })).check(1.2, 0.93);
    }
}

#[test]
fn t_71_a_peer_that_sends_no_times_is_paced_by_pings() {
    for direction in [Out, In] {
        steady(400.0, of_two(32, Path { direction, sends_times: false, ..NEAR })).check(4.0, 0.93);
    }
}

#[test]
fn t_71_busy_peers_are_not_taken_for_a_queue() {
    let mut network = Network::new(&[100_000.0], [Path { host: 0.02, ..NEAR }; 16]);
    network.run(3.0);
    assert!(network.connections.iter().all(|it| !it.pacer.is_holding(Out)));
}

#[test]
fn t_71_tenants_get_equal_parts_however_many_connections_they_have() {
    let figures = steady(400.0, (0..24).map(|n| Path { tenant: u64::from(n < 4), ..NEAR }));
    let of_few: f64 = figures.shares[..4].iter().sum();
    assert!((0.4..0.6).contains(&of_few), "{of_few}");
}

#[test]
fn t_71_connections_with_links_of_their_own_are_not_held_to_each_others() {
    let mut mbits = [150.0; 8];
    (mbits[1], mbits[7]) = (10.0, 2000.0);
    let paths = (0..8).flat_map(|link| of_two(2, Path { link, tcp_window: 64, ..NEAR }));
    let mut network = Network::new(&mbits, paths);
    network.run(8.0);
    let figures = network.run(8.0);
    let used = Vec::from_iter(figures.shares.chunks(2).map(|it| it[0] + it[1]));
    assert!(figures.p99 < 6.0 && used.iter().all(|it| *it > 0.88), "{used:?} {}", figures.p99);
}

#[test]
fn t_70_t_71_clocks_may_differ_and_drift_and_step() {
    for clock in [(240.0, 0.0), (-0.003, 0.0), (0.0, 2e-4), (0.5, -2e-4)] {
        for direction in [Out, In] {
            let paths = of_two(16, Path { clock, direction, ..NEAR });
            let mut network = Network::new(&[400.0], paths);
            network.run(20.0);
            network.run(5.0).check(2.5, 0.93);
            network.connections.iter_mut().for_each(|it| it.path.clock.0 -= 3.0);
            network.run(1.0);
            network.run(5.0).check(4.0, 0.93);
        }
    }
}

#[test]
fn t_71_a_change_of_route_costs_only_a_few_seconds() {
    let mut network = Network::new(&[200.0], of_two(8, Path { tcp_window: 64, ..NEAR }));
    network.run(4.0);
    network.connections.iter_mut().for_each(|it| it.path.round_trip = 0.03);
    network.run(6.0);
    network.run(6.0).check(50.0, 0.88);
    network.connections.iter_mut().for_each(|it| it.path.round_trip = NEAR.round_trip);
    network.run(4.0);
    network.run(4.0).check(5.0, 0.93);
}

#[test]
fn t_71_a_peer_that_lies_or_answers_late_slows_only_itself() {
    let liar = Path { tenant: 1, link: 1, ..NEAR };
    for rude in [Path { lie: 0.5, ..liar }, Path { lie: 0.005, ..liar }, Path { host: 2.0, ..liar }]
    {
        let mut network = Network::new(&[400.0, 400.0], [NEAR; 4].into_iter().chain([liar; 64]));
        network.run(2.0);
        network.connections[4..].iter_mut().for_each(|it| it.path = rude);
        network.run(4.0);
        let Figures { p99, shares } = network.run(8.0);
        Figures { p99, shares: shares[..4].to_vec() }.check(4.0, 0.88);
    }
}

/// The other connection has had no bulk, and so knows nothing of its own link, which is empty.
#[test]
fn t_71_a_slow_peer_or_a_liar_does_not_hold_up_a_transfer_that_begins() {
    let liar = Path { lie: 1.0, host: 3.0, link: 2, ..NEAR };
    for (direction, rude) in [Out, In].into_iter().flat_map(|it| [(it, NEAR), (it, liar)]) {
        let idle = Path { direction, link: 1, tcp_window: 0, ..NEAR };
        let honest = Path { direction, tcp_window: 4, lie: 0.0, host: NEAR.host, ..rude };
        let mut network = Network::new(&[1.0, 2000.0, 20.0], [idle, honest, honest]);
        network.run(1.0);
        network.connections[1..]
            .iter_mut()
            .for_each(|it| it.path = Path { direction, tcp_window: 4, ..rude });
        network.run(9.0);
        network.connections[0].path.tcp_window = 32;
        network.poll(0);
        let share = network.run(0.2).shares[0];
        assert!(share > 0.5, "{direction:?}, {}: {share}", rude.lie);
    }
}

#[test]
fn t_71_a_socket_with_no_samples_follows_a_crowd_only_if_its_round_trip_has_room_for_that_queue() {
    let paths = [0, 8].map(|tcp_window| Path { direction: In, tcp_window, ..NEAR });
    let mut network = Network::new(&[10.0], paths);
    network.run(4.0);
    assert_eq!(
        [0.001, 0.03, 0.0005].map(|it| network.holds_a_socket(0, In, it)),
        [false, true, false]
    );
}

#[test]
fn t_71_beside_other_peoples_tcp_it_keeps_its_part_and_recovers() {
    let rival = Path { has_pacer: false, tcp_window: 0, ..NEAR };
    let mut network = Network::new(&[500.0], of_two(32, NEAR).chain([rival]));
    network.run(3.0);
    network.connections[32].path.tcp_window = 300;
    network.poll(32);
    network.run(5.0);
    let ours: f64 = network.run(8.0).shares[..32].iter().sum();
    assert!((0.25..0.75).contains(&ours), "{ours}");
    network.connections[32].path.tcp_window = 0;
    network.run(4.0);
    network.run(2.0).check(2.5, 0.93);
}

/// The two queues then swing against each other, by as much as they are long. That is not noise.
#[test]
fn t_71_both_directions_may_be_full_at_once() {
    for processes in [1, 2] {
        let paths = (0..32).map(|n| {
            let (link, process) = (n % 2, n / 2 % processes);
            Path { process, link, back: Some(1 - link), direction: [Out, In][link], ..NEAR }
        });
        let mut network = Network::new(&[400.0; 2], paths);
        network.run(8.0);
        network.run(8.0).check(3.0, 1.86);
    }
}
