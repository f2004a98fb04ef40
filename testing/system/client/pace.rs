//! A clock for tests of the client's timers, which runs no faster than the cluster works.

use std::convert::Infallible;
use std::sync::mpsc;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_client::{Client, Config};
use keelhaul_lab::farm::{BUCKET, Farm};
use tokio::sync::mpsc::{Receiver, Sender, channel};
use tokio::{runtime, task, time};

/// The most time that passes while the cluster saves one small object.
const TIME_OF_A_PUT: Duration = Duration::from_millis(200);
const STEP: Duration = Duration::from_millis(2);

/// Runs `work` on a clock that keeps up with real time on an idle machine, and stops while this thread or
/// the cluster is stalled. So no healthy call outlasts a short timeout. The runtime must have one thread.
pub(crate) async fn at_the_pace_of<T>(farm: &Farm, work: impl Future<Output = T>) -> T {
    let (config, (steps, stepped)) = (Config::load(farm.cluster.client_config()), channel(1));
    let (_is_under_way, has_ended) = mpsc::channel::<()>();
    std::thread::spawn(move || {
        let real = runtime::Builder::new_current_thread().enable_all().build().unwrap();
        real.block_on(measure(config.unwrap(), steps));
    });
    // While this lasts, a paused clock does not skip to its next timer.
    task::spawn_blocking(move || has_ended.recv());
    time::pause();
    let result = tokio::select! {
        result = work => result,
        never = advance(stepped) => match never {},
    };
    time::resume();
    result
}

async fn measure(config: Config, steps: Sender<()>) {
    let client = Client::builder(config).build().unwrap();
    let mut ticks = time::interval(STEP);
    ticks.set_missed_tick_behavior(time::MissedTickBehavior::Delay);
    while !steps.is_closed() {
        let pass_time = async {
            for _ in 0..TIME_OF_A_PUT.as_millis() / STEP.as_millis() {
                ticks.tick().await;
                _ = steps.send(()).await;
            }
        };
        _ = tokio::join!(client.put(BUCKET, "pace", Bytes::from("x"), <_>::default()), pass_time);
    }
}

async fn advance(mut steps: Receiver<()>) -> Infallible {
    loop {
        steps.recv().await.unwrap();
        time::advance(STEP).await;
    }
}
