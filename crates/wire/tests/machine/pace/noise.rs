//! A delay that bulk does not cause must not cost it its rate.

use keelhaul_wire::policy::Direction::{In, Out};

use super::network::{Link, NEAR, Network, Path, Stalls};

/// Requires 90% of what TCP alone carries, and a queue whose p99 is under so many milliseconds, where TCP's is 100.
#[track_caller]
fn check(link: &Link, path: Path, p99: f64) {
    for (direction, (processes, each)) in
        [Out, In].into_iter().flat_map(|it| [(1, 1), (1, 6), (3, 16), (24, 4)].map(|n| (it, n)))
    {
        let [alone, paced] = [false, true].map(|has_pacer| {
            let tcp_window = (link.blocks_in(0.1) / (processes * each) as u32).max(4);
            let path = Path { direction, has_pacer, tcp_window, ..path };
            let paths = (0..processes * each).map(|n| Path { process: n % processes, ..path });
            let mut network = Network::of(vec![link.clone()], paths);
            network.run(4.0);
            network.run(6.0)
        });
        let (kept, fair) = (paced.used() / alone.used(), paced.used() / paced.shares.len() as f64);
        let least = paced.shares.iter().copied().fold(1.0, f64::min) / fair;
        assert!(
            kept > 0.9 && least > 0.15 && paced.p99 < p99,
            "{direction:?}, {processes} of {each}: kept {kept}, least {least}, p99 {}",
            paced.p99
        );
    }
}

#[test]
fn t_71_jitter_is_not_taken_for_a_queue() {
    check(&Link::switch(2000.0), Path { jitter: (0.0, 0.001), ..NEAR }, 6.0);
}

#[test]
fn t_71_nor_is_a_path_that_was_once_quicker() {
    check(&Link::switch(2000.0), Path { jitter: (0.001, 0.0001), ..NEAR }, 6.0);
}

#[test]
fn t_71_a_process_that_stalls_keeps_enough_in_the_queue() {
    check(&Link::switch(400.0), Path { stalls: Stalls(0.004, 0.3), host: 0.005, ..NEAR }, 25.0);
}

#[test]
fn t_71_a_tunnel_whose_delay_rises_with_its_load_is_kept_busy() {
    let path =
        Path { round_trip: 0.0013, jitter: (0.0002, 0.0005), stalls: Stalls(0.002, 0.2), ..NEAR };
    check(&Link::tunnel(3000.0, Stalls(0.002, 0.2)), path, 30.0);
}

/// Its pings and TCP's round trips then both look like a queue, though the link is nearly idle.
#[test]
fn t_71_a_busy_peer_that_sends_no_times_keeps_its_rate() {
    for (direction, host) in
        [Out, In].into_iter().flat_map(|it| [0.001, 0.002, 0.005, 0.01, 0.04].map(|n| (it, n)))
    {
        let [alone, paced] = [false, true].map(|has_pacer| {
            let path = Path { sends_times: false, late_acks: 0.02, round_trip: 2e-5, ..NEAR };
            let path = Path { direction, has_pacer, host: 0.0, tcp_window: 128, ..path };
            let mut network = Network::new(&[10_000.0], [Path { jitter: (0.01, 0.0), ..path }]);
            network.run(1.0);
            assert_eq!(network.connections[0].pacer.is_holding(direction), has_pacer);
            network.connections[0].path = Path { host, ..path };
            network.run(2.0);
            network.run(8.0).used()
        });
        // One that is always tens of milliseconds late cannot be told from a queue.
        let least = if direction == Out && host > 0.01 { 0.2 } else { 0.8 };
        assert!(paced / alone > least, "{direction:?}, {host}: {}", paced / alone);
    }
}

#[test]
fn t_71_turns_fill_large_packets() {
    let [small, large] = [1448, 60_000].map(|bytes| {
        let path = Path { round_trip: 0.0013, packets: (bytes, false), ..NEAR };
        let mut network = Network::of(vec![Link::tunnel(1000.0, Stalls(0.002, 0.2))], [path; 32]);
        assert!(network.run(10.0).used() > 0.7);
        network.blocks_in_a_write()
    });
    assert!(small < 2.0 && large > 3.0, "{small}, {large}");
}

/// TCP then keeps its answers waiting, and a longer queue would only lose more.
#[test]
fn t_71_a_peer_is_not_taken_for_noisy_while_packets_are_lost() {
    let [clean, lossy] = [false, true].map(|loses| {
        let path = Path { stalls: Stalls(0.004, 0.3), host: 0.02, packets: (1448, loses), ..NEAR };
        let mut network = Network::new(&[500.0], [path; 32]);
        network.run(4.0);
        network.run(6.0).p99
    });
    assert!(lossy < clean / 2.0, "{lossy}, {clean}");
}

/// What bulk keeps of TCP's rate, from five seconds after a path of that round trip has been changed.
fn kept_after(link: &Link, round_trip: f64, change: impl Fn(&mut Network)) -> f64 {
    let kept = |direction| {
        let [alone, paced] = [false, true].map(|has_pacer| {
            let tcp_window = link.blocks_in(0.2) / 60;
            let path = Path { direction, has_pacer, tcp_window, round_trip, ..NEAR };
            let mut network = Network::of(vec![link.clone()], [path; 60]);
            network.run(3.0);
            change(&mut network);
            network.run(5.0);
            network.run(6.0).used()
        });
        paced / alone
    };
    kept(Out).min(kept(In))
}

#[test]
fn t_71_a_route_that_becomes_a_little_longer_does_not_starve_bulk() {
    for longer in [0.004, 0.01] {
        let kept = kept_after(&Link::switch(2000.0), 0.0007, |network| {
            network.connections.iter_mut().for_each(|it| it.path.round_trip = longer);
        });
        assert!(kept > 0.9, "{longer}: {kept}");
    }
}

#[test]
fn t_71_nor_does_a_machine_that_begins_to_lose_half_of_its_time() {
    for stalls in [Stalls(0.01, 0.5), Stalls(0.006, 0.7)] {
        let kept = kept_after(&Link::tunnel(3000.0, Stalls(0.002, 0.2)), 0.002, |network| {
            network.stall_links(stalls);
            for it in &mut network.connections {
                (it.path.stalls, it.path.jitter) = (stalls, (0.0002, 0.003));
            }
        });
        assert!(kept > 0.45, "{}: {kept}", stalls.1);
    }
}

#[test]
fn t_71_links_to_servers_are_free_only_while_clients_are_held_to_a_wide_window() {
    let noisy = Path { round_trip: 0.0013, stalls: Stalls(0.002, 0.2), ..NEAR };
    let tunnel = Link::tunnel(3000.0, Stalls(0.002, 0.2));
    for (link, client, clients, is_held) in [
        (tunnel.clone(), noisy, 32, false),
        (tunnel, noisy, 0, true),
        (Link::switch(400.0), NEAR, 32, true),
    ] {
        let server =
            Path { is_dialled: true, tcp_window: if clients > 0 { 4 } else { 512 }, ..client };
        let mut network =
            Network::of(vec![link], [server].into_iter().chain(vec![client; clients]));
        network.run(4.0);
        assert_eq!(network.connections[0].pacer.is_holding(Out), is_held, "{clients}");
    }
}
