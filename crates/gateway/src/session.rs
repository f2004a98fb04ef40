//! Who is at the other end of a connection, and what they may do.

use std::net::SocketAddr;
use std::sync::Arc;

use keelhaul_catalog::{BucketName, WriteKey};
use keelhaul_model::object::{Hello, IdempotencyKey, Via};
use keelhaul_model::{Error, ErrorKind};
use keelhaul_node::token::Verb;
use keelhaul_queue::{Client, Tenant};
use prost::Message;

use crate::access::{Access, VerifiedToken};
use crate::clock::Reading;
use crate::{validate, view};

const MAX_LABEL_BYTES: usize = 256;

pub(crate) struct Session {
    pub(crate) pass: Arc<VerifiedToken>,
    /// Whose share of each resource its requests use.
    pub(crate) tenant: Tenant,
    client: Client,
    label: String,
    pub(crate) address: SocketAddr,
    /// How many gateways the client asked to be assigned.
    pub(crate) wanted_gateways: u32,
    pub(crate) wants_reserved_slots: bool,
    /// The client can use no other gateway.
    pub(crate) stays: bool,
    /// The time that goes into its welcome.
    pub(crate) began: Reading,
}

impl Session {
    /// Checks the payload of HELLO (O-1).
    pub(crate) fn authenticate(
        hello: &[u8],
        address: SocketAddr,
        access: &Access,
        began: Reading,
    ) -> Result<Self, Error> {
        let Hello { token, label, homes: wanted_gateways, reserved_slots, for_operator, stays } =
            Hello::decode(hello).map_err(validate::undecodable)?;
        let pass = access.check(&token, for_operator)?;
        validate::at_most("the label", label.len(), MAX_LABEL_BYTES)?;
        let tenant = Tenant::named(&pass.claims.tenant);
        let wants_reserved_slots = reserved_slots;
        Ok(Self {
            tenant,
            client: Client::at(&address.to_string()),
            pass,
            address,
            label,
            wanted_gateways,
            wants_reserved_slots,
            stays,
            began,
        })
    }

    /// Whose turn a request takes. That is the connection's, or if it comes through a proxy, its sender's machine's.
    pub(crate) fn turn(&self, via: Option<&Via>) -> Client {
        let host = via.and_then(|via| via.address.rsplit_once(':'));
        host.map_or(self.client, |(host, _)| Client::at(host))
    }

    /// How operators are shown it.
    pub(crate) fn client(&self) -> view::Client {
        view::Client {
            tenant: self.pass.claims.tenant.clone(),
            subject: self.pass.claims.subject.clone(),
            label: self.label.clone(),
            address: self.address.to_string(),
        }
    }

    /// The bucket, if `verb` may be done in it to names that begin with `prefix`.
    pub(crate) fn bucket<'a>(
        &'a self,
        verb: Verb,
        bucket: &'a str,
        prefix: &str,
    ) -> Result<BucketName<'a>, Error> {
        validate::bucket_name(bucket)?;
        if !self.pass.claims.allows(verb, bucket, prefix) {
            let reason = format!("the token does not grant {verb:?} on {bucket}/{prefix}");
            return Err(Error::new(ErrorKind::Forbidden, reason));
        }
        Ok(BucketName { tenant: &self.pass.claims.tenant, name: bucket })
    }

    /// The bucket, if `name` is a valid object name and `verb` may be done to it.
    pub(crate) fn object<'a>(
        &'a self,
        verb: Verb,
        bucket: &'a str,
        name: &str,
    ) -> Result<BucketName<'a>, Error> {
        validate::object_name(name)?;
        self.bucket(verb, bucket, name)
    }

    /// A write's idempotency key, scoped to this identity (P3.f).
    pub(crate) fn key(&self, key: &IdempotencyKey) -> Result<WriteKey, Error> {
        Ok(WriteKey::new(&[&self.pass.claims.tenant, &self.pass.claims.subject, &self.label], key)?)
    }
}
