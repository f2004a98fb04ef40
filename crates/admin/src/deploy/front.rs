//! What an S3 front has in its folder in place of a node's certificate.
//!
//! A front faces strangers, and one stolen node key is a stolen cluster. So it is only a client:
//! it has a token for the default tenant's buckets, which allows no admin call.

use std::path::{Path, PathBuf};

use keelhaul_node::token::{Claims, Signer};
use keelhaul_node::{config, files};
use keelhaul_s3::AccessKey;

use super::{OWNER_TOKEN_LIFETIME, Topology, node_dir, update, update_gateways};

/// The file of access keys of the front called `name`.
pub fn keys_path(dir: &Path, name: &str) -> PathBuf {
    node_dir(dir, name).join("keys.toml")
}

/// The token and the keys are written once, and are then the operator's to change.
pub(super) fn write_credentials(topology: &Topology, dir: &Path, name: &str) -> anyhow::Result<()> {
    let folder = node_dir(dir, name);
    update(&folder.join("ca.pem"), &files::read(&dir.join("ca.pem"))?)?;
    if !folder.join("token").exists() {
        // All fronts have one subject, so that an idempotency key is known at any of them.
        let claims = Claims::unrestricted("default", "s3", OWNER_TOKEN_LIFETIME);
        let token =
            Signer::load(&dir.join("token.key"))?.sign(&Claims { admin: false, ..claims })?;
        files::write_private(&folder.join("token"), &token)?;
    }
    if !keys_path(dir, name).exists() {
        // This is the pair with which `keelhaul presign` signs by default.
        let owner = keelhaul_client::Config::load(dir.join("client.toml"))?;
        let AccessKey { access_key, secret_key, .. } = AccessKey::derived_from(&owner.token);
        let keys = toml::toml! { [[key]] access_key = access_key secret_key = secret_key };
        files::write_private(&keys_path(dir, name), &toml::to_string(&keys)?)?;
    }
    let path = folder.join("client.toml");
    let client = match path.exists() {
        true => config::load(&path, &[])?,
        false => toml::toml! { ca = "ca.pem" token_file = "token" },
    };
    update_gateways(topology, &path, client)
}
