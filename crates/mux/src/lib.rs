//! Keelhaul connections on tokio and rustls, inside one memory budget.
//!
//! A [`Dialer`] makes a [`Connection`], on which requests are opened; a [`Server`] hands each
//! request to a [`Service`]. One end then holds a [`ClientStream`] and the other a
//! [`ServerStream`]. Each is a [`Stream`], which moves [`Block`]s and is also an ordinary async reader
//! and writer. Dropping it cancels the request. Between servers, a small request is a plain [`Call`] on a [`Line`].
//!
//! Every block lives in a page of the process's [`Budget`], and every unit of credit that a peer
//! holds has a page set aside for it. So the task that reads a socket never waits for a stream,
//! and a stream that stops holds nothing but its own pages.
//!
//! `keelhaul-wire` has the rules, the ledger and the credit policy. This crate adds what needs a
//! clock, a socket or a view of the whole process: the memory behind the credit, and the waiting.

mod accept;
mod batch_size;
mod budget;
mod carrier;
mod config;
mod dial;
mod driver;
mod error;
mod foreign;
mod gate;
mod health;
mod line;
mod listen;
mod local;
mod open;
mod pace_clock;
mod peer_timer;
mod probe;
mod small_unordered;
mod snapshot;
mod socket;
mod state;
mod stream;
pub mod task;

pub use accept::{Incoming, Permit, accept, accept_until, accept_within, date_first_bytes};
pub use budget::{
    Account, Block, Borrower, Budget, Charge, Lease, LinkMemory, Loan, Page, Quota,
    RESTING_PER_LINK, SharedBlock, Usage, trim_free_pages,
};
pub use config::Config;
pub use dial::{Connection, Dialer};
pub use error::{Error, Loss};
pub use gate::Gate;
pub use health::{Cooldown, Health, Latency};
pub use keelhaul_tls as tls;
pub use keelhaul_wire::policy::PaceReport;
pub use keelhaul_wire::{BLOCK_SIZE, Balance, Code, MAX_MESSAGE, MAX_NOTE, Outcome, Violation};
#[cfg(fuzzing)]
pub use line::fuzz as fuzz_line;
pub use line::{Answer, Asked, Call, Line, MAX_CALL_BLOCKS, MAX_CALL_BYTES};
pub use listen::{Admitted, Hello, Server, Service};
pub use local::{LocalAddress, LocalListener};
pub use open::{Credit, Open};
pub use peer_timer::{Overdue, PeerTimer, Turn, await_peer};
pub use probe::Probe;
pub use small_unordered::SmallUnordered;
pub use snapshot::{ConnectionSnapshot, Label, StreamSnapshot};
pub use socket::CONNECTION_BYTES;
pub use state::Delay;
pub use stream::{ClientStream, Place, ServerStream, Stream};
