//! Which programs the nodes run, and what keeps the cluster from the next level.

use std::collections::BTreeMap;

use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::level::{self, Formats};

use crate::status::{NodeReport, ProgramCount, Report, UpgradeReport, Warning, WarningKind};

/// A report's size is limited.
const MAX_NAMED: usize = 8;

/// Fills in what `report` says of upgrades, from its nodes.
pub(super) fn add_to(report: &mut Report, map: &ClusterMap) {
    let mut counts = BTreeMap::new();
    for program in report.nodes.iter().filter_map(|it| it.program.as_ref()) {
        *counts.entry(program.without_floor()).or_default() += 1;
    }
    let levels = map.levels.unwrap_or_default();
    report.level = levels.level.max(*level::served().start());
    let newest = counts.keys().map(|it| it.level).max().unwrap_or(0);
    let is_finishing = levels.floor > report.level;
    let next_level = (newest > report.level || is_finishing).then_some(report.level + 1);
    let obstacles = next_level.map(|next| obstacles(report, next, is_finishing));
    report.upgrade = UpgradeReport {
        formats: Formats::at(report.level),
        programs: counts
            .into_iter()
            .map(|(program, nodes)| ProgramCount { program, nodes })
            .collect(),
        next_level,
        is_finishing,
        obstacles: obstacles.unwrap_or_default(),
    };
    let floor =
        report.nodes.iter().filter_map(|it| Some(it.program.as_ref()?.floor)).fold(0, u32::max);
    let advice = match (is_finishing, &report.upgrade.obstacles[..]) {
        // The map is from a backup, or a root that has lost writes.
        (false, _) if floor > report.level => {
            "there is no going back, so run `keelhaul admin upgrade finish` again".to_owned()
        }
        (false, _) => "end it with `keelhaul admin upgrade finish`, or go back".to_owned(),
        (true, []) => return,
        (true, obstacles) => {
            format!("there is no going back, and it waits: {}", obstacles.join("; "))
        }
    };
    report.warnings.extend(next_level.map(|next| Warning {
        kind: WarningKind::UpgradeUnfinished,
        node: None,
        message: format!("the upgrade to level {next} is unfinished; {advice}"),
    }));
}

/// What keeps the floor from rising to `next`, or once it `has_risen`, the level.
fn obstacles(report: &Report, next: u32, has_risen: bool) -> Vec<String> {
    // A node that nothing relies on is shut out by the others if it comes back too old. A front or a
    // mirror is a client, so no level can harm it, or be harmed by it.
    let counts = |node: &&NodeReport| match node.role.is_client() {
        true => node.up && !has_risen,
        false => !report.rebuilt_nodes.contains(&node.name),
    };
    let obstacle = |node: &NodeReport| {
        let why = match &node.program {
            None if node.up => "it runs an older release".to_owned(),
            None => "it does not answer; start it, or take it out of the topology".to_owned(),
            Some(it) if it.level < next => {
                format!("it runs {} (commit {}), of level {}", it.release, it.commit, it.level)
            }
            Some(it) if has_risen && it.floor < next => "it has yet to record the new level".into(),
            Some(_) => return None,
        };
        Some(format!("{}: {why}", node.name))
    };
    let mut all = report.nodes.iter().filter(counts).filter_map(obstacle);
    let mut named = Vec::from_iter(all.by_ref().take(MAX_NAMED));
    if let more @ 1.. = all.count() {
        named.push(format!("and so for {more} more nodes"));
    }
    named
}
