//! Gives every value a checksum that is bound to its key. etcd keeps none of its own.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use keelhaul_model::checksum::crc32c;

use super::{Answer, Engine, Fault, Opinion, Query, Transaction};

/// An engine whose damaged values are read from another server, or else are errors.
pub struct Checked(pub Arc<dyn Engine>);

impl Engine for Checked {
    fn read(&self, query: Query) -> BoxFuture<'_, Result<Answer, Fault>> {
        Box::pin(async move {
            let damage = match verify(&query, self.0.read(query.clone()).await?) {
                Ok(answer) => return Ok(answer),
                Err(damage) => damage,
            };
            let opinions = self.read_from_each(query).await;
            opinions.into_iter().find_map(|(_, answer)| answer.ok()).ok_or(damage)
        })
    }

    fn commit(&self, mut transaction: Transaction) -> BoxFuture<'_, Result<bool, Fault>> {
        for (key, value) in transaction.checks.iter_mut().chain(&mut transaction.writes) {
            if let Some(value) = value {
                *value = [&value[..], &checksum(key, value)].concat().into();
            }
        }
        self.0.commit(transaction)
    }

    fn read_from_each(&self, query: Query) -> BoxFuture<'_, Vec<Opinion>> {
        Box::pin(async move {
            let check = |(server, answer): Opinion| {
                let report = |damage: &Fault| tracing::error!(server, %damage, "wipe this member");
                let answer = answer.and_then(|answer| verify(&query, answer).inspect_err(report));
                (server, answer)
            };
            self.0.read_from_each(query.clone()).await.into_iter().map(check).collect()
        })
    }
}

/// Checks and removes the checksums.
fn verify(query: &Query, mut answer: Answer) -> Result<Answer, Fault> {
    let values = query.keys.iter().zip(&mut answer.values);
    let present = values.filter_map(|(key, value)| Some((key, value.as_mut()?)));
    for (key, stored) in present.chain(answer.rows.iter_mut().map(|(key, value)| (&*key, value))) {
        match stored.split_last_chunk() {
            Some((value, sum)) if *sum == checksum(key, value) => stored.truncate(value.len()),
            _ => return Err(Fault::Unavailable(format!("{} is damaged", key.escape_ascii()))),
        }
    }
    Ok(answer)
}

fn checksum(key: &Bytes, value: &[u8]) -> [u8; 4] {
    (crc32c(key).rotate_left(1) ^ crc32c(value)).to_be_bytes()
}
