//! The memory in which a server holds one line's calls.

use std::sync::Arc;

use keelhaul_wire::BLOCK_SIZE;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

use super::format::Header;
use crate::budget::{Account, Budget, Charge, Class, Lease, Purpose};

/// What a call is charged beside its bytes: its task, and an ordinary answer.
const CALL_BYTES: u64 = 4 << 10;

pub(super) struct Room {
    places: Arc<Semaphore>,
    /// The line's own charge pays for one call, so it moves however full the budget is.
    paid_place: Arc<Semaphore>,
    /// These two are apart, so that writes which wait for the disk leave pages for reads.
    calls: Account,
    answers: Account,
    /// Answers wait for pages one at a time, in order.
    turn: Mutex<()>,
}

/// What one call holds from its first byte to its answer's last.
pub(super) struct Place {
    _permit: OwnedSemaphorePermit,
    _charge: Option<Charge>,
}

/// A call's place, and the pages for its blocks.
pub(super) type Admission = (Place, Option<Lease>);

impl Room {
    pub(super) fn new(budget: &Budget, tenant: &str, places: u32) -> Arc<Self> {
        let [calls, answers] = [(); 2].map(|()| budget.account_of(tenant, Class::Small, None));
        let places = Arc::new(Semaphore::new(places.saturating_sub(1) as usize));
        Arc::new(Self {
            places,
            paid_place: Arc::new(Semaphore::new(1)),
            calls,
            answers,
            turn: Mutex::new(()),
        })
    }

    /// The place and the pages for a call, if they need no wait.
    pub(super) fn try_admit(&self, header: Header) -> Option<Admission> {
        let place = match self.paid_place.clone().try_acquire_owned() {
            Ok(_permit) => Place { _permit, _charge: None },
            Err(_) => Place {
                _permit: self.places.clone().try_acquire_owned().ok()?,
                _charge: Some(self.calls.budget().try_take(Purpose::Stream, self.price(header))?),
            },
        };
        let pages = match header.blocks {
            0 => None,
            count => Some(self.calls.try_lease_whole(count.into())?),
        };
        Some((place, pages))
    }

    pub(super) async fn admit(self: Arc<Self>, header: Header) -> Admission {
        let acquire = async |places: &Arc<Semaphore>| {
            places.clone().acquire_owned().await.expect("it is never closed")
        };
        let another = async {
            let _permit = acquire(&self.places).await;
            Place {
                _permit,
                _charge: Some(
                    self.calls.budget().wait_for(Purpose::Stream, self.price(header)).await,
                ),
            }
        };
        let place = tokio::select! {
            biased;
            _permit = acquire(&self.paid_place) => Place { _permit, _charge: None },
            place = another => place,
        };
        (place, Some(self.calls.lease_whole(header.blocks.into()).await))
    }

    pub(super) async fn for_answer(&self, count: u32) -> Lease {
        if let Some(pages) = self.answers.try_lease_whole(count) {
            return pages;
        }
        Box::pin(async {
            let _turn = self.turn.lock().await;
            self.answers.lease_whole(count).await
        })
        .await
    }

    /// A very long call is charged less, or it might wait for memory that never comes free.
    fn price(&self, header: Header) -> u64 {
        let price = CALL_BYTES + u64::from(header.length);
        if price <= BLOCK_SIZE as u64 {
            price
        } else {
            price.min(self.calls.budget().usage().limit / 100)
        }
    }
}
