//! The commands, one module each.

mod admin;
mod bench;
mod bucket;
mod cat;
mod catalog;
mod catalog_open;
mod certificate;
mod cluster;
mod completion;
mod cp;
mod du;
mod generate;
mod hosting;
mod log;
mod ls;
mod machine;
mod mb;
mod mirror;
mod mount;
mod mv;
mod notify;
mod policy;
mod presign;
mod profile;
mod quota;
mod rb;
mod recover;
mod rm;
mod rotate;
mod s3;
mod serve;
mod server;
mod set;
mod stat;
mod status_page;
mod sync;
mod token;
mod top;
mod undo;
mod upload;
mod watch;

use clap::Subcommand;
use tracing::Level;

use crate::runtime;

/// One for each connection of a default pool.
const CLIENT_THREADS: usize = 4;

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Make a bucket
    Mb(mb::Args),
    /// Remove an empty bucket
    Rb(rb::Args),
    /// Show or change a bucket's settings
    Bucket(bucket::Args),
    /// Copy files and objects: up, down or across
    Cp(cp::Args),
    /// Move files and objects: copy each, and then remove it
    Mv(mv::Args),
    /// Make one folder like another, copying only what differs
    Sync(sync::Args),
    /// Copy a bucket to another cluster, and go on copying its changes
    Mirror(mirror::Args),
    /// Run a job with a bucket as a folder, and save its files only if it succeeds
    Run(mount::RunArgs),
    /// Show a bucket as a read-only folder
    Mount(mount::MountArgs),
    #[command(hide = true)]
    Warden(mount::WardenArgs),
    /// Write an object to standard output
    Cat(cat::Args),
    /// Describe an object
    Stat(stat::Args),
    /// List objects, or buckets
    Ls(ls::Args),
    /// Follow the changes to a bucket that keeps a feed
    Watch(watch::Args),
    /// Post a bucket's changes to an HTTP endpoint, as S3's events
    Notify(notify::Args),
    /// Search a bucket's access log
    Log(log::Args),
    /// Add up the objects under a folder
    Du(du::Args),
    /// Show what each bucket holds, and the quotas
    Quota(quota::Args),
    /// Remove objects
    Rm(rm::Args),
    /// Put objects back as they were, in a bucket that keeps old versions
    Undo(undo::Args),
    /// Change an object's content type or attributes, with no copy
    Set(set::Args),
    /// Write one object in parts, from many machines
    Upload(upload::Args),
    /// Serve the S3 API, over a few connections to the cluster
    S3(s3::Args),
    /// Print a URL with which any HTTP client can reach an object or a prefix through the S3 front
    Presign(presign::Args),
    /// Give clusters names
    #[command(subcommand)]
    Profile(profile::Command),
    /// Print a script that completes these commands in a shell
    Completion(completion::Args),
    /// Look after a cluster
    Admin(admin::Args),
    /// Watch the cluster: where its memory has gone, and what its streams wait for
    Top(top::Args),
    /// Serve the same as a web page, and print its link
    StatusPage(status_page::Args),
    /// Run a workload, check every byte, and report
    Bench(bench::Args),
    /// Run a whole store in one process, with one copy of each object
    Serve(serve::Args),
    /// Run a cluster on this machine, one process a node
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Run this machine's nodes of a larger cluster, from its bundle
    #[command(subcommand)]
    Machine(machine::Command),
    /// Run a gateway
    Gateway(server::Args),
    /// Run a storage node
    Storage(server::Args),
    /// Run a keeper
    Keeper(server::Args),
    /// Run a member of a catalog shard, or back the catalog up
    Catalog(catalog::Args),
    /// Rebuild the catalog from what survives of it, or from a backup. It shows what would be lost,
    /// and asks. It is safe to interrupt, and to repeat
    Recover(recover::Args),
    /// Make every node's config and certificates from a topology file
    Generate(generate::Args),
    /// Issue a node's certificate
    Certificate(certificate::Args),
    /// Issue a client token
    Token(token::Args),
    /// Replace certificates and keys, with no restart and no connection dropped
    #[command(subcommand)]
    Rotate(rotate::Command),
}

impl Command {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Mb(args) => runtime::block_on(Some(1), mb::run(args)),
            Self::Rb(args) => runtime::block_on(Some(1), rb::run(args)),
            Self::Bucket(args) => runtime::block_on(Some(1), bucket::run(args)),
            Self::Cp(args) => {
                args.block_signals()?;
                runtime::block_on(Some(CLIENT_THREADS), cp::run(args))
            }
            Self::Mv(args) => runtime::block_on(Some(CLIENT_THREADS), mv::run(args)),
            Self::Sync(args) => runtime::block_on(Some(CLIENT_THREADS), sync::run(args)),
            Self::Mirror(args) => mirror::run(&args),
            Self::Run(args) => mount::run(&args),
            Self::Warden(args) => mount::warden(&args),
            Self::Mount(args) => runtime::block_on(Some(CLIENT_THREADS), mount::mount(args)),
            Self::Cat(args) => runtime::block_on(Some(1), cat::run(args)),
            Self::Stat(args) => runtime::block_on(Some(1), stat::run(args)),
            Self::Ls(args) => runtime::block_on(Some(1), ls::run(args)),
            Self::Watch(args) => runtime::block_on(Some(1), watch::run(args)),
            Self::Notify(args) => runtime::block_on(Some(CLIENT_THREADS), notify::run(args)),
            Self::Log(args) => runtime::block_on(Some(CLIENT_THREADS), log::run(args)),
            Self::Du(args) => runtime::block_on(Some(1), du::run(args)),
            Self::Quota(args) => runtime::block_on(Some(1), quota::run(args)),
            Self::Rm(args) => runtime::block_on(Some(CLIENT_THREADS), rm::run(args)),
            Self::Undo(args) => runtime::block_on(Some(CLIENT_THREADS), undo::run(args)),
            Self::Set(args) => runtime::block_on(Some(1), set::run(args)),
            Self::Upload(args) => runtime::block_on(Some(1), upload::run(args)),
            Self::S3(args) => s3::run(&args),
            Self::Presign(args) => runtime::block_on(Some(1), presign::run(args)),
            Self::Profile(command) => profile::run(command),
            Self::Completion(args) => completion::run(&args),
            Self::Admin(args) => runtime::block_on(Some(1), admin::run(args)),
            Self::Top(args) => runtime::block_on(Some(1), top::run(args)),
            Self::StatusPage(args) => runtime::block_on(Some(1), status_page::run(args)),
            Self::Bench(args) => bench::run(args),
            Self::Serve(args) => serve::run(&args),
            Self::Cluster(command) => cluster::run(command),
            Self::Machine(command) => machine::run(command),
            Self::Gateway(args) => server::gateway(&args),
            Self::Storage(args) => server::storage(&args),
            Self::Keeper(args) => server::keeper(&args),
            Self::Recover(args) => runtime::block_on(Some(CLIENT_THREADS), recover::run(args)),
            Self::Generate(args) => generate::run(&args),
            Self::Certificate(args) => certificate::run(args),
            Self::Token(args) => token::run(args),
            Self::Rotate(command) => rotate::run(command),
            Self::Catalog(args) => catalog::run(args),
        }
    }

    /// Servers tell what they do. Other commands keep standard error for what went wrong.
    pub(crate) fn log_level(&self) -> Level {
        match self {
            Self::Gateway(args) | Self::Storage(args) | Self::Keeper(args) if args.check => {
                Level::WARN
            }
            Self::Serve(_) | Self::Gateway(_) | Self::Storage(_) | Self::Keeper(_) => Level::INFO,
            Self::Mirror(args) if args.serves() => Level::INFO,
            Self::Notify(args) if !args.forget => Level::INFO,
            Self::S3(args) if args.is_node() => Level::INFO,
            Self::Catalog(args) if args.serves() => Level::INFO,
            _ => Level::WARN,
        }
    }
}
