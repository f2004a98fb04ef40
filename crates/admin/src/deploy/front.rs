//! What an S3 front has in its folder in place of a node's certificate.
//!
//! A front faces strangers, and one stolen node key is a stolen cluster. So it is only a client:
//! it has a token for the default tenant's buckets, which allows no admin call.
//!
//! Its first pair of keys can be worked out from the owner's token, so it must not outlive that
//! token. It has a *twin* of it, with the same id, subject, expiry and signer, but no admin's rights.

use std::path::{Path, PathBuf};

use anyhow::Context;
use keelhaul_node::token::{Claims, Signer};
use keelhaul_node::{config, files};
use keelhaul_s3::AccessKey;
use serde::Serialize;

use super::{OWNER, OWNER_TOKEN_LIFETIME, Topology, node_dir, update, update_gateways};

const KEYS: &str = "keys.toml";

/// The file of access keys of the front called `name`.
pub fn keys_path(dir: &Path, name: &str) -> PathBuf {
    node_dir(dir, name).join(KEYS)
}

/// For a front that is a node of its own.
pub(super) fn write_credentials(topology: &Topology, dir: &Path, name: &str) -> anyhow::Result<()> {
    write_keys(dir, name)?;
    write_client(topology, dir, name)
}

/// A mirror has no keys. Its token has a subject of its own, so that it can be revoked alone.
pub(super) fn write_for_mirror(topology: &Topology, dir: &Path, name: &str) -> anyhow::Result<()> {
    write_token(dir, name, name)?;
    write_client(topology, dir, name)
}

fn write_token(dir: &Path, name: &str, subject: &str) -> anyhow::Result<()> {
    let path = node_dir(dir, name).join("token");
    if !path.exists() {
        let claims = Claims::unrestricted("default", subject, OWNER_TOKEN_LIFETIME);
        let token =
            Signer::load(&dir.join("token.key"))?.sign(&Claims { admin: false, ..claims })?;
        files::write_private(&path, &token)?;
    }
    Ok(())
}

fn write_client(topology: &Topology, dir: &Path, name: &str) -> anyhow::Result<()> {
    let folder = node_dir(dir, name);
    update(&folder.join("ca.pem"), &files::read(&dir.join("ca.pem"))?)?;
    let path = folder.join("client.toml");
    let client = match path.exists() {
        true => config::load(&path, &[])?,
        false => toml::toml! { ca = "ca.pem" token_file = "token" },
    };
    update_gateways(topology, &path, client)
}

/// The token and the keys are written once, and are then the operator's to change.
pub(super) fn write_keys(dir: &Path, name: &str) -> anyhow::Result<()> {
    // An idempotency key must be known at any front, even one that runs on the owner's config.
    write_token(dir, name, OWNER)?;
    let path = keys_path(dir, name);
    if path.exists() {
        change_keys(&path, |keys| give_twin(dir, keys))?;
    } else {
        save_keys(&path, vec![owners_pair(dir)?])?;
    }
    Ok(())
}

/// Lets the front in `folder`, if it is one that accepts the pair of the owner's token, accept also
/// the pair of `next`, which is about to take that token's place.
pub fn add_next_pair(dir: &Path, folder: &Path, next: &str) -> anyhow::Result<()> {
    change_keys(&folder.join(KEYS), |keys| {
        let (now, next) = (owners_pair(dir)?, pair_of(dir, next)?);
        let has = |pair: &AccessKey| keys.iter().position(|it| it.access_key == pair.access_key);
        if let (Some(index), None) = (has(&now), has(&next)) {
            // A pair with no token of its own would outlive the key that is being replaced.
            if keys[index].token.is_none() {
                keys.remove(index);
            }
            keys.insert(index, next);
        }
        Ok(())
    })
}

/// Removes from the front in `folder`, if it is one, the pairs of the owner's earlier tokens.
pub fn remove_former_pairs(dir: &Path, folder: &Path) -> anyhow::Result<()> {
    change_keys(&folder.join(KEYS), |keys| {
        let now = owners_pair(dir)?;
        let claims = |key: &AccessKey| Claims::unverified(key.token.as_ref()?);
        keys.retain(|key| key.token == now.token || claims(key) != claims(&now));
        Ok(())
    })
}

/// Has each key that goes by its front's token end with the present token key, though that token is renewed.
pub(crate) fn pin_keys_to_their_tokens(dir: &Path) -> anyhow::Result<()> {
    for folder in std::fs::read_dir(dir.join("nodes"))? {
        let folder = folder?.path();
        let Ok(token) = files::read(&folder.join("token")) else { continue };
        change_keys(&folder.join(KEYS), |keys| {
            keys.iter_mut()
                .for_each(|key| _ = key.token.get_or_insert_with(|| token.trim().into()));
            Ok(())
        })?;
    }
    Ok(())
}

/// Mends a file from before the owner's pair had a token of its own.
fn give_twin(dir: &Path, keys: &mut [AccessKey]) -> anyhow::Result<()> {
    let owners = AccessKey::derived_from(&owners_token(dir)?).access_key;
    if let Some(key) = keys.iter_mut().find(|it| it.access_key == owners && it.token.is_none()) {
        key.token = owners_pair(dir)?.token;
    }
    Ok(())
}

fn owners_token(dir: &Path) -> anyhow::Result<String> {
    Ok(keelhaul_client::Config::load(dir.join("client.toml"))?.token)
}

/// This is the pair with which `keelhaul presign` signs by default.
fn owners_pair(dir: &Path) -> anyhow::Result<AccessKey> {
    pair_of(dir, &owners_token(dir)?)
}

fn pair_of(dir: &Path, token: &str) -> anyhow::Result<AccessKey> {
    let claims = Claims::unverified(token).context("the token in client.toml is malformed")?;
    let twin = Signer::load(&dir.join("token.key"))?.sign(&Claims { admin: false, ..claims })?;
    Ok(AccessKey { token: Some(twin), ..AccessKey::derived_from(token) })
}

/// The file is the operator's, so it is written only if it has to be.
fn change_keys(
    path: &Path,
    change: impl FnOnce(&mut Vec<AccessKey>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    if !path.exists() {
        return Ok(());
    }
    let before = AccessKey::load(path)?;
    let mut keys = before.clone();
    change(&mut keys)?;
    if keys == before { Ok(()) } else { save_keys(path, keys) }
}

fn save_keys(path: &Path, key: Vec<AccessKey>) -> anyhow::Result<()> {
    #[derive(Serialize)]
    struct File {
        key: Vec<AccessKey>,
    }
    Ok(files::write_private(path, &toml::to_string(&File { key })?)?)
}
