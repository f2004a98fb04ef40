//! A load of objects that disks may be destroyed under, so that what is lost can be held against the report.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use keelhaul_client::Client;

use super::STRIPE_BYTES;
use super::body::{Body, content};
use super::history::next_number;
use super::scripts::{BUCKET, expect};
use crate::cluster::verdict::{Check, count, require};

const TIMEOUT: Duration = Duration::from_secs(15);

/// The objects that were confirmed as saved.
#[derive(Default)]
pub(crate) struct AtRisk(RefCell<BTreeMap<String, &'static [u8]>>);

#[derive(Clone, Copy, Debug)]
pub(crate) enum Upload {
    Small,
    /// It has a chunk sealed before it ends.
    Stalling,
    /// It is coded, if the cluster is large enough.
    Stripe,
}

impl AtRisk {
    /// Tries a few puts at once.
    pub(crate) async fn put(&self, client: &Client, upload: Upload) {
        let put = async |write| {
            let (size, body): (_, fn(_) -> _) = match upload {
                Upload::Small => (1000, Body::plain),
                Upload::Stalling => (400_000, Body::stalling_at_its_end),
                Upload::Stripe => (STRIPE_BYTES, Body::plain),
            };
            let (name, bytes) = (format!("at-risk-{write}"), content(write, size));
            let client = client.with_timeout(TIMEOUT);
            if client.put(BUCKET, &name, body(bytes), Default::default()).await.is_ok() {
                self.0.borrow_mut().insert(name, bytes);
                count("call: ok");
            }
        };
        join_all([(); 2].map(|()| put(next_number()))).await;
    }

    pub(crate) async fn unreadable(&self, client: &Client) -> BTreeSet<String> {
        let (client, saved) = (&client.with_timeout(TIMEOUT), self.0.borrow().clone());
        let read = async |(name, bytes): (String, _)| {
            expect(client, BUCKET, &name, bytes).await.is_err().then_some(name)
        };
        join_all(saved.into_iter().map(read)).await.into_iter().flatten().collect()
    }

    /// Deletes them all, and these `others`.
    pub(crate) async fn clear(&self, client: &Client, others: BTreeSet<String>) {
        for name in self.0.take().into_keys().chain(others) {
            let deleted = client.delete(BUCKET, &name, Default::default()).await;
            require!(deleted.is_ok(), Check::Recovery, "{name} cannot be deleted: {deleted:?}");
        }
    }

    /// Adds records that name no chunk. At the lowest `audit_rate`, each makes a pass last a second longer.
    pub(crate) async fn pad_catalog(client: &Client, records: usize) {
        let put = async |number| {
            let name = format!("empty-{number}");
            let put = client.put(BUCKET, &name, Body::plain(&[]), Default::default()).await;
            require!(put.is_ok(), Check::Recovery, "a healthy cluster takes no put: {put:?}");
        };
        join_all((0..records).map(put)).await;
    }
}
