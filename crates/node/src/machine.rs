//! How much of the machine this process may use.

use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use keelhaul_model::units::Size;

use crate::Role;

/// Assumed where the system will not say.
const FALLBACK_MEMORY: Size = Size::gib(2);

/// What a node's process holds beside its budget: 42 MiB of code, its threads, and its allocators' slack.
pub const PROGRAM_MEMORY: Size = Size::mib(48);

/// The least `node.memory`: it pays for the program, and leaves a budget to work with. With less, a
/// gateway refuses a few dozen uploads, and a storage node's write buffers leave too little for the rest.
pub const fn least_memory(role: Role) -> Size {
    let budget = if matches!(role, Role::Catalog) { Size::mib(16) } else { Size::mib(32) };
    Size(PROGRAM_MEMORY.0 + budget.0)
}

/// The memory of a node whose config gives none: a quarter of [`memory`], from 32 MiB to 4 GiB.
/// The rest is for the page cache, for indexes, and for whatever else shares the machine.
pub fn default_budget() -> Size {
    Size::mib((memory().0 / 4) >> 20).clamp(Size::mib(32), Size::gib(4))
}

/// The machine's memory, or the limit of this process's control group if that is less.
pub fn memory() -> Size {
    let read = |path| fs::read_to_string(path).unwrap_or_default();
    let total = read("/proc/meminfo").lines().find_map(|line| {
        line.strip_prefix("MemTotal:")?.trim_end_matches("kB").trim().parse().ok().map(Size::kib)
    });
    let limit = cgroup_limit(Path::new("/sys/fs/cgroup"), &read("/proc/self/cgroup"));
    total.into_iter().chain(limit).min().unwrap_or(FALLBACK_MEMORY)
}

/// The cores that this process may use, its affinity and its control group's quota considered.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// The same for all processes under this kernel, in any container, and empty if it does not say.
pub fn boot_id() -> &'static str {
    static ID: LazyLock<String> =
        LazyLock::new(|| fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default());
    ID.trim()
}

/// The tightest limit on the groups in `membership`, or on any group above them.
fn cgroup_limit(mount: &Path, membership: &str) -> Option<Size> {
    let limits = membership.lines().filter_map(|line| {
        let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
        let (root, file) = match controllers {
            "" => (mount.to_owned(), "memory.max"),
            "memory" => (mount.join("memory"), "memory.limit_in_bytes"),
            _ => return None,
        };
        let limit =
            |group: &Path| fs::read_to_string(root.join(group).join(file)).ok()?.parse().ok();
        Path::new(group.trim_start_matches('/')).ancestors().filter_map(limit).min()
    });
    limits.min()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files;

    #[test]
    fn a_parent_group_can_be_the_limit() {
        let mount = tempfile::tempdir().unwrap();
        let set = |file: &str, text| files::write(&mount.path().join(file), text).unwrap();
        set("pods/one/memory.max", "max\n");
        assert_eq!(cgroup_limit(mount.path(), "0::/pods/one\n"), None);
        set("pods/memory.max", "536870912\n");
        assert_eq!(cgroup_limit(mount.path(), "0::/pods/one\n"), Some(Size::mib(512)));
        set("memory/memory.limit_in_bytes", "1048576\n");
        assert_eq!(cgroup_limit(mount.path(), "5:cpu:/x\n4:memory:/x\n"), Some(Size::mib(1)));
    }
}
