//! How a front's memory is divided among its connections, its bodies and its documents.

use keelhaul_model::units::Size;

use crate::allowance;
use crate::config::Config;

/// The most that an HTTP connection holds outside the pages and the allowance for documents.
pub(crate) const CLIENT_BYTES: u64 = 256 << 10;

/// With fewer pages than this, a few slow uploads would have them all.
const LEAST_PAGES: Size = Size::mib(8);

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Division {
    /// For bodies on their way through. The allowance for documents follows from it.
    pub(crate) pages: u64,
    pub(crate) clients: u32,
}

impl Division {
    /// Unless their number is given, clients have half. If `bytes` are too few, the error says what is
    /// needed by a front that has so many `fixed` bytes besides.
    pub(crate) fn of(bytes: u64, max_clients: Option<u32>, fixed: u64) -> Result<Self, String> {
        let bytes = bytes.saturating_sub(fixed);
        let usual = (bytes / 2 / CLIENT_BYTES).clamp(1, Config::MAX_CLIENTS.into()) as u32;
        let clients = max_clients.unwrap_or(usual);
        let rest = bytes.saturating_sub(u64::from(clients) * CLIENT_BYTES);
        let pages = rest.saturating_sub(allowance::of_a_front(rest.div_ceil(5) * 4) as u64);
        if pages < LEAST_PAGES.0 {
            let (fixed, each) = (Size(fixed + Self::least(Some(0))), Size(CLIENT_BYTES));
            return Err(format!(
                "it needs {fixed}, and {each} for each of its {clients} max_clients"
            ));
        }
        Ok(Self { pages, clients })
    }

    /// The fewest bytes that can be divided.
    pub(crate) fn least(max_clients: Option<u32>) -> u64 {
        let rest = LEAST_PAGES.0 + allowance::of_a_front(0) as u64;
        rest + max_clients.map_or(rest, |clients| u64::from(clients) * CLIENT_BYTES)
    }

    #[cfg(test)]
    pub(crate) fn bytes(&self) -> u64 {
        let Self { pages, clients } = *self;
        pages + allowance::of_a_front(pages) as u64 + u64::from(clients) * CLIENT_BYTES
    }
}
