//! Finds out how far behind the mirrors are that write to this cluster.

use std::sync::Arc;
use std::time::Duration;

use keelhaul_model::mirror::Report;

use super::{Job, time_to_read};
use crate::status::MirrorReport;
use crate::timers::ROUND;
use crate::{Error, Keeper};

/// A report has a limited size, and tenants choose the routes.
const MAX_MIRRORS: usize = 128;
const MAX_ROUTE_BYTES: usize = 256;

/// Reads their places, so a mirror that is dead or cut off shows as well as one that is slow.
pub(super) struct Mirrors;

impl Job for Mirrors {
    const NAME: &str = "mirrors";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let (mut worst, mut rows) = (Vec::new(), 0);
        let scan = keeper.catalog.buckets().each_settings(|tenant, settings| {
            // A row of settings may be a hundred times as large as most rows.
            rows += 100;
            for mirror in Report::all_in(&settings) {
                let at = worst.partition_point(|it: &MirrorReport| {
                    it.mirror.lag_seconds >= mirror.lag_seconds
                });
                let route =
                    mirror.route[..mirror.route.floor_char_boundary(MAX_ROUTE_BYTES)].into();
                worst.insert(
                    at,
                    MirrorReport { tenant: tenant.into(), mirror: Report { route, ..mirror } },
                );
                worst.truncate(MAX_MIRRORS);
            }
        });
        scan.await?;
        keeper
            .metrics
            .mirror_lag_seconds
            .set(worst.first().map_or(0, |it| it.mirror.lag_seconds as i64));
        *keeper.mirrors.lock() = worst;
        Ok(time_to_read(rows).max(2 * ROUND))
    }
}
