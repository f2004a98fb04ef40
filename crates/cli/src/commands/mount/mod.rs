//! `keelhaul mount` and `keelhaul run`: a folder of a bucket, as a folder of this machine.

mod stop;

use std::ffi::OsString;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::PathBuf;
use std::process::{Command, ExitStatus};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use keelhaul_client::Config;
use keelhaul_model::units::Size;
use keelhaul_mount::{
    Ending, Error, Job, Mount, Options, SpoolFolder, Spools, Unfinished, Unprepared, Volume, Warden,
};
use keelhaul_node::process::shutdown_on_signal;

use self::stop::Stop;
use super::CLIENT_THREADS;
use crate::exit::{Interrupted, JobFailed};
use crate::remote::output::complain;
use crate::remote::{Cluster, Url};
use crate::runtime;

const LEAST_MEMORY: Size = Size::mib(16);

/// How long an outage may last while a job is half saved.
const PATIENCE: Duration = Duration::from_secs(600);

const NOT_SAVED: &str = "nothing was saved";

#[derive(clap::Args)]
struct Place {
    /// kh://BUCKET or kh://BUCKET/FOLDER
    url: Url,
    /// Where to show it: an empty folder, or one to make
    dir: PathBuf,
    /// The most to hold for all files together [default: 256MiB, or as in the config]
    #[arg(long, value_name = "SIZE")]
    memory: Option<Size>,
    /// Have the kernel mark it as read-only, and refuse every change itself
    #[arg(long)]
    read_only: bool,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(clap::Args)]
pub(crate) struct MountArgs {
    #[command(flatten)]
    place: Place,
    /// Has no effect, since a mount writes nothing
    #[arg(long = "spool", value_name = "DIR", hide = true)]
    _spool: Option<PathBuf>,
}

#[derive(clap::Args)]
pub(crate) struct RunArgs {
    #[command(flatten)]
    place: Place,
    /// Where files wait until they are saved. It needs room for them all
    #[arg(long, value_name = "DIR", env = "TMPDIR", default_value = "/var/tmp")]
    spool: PathBuf,
    /// The job, and its arguments
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

#[derive(clap::Args)]
pub(crate) struct WardenArgs {
    #[arg(last = true)]
    arguments: Vec<OsString>,
}

pub(crate) async fn mount(MountArgs { place, .. }: MountArgs) -> anyhow::Result<()> {
    let volume = place.volume(place.cluster.config()?, None).await?;
    let shutdown = shutdown_on_signal()?;
    let mount = place.mount(&volume, place.warden(&[])?)?;
    shutdown.run_until_cancelled(mount.ended()).await;
    Ok(())
}

pub(crate) fn warden(args: &WardenArgs) -> anyhow::Result<()> {
    Ok(keelhaul_mount::keep_watch(&args.arguments)?)
}

pub(crate) fn run(args: &RunArgs) -> anyhow::Result<()> {
    let stop = Stop::listen()?;
    let RunArgs { place, command, .. } = args;
    let (config, spools) = (place.cluster.config()?, args.spools()?);
    let warden = place.warden(command)?;
    let job = Job { processes: warden.processes(), spools, patience: config.timeout.max(PATIENCE) };
    runtime::block_on(Some(CLIENT_THREADS), async {
        let volume = stop.unless_asked(place.volume(config, Some(job))).await;
        let volume = volume.ok_or_else(interrupted)??;
        let mut mount = place.mount(&volume, warden)?;
        let outcome = args.run_and_save(&volume, &mut mount, &stop).await;
        drop(mount);
        volume.close().await;
        outcome
    })
}

impl RunArgs {
    fn spools(&self) -> anyhow::Result<Box<dyn Spools>> {
        let spools = SpoolFolder(std::path::absolute(&self.spool)?);
        if !self.place.read_only {
            let is_inside = spools.0.starts_with(std::path::absolute(&self.place.dir)?);
            ensure!(!is_inside, "the spool cannot be inside the mount");
            spools.create().with_context(|| format!("cannot spool in {}", self.spool.display()))?;
        }
        Ok(Box::new(spools))
    }

    async fn run_and_save(
        &self,
        volume: &Volume,
        mount: &mut Mount,
        stop: &Stop,
    ) -> anyhow::Result<()> {
        let Place { url, dir, .. } = &self.place;
        let ending = mount.run_job(stop.asked()).await;
        // A job that is asked to stop may well close a short film properly, and exit with 0.
        ensure!(!stop.is_asked(), interrupted());
        let Ending { status, killed } =
            ending.with_context(|| format!("cannot run {}", self.command[0].display()))?;
        if !killed.is_empty() {
            tracing::warn!("killed the processes that the job left behind: {killed:?}");
        }
        ensure!(status.success(), failure(status));
        ensure!(
            !volume.has_writer_among(&killed),
            "a process that the job left behind may still have been writing, so {NOT_SAVED}"
        );
        ensure!(
            mount.is_attached(),
            "{} was unmounted during the job, so {NOT_SAVED}",
            dir.display()
        );
        match stop.unless_asked(volume.prepare()).await.ok_or_else(interrupted)? {
            Ok(prepared) => prepared.commit().await.map_err(|it| explain(url, *it)),
            Err(Unprepared::Spoiled(flaw)) => Err(anyhow!(
                "the job exited with 0, but {NOT_SAVED}, because of an error in it: {flaw}"
            )),
            Err(Unprepared::Refused(name, error)) => Err(with_cause(error)
                .context(format!("the job succeeded, but {NOT_SAVED}: {}", url.with_name(name)))),
        }
    }
}

impl Place {
    async fn volume(&self, config: Config, job: Option<Job>) -> anyhow::Result<Arc<Volume>> {
        let memory = self.memory.map_or(config.memory, |it| it.0);
        ensure!(memory >= LEAST_MEMORY.0, "a mount needs at least {LEAST_MEMORY} of memory");
        let client = Cluster::connect_with(Config { memory: memory / 8 * 3, ..config })?;
        let Url { bucket, name: prefix } = self.url.folder();
        // The rest is for the reads in hand, and what the allocator keeps.
        let (read_ahead, names) = (memory / 4, memory / 8);
        let content_type = keelhaul_s3::content_type_of;
        let options = Options { bucket, prefix, job, read_ahead, names, content_type };
        let volume = Volume::new(client, options).await.map_err(with_cause);
        Ok(Arc::new(volume.with_context(|| self.url.clone())?))
    }

    fn warden(&self, job: &[OsString]) -> anyhow::Result<Warden> {
        // This link holds even if the program has been upgraded meanwhile.
        let mut program = Command::new("/proc/self/exe");
        program.arg0("keelhaul").args(["warden", "--"]);
        Warden::start(program, &self.dir, job).with_context(|| self.cannot_mount())
    }

    fn mount(&self, volume: &Arc<Volume>, warden: Warden) -> anyhow::Result<Mount> {
        Mount::new(volume.clone(), warden, self.read_only).with_context(|| self.cannot_mount())
    }

    fn cannot_mount(&self) -> String {
        format!("cannot mount on {}", self.dir.display())
    }
}

fn interrupted() -> anyhow::Error {
    anyhow::Error::new(Interrupted).context(NOT_SAVED)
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
