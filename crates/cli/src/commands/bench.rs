//! `keelhaul bench`: runs a workload, checks every byte, and reports.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{bail, ensure};
use keelhaul_admin::note;
use keelhaul_load::{Adjustments, Gathered, Options, Part, Report, S3Config, Target, Workload};
use keelhaul_model::units::Time;

use crate::remote::Cluster;
use crate::remote::output;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("task").required(true))]
pub(crate) struct Args {
    /// The workload to run
    #[arg(group = "task")]
    file: Option<PathBuf>,
    #[command(flatten)]
    cluster: Cluster,
    /// Run against these S3 endpoints, with keys and CA from the AWS_* variables
    #[arg(long, value_name = "ENDPOINT,...", value_delimiter = ',')]
    s3: Vec<String>,
    /// Write the report as JSON
    #[arg(long, value_name = "OUT")]
    json: Option<PathBuf>,
    /// Write a JSON line for each attempt
    #[arg(long, value_name = "OUT", group = "record")]
    history: Option<PathBuf>,
    /// Run only these classes
    #[arg(long, value_name = "CLASS,...", value_delimiter = ',')]
    only: Vec<String>,
    /// Leave these classes out
    #[arg(long, value_name = "CLASS,...", value_delimiter = ',')]
    without: Vec<String>,
    /// Leave the events out
    #[arg(long)]
    no_events: bool,
    /// Use the keys that an earlier run of this workload left
    #[arg(long)]
    no_prefill: bool,
    /// In place of the file's
    #[arg(long, value_name = "N")]
    clients: Option<u32>,
    /// In place of the file's
    #[arg(long, value_name = "TIME")]
    warmup: Option<Time>,
    /// In place of the file's
    #[arg(long, value_name = "TIME")]
    duration: Option<Time>,
    /// In place of the file's
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Multiply every pace, and the rate of classes that move over 256 KiB at a time
    #[arg(long, value_name = "X")]
    scale: Option<f64>,
    /// Run one share of the clients and of the prefill, together with the other parts
    #[arg(long, value_name = "I/N", default_value_t = Part::WHOLE)]
    part: Part,
    /// Where a part that keeps a history hears from the others, by UDP [default: any port]
    #[arg(long, value_name = "IP:PORT", requires = "part")]
    listen: Option<SocketAddr>,
    /// Afterwards, leave this part's report and history in the bucket, for --gather
    #[arg(long, requires = "part", conflicts_with = "s3")]
    upload: bool,
    /// The bucket to make or use [default: named after the workload]
    #[arg(long, value_name = "NAME")]
    bucket: Option<String>,
    /// End the history by reading every key that it touched
    #[arg(long, requires = "record")]
    read_back: bool,
    /// In place of a run: read every key that these histories touched, and append to --history
    #[arg(long, group = "task", value_name = "HISTORY", num_args = 1..)]
    read_back_of: Vec<PathBuf>,
    /// In place of a run: add up the reports of a run's parts
    #[arg(long, group = "task", value_name = "REPORT", num_args = 1..)]
    merge: Vec<PathBuf>,
    /// In place of a run: save in this folder what the parts of the latest run have uploaded, and
    /// add up their reports
    #[arg(long, groups = ["task", "record"], value_name = "FOLDER", requires = "bucket")]
    gather: Option<PathBuf>,
}

pub(crate) fn run(args: Args) -> anyhow::Result<()> {
    if let Some(file) = &args.file {
        return run_workload(file, &args);
    }
    if let Some((out, bucket)) = args.gather.as_ref().zip(args.bucket.as_ref()) {
        return gather(bucket, out, &args);
    }
    let Some((first, others)) = args.merge.split_first() else {
        return read_back(&args.read_back_of, args.history.as_deref(), &args);
    };
    let whole =
        others.iter().try_fold(Report::load(first)?, |sum, part| sum.merge(Report::load(part)?));
    publish(&whole?, &args)
}

fn run_workload(file: &Path, args: &Args) -> anyhow::Result<()> {
    let workload = Workload::load(file)?.adjusted(&Adjustments {
        only: args.only.clone(),
        without: args.without.clone(),
        no_events: args.no_events,
        clients: args.clients,
        warmup: args.warmup,
        duration: args.duration,
        seed: args.seed,
        scale: args.scale,
    })?;
    let options = Options {
        part: args.part,
        prefill: !args.no_prefill,
        bucket: args.bucket.clone(),
        history: args.history.clone(),
        listen: args.listen,
        progress: |phase| note!("{phase}"),
    };
    let (report, history) =
        (keelhaul_load::run(workload, target(args)?, &options)?, args.history.as_deref());
    let mut result = publish(&report, args);
    if args.read_back && result.is_ok() {
        result = read_back(args.history.as_slice(), history, args);
    }
    // A part that saw a wrong answer is the one whose history is wanted most.
    if args.upload {
        keelhaul_load::upload(&report, history, args.cluster.config()?)?;
    }
    result
}

fn gather(bucket: &str, out: &Path, args: &Args) -> anyhow::Result<()> {
    let Gathered { report, histories } =
        keelhaul_load::gather(bucket, out, args.cluster.config()?)?;
    report.save(&out.join("report.json"))?;
    let (result, record) = (publish(&report, args), out.join("read-back.jsonl"));
    if args.read_back {
        ensure!(!histories.is_empty(), "no part kept a history, so there is nothing to read back");
        read_back(&histories, Some(&record), args)?;
    }
    result
}

fn publish(report: &Report, args: &Args) -> anyhow::Result<()> {
    // Each is kept even if the other cannot be written.
    let saved = args.json.as_deref().map_or(Ok(()), |path| report.save(path));
    let shown = output::line(report.to_string().trim_end());
    saved?;
    shown?;
    ensure!(report.wrong() == 0, "{} answers were wrong", report.wrong());
    Ok(())
}

fn read_back(histories: &[PathBuf], record: Option<&Path>, args: &Args) -> anyhow::Result<()> {
    let summary = keelhaul_load::read_back(histories, &target(args)?, record)?;
    output::line(&summary)?;
    if let Some(problem) = summary.first_problem {
        bail!("not every key reads back: {problem}");
    }
    Ok(())
}

fn target(args: &Args) -> anyhow::Result<Target> {
    if args.s3.is_empty() {
        return Ok(Target::Keelhaul(args.cluster.config()?));
    }
    Ok(Target::S3(S3Config::from_env(args.s3.clone())))
}
