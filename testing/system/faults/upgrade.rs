//! A rolling upgrade under load, to a build that plays the next level. No client may see an error.

use keelhaul_lab::faults::{Plan, Suite};
use keelhaul_lab::harness::{REHEARSE, levels_of_nodes};
use keelhaul_model::level::OWN;

#[test]
fn p1_i_a_cluster_is_rolled_forward_back_and_forward_under_load_and_then_finished() {
    let plan = Plan { min_success: 1.0, ..crate::plan() };
    let plan = Plan { cluster: plan.cluster.storage(3), ..plan };
    Suite::run(&plan, |suite| {
        let lab = suite.lab();
        for ahead in [1, 0, 1] {
            let mut roll = lab.command();
            roll.env(REHEARSE, ahead.to_string()).args(["cluster", "restart"]).arg(lab.dir());
            suite.attend(roll, &[]);
            let status = lab.admin_status();
            assert_eq!(levels_of_nodes(&status), [OWN + ahead], "{status:#}");
            assert_eq!(status["level"], OWN);
        }
        lab.nodes().iter().for_each(|node| lab.set_env(&node.name, REHEARSE, "1"));
        let mut finish = lab.command();
        finish.args(["admin", "upgrade", "finish"]);
        suite.attend(finish, &[]);
        assert_eq!(lab.admin_status()["level"], OWN + 1);
        suite.endure(&[]);
    });
}
