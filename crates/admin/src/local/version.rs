//! Which version has last started a local cluster's nodes. Their formats change only with their protocol.

use std::path::Path;

use keelhaul_mux::tls::NODE_PROTOCOL;
use keelhaul_node::files;

const FILE: &str = "protocol";

pub(super) fn note(dir: &Path) -> anyhow::Result<()> {
    crate::deploy::update(&dir.join(FILE), &NODE_PROTOCOL.to_string())
}

pub(super) fn is_noted(dir: &Path) -> bool {
    files::read(&dir.join(FILE)).is_ok_and(|text| text == NODE_PROTOCOL.to_string())
}
