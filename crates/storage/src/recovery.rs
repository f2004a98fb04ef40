//! A storage node's part in a recovery: it retires, and says what it has.

use std::sync::Arc;

use futures::future::BoxFuture;
use keelhaul_catalog::transport::recovery::{Account, Host, Recoverable, Request, Tenure};
use keelhaul_node::Shutdown;

use crate::service::StorageService;
use crate::store::Store;

#[derive(Clone)]
pub(crate) struct Retirement {
    store: Arc<Store>,
    /// Cancelled once the node must serve nothing but `recover`.
    pub(crate) due: Shutdown,
}

impl Retirement {
    pub(crate) fn new(store: &Arc<Store>, generation: u64) -> Self {
        let (tenure, due) = (store.tenure(), Shutdown::new());
        if tenure != Tenure::new(generation) {
            due.cancel();
        }
        Self { store: store.clone(), due }
    }

    pub(crate) fn beside(
        &self,
        own: Option<Arc<StorageService>>,
    ) -> Arc<Recoverable<StorageService>> {
        let host = self.clone();
        Recoverable::new(own, move || host.clone())
    }
}

impl Host for Retirement {
    fn answer(&self, request: Request) -> BoxFuture<'_, Result<Account, String>> {
        Box::pin(async move {
            if request.retire {
                self.store.retire().await.map_err(|error| error.to_string())?;
                self.due.cancel();
            }
            if let Some(volume) = request.volume {
                let read = self.store.read_volume(volume).await.map_err(|error| error.to_string());
                return Ok(Account { volume: read?.into(), ..Account::default() });
            } else if !request.chunks.is_empty() {
                let held = self.store.has_any_of(&request.chunks);
                return Ok(Account { held, ..Account::default() });
            } else if let Some(chunk) = request.first_block {
                let read =
                    self.store.first_block_of(chunk).await.map_err(|error| error.to_string());
                return Ok(Account { first_block: Some(read?.into()), ..Account::default() });
            }
            let mut account = self.store.account();
            account.shelf = request.shelf.then(|| self.store.shelf());
            if let Some(from) = request.successions {
                let read = self.store.successions(from).await;
                account.successions = Some(read.map_err(|error| error.to_string())?);
            }
            Ok(account)
        })
    }
}
