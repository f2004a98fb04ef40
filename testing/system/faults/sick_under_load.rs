//! One storage node is hung, read-only, full or cut off from its peers, while clients write and no
//! operator helps. The report names it, and every chunk gets back all its copies or pieces (P1.c, P1.h).

use std::time::Duration;

use keelhaul_lab::harness::{Harness, has_problem, is_whole};
use keelhaul_lab::{Cluster, Lab, Loss};
use serde_json::Value;

use crate::sick::{PowerCut, SICK, chunks_on, drain, warns};

const DRAINED: &str = "storage-1";

#[derive(Clone, Copy, PartialEq)]
enum Sickness {
    Hung,
    ReadOnly,
    Full,
    CutOff,
}

#[derive(Clone, Copy, PartialEq)]
enum Scheme {
    Copies,
    Coding,
}

#[derive(Clone, Copy, PartialEq)]
enum Meanwhile {
    Nothing,
    Drain,
}

macro_rules! cases {
    ($($(#[$attribute:meta])* $name:ident: $sickness:ident, $scheme:ident, $meanwhile:ident;)*) => {$(
        #[test]
        $(#[$attribute])*
        fn $name() {
            play(Sickness::$sickness, Scheme::$scheme, Meanwhile::$meanwhile);
        }
    )*};
}

// To save time, half run only with `--include-ignored`. The rest still have every pair of choices.
cases! {
    p1_c_copies_beside_a_hung_disk: Hung, Copies, Nothing;
    #[ignore = "slow"]
    p1_c_copies_beside_a_hung_disk_and_a_drain: Hung, Copies, Drain;
    #[ignore = "slow"]
    p1_c_pieces_beside_a_hung_disk: Hung, Coding, Nothing;
    p1_c_pieces_beside_a_hung_disk_and_a_drain: Hung, Coding, Drain;
    #[ignore = "slow"]
    p1_c_copies_beside_a_read_only_disk: ReadOnly, Copies, Nothing;
    p1_c_copies_beside_a_read_only_disk_and_a_drain: ReadOnly, Copies, Drain;
    p1_c_pieces_beside_a_read_only_disk: ReadOnly, Coding, Nothing;
    #[ignore = "slow"]
    p1_c_pieces_beside_a_read_only_disk_and_a_drain: ReadOnly, Coding, Drain;
    #[ignore = "slow"]
    p1_c_copies_beside_a_full_disk: Full, Copies, Nothing;
    p1_c_copies_beside_a_full_disk_and_a_drain: Full, Copies, Drain;
    p1_c_pieces_beside_a_full_disk: Full, Coding, Nothing;
    #[ignore = "slow"]
    p1_c_pieces_beside_a_full_disk_and_a_drain: Full, Coding, Drain;
    p1_c_copies_beside_a_cut_off_node: CutOff, Copies, Nothing;
    #[ignore = "slow"]
    p1_c_copies_beside_a_cut_off_node_and_a_drain: CutOff, Copies, Drain;
    #[ignore = "slow"]
    p1_c_pieces_beside_a_cut_off_node: CutOff, Coding, Nothing;
    p1_c_pieces_beside_a_cut_off_node_and_a_drain: CutOff, Coding, Drain;
}

fn play(sickness: Sickness, scheme: Scheme, meanwhile: Meanwhile) {
    // The fewest that leave a whole group of nodes that are well, and that stay.
    let width = if scheme == Scheme::Coding { 6 } else { 3 };
    let nodes = width + 1 + usize::from(meanwhile == Meanwhile::Drain);
    let builder = Cluster::builder().gateways(1).catalog_shards(1).storage(nodes);
    Lab::run(builder.set("keeper.dead_after=3s"), |lab| {
        let _ending = PowerCut(lab, &[SICK]);
        let cluster = Harness::on(&**lab);
        let wanted = if scheme == Scheme::Coding { "4+2" } else { "copies" };
        lab.wait_status("it is ready", |it| it["healthy"] == true && it["scheme"] == wanted);
        cluster.fill("old", 200);
        assert_eq!(cluster.coded_bytes() > 0, scheme == Scheme::Coding);

        cluster.under_load(|| {
            sickness.begin(lab, &cluster);
            if meanwhile == Meanwhile::Drain {
                drain(lab, DRAINED);
            }
            lab.wait_status("it is named", |status| sickness.is_named(status));
            lab.wait_status("every chunk is whole under load", is_whole);
        });
        let status = lab.wait_status("the last writes are whole too", is_whole);
        assert!(chunks_on(&status, SICK).is_some(), "it no longer answers: {status:#}");

        // The report's word is not taken for it: whole chunks outlive any two disks.
        lab.stop_repair();
        lab.cut_power(&[SICK, DRAINED], Loss::All);
        if meanwhile == Meanwhile::Drain {
            lab.kill("storage-2");
        }
        cluster.verify();
    });
}

impl Sickness {
    fn begin(self, lab: &Lab, cluster: &Harness<&Cluster>) {
        match self {
            Self::Hung => lab.disk(SICK).set_delay(Duration::from_secs(3600)),
            Self::ReadOnly => lab.disk(SICK).set_read_only(true),
            Self::Full => lab.disk(SICK).set_full(true),
            Self::CutOff => {
                let names = lab.names("storage");
                let peers = names.iter().map(String::as_str).filter(|&name| name != SICK);
                lab.network().partition(&[SICK], &Vec::from_iter(peers));
                // It needs its peers only once it has something to make up.
                lab.lose_disk(SICK);
                lab.start_node(SICK);
            }
        }
        cluster.fill("new", 64);
    }

    fn is_named(self, status: &Value) -> bool {
        match self {
            Self::Hung | Self::ReadOnly => {
                has_problem(status, "storage-0: its disk is failing")
                    || warns(status, "disk_kept_failing")
            }
            Self::Full => has_problem(status, "storage-0: its disk is full"),
            Self::CutOff => warns(status, "cannot_copy"),
        }
    }
}
