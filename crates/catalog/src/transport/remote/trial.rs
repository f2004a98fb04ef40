//! Finds out whether late requests are their leader's fault, and if so has another member take over.
//!
//! While requests are late or fail, the leader is put on [trial](Trial). One that is only busy mostly passes at
//! once, and that is the end of it. If it does not, the others are tried too. One that passes far sooner is
//! told for how long the leader has been failing, and decides for itself when to claim the lead.
//!
//! Where cores are short, any member is late now and then, and the leader most of all. The trials show that
//! too, and are then given up for a while, since they would only add to the load.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::select_all;
use keelhaul_model::note::WitnessList;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::members::{Members, Route};
use super::peak::Peak;
use super::protocol::{Complaint, Operation, Request, Trial};
use crate::timers::{POLL, SILENT_AFTER, SUSPECT_AFTER};

/// A leader that passes within this long is doing well. Less would blame a busy machine.
const TIMELY: Duration = POLL;
/// Another member would do better if its slowest trial is so many times as fast as the leader's.
const TIMES_AS_FAST: u32 = 4;
/// A leader that has failed a trial must pass so many in a row.
const PASSES: u32 = 3;
/// A leader may fail for as long as so many usual requests take, or so many of its rival's slowest trials.
const USUAL_REQUESTS: u32 = 16;
const SLOWEST_TRIALS: u32 = 8;
/// Cores are short if a trial waits for one for this long, within a member or in this process.
const STARVED: Duration = Duration::from_millis(15);
/// A trial wakes about so many threads in turn, and a busy leader's [strain](super::protocol::Response::strain_us)
/// may have delayed each. The leader may fail for twice as long as that explains.
const WAKES: u32 = 8;
/// A strain beyond this shows threads that have more work than their share of the cores. A trial then waits for
/// that work too, so its delay grows with the square.
const SATURATED: Duration = Duration::from_millis(5);
const LONGEST_EXCUSE: Duration = Duration::from_secs(3);
/// No trial is held for this long then. Longer saves work, and a fault that begins meanwhile is met later.
const REST: Duration = Duration::from_secs(2);
/// A leader is slow, whatever the load, if so many more of its trials have taken this long with no wait for a core
/// than have had such a wait, and none has been quicker. A slow link delays every trial, and load only some.
const SURELY_SLOW: (u32, Duration) = (12, TIMELY.saturating_mul(2));
/// A request that is late is cause for trials at once if it has taken so many times the usual, and otherwise
/// only now and then.
const UNUSUAL: u32 = 4;
const ROUTINE: Duration = Duration::from_secs(10);
/// The estimate of the usual time moves by one part in so many with each request.
const STEP_PARTS: u64 = 8;
/// Trials go on for this long after their last cause. It is more than a claim waits on an idle cluster.
const SPAN: Duration = SILENT_AFTER.saturating_mul(3);

#[derive(Default)]
pub(super) struct Trials {
    /// An estimate of the median time of a request, in microseconds.
    usual_us: AtomicU64,
    schedule: Mutex<Schedule>,
    streak: Mutex<Option<Streak>>,
    /// Of whichever member has led.
    strain: Mutex<Peak>,
    /// See [`Trial::intended`].
    pub(super) intended: Mutex<Option<WitnessList>>,
}

#[derive(Default)]
struct Schedule {
    /// While a task holds trials, or rests from them: until when they are wanted.
    until: Option<Instant>,
    ended: Option<Instant>,
}

/// A leader's trials since its last quick one. It outlasts a series.
#[derive(Clone, Copy)]
struct Streak {
    route: Route,
    began: Instant,
    /// See [`SURELY_SLOW`].
    count: u32,
    fastest: Duration,
}

/// The leader's part in a series of trials.
#[derive(Clone, Copy)]
struct Record {
    /// When it last passed one, and how long that had taken.
    last_pass: Option<(Instant, Duration)>,
    began: Instant,
}

/// The end of a series of trials that has shown a lack of cores.
struct Starved;

impl Trials {
    /// A request has been answered after this long.
    pub(super) fn answered(&self, took: Duration) {
        let usual = self.usual_us.load(Relaxed);
        let step = usual.div_ceil(STEP_PARTS);
        let is_slower = took.as_micros() > usual.into();
        self.usual_us.store(if is_slower { usual + step.max(50) } else { usual - step }, Relaxed);
    }

    fn usual(&self) -> Duration {
        Duration::from_micros(self.usual_us.load(Relaxed))
    }

    /// For how long the load alone could delay a trial of the leader's.
    fn excuse(&self) -> Duration {
        let strain = self.strain.lock().after(Duration::ZERO, Instant::now()).min(LONGEST_EXCUSE);
        (WAKES * strain).mul_f64(strain.div_duration_f64(SATURATED).max(1.0)).min(LONGEST_EXCUSE)
    }

    /// The leader has passed a trial that `took` so long, and `lag` of that was spent waiting for its cores.
    /// It adds to a streak if the rest is `slow`.
    fn leader_passed(&self, route: Route, took: Duration, lag: Duration, slow: Duration) {
        let streak = &mut *self.streak.lock();
        let new = Streak { route, began: Instant::now(), count: 0, fastest: took };
        let old = streak.filter(|it| it.route == route).unwrap_or(new);
        let count = if lag < STARVED { old.count + 1 } else { old.count.saturating_sub(1) };
        *streak = (took >= slow + lag.max(self.excuse()) && count > 0).then_some(Streak {
            count,
            fastest: old.fastest.min(took),
            ..old
        });
    }

    fn streak(&self, route: Route) -> Option<Streak> {
        self.streak.lock().filter(|it| it.route == route)
    }

    fn surely_slow(&self, route: Route) -> Option<Streak> {
        self.streak(route).filter(|it| it.count >= SURELY_SLOW.0)
    }

    fn is_over(&self) -> bool {
        self.schedule.lock().until.is_none_or(|until| until <= Instant::now())
    }
}

impl Members {
    /// A request along `route` has been under way for this long.
    pub(super) fn is_late(self: &Arc<Self>, route: Route, by: Duration) {
        let is_due = || {
            let Schedule { until, ended } = *self.trials.schedule.lock();
            until.is_none() && ended.is_none_or(|at| at.elapsed() >= ROUTINE)
        };
        // A long streak that has led to no claim shows that the others are as far away.
        let is_telling = self.trials.streak(route).is_some_and(|it| it.count < 4 * SURELY_SLOW.0);
        if by >= self.trials.usual() * UNUSUAL || is_due() || is_telling {
            self.doubt_leader(route);
        }
    }

    /// Holds trials for a while, or until the leader is doing well.
    pub(super) fn doubt_leader(self: &Arc<Self>, route: Route) {
        // A leader that only this process cannot reach is left alone, for as long as the relay serves well.
        let span = if route.is_relay { 2 * SUSPECT_AFTER } else { SPAN };
        let mut schedule = self.trials.schedule.lock();
        if schedule.until.replace(Instant::now() + span).is_none() {
            tokio::spawn(self.clone().hold_trials(route));
        }
    }

    async fn hold_trials(self: Arc<Self>, route: Route) {
        let began = Instant::now();
        let record = &Mutex::new(Record { last_pass: None, began });
        let rivals = async {
            sleep(self.stretch(TIMELY)).await;
            let rivals = (0..self.all.len()).filter(|it| route.is_relay || *it != route.member);
            select_all(rivals.map(|rival| Box::pin(self.try_rival(rival, route, record)))).await.0
        };
        let is_over = async {
            while !self.trials.is_over() && self.current_route() == Some(route) {
                sleep(POLL).await;
            }
        };
        let end = tokio::select! {
            biased;
            end = self.try_leader(route, record) => end,
            () = is_over => Ok(()),
            starved = rivals, if self.all.len() > 1 => Err(starved),
        };
        sleep_until(if end.is_ok() { began + POLL } else { Instant::now() + REST }).await;
        *self.trials.schedule.lock() = Schedule { until: None, ended: Some(Instant::now()) };
    }

    /// Succeeds when it is doing well. One that can be reached only through a relay never is.
    async fn try_leader(&self, route: Route, record: &Mutex<Record>) -> Result<(), Starved> {
        let mut lacking = 1;
        loop {
            let began = Instant::now();
            let lag = if route.is_relay { None } else { self.try_member(route.member, None).await };
            let [timely, slow, spacing] = [TIMELY, SURELY_SLOW.1, POLL].map(|it| self.stretch(it));
            lag.inspect(|lag| self.trials.leader_passed(route, began.elapsed(), *lag, slow));
            let is_slow = self.trials.surely_slow(route).is_some();
            match lag {
                Some(lag) if lag >= STARVED && !is_slow => return Err(Starved),
                Some(_) => record.lock().last_pass = Some((Instant::now(), began.elapsed())),
                None => {}
            }
            lacking = if lag.is_some() && began.elapsed() <= timely { lacking - 1 } else { PASSES };
            if lacking == 0 {
                return Ok(());
            }
            sleep_until(began + spacing).await;
        }
    }

    async fn try_rival(&self, rival: usize, route: Route, record: &Mutex<Record>) -> Starved {
        let usual = self.trials.usual();
        // The time in which this member does no better is not counted.
        let mut failing_since = record.lock().began;
        // Of the trials that it has passed in a row, but for the first, which includes its dials.
        let mut slowest: Option<Duration> = None;
        let (mut latest, mut lag): (Option<Duration>, _) = (None, Duration::ZERO);
        loop {
            let (began, Record { last_pass, began: first }) = (Instant::now(), *record.lock());
            let (at, took) = last_pass.unwrap_or((first, Duration::ZERO));
            // A leader that passes nothing at all is pursued, whatever the load.
            let slow = self.trials.surely_slow(route);
            if last_pass.is_some() && lag >= STARVED && slow.is_none() {
                return Starved;
            }
            let is_better =
                |own: &Duration| TIMELY.max(*own * TIMES_AS_FAST) < took.max(began - at);
            let complaint = slowest.filter(is_better).map(|own| Complaint {
                term: route.term.0,
                failing_ms: (began - failing_since).as_millis() as u32,
                patience_ms: (usual * USUAL_REQUESTS)
                    .max(own.max(lag) * SLOWEST_TRIALS)
                    .max(2 * self.trials.excuse())
                    .as_millis() as u32,
            });
            // Where all links are full, any member is now and then far quicker than the leader's latest.
            let sure = slow.filter(|it| latest.is_some_and(|own| own * TIMES_AS_FAST < it.fastest));
            let sure = sure.map(|streak| Complaint {
                term: route.term.0,
                failing_ms: (began - streak.began).as_millis() as u32,
                patience_ms: 0,
            });
            let passed = self.try_member(rival, sure.or(complaint)).await;
            let took = began.elapsed();
            // What took far longer was a fault that has ended.
            let counts = passed.is_some() && took < SILENT_AFTER / 2;
            slowest = slowest.max(Some(took)).filter(|_| counts && latest.is_some());
            failing_since =
                if counts { failing_since + took.saturating_sub(TIMELY) } else { Instant::now() };
            latest = counts.then_some(took);
            let due = Instant::now().max(began + (POLL / 2).max(slowest.unwrap_or_default()));
            sleep_until(due).await;
            lag = lag.max(passed.unwrap_or_default()).max(due.elapsed());
        }
    }

    /// If it passes: for how long the trial has waited for that member's cores.
    async fn try_member(&self, member: usize, complaint: Option<Complaint>) -> Option<Duration> {
        let trial = Trial { complaint, intended: self.trials.intended.lock().clone() };
        let request = Request { operation: Some(Operation::Trial(trial)), ..Request::default() };
        let response = timeout(SPAN, self.send(member, &request)).await.ok()?.ok()?;
        self.trials.strain.lock().after(Duration::from_micros(response.strain_us), Instant::now());
        Some(Duration::from_micros(response.lag_us))
    }
}
