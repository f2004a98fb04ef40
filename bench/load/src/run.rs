//! A run from start to end: connect, prefill, meet the other parts, load, report.

use std::fs::File;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;
use tokio::time::{sleep_until, timeout_at};

use crate::driver::{Driver, Traffic};
use crate::feed::Readers;
use crate::live::Channels;
use crate::peers::{Endpoint, Neighbours};
use crate::report::{ReconnectReport, Recorder, Report};
use crate::session::{Bucket, Session, bucket_name};
use crate::store::{Client, Target};
use crate::timeline::{Timeline, unix_time};
use crate::timers::GRACE;
use crate::witness::Witness;
use crate::workload::{Action, Class, Event, Part, Workload};
use crate::{Error, metronome, prefill, rendezvous};

/// The memory budgets of a process's clients add up to this at most.
const CLIENTS_MEMORY: u64 = 5 << 30;

/// Below this for each connection, a client could not keep its streams going.
const MIN_CONNECTION_MEMORY: u64 = 2 << 20;

/// How to run a workload.
#[derive(Clone, Debug)]
pub struct Options {
    /// The share of the workload that this process runs.
    pub part: Part,
    /// Whether to write the sets that ask for it. If not, they hold what earlier runs left.
    pub prefill: bool,
    /// In place of a name made from the workload's.
    pub bucket: Option<String>,
    /// Where to record every attempt.
    pub history: Option<PathBuf>,
    /// Where to hear from the other parts, by UDP, if a history is kept. By default it is any port,
    /// at the address from which this machine reaches the store.
    pub listen: Option<SocketAddr>,
    /// Is told when a phase begins.
    pub progress: fn(&str),
}

/// Runs `workload` against `target`, on threads of its own.
pub fn run(workload: Workload, mut target: Target, options: &Options) -> Result<Report, Error> {
    if let Some(path) = &options.history {
        File::create(path).map_err(Error::file(path))?;
    }
    if let Target::Keelhaul(config) = &mut target {
        let clients = options.part.share(workload.clients).count().max(1) as u64;
        let least = MIN_CONNECTION_MEMORY * u64::from(workload.connections_per_client);
        config.memory = config.memory.min(CLIENTS_MEMORY / clients).max(least);
    }
    let runtimes = Runtimes { prompt: runtime("bench-prompt")?, bulk: runtime("bench-bulk")? };
    runtimes.prompt.block_on(async {
        let bucket = Bucket::Make(options.bucket.clone().unwrap_or_else(|| bucket_name(&workload)));
        let history = options.history.as_deref();
        let session = Session::open(workload, options.part, &target, bucket, history).await?;
        let session = Arc::new(session);
        let endpoint = listen(&target, options).map_err(Error::Listen)?;
        let (start, neighbours) = prepare(&session, endpoint.as_ref(), options, &runtimes).await?;
        let timeline = Timeline::new(&session.workload, start);
        let run = neighbours.as_ref().map(|it| it.run.clone()).unwrap_or_default();
        let witness = endpoint.zip(neighbours).map(|(endpoint, neighbours)| {
            let peers = session.peers.get_or_init(|| endpoint.join(neighbours));
            Witness::start(session.clone(), peers.clone(), timeline.end)
        });
        let (warmup, duration) = (session.workload.warmup, session.workload.duration);
        (options.progress)(&format!("warming up for {warmup}, then measuring for {duration}"));
        let readers = Readers::start(&session);
        let report = load(&session, timeline, &runtimes).await?;
        readers.finish().await?;
        if let Some(witness) = witness {
            witness.stop().await?;
        }
        session.close()?;
        Ok(Report { run, ..report })
    })
}

/// Parts talk to each other only for the sake of a history that can be judged.
fn listen(target: &Target, options: &Options) -> io::Result<Option<Endpoint>> {
    match target {
        Target::Keelhaul(config) if options.part.count > 1 && options.history.is_some() => {
            let mut gateways = config.gateways.iter().flat_map(|it| it.to_socket_addrs()).flatten();
            Endpoint::bind(options.listen, gateways.next().ok_or(io::ErrorKind::NotFound)?)
                .map(Some)
        }
        _ => Ok(None),
    }
}

/// Making and checking bulk bytes, and waking hundreds of thousands of paced streams, is kept out
/// of the queues in which connections and small operations wait for a thread.
struct Runtimes {
    bulk: Runtime,
    prompt: Runtime,
}

pub(crate) fn runtime(name: &str) -> Result<Runtime, Error> {
    let mut builder = Builder::new_multi_thread();
    // Arrivals come through the global queue, which a busy worker would otherwise neglect.
    builder.thread_name(name).global_queue_interval(2).enable_all().build().map_err(Error::Threads)
}

/// Says when the warm-up starts, and who the other parts are.
async fn prepare(
    session: &Arc<Session>,
    endpoint: Option<&Endpoint>,
    options: &Options,
    runtimes: &Runtimes,
) -> Result<(Instant, Option<Neighbours>), Error> {
    let mut filled = Vec::new();
    for (index, set) in session.workload.sets.iter().enumerate().filter(|(_, set)| set.count > 0) {
        if set.prefill && options.prefill {
            (options.progress)(&format!("prefilling {} keys of {}", set.count, set.name));
            prefill::fill(session, index, runtimes.bulk.handle()).await?;
            filled.push(&session.sets[index]);
        } else if !session.new_bucket {
            prefill::look_for_leftovers(session, &session.sets[index]).await;
        }
    }
    session.ready().await?;
    let agreed = if session.part.count > 1 {
        (options.progress)(&format!("part {} is waiting for the others", session.part));
        let (start, neighbours) = rendezvous::meet(session, endpoint.map(|it| it.address)).await?;
        (start, Some(neighbours))
    } else {
        // Time to set up the streams, so that the first arrivals are not late.
        let streams = session.clients.iter().map(|client| {
            client.connections.len() as u32 * session.workload.streams_of(client.number, |_| true)
        });
        (
            Instant::now() + Duration::from_millis(10) + Duration::from_micros(5) * streams.sum(),
            None,
        )
    };
    filled.into_iter().for_each(|set| set.mark_prefilled());
    Ok(agreed)
}

async fn load(
    session: &Arc<Session>,
    timeline: Timeline,
    runtimes: &Runtimes,
) -> Result<Report, Error> {
    let workload = &session.workload;
    let traffic = |(position, class): (usize, &Class)| {
        let heavy = class.is_slow() || class.is_bulk(&workload.sets);
        let runtime = if heavy { &runtimes.bulk } else { &runtimes.prompt };
        Arc::new(Traffic::new(session, position, timeline, runtime.handle()))
    };
    let classes = workload.classes.iter().enumerate().filter(|(_, class)| !class.left_out);
    let classes: Vec<_> = classes.map(traffic).collect();
    let mut channels = Channels::default();
    classes.iter().flat_map(Traffic::drivers).for_each(|it| it.add_channels(&mut channels));
    _ = session.channels.set(channels);

    session.gauge.take_peak();
    let open_loops = classes.iter().flat_map(Traffic::drivers).filter_map(Driver::start).collect();
    let arrivals = tokio::task::spawn_blocking(|| metronome::run(open_loops));
    let events = workload.events.iter().filter(|event| event.at < workload.duration);
    let events = events.map(|event| match event.action {
        Action::Reconnect => reconnect(session, timeline, event),
    });
    let (arrivals, reconnects, open_streams) =
        tokio::join!(arrivals, join_all(events), count_streams(session, timeline));
    arrivals?;
    for class in &classes {
        class.tasks.close();
        class.tasks.wait().await;
    }

    let report = Report {
        workload: workload.name.clone(),
        bucket: session.bucket.clone(),
        parts: vec![session.part],
        start_unix_s: unix_time(timeline.zero).as_secs_f64(),
        duration_s: workload.duration.0.as_secs_f64(),
        peak_streams: session.gauge.take_peak(),
        reconnects,
        classes: classes.iter().map(|class| class.report()).collect(),
        open_streams,
        ..Report::default()
    };
    Ok(report.summed_up())
}

/// Returns at the end of the run.
async fn count_streams(session: &Session, timeline: Timeline) -> Vec<u64> {
    let mut counts = Vec::new();
    for second in 0..timeline.seconds() as u64 {
        sleep_until((timeline.zero + Duration::from_secs(second)).into()).await;
        counts.push(session.gauge.open());
    }
    sleep_until(timeline.end.into()).await;
    counts
}

async fn reconnect(session: &Session, timeline: Timeline, event: &Event) -> ReconnectReport {
    let at = timeline.zero + event.at.0;
    sleep_until(at.into()).await;
    let returns = session.clients_picked(event.on_clients).flat_map(Client::reconnect);
    let deadline = (timeline.end + GRACE).into();
    let mut returns: JoinSet<_> = returns.map(|back| timeout_at(deadline, back)).collect();
    let (connections, waits) = (returns.len() as u64, Recorder::default());
    while let Some(back) = returns.join_next().await {
        waits.record(if let Ok(Ok(back)) = back { back - at } else { timeline.for_ever() });
    }
    let (at_s, wait_us) = (event.at.0.as_secs_f64(), waits.snapshot());
    ReconnectReport { at_s, connections, wait_us, ..ReconnectReport::default() }
}
