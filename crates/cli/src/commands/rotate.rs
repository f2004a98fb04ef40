//! `keelhaul rotate`
//!
//! A new authority or token key waits in `DIR/next-KIND` while the rotation lasts. What is in that
//! folder says which step is due, and each step can be run again if it was cut short.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use keelhaul_admin::say;
use keelhaul_node::pki::Authority;
use keelhaul_node::token::{Claims, Signer};
use keelhaul_node::{Pem, files};

use keelhaul_admin::deploy;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Give every node a new key and certificate
    Certificates { dir: PathBuf },
    /// Replace the certificate authority, and every certificate, in three steps
    Authority { dir: PathBuf, step: Step },
    /// Replace the key that signs tokens, in three steps
    TokenKey { dir: PathBuf, step: Step },
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub(crate) enum Step {
    /// Make the new one, and trust both
    Begin,
    /// Sign with the new one
    Switch,
    /// Stop trusting the old one
    Finish,
}

/// A key that the cluster's trust rests on.
struct Root {
    folder: &'static str,
    private: &'static str,
    public: &'static str,
    /// Writes a new pair into the second folder.
    generate: fn(&Path, &Path) -> anyhow::Result<()>,
    /// Signs anew whatever the cluster's folder holds.
    reissue: fn(&Path) -> anyhow::Result<()>,
    /// Sees that nothing in the cluster's folder needs any key but this public one.
    let_go: fn(&Path, &str) -> anyhow::Result<()>,
}

const AUTHORITY: Root = Root {
    folder: "next-authority",
    private: "ca.key",
    public: "ca.pem",
    generate: |dir, next| {
        Ok(Authority::generate(files::read(&dir.join("cluster-id"))?.trim())?.save(next)?)
    },
    reissue: reissue_certificates,
    let_go: expect_signed_by,
};

const TOKEN_KEY: Root = Root {
    folder: "next-token-key",
    private: "token.key",
    public: "token.pub",
    generate: |_, next| {
        let signer = Signer::generate()?;
        signer.save(&next.join("token.key"))?;
        Ok(files::write(&next.join("token.pub"), &signer.public_pem())?)
    },
    reissue: reissue_own_tokens,
    let_go: |dir, _| {
        node_folders(dir)?.iter().try_for_each(|it| deploy::remove_former_pairs(dir, it))
    },
};

pub(crate) fn run(command: Command) -> anyhow::Result<()> {
    let (Command::Certificates { dir }
    | Command::Authority { dir, .. }
    | Command::TokenKey { dir, .. }) = &command;
    ensure!(dir.join("cluster-id").exists(), "there is no cluster in {}", dir.display());
    match &command {
        Command::Certificates { .. } => reissue_certificates(dir)?,
        Command::Authority { step, .. } => AUTHORITY.take(*step, dir)?,
        Command::TokenKey { step, .. } => TOKEN_KEY.take(*step, dir)?,
    }
    let nodes = dir.join("nodes");
    say!("Copy the folders in {} to their machines. No node needs a restart.", nodes.display());
    Ok(())
}

/// All three steps at once. The key of a rotation that had begun is not used, since gateways that are
/// left behind may trust it.
pub(super) fn replace_token_key(dir: &Path) -> anyhow::Result<()> {
    if dir.join(TOKEN_KEY.folder).exists() {
        fs::remove_dir_all(dir.join(TOKEN_KEY.folder))?;
    }
    [Step::Begin, Step::Switch, Step::Finish]
        .into_iter()
        .try_for_each(|step| TOKEN_KEY.take(step, dir))
}

impl Root {
    fn take(&self, step: Step, dir: &Path) -> anyhow::Result<()> {
        let next = dir.join(self.folder);
        let (private, public) = (next.join(self.private), next.join(self.public));
        let is_trusted = |new| files::read(&dir.join(self.public)).is_ok_and(|it| it.contains(new));
        let has_begun = files::read(&public).as_deref().is_ok_and(is_trusted);
        match step {
            Step::Begin => {
                let due = if private.exists() { "`switch` and `finish`" } else { "`finish`" };
                ensure!(
                    !has_begun,
                    "a rotation has begun already, and withdraws nothing that has leaked since it did. \
                     End it with {due}, and then `begin` again if you need another"
                );
                // The key of a `begin` that was cut short has signed nothing.
                if next.exists() {
                    fs::remove_dir_all(&next)?;
                }
                (self.generate)(dir, &next)?;
                self.trust(dir, &(files::read(&dir.join(self.public))? + &files::read(&public)?))
            }
            Step::Switch => {
                ensure!(has_begun, "the step `begin` comes first");
                if private.exists() {
                    files::write_private(&dir.join(self.private), &files::read(&private)?)?;
                    (self.reissue)(dir)?;
                    fs::remove_file(private)?;
                }
                Ok(())
            }
            Step::Finish => {
                ensure!(public.exists() && !private.exists(), "the step `switch` comes first");
                let new = files::read(&public)?;
                (self.let_go)(dir, &new)?;
                self.trust(dir, &new)?;
                fs::remove_dir_all(next)?;
                Ok(files::sync_folder(dir)?)
            }
        }
    }

    /// Replaces the public file of each node that has one, and last the cluster's own.
    fn trust(&self, dir: &Path, text: &str) -> anyhow::Result<()> {
        let paths = node_folders(dir)?
            .into_iter()
            .chain([dir.into()])
            .map(|folder| folder.join(self.public));
        Ok(paths.filter(|path| path.exists()).try_for_each(|path| files::write(&path, text))?)
    }
}

fn node_folders(dir: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(dir.join("nodes")).context("the cluster has no nodes")?;
    entries.map(|entry| Ok(entry?.path())).collect()
}

fn certified_folders(dir: &Path) -> anyhow::Result<impl Iterator<Item = PathBuf>> {
    Ok(node_folders(dir)?.into_iter().filter(|folder| folder.join("node.pem").exists()))
}

/// While both authorities are trusted, an old copy of `ca.key` can still sign.
fn expect_signed_by(dir: &Path, ca: &str) -> anyhow::Result<()> {
    for folder in certified_folders(dir)? {
        let read = |file| files::read(&folder.join(file));
        let pem = Pem { ca: ca.to_owned(), certificate: read("node.pem")?, key: read("node.key")? };
        pem.verify().with_context(|| {
            format!(
                "the new authority has not signed the certificate in {}: run `rotate certificates` \
                 with the ca.key that `switch` left",
                folder.display()
            )
        })?;
    }
    Ok(())
}

fn reissue_certificates(dir: &Path) -> anyhow::Result<()> {
    let authority = deploy::authority(dir)?;
    for folder in certified_folders(dir)? {
        let node = deploy::holder(&folder)?;
        authority.issue(node.role, &node.name, &[])?.save(&folder, "node")?;
    }
    Ok(())
}

/// The token in `client.toml`, and each S3 front's, keeps its id and its rights. The pair of S3 keys that
/// went with the old token ends with it.
fn reissue_own_tokens(dir: &Path) -> anyhow::Result<()> {
    let signer = Signer::load(&dir.join("token.key"))?;
    for path in
        node_folders(dir)?.iter().map(|folder| folder.join("token")).filter(|path| path.exists())
    {
        if let Some(claims) = Claims::unverified(files::read(&path)?.trim()) {
            files::write_private(&path, &signer.sign(&claims)?)?;
        }
    }
    let path = dir.join("client.toml");
    let mut config: toml::Table = keelhaul_node::config::load(&path, &[])?;
    if let Some(claims) = config.get("token").and_then(|it| Claims::unverified(it.as_str()?)) {
        let token = signer.sign(&claims)?;
        node_folders(dir)?.iter().try_for_each(|it| deploy::add_next_pair(dir, it, &token))?;
        config.insert("token".into(), token.into());
        files::write_private(&path, &toml::to_string(&config)?)?;
    }
    Ok(())
}
