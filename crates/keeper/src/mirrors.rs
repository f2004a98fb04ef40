//! How far behind the mirrors are that write to this cluster.

use keelhaul_catalog::{BucketName, Catalog, Error};
use keelhaul_model::mirror::Report;

use crate::status::MirrorReport;

/// A report has a limited size, and tenants choose the routes.
const MAX_MIRRORS: usize = 128;
const MAX_ROUTE_BYTES: usize = 256;

/// Gives them with the furthest behind first, and the cost of that in rows. It reads their places, so a
/// mirror that is dead or cut off shows as well as one that is slow.
pub(crate) async fn find(catalog: &Catalog) -> Result<(Vec<MirrorReport>, u64), Error> {
    let (mut worst, mut rows) = (Vec::new(), 0);
    let scan = catalog.buckets().each_place(|BucketName { tenant, .. }, place| {
        // A place may be ten times as large as most rows.
        rows += 10;
        let Some(mirror) = Report::of(&place) else { return };
        let at =
            worst.partition_point(|it: &MirrorReport| it.mirror.lag_seconds >= mirror.lag_seconds);
        let route = mirror.route[..mirror.route.floor_char_boundary(MAX_ROUTE_BYTES)].into();
        worst
            .insert(at, MirrorReport { tenant: tenant.into(), mirror: Report { route, ..mirror } });
        worst.truncate(MAX_MIRRORS);
    });
    scan.await?;
    Ok((worst, rows))
}
