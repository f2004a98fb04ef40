//! Binding a put's key to its bucket's generation, before any of the body is read (O-72).

use keelhaul_model::ErrorKind::{ConditionFailed, KeyReused};
use keelhaul_model::limits::SMALL_BYTES;
use keelhaul_model::object::{Put, request};

use crate::error::Fault;
use crate::hedge::Goal;
use crate::operation::{Opening, Operation};
use crate::{Client, Key, PutOptions, Result};

/// A proxy gives a key to every put. It leaves the binding of a small one to the gateway, since that body
/// costs little to send again if the gateway cannot (O-74).
pub(super) fn is_left_to_the_gateway(options: &PutOptions, size: Option<u64>) -> bool {
    let is_proxys = options.key.as_ref().is_some_and(|key| key.keeps_refusal);
    is_proxys && !options.live && size.is_some_and(|size| size <= SMALL_BYTES)
}

impl Client {
    /// Binds `key`, if the application chose it. One that has a result already is left as it is.
    pub(crate) async fn bind_put(
        &self,
        bucket: &str,
        name: &str,
        key: &mut Option<Key>,
    ) -> Result<()> {
        if key.as_ref().is_some_and(Key::needs_binding) {
            // Boxed, so that the many puts with no such key do not carry room for it.
            *key = Box::pin(self.ask_generation(bucket, name, key.clone())).await?;
        }
        Ok(())
    }

    /// Asks by a put that is bound to no bucket, and has no body. So it needs only the rights and
    /// the shard that the real one does.
    async fn ask_generation(
        &self,
        bucket: &str,
        name: &str,
        key: Option<Key>,
    ) -> Result<Option<Key>> {
        let request = |key| {
            let (bucket, name) = (bucket.to_owned(), name.to_owned());
            request::Operation::Put(Put { bucket, name, key, resume: true, ..Put::default() })
        };
        let mut question = Operation::put(&self.unobserved(), key);
        while question.key().is_some_and(Key::needs_binding) {
            let opening = Opening { is_small: true, only_asks: true, ..Opening::default() };
            let mut exchange = question.open(&request, opening).await?;
            match question.race("an answer", &mut exchange, Goal::Head).await {
                // The key has a result, which the real put will get.
                Ok(_) => break,
                Err(Fault::Answered(it)) if matches!(it.kind, KeyReused | ConditionFailed) => break,
                Err(fault) => question.recover(exchange, fault).await?,
            }
        }
        Ok(question.key().cloned().inspect(Key::end_question))
    }
}
