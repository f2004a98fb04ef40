//! Finding gateways and shaking hands with them.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::object::{Hello, Welcome};
use keelhaul_model::{self as model, ErrorKind};
use keelhaul_mux::Error::Unsent;
use keelhaul_mux::{self as mux, Budget, Dialer, LocalAddress, Loss, tls};
use parking_lot::Mutex;
use prost::Message;
use tokio::time::{Instant, timeout};

use super::Link;
use super::credentials::Credentials;
use super::gateways::{Address, Gateways};
use super::keeping::Keeping;
use super::load::Load;
use crate::error::Fault;
use crate::stripe::StripeSize;
use crate::timing::ANSWER_TIME;
use crate::{Config, Error, Result};

/// The name in every gateway's certificate.
const GATEWAY_NAME: &str = "gateway.keelhaul";

pub(super) struct Directory {
    pub(super) gateways: Mutex<Gateways>,
    /// The configured gateways that are DNS names.
    names: Vec<String>,
    pub(super) discover: bool,
    pub(super) credentials: Credentials,
    pub(super) stripe_size: StripeSize,
    pub(super) keeping: Keeping,
    /// The least that any gateway has named.
    pub(super) max_streams: AtomicU32,
    budget: Budget,
    label: String,
    for_operator: bool,
    stays: bool,
    local: Option<LocalAddress>,
}

/// Why a dial failed.
pub(super) struct Refusal {
    pub(super) error: Error,
    pub(super) retry_after: Duration,
}

impl Directory {
    pub(super) fn new(config: &Config, budget: Budget) -> Result<Self> {
        let (addresses, names): (Vec<_>, _) =
            config.gateways.iter().cloned().partition(|text| text.parse::<SocketAddr>().is_ok());
        let first = rand::random::<u16>().into();
        let mut gateways = Gateways::new(config.connections, first);
        gateways.configure(addresses);
        Ok(Self {
            gateways: Mutex::new(gateways),
            names,
            keeping: Keeping::new(config.connections),
            discover: config.discover,
            credentials: Credentials::new(config)?,
            stripe_size: StripeSize::default(),
            max_streams: u32::MAX.into(),
            budget,
            label: config.label.clone(),
            for_operator: config.for_operator,
            stays: !config.discover && config.gateways.len() == 1,
            local: config.local.clone(),
        })
    }

    /// Adds the addresses that the configured DNS names stand for now.
    pub(super) async fn look_up_names(&self) {
        let look_up = async |name: &String| {
            // A resolver may have to try several servers.
            let found = timeout(10 * ANSWER_TIME, tokio::net::lookup_host(name.clone())).await;
            let addresses = match found {
                Ok(Ok(addresses)) => addresses.map(|address| address.to_string()).collect(),
                // Dialling the name itself will report the error, or find it mended.
                _ => vec![name.clone()],
            };
            self.gateways.lock().configure(addresses);
        };
        futures::future::join_all(self.names.iter().map(look_up)).await;
    }

    /// Connects to one gateway, and records how it went.
    pub(super) async fn dial(
        &self,
        subchannel: usize,
        address: Address,
    ) -> Result<Arc<Link>, Refusal> {
        let wanted =
            if self.discover { self.gateways.lock().assignments_wanted(subchannel) } else { 0 };
        let token = self.credentials.token();
        let hello = Hello {
            token: token.to_string(),
            label: self.label.clone(),
            homes: wanted,
            reserved_slots: true,
            for_operator: self.for_operator,
            stays: self.stays,
        };
        let hello = Bytes::from(hello.encode_to_vec());
        // This is the first part of the time that it takes to notice a silent gateway, or a slow one.
        let ping_period = ANSWER_TIME / 2;
        let config = mux::Config {
            ping_after: ping_period,
            ping_every: ping_period,
            // As much as a gateway reads ahead for one stream.
            lone_window: 128,
            ..mux::Config::default()
        };
        let dialer = Dialer { tls: self.credentials.tls(), budget: self.budget.clone(), config };
        // Boxed, so that a connection's task does not keep room for a handshake all its life.
        let dialled = match &self.local {
            Some(local) => Box::pin(dialer.dial_local(local, hello)).await,
            None => Box::pin(dialer.dial(&address, GATEWAY_NAME, hello)).await,
        };
        let welcomed = dialled
            .map_err(dial_fault)
            .and_then(|(connection, welcome)| Ok((connection, Welcome::decode(welcome)?)));
        let mut gateways = self.gateways.lock();
        match welcomed {
            Ok((connection, welcome)) => {
                gateways.answered(&address);
                self.stripe_size.update(welcome.stripe_bytes);
                self.keeping.learn_grace(welcome.grace_ms);
                if welcome.max_streams > 0 {
                    self.max_streams.fetch_min(welcome.max_streams, Relaxed);
                }
                if self.discover {
                    gateways.learn(&address, welcome.gateways.clone());
                }
                if wanted > 0 {
                    gateways.take_assignments(&welcome.gateways);
                }
                Ok(Arc::new(Link {
                    connection,
                    load: Load::new(Instant::now()),
                    delivery: Arc::default(),
                    is_relieved: false.into(),
                    status: Default::default(),
                    record: Default::default(),
                    address,
                    subchannel,
                    gateway: welcome.gateway.into(),
                    token,
                    welcomed_at: Instant::now(),
                    welcomed_ms: welcome.time_ms,
                    skipped_ms: welcome.skipped_ms,
                    origin: welcome.origin,
                    was_cut_off: welcome.cut_off,
                }))
            }
            Err(fault) => {
                gateways.failed(&address);
                tracing::debug!(%address, ?fault, "a dial failed");
                Err(Refusal::new(&address, fault))
            }
        }
    }
}

fn dial_fault(error: mux::Error) -> Fault {
    match error {
        Unsent(Loss::Io(error)) if tls::is_untrusted(&error) => {
            Fault::Answered(model::Error::new(ErrorKind::Unauthenticated, error.to_string()))
        }
        Unsent(loss) => Fault::Lost(loss.to_string()),
        error => error.into(),
    }
}

impl Refusal {
    /// The sum of two: the longer wait, and the error that says more.
    pub(super) fn and(self, later: Self) -> Self {
        let error = if self.error.is_lasting() { self.error } else { later.error };
        Self { error, retry_after: self.retry_after.max(later.retry_after) }
    }

    fn new(address: &str, fault: Fault) -> Self {
        let (kind, reason, retry_after) = match fault {
            Fault::Answered(error) => (error.kind, error.reason, error.retry_after),
            Fault::Lost(reason) => (ErrorKind::Unavailable, reason, Duration::ZERO),
            Fault::Garbled(reason) => (ErrorKind::Unavailable, reason.to_owned(), Duration::ZERO),
            Fault::Fatal(error) | Fault::Impossible(error) => {
                return Self { error, retry_after: Duration::ZERO };
            }
        };
        Self { error: Error::new(kind, format!("connecting to {address}: {reason}")), retry_after }
    }
}
