//! Keelhaul connections on tokio and rustls, inside one memory budget.
