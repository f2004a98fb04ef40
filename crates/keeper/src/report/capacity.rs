//! How full the cluster is.

use crate::status::{Capacity, percent};
use crate::survey::Survey;

/// The percentage in all, and the figures of each class that has a node which is up.
pub(super) fn of(survey: &Survey) -> (f64, Vec<Capacity>) {
    let of_class = |(class, spinning): (&str, bool)| {
        let nodes = survey.map.storage_nodes.iter().filter(|node| node.spinning == spinning);
        let disks = Vec::from_iter(nodes.filter_map(|it| Some((&it.name, survey.status(it.id)?))));
        let used_bytes = disks.iter().map(|(_, it)| it.used_bytes).sum();
        let capacity_bytes = disks.iter().map(|(_, it)| it.capacity_bytes).sum();
        let levels =
            disks.iter().map(|(name, it)| (*name, percent(it.used_bytes, it.capacity_bytes)));
        let (fullest, fullest_percent) = levels.max_by(|a, b| a.1.total_cmp(&b.1))?;
        Some(Capacity {
            class: class.to_owned(),
            nodes: disks.len(),
            capacity_bytes,
            used_bytes,
            percent_full: percent(used_bytes, capacity_bytes),
            fullest_node: fullest.clone(),
            fullest_percent,
        })
    };
    let classes = Vec::from_iter([("ssd", false), ("hdd", true)].into_iter().filter_map(of_class));
    let sum = |amount: fn(&Capacity) -> u64| classes.iter().map(amount).sum();
    (percent(sum(|it| it.used_bytes), sum(|it| it.capacity_bytes)), classes)
}
