//! One bucket's records, until they are saved.

use std::mem;
use std::sync::OnceLock;

use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::cluster::AccessLog;
use keelhaul_model::object::LogTo;
use keelhaul_mux::{Account, Budget, Charge, Page};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::Notify;

/// A batch is saved early once it has this share of all the logs' memory.
const EARLY_SHARE: u64 = 16;

/// What all the logs share.
pub(super) struct Memory {
    /// Tenants share it as they do the gateway's own budget.
    records: Budget,
    /// For the pages on their way to storage, so that full buffers can be saved.
    pub(super) sending: Budget,
    _charge: Charge,
}

impl Memory {
    pub(super) fn set_aside(budget: &Budget) -> Option<Self> {
        let records = budget.usage().limit / 32;
        let sending = (records / 8).min(4 << 20);
        let _charge = budget.set_aside(records + sending)?;
        Some(Self { records: Budget::new(records), sending: Budget::new(sending), _charge })
    }
}

pub(super) struct Log {
    pub(super) rule: AccessLog,
    pub(super) to: LogTo,
    /// Told when a batch should not wait for its time.
    pub(super) due: Notify,
    /// When new requests stopped being given to it.
    pub(super) ended_ms: OnceLock<u64>,
    state: Mutex<State>,
    dropped: Counter,
}

#[derive(Default)]
struct State {
    account: Option<Account>,
    early_pages: usize,
    records: Records,
}

/// Whole lines, in pages that are all full but the last.
#[derive(Default)]
pub(super) struct Records {
    pub(super) pages: Vec<Page>,
    /// How many more there was no room for.
    pub(super) dropped: u64,
}

impl Log {
    pub(super) fn new(rule: AccessLog, dropped: Counter) -> Self {
        let to = rule.to.clone().unwrap_or_default();
        Self {
            rule,
            to,
            due: Notify::new(),
            ended_ms: OnceLock::new(),
            state: Mutex::default(),
            dropped,
        }
    }

    /// Until it has some, it drops every record.
    pub(super) fn give_memory(&self, memory: Option<&Memory>) {
        let mut state = self.state.lock();
        if let Some(Memory { records, .. }) = memory.filter(|_| state.account.is_none()) {
            state.account = Some(records.account(&self.rule.tenant));
            state.early_pages = (records.usage().limit / EARLY_SHARE) as usize / BLOCK_SIZE;
        }
    }

    /// Adds all of `line`, or else counts it as dropped.
    pub(super) fn append(&self, line: &[u8]) {
        let State { account, early_pages, records } = &mut *self.state.lock();
        let pages = records.pages.len();
        if account.as_ref().and_then(|account| records.add(line, account)).is_none() {
            records.dropped += 1;
            self.dropped.inc();
        } else if pages < *early_pages && records.pages.len() >= *early_pages {
            self.due.notify_one();
        }
    }

    pub(super) fn take(&self) -> Records {
        mem::take(&mut self.state.lock().records)
    }
}

impl Records {
    pub(super) fn is_empty(&self) -> bool {
        self.pages.is_empty() && self.dropped == 0
    }

    fn add(&mut self, line: &[u8], account: &Account) -> Option<()> {
        let room = self.pages.last().map_or(0, |page| BLOCK_SIZE - page.len());
        let (head, rest) = line.split_at(room.min(line.len()));
        let mut new = Vec::new();
        for piece in rest.chunks(BLOCK_SIZE) {
            let mut page = account.try_lease(1)?.page()?;
            page.extend(piece);
            new.push(page);
        }
        if let Some(last) = self.pages.last_mut() {
            last.extend(head);
        }
        self.pages.append(&mut new);
        Some(())
    }
}
