//! `keelhaul mount` and `keelhaul run`: a folder of a bucket, as a folder of this machine.

use std::ffi::OsString;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::ExitStatus;
use std::sync::Arc;

use anyhow::{Context, ensure};
use keelhaul_client::Config;
use keelhaul_model::units::Size;
use keelhaul_mount::{
    Error, Mount, Options, Procfs, Saving, SpoolFolder, Spools, Unfinished, Volume,
};
use keelhaul_node::process::shutdown_on_signal;
use rustix::process::{Pid, Signal, kill_process};

use crate::exit::{Interrupted, JobFailed};
use crate::remote::output::complain;
use crate::remote::{Cluster, Url};

const LEAST_MEMORY: Size = Size::mib(16);

#[derive(clap::Args)]
struct Place {
    /// kh://BUCKET or kh://BUCKET/FOLDER
    url: Url,
    /// Where to show it: an empty folder, or one to make
    dir: PathBuf,
    /// The most to hold for all files together [default: 256MiB, or as in the config]
    #[arg(long, value_name = "SIZE")]
    memory: Option<Size>,
    /// Where files wait until they are saved. It needs room for them all
    #[arg(long, value_name = "DIR", env = "TMPDIR", default_value = "/var/tmp")]
    spool: PathBuf,
    /// Refuse every change
    #[arg(long)]
    read_only: bool,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(clap::Args)]
pub(crate) struct MountArgs {
    #[command(flatten)]
    place: Place,
}

#[derive(clap::Args)]
pub(crate) struct RunArgs {
    #[command(flatten)]
    place: Place,
    /// The job, and its arguments
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

pub(crate) async fn mount(MountArgs { place }: MountArgs) -> anyhow::Result<()> {
    let processes = Arc::new(Procfs::default());
    let volume = place.volume(Saving::AtClose, &processes).await?;
    let shutdown = shutdown_on_signal()?;
    let mount = place.mount(&volume, &processes)?;
    shutdown.run_until_cancelled(mount.ended()).await;
    drop(mount);
    volume.close().await;
    Ok(())
}

pub(crate) async fn run(RunArgs { place, command }: RunArgs) -> anyhow::Result<()> {
    let processes = Arc::new(Procfs::default());
    let volume = place.volume(Saving::AtCommit, &processes).await?;
    let shutdown = shutdown_on_signal()?;
    let mut mount = place.mount(&volume, &processes)?;
    let outcome = async {
        let job = tokio::process::Command::new(&command[0]).args(&command[1..]).spawn();
        let mut job = job.with_context(|| format!("cannot run {}", command[0].display()))?;
        mount.bind_job(job.id());
        if shutdown.run_until_cancelled(job.wait()).await.is_none()
            && let Some(process) = job.id().and_then(|it| Pid::from_raw(it.cast_signed()))
        {
            kill_process(process, Signal::TERM)?;
        }
        let status = job.wait().await?;
        mount.bind_job(None);
        // A job that is asked to stop may well close a short film properly, and exit with 0.
        if shutdown.is_cancelled() {
            return Err(anyhow::Error::new(Interrupted).context("nothing was saved"));
        }
        ensure!(status.success(), failure(status));
        ensure!(
            mount.is_attached(),
            "{} was unmounted during the job, so nothing was saved",
            place.dir.display()
        );
        volume.commit().await.map_err(|it| explain(&place.url, *it))
    };
    let outcome = outcome.await;
    drop(mount);
    volume.close().await;
    outcome
}

impl Place {
    async fn volume(&self, saving: Saving, processes: &Arc<Procfs>) -> anyhow::Result<Arc<Volume>> {
        let config = self.cluster.config()?;
        let memory = self.memory.map_or(config.memory, |it| it.0);
        ensure!(memory >= LEAST_MEMORY.0, "a mount needs at least {LEAST_MEMORY} of memory");
        let spools = SpoolFolder(std::path::absolute(&self.spool)?);
        if !self.read_only {
            let is_inside = spools.0.starts_with(std::path::absolute(&self.dir)?);
            ensure!(!is_inside, "the spool cannot be inside the mount");
            spools.create().with_context(|| format!("cannot spool in {}", self.spool.display()))?;
        }
        let client = Cluster::connect_with(Config { memory: memory / 8 * 3, ..config })?;
        let Url { bucket, name: prefix } = self.url.folder();
        let options = Options {
            bucket,
            prefix,
            saving,
            processes: processes.clone(),
            // The rest is for the reads in hand, and what the allocator keeps.
            read_ahead: memory / 4,
            spools: Box::new(spools),
            content_type: keelhaul_s3::content_type_of,
        };
        let volume = Volume::new(client, options).await.map_err(with_cause);
        Ok(Arc::new(volume.with_context(|| self.url.clone())?))
    }

    fn mount(&self, volume: &Arc<Volume>, processes: &Procfs) -> anyhow::Result<Mount> {
        let mount = Mount::new(volume.clone(), processes, &self.dir, self.read_only);
        mount.with_context(|| format!("cannot mount on {}", self.dir.display()))
    }
}

/// The exit code depends on the client's error.
fn with_cause(error: Error) -> anyhow::Error {
    match error {
        Error::Cluster(error) => error.into(),
        error => error.into(),
    }
}

fn failure(status: ExitStatus) -> JobFailed {
    let code = status.code().or(status.signal().map(|it| 128 + it)).unwrap_or(1);
    JobFailed { status, code: code as u8 }
}

fn explain(
    url: &Url,
    Unfinished { saved, removed, failed, error, left }: Unfinished,
) -> anyhow::Error {
    for (verb, names) in [("saved", &saved), ("removed", &removed)] {
        names.iter().for_each(|it| complain(format_args!("{verb} {}", url.with_name(it.clone()))));
    }
    let fate =
        if error.is_outcome_unknown() { "may or may not be changed" } else { "is unchanged" };
    let made = saved.len() + removed.len();
    with_cause(error).context(format!(
        "the job succeeded, but only {made} of its {} changes were saved, and {} {fate}",
        made + 1 + left,
        url.with_name(failed)
    ))
}
