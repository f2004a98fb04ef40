//! The task that keeps one subchannel connected: it redials when the connection is lost,
//! leaves a gateway that is silent, keeps losing its trials or is behind, and returns to its assigned gateway when it can.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep, timeout};

use super::delivery::{Lot, Means};
use super::dial::Refusal;
use super::gateways::Address;
use super::record::Status;
use super::{Link, Pool};
use crate::retry::{at_least, backoff};
use crate::timing::{ANSWER_TIME, MEMBERSHIP_AGE, SETTLE_TIME};

/// A paused gateway's kernel still accepts connections. After this long (and up to twice it)
/// without a welcome, a second gateway is dialled beside the first. Any sooner, and a reconnect
/// storm would double its own handshakes.
const HEDGE_AFTER: Duration = ANSWER_TIME.saturating_mul(3);

/// With this many connections kept by their stalled streams, a slow gateway is put up with.
const MAX_RETIRING: usize = 3;

pub(super) async fn keep_connected(pool: Arc<Pool>, index: usize) {
    Connector { pool: &pool, index }.run().await;
}

/// Looks after the subchannel at `index`.
#[derive(Clone, Copy)]
struct Connector<'a> {
    pool: &'a Pool,
    index: usize,
}

impl Connector<'_> {
    async fn run(self) {
        self.pool.directory.look_up_names().await;
        let mut next = self.connect_first().await;
        let (mut short_lives, mut is_relief) = (0, false);
        loop {
            let link = self.publish(next);
            let was_relief = mem::take(&mut is_relief);
            let replacement = tokio::select! {
                () = link.connection.unusable() => {
                    // Unlike one that only lost a connection, a draining gateway will take no more.
                    if link.connection.closed().now_or_never().is_none() {
                        self.pool.directory.gateways.lock().failed(&link.address);
                    }
                    None
                }
                other = self.leave_silent(&link) => {
                    tracing::info!(from = %link.gateway, to = %other.gateway, "left a silent gateway");
                    link.connection.abort();
                    Some(other)
                }
                other = self.leave_outrun(&link) => {
                    tracing::info!(from = %link.gateway, to = %other.gateway, "left a gateway that lost its trials");
                    Some(other)
                }
                other = self.leave_behind(&link) => {
                    tracing::info!(from = %link.gateway, to = %other.gateway, "left a gateway that delivers too little");
                    link.is_relieved.store(true, Relaxed);
                    is_relief = true;
                    Some(other)
                }
                assigned = self.return_to_assigned(&link) => Some(assigned),
            };
            // A connection that ends at once counts as a failed dial.
            let is_short_lived = link.welcomed_at.elapsed() < ANSWER_TIME;
            short_lives = if is_short_lived { short_lives + 1 } else { 0 };
            self.retire(&link);
            // Stalled downloads would keep the old connection open for ever. That is borne between two sound gateways.
            let is_sound = (is_relief || was_relief) && link.status() < Status::CutOff;
            if !is_sound && replacement.as_ref().is_some_and(|next| next.address != link.address) {
                link.connection.give_up();
            }
            next = match replacement {
                Some(link) => link,
                None => {
                    sleep(backoff(short_lives)).await;
                    self.connect(None).await
                }
            };
        }
    }

    /// The first subchannel learns the assignments of all, and the others wait a little to hear it. A
    /// connection made elsewhere would move later, but its stalled streams would stay behind.
    async fn connect_first(self) -> Arc<Link> {
        let Pool { directory, assigned, .. } = self.pool;
        if directory.discover && self.index > 0 {
            // With one gateway to ask, there is nowhere better to be than behind the first subchannel.
            while timeout(ANSWER_TIME, assigned.wait()).await.is_err()
                && directory.gateways.lock().count() == 1
            {}
        } else if directory.discover {
            directory.gateways.lock().turn_to_assigner();
        }
        let link = self.connect(None).await;
        if !directory.discover || self.index > 0 {
            return link;
        }
        let _ = assigned.set(());
        let assigned = directory.gateways.lock().assigned(self.index);
        let Some(assigned) = assigned.filter(|assigned| *assigned != link.address) else {
            return link;
        };
        match timeout(HEDGE_AFTER, directory.dial(self.index, assigned)).await {
            Ok(Ok(returned)) if !returned.was_cut_off => returned,
            _ => link,
        }
    }

    fn publish(self, link: Arc<Link>) -> Arc<Link> {
        self.pool.subchannels[self.index].retiring.lock().retain(|old| !Arc::ptr_eq(old, &link));
        link.is_relieved.store(false, Relaxed);
        self.pool.directory.gateways.lock().settle(self.index, link.address.clone());
        if let Some(observer) = &self.pool.observer {
            observer.connected(self.index, &link.gateway);
        }
        // The other dials should take about as long as the first did.
        let others = || (2 * self.pool.started_at.elapsed()).min(2 * ANSWER_TIME);
        self.pool.early_until.get_or_init(|| Instant::now() + others());
        *self.pool.subchannels[self.index].link.lock() = Some(link.clone());
        *self.pool.dial_error.lock() = None;
        self.pool.changed.notify_waiters();
        link
    }

    fn retire(self, link: &Arc<Link>) {
        let subchannel = &self.pool.subchannels[self.index];
        *subchannel.link.lock() = None;
        if link.connection.open_streams() > 0 {
            subchannel.retiring.lock().push(link.clone());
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
        // Leaving a gateway is no storm, and others may have gone silent with it, so it starts eagerly.
        let mut hedge_after = if except.is_some() { HEDGE_AFTER / 10 } else { HEDGE_AFTER };
        loop {
            // A cluster that says it is full gains nothing from being asked at every gateway.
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
            let hedge_delay = if is_exhausted { HEDGE_AFTER } else { hedge_after };
            hedge_after = HEDGE_AFTER.min(2 * hedge_after);
            match timeout(at_least(hedge_delay), dials.next()).await {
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
    async fn leave_silent(self, link: &Link) -> Arc<Link> {
        loop {
            link.until(|status| status == Status::Silent).await;
            tokio::select! {
                other = self.connect(Some(&link.address)) => {
                    if link.is_silent() {
                        self.pool.directory.gateways.lock().failed(&link.address);
                        return other;
                    }
                    link.until(|status| status != Status::Silent).await;
                }
                () = link.until(|status| status != Status::Silent) => {}
            }
            self.pool.directory.gateways.lock().settle(self.index, link.address.clone());
        }
    }

    /// Returns a connection to another gateway, once `link`'s has lost every trial for a while.
    async fn leave_outrun(self, link: &Link) -> Arc<Link> {
        loop {
            link.until(|status| matches!(status, Status::Slow | Status::CutOff)).await;
            // All the clients of one that is only busy would leave together, and come back together.
            let is_busy = || link.delivery.means().does_its_part(&self.deliveries_beside(link));
            if link.status() == Status::CutOff || !is_busy() && self.may_leave(link) {
                self.pool.directory.gateways.lock().shun(&link.address);
                return self.replace(link).await;
            }
            sleep(ANSWER_TIME).await;
        }
    }

    /// Returns a connection to another gateway, once `link` has been [behind](super::delivery) and the lot has fallen on it.
    async fn leave_behind(self, link: &Link) -> Arc<Link> {
        let mut lot = Lot::default();
        loop {
            sleep(at_least(SETTLE_TIME * 2 / 3)).await;
            let shortfall = link.delivery.means().shortfall_among(&self.deliveries_beside(link));
            let chance = lot.chance(shortfall);
            if chance > 0.0 && rand::random_bool(chance) && self.may_leave(link) {
                self.pool.directory.gateways.lock().relieve(&link.address);
                return self.replace(link).await;
            }
        }
    }

    /// What the connections to other gateways deliver.
    fn deliveries_beside(self, link: &Link) -> Vec<Means> {
        let others = (0..self.pool.size()).filter_map(|it| self.pool.link(it));
        others.filter(|it| it.gateway != link.gateway).map(|it| it.delivery.means()).collect()
    }

    /// A subchannel leaves only its assigned gateway for being slow. Its own work may be the cause, and would follow it.
    fn may_leave(self, link: &Link) -> bool {
        let assigned = self.pool.directory.gateways.lock().assigned(self.index);
        let retiring = self.pool.subchannels[self.index].retiring.lock().len();
        assigned.as_ref() == Some(&link.address)
            && (retiring < MAX_RETIRING || self.reusable(|it| *it != link.address).is_some())
    }

    async fn replace(self, link: &Link) -> Arc<Link> {
        match self.reusable(|address| *address != link.address) {
            Some(other) => other,
            None => self.connect(Some(&link.address)).await,
        }
    }

    /// A retired connection that could be taken up again, to a gateway that is `wanted`.
    fn reusable(self, wanted: impl Fn(&Address) -> bool) -> Option<Arc<Link>> {
        let token = self.pool.directory.credentials.token();
        let is_fit =
            |link: &Link| link.token == token && link.connection.is_usable() && link.is_good();
        let retiring = self.pool.subchannels[self.index].retiring.lock();
        retiring.iter().find(|link| wanted(&link.address) && is_fit(link)).cloned()
    }

    /// Returns a connection to this subchannel's assigned gateway, once `link` is elsewhere or old,
    /// unless that gateway is shunned; or one that shows a new token.
    async fn return_to_assigned(self, link: &Link) -> Arc<Link> {
        let directory = &self.pool.directory;
        // A name, or a proxy, may have come to stand for other gateways.
        let renew_at = link.welcomed_at + at_least(MEMBERSHIP_AGE);
        loop {
            sleep(at_least(SETTLE_TIME)).await;
            if directory.credentials.token() != link.token
                && let Ok(link) = directory.dial(self.index, link.address.clone()).await
            {
                return link;
            }
            let Some(assigned) = directory.gateways.lock().assigned(self.index) else { continue };
            if directory.gateways.lock().is_shunned(&assigned) {
                continue;
            }
            if let Some(returned) =
                self.reusable(|address| *address == assigned && assigned != link.address)
            {
                directory.gateways.lock().answered(&assigned);
                return returned;
            }
            // A stalled stream can keep a connection for ever. Age alone is worth only one of those.
            let most = if assigned == link.address { 1 } else { MAX_RETIRING - 1 };
            if self.pool.subchannels[self.index].retiring.lock().len() >= most {
                continue;
            }
            let is_old = Instant::now() >= renew_at;
            if is_old {
                directory.look_up_names().await;
            }
            if (is_old || assigned != link.address)
                && let Ok(link) = directory.dial(self.index, assigned).await
                && !link.was_cut_off
            {
                return link;
            }
        }
    }
}
