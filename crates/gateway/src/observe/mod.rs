//! Makes the operator's [`View`](crate::view::View), and the metrics of waiting streams.
//!
//! No stream reports what it is waiting for. It leaves a few facts in its [activity](crate::metrics::Activity), and when
//! somebody looks, a [census] works the rest out from the state of each connection.

mod census;

use std::fmt;
use std::sync::Weak;

use keelhaul_node::metrics::is_plain_label;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;

use self::census::Census;

use crate::state::Gateway;
use crate::view::{View, Wait};

/// How many tenants are named in the metrics. The rest share the empty name.
const NAMED_TENANTS: usize = 8;

/// Lists only the connections and streams in which `text` occurs. It passes over every stream, so
/// it is not for the threads that serve them.
pub(crate) fn view(gateway: &Gateway, text: &str) -> View {
    let history = gateway.metrics.history.seconds();
    let hot_names = gateway.metrics.hot_names.busiest();
    View { history, hot_names, ..Census::take(gateway, Some(text)).into_view(gateway) }
}

/// The gauges that take a census when they are scraped.
#[derive(Debug)]
pub(crate) struct Gauges(pub(crate) Weak<Gateway>);

impl Collector for Gauges {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let Some(gateway) = self.0.upgrade() else { return Ok(()) };
        let Census { total, tenants, .. } = Census::take(&gateway, None);
        let gauge = MetricType::Gauge;
        (encoder.encode_descriptor("connections", "Clients' connections.", None, gauge)?)
            .encode_gauge(&total.connections)?;

        let help = "Open streams, by what they wait for.";
        let mut streams = encoder.encode_descriptor("streams", help, None, gauge)?;
        for wait in Wait::ALL {
            let labels = [("waiting_for", wait.name())];
            streams.encode_family(&labels)?.encode_gauge(&total.waiting_for(wait))?;
        }

        let mut named: Vec<_> = (tenants.iter().map(|(name, totals)| (totals.stalled, &**name)))
            .filter(|(stalled, name)| *stalled > 0 && is_plain_label(name))
            .collect();
        named.sort_unstable_by(|a, b| b.cmp(a));
        named.truncate(NAMED_TENANTS);
        named.push((total.stalled - named.iter().map(|(stalled, _)| stalled).sum::<u64>(), ""));
        let help = "Streams that their clients have not moved for stall_after.";
        let mut stalled = encoder.encode_descriptor("stalled_streams", help, None, gauge)?;
        named.into_iter().try_for_each(|(count, tenant)| {
            stalled.encode_family(&[("tenant", tenant)])?.encode_gauge(&count)
        })
    }
}
