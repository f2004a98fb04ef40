//! The task that keeps one place in the pool connected: it redials when the connection is lost,
//! leaves a gateway that is silent or slow, and goes home when it can.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use keelhaul_mux::Connection;
use tokio::time::{Instant, sleep, timeout};

use super::dial::Refusal;
use super::gateways::Address;
use super::{Link, Pool};
use crate::retry::{at_least, backoff};

/// How long a ping goes unanswered before we look for another gateway.
const SUSPECT_AFTER: Duration = Duration::from_millis(600);

/// How often a suspect connection is checked for signs of life.
const RECHECK_EVERY: Duration = Duration::from_millis(50);

/// A paused gateway's kernel still accepts connections. After this long (and up to twice it)
/// without a welcome, a second gateway is dialled beside the first. Any sooner, and a reconnect
/// storm would double its own handshakes.
const HEDGE_AFTER: Duration = Duration::from_millis(1500);

/// How often (and up to twice it) a place that is away from home tries to return.
const RETURN_EVERY: Duration = Duration::from_secs(2);

/// A gateway is slow when its pings lag by this much, and most others' by under the second. If
/// all lag, the trouble is at this end, or it is an overload that moving would add to.
const SLOW_LAG: Duration = Duration::from_millis(50);
const PROMPT_LAG: Duration = Duration::from_millis(20);
const COMPARE_EVERY: Duration = Duration::from_millis(250);

/// How long (and up to twice it) a place stays away from a slow gateway. Only work shows whether
/// that has mended, so each return costs some requests their time, and the wait doubles.
const SHUN_FOR: Duration = Duration::from_secs(10);
const MAX_SHUN: Duration = Duration::from_secs(160);

/// With this many connections kept by their stalled streams, a slow gateway is put up with.
const MAX_RETIRING: usize = 3;

/// A connection is replaced at this age (and up to twice it), since only a welcome tells of
/// gateways that have joined.
const RENEW_AFTER: Duration = Duration::from_secs(600);

/// How long a new client waits to learn its homes, before it makes do.
const DEAL_PATIENCE: Duration = Duration::from_millis(500);

/// A connection that ends sooner than this counts as a failed dial.
const SHORT_LIVED: Duration = Duration::from_millis(500);

pub(super) async fn keep_connected(pool: Arc<Pool>, index: usize) {
    let connector = Connector { pool: &pool, index };
    tokio::join!(connector.supply(), connector.see_off_retired());
}

/// Looks after the place at `index`.
#[derive(Clone, Copy)]
struct Connector<'a> {
    pool: &'a Pool,
    index: usize,
}

impl Connector<'_> {
    async fn supply(self) {
        self.pool.directory.look_up_names().await;
        let mut next = self.connect_first().await;
        let (mut short_lives, mut exile) = (0, Exile::default());
        loop {
            let link = self.publish(next);
            let replacement = tokio::select! {
                () = link.connection.unusable() => {
                    // Unlike one that only lost a connection, a draining gateway will take no more.
                    if link.connection.closed().now_or_never().is_none() {
                        self.pool.directory.gateways.lock().failed(&link.address);
                    }
                    None
                }
                other = self.escape(&link) => {
                    tracing::info!(from = %link.gateway, to = %other.gateway, "left a silent gateway");
                    link.connection.abort();
                    Some(other)
                }
                other = self.sidestep(&link, exile) => {
                    tracing::info!(from = %link.gateway, to = %other.gateway, "left a slow gateway");
                    link.connection.give_up_repeatable();
                    exile.begin();
                    Some(other)
                }
                home = self.go_home(&link, exile) => Some(home),
            };
            let is_short_lived = link.welcomed_at.elapsed() < SHORT_LIVED;
            short_lives = if is_short_lived { short_lives + 1 } else { 0 };
            self.retire(link);
            next = match replacement {
                Some(link) => link,
                None => {
                    sleep(backoff(short_lives)).await;
                    self.connect(None).await
                }
            };
        }
    }

    /// The first place learns where all belong, and the others wait a little to hear it. A
    /// connection made elsewhere would go home later, but its stalled streams would stay behind.
    async fn connect_first(self) -> Arc<Link> {
        let Pool { directory, dealt, .. } = self.pool;
        if directory.discover && self.index > 0 {
            // With one gateway to ask, there is nowhere better to be than behind the first place.
            while timeout(DEAL_PATIENCE, dealt.wait()).await.is_err()
                && directory.gateways.lock().count() == 1
            {}
        }
        let link = self.connect(None).await;
        if !directory.discover || self.index > 0 {
            return link;
        }
        let _ = dealt.set(());
        let home = directory.gateways.lock().home(self.index);
        let Some(home) = home.filter(|home| *home != link.address) else { return link };
        match timeout(HEDGE_AFTER, directory.dial(self.index, home)).await {
            Ok(Ok(at_home)) => at_home,
            _ => link,
        }
    }

    fn publish(self, link: Arc<Link>) -> Arc<Link> {
        self.pool.places[self.index].retiring.lock().retain(|old| !Arc::ptr_eq(old, &link));
        self.pool.directory.gateways.lock().settle(self.index, link.address.clone());
        if let Some(observer) = &self.pool.observer {
            observer.connected(self.index, &link.gateway);
        }
        *self.pool.places[self.index].link.lock() = Some(link.clone());
        *self.pool.dial_error.lock() = None;
        self.pool.changed.notify_waiters();
        link
    }

    fn retire(self, link: Arc<Link>) {
        let place = &self.pool.places[self.index];
        *place.link.lock() = None;
        if link.connection.open_streams() > 0 {
            place.retiring.lock().push(link);
            place.on_retire.notify_one();
        }
        if let Some(observer) = &self.pool.observer {
            observer.disconnected(self.index);
        }
    }

    /// Dials until some gateway other than `except` answers.
    async fn connect(self, except: Option<&Address>) -> Arc<Link> {
        let mut failures = 0;
        loop {
            let mut delay = backoff(failures);
            match self.dial_each(except).await {
                Ok(link) => return link,
                Err(None) => {}
                Err(Some(Refusal { error, retry_after })) => {
                    delay = delay.max(at_least(retry_after));
                    *self.pool.dial_error.lock() = Some(error);
                    self.pool.changed.notify_waiters();
                }
            }
            sleep(delay).await;
            failures = failures.saturating_add(1);
            self.pool.directory.look_up_names().await;
        }
    }

    /// Dials each gateway once, best first, until one answers.
    async fn dial_each(self, except: Option<&Address>) -> Result<Arc<Link>, Option<Refusal>> {
        let directory = &self.pool.directory;
        let mut tried = Vec::from_iter(except.cloned());
        let mut dials = FuturesUnordered::new();
        let mut refused: Option<Refusal> = None;
        loop {
            // A cluster that says it is full gains nothing from being asked at every door.
            let is_full = refused.as_ref().is_some_and(|refusal| !refusal.retry_after.is_zero());
            let next = (!is_full).then(|| directory.gateways.lock().choose(self.index, &tried));
            let is_exhausted = match next.flatten() {
                Some(address) => {
                    tried.push(address.clone());
                    dials.push(directory.dial(self.index, address));
                    false
                }
                None => true,
            };
            match timeout(at_least(HEDGE_AFTER), dials.next()).await {
                Ok(Some(Ok(link))) => return Ok(link),
                Ok(Some(Err(refusal))) => {
                    refused = refused.into_iter().chain([refusal]).reduce(Refusal::and)
                }
                Ok(None) => return Err(refused),
                // Some hang and the rest have failed, but those may be back by now.
                Err(_) if is_exhausted && refused.is_some() => return Err(refused),
                Err(_) => {}
            }
        }
    }

    /// Returns a connection to another gateway, once `link` has shown itself to be dead.
    ///
    /// Silence alone proves little: this machine, or the network, may be what is slow. So the
    /// link is given up only if a whole handshake with another gateway completes while its ping
    /// is still unanswered. With nowhere else to go, it is never given up here.
    async fn escape(self, link: &Link) -> Arc<Link> {
        let connection = &link.connection;
        loop {
            gone_silent(connection).await;
            tokio::select! {
                other = self.connect(Some(&link.address)) => if is_silent(connection) {
                    self.pool.directory.gateways.lock().failed(&link.address);
                    return other;
                },
                () = spoken(connection) => {}
            }
            self.pool.directory.gateways.lock().settle(self.index, link.address.clone());
        }
    }

    /// Returns a connection to another gateway, once `link`'s is far slower than the pool's others.
    /// Uploads that are under way stay where they are, so a false alarm costs little.
    ///
    /// It goes by pings, since a slow shard or a hot name would make requests late anywhere. A
    /// place moves on only once during its `exile`: its own bulk may be what delays its pings.
    async fn sidestep(self, link: &Link, exile: Exile) -> Arc<Link> {
        loop {
            sleep(COMPARE_EVERY).await;
            let has_moved_on = exile.holds() && exile.length > SHUN_FOR;
            if has_moved_on || !self.is_slow(link) {
                continue;
            }
            self.pool.directory.gateways.lock().failed(&link.address);
            if let Some(other) = self.recall(|address| *address != link.address) {
                return other;
            }
            if self.pool.places[self.index].retiring.lock().len() < MAX_RETIRING {
                return self.connect(Some(&link.address)).await;
            }
        }
    }

    fn is_slow(self, link: &Link) -> bool {
        if link.connection.lag() < SLOW_LAG {
            return false;
        }
        let others = self.pool.links().filter(|other| other.address != link.address);
        let (prompt, late): (Vec<_>, Vec<_>) =
            others.partition(|other| other.connection.lag() < PROMPT_LAG);
        prompt.len() > late.len()
    }

    /// A retired connection that could be taken up again, to a gateway that is `wanted`.
    fn recall(self, wanted: impl Fn(&Address) -> bool) -> Option<Arc<Link>> {
        let token = self.pool.directory.credentials.token();
        let is_fit = |link: &Link| {
            link.token == token
                && link.connection.is_usable()
                && link.connection.lag() < SLOW_LAG
                && !is_silent(&link.connection)
        };
        let retiring = self.pool.places[self.index].retiring.lock();
        retiring.iter().find(|link| wanted(&link.address) && is_fit(link)).cloned()
    }

    /// Returns a connection to this place's home, once `link` is elsewhere or old, and any exile
    /// has ended; or one that shows a new token, once there is one.
    async fn go_home(self, link: &Link, exile: Exile) -> Arc<Link> {
        let directory = &self.pool.directory;
        let renew_at = link.welcomed_at + at_least(RENEW_AFTER);
        loop {
            sleep(at_least(RETURN_EVERY)).await;
            if directory.credentials.token() != link.token
                && let Ok(link) = directory.dial(self.index, link.address.clone()).await
            {
                return link;
            }
            if exile.holds() {
                continue;
            }
            let away_from = directory.gateways.lock().home(self.index);
            let away_from = away_from.filter(|home| *home != link.address);
            if let Some(at_home) = self.recall(|address| Some(address) == away_from.as_ref()) {
                directory.gateways.lock().answered(&at_home.address);
                return at_home;
            }
            // A stalled stream can keep a connection for ever. One of those is enough.
            if !self.pool.places[self.index].retiring.lock().is_empty() {
                continue;
            }
            let is_old = Instant::now() >= renew_at;
            if is_old {
                directory.look_up_names().await;
            }
            let Some(home) = directory.gateways.lock().home(self.index) else { continue };
            if (is_old || home != link.address)
                && let Ok(link) = directory.dial(self.index, home).await
            {
                return link;
            }
        }
    }

    /// Lets go of retired connections as their streams end, and cuts off any that goes silent.
    async fn see_off_retired(self) {
        let place = &self.pool.places[self.index];
        loop {
            if place.retiring.lock().is_empty() {
                place.on_retire.notified().await;
            }
            sleep(SUSPECT_AFTER).await;
            let has_successor =
                self.pool.link(self.index).is_some_and(|link| link.connection.silence().is_zero());
            place.retiring.lock().retain(|link| {
                let connection = &link.connection;
                let is_dead = has_successor && is_silent(connection);
                if is_dead {
                    connection.abort();
                }
                !is_dead && connection.open_streams() > 0
            });
        }
    }
}

/// A place's time away from home, after it has left a slow gateway.
#[derive(Clone, Copy, Default)]
struct Exile {
    until: Option<Instant>,
    length: Duration,
}

impl Exile {
    fn holds(self) -> bool {
        self.until.is_some_and(|until| Instant::now() < until)
    }

    fn begin(&mut self) {
        let now = Instant::now();
        let is_again = self.until.is_some_and(|until| now < until + MAX_SHUN);
        self.length = if is_again { (2 * self.length).min(MAX_SHUN) } else { SHUN_FOR };
        self.until = Some(now + at_least(self.length));
    }
}

fn is_silent(connection: &Connection) -> bool {
    connection.silence() >= SUSPECT_AFTER
}

async fn gone_silent(connection: &Connection) {
    while !is_silent(connection) {
        // Silence grows no faster than time, so there is no need to look sooner.
        sleep(SUSPECT_AFTER.saturating_sub(connection.silence())).await;
    }
}

async fn spoken(connection: &Connection) {
    while is_silent(connection) {
        sleep(RECHECK_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn exile_doubles_while_the_trouble_keeps_coming_back() {
        let mut exile = Exile::default();
        for (quiet_s, expected_s) in [(0, 10), (5, 20), (5, 40), (200, 10)] {
            advance(Duration::from_secs(quiet_s)).await;
            exile.begin();
            assert!(exile.holds());
            assert_eq!(exile.length.as_secs(), expected_s);
            advance(2 * exile.length).await;
            assert!(!exile.holds());
        }
    }
}
