//! What a front does besides serving: it follows its file of keys, and watches whether they work.

use std::collections::HashSet;
use std::future::pending;
use std::path::PathBuf;
use std::time::Duration;

use keelhaul_node::{Monitor, reload};
use tokio::time::{Instant, sleep_until};

use crate::accounts::Accounts;
use crate::keys::AccessKey;
use crate::metrics::Metrics;
use crate::setup_error::Error;

/// How often the keys are checked, and how long each has to connect. A check of a key that is
/// connected sends nothing. It trades how soon `/readyz` is right against false alarms.
const CHECK_PERIOD: Duration = Duration::from_secs(2);

/// Never returns.
pub(crate) async fn follow_keys(accounts: &Accounts, file: Option<PathBuf>, keys: Vec<AccessKey>) {
    let Some(file) = file else { return pending().await };
    let read = move || AccessKey::load(&file).map_err(Error::in_reload);
    let apply = |keys: &Vec<_>| accounts.replace(keys).map_err(Error::in_reload);
    reload::follow("access keys", keys, read, apply).await;
}

/// The front is ready while the cluster accepts any of its keys. Never returns.
pub(crate) async fn watch_health(accounts: &Accounts, monitor: &Monitor, metrics: &Metrics) {
    let mut failing = HashSet::new();
    loop {
        let next = Instant::now() + CHECK_PERIOD;
        let (checked, known) = (accounts.check(CHECK_PERIOD).await, std::mem::take(&mut failing));
        for (key, result) in &checked {
            let Some(Err(error)) = result else { continue };
            if !known.contains(key) {
                tracing::warn!(key, %error, "an access key does not work");
            }
            failing.insert(key.clone());
        }
        metrics.keys.set(checked.len() as i64);
        metrics.failing_keys.set(failing.len() as i64);
        let accepts_any = checked.iter().any(|(_, result)| matches!(result, Some(Ok(()))));
        monitor.set_ready(accepts_any || accounts.serves_public(CHECK_PERIOD).await);
        sleep_until(next).await;
    }
}
