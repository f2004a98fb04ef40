//! Which version has last started a local cluster's nodes. Their formats change only with their level.

use std::path::Path;

use keelhaul_model::level;
use keelhaul_node::files;

const FILE: &str = "protocol";

pub(super) fn note(dir: &Path) -> anyhow::Result<()> {
    crate::deploy::update(&dir.join(FILE), &level::newest().to_string())
}

pub(super) fn is_noted(dir: &Path) -> bool {
    files::read(&dir.join(FILE)).is_ok_and(|text| text == level::newest().to_string())
}
