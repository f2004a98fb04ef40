//! The settings of a front that runs in a gateway's process.
//!
//! It is still only a client, with a token, though its connections are queues in memory. It takes a
//! fixed part of the gateway's budget, so that neither kind of client can fill the other's memory.

use std::net::SocketAddr;

use keelhaul_model::units::Size;
use keelhaul_node::{ConfigPath, files, machine};
use serde::Deserialize;

use crate::config::{Config, default_domain, host, tls_files};
use crate::keys::AccessKey;
use crate::memory::Division;
use crate::setup_error::Error;

/// What must be left to the gateway itself, which pays for the program.
const LEAST_GATEWAY: Size = machine::least_memory(keelhaul_node::Role::Gateway);

/// The `[s3]` table of a gateway's config. `deploy/config/gateway.toml` explains each field.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hosted {
    listen: SocketAddr,
    token_file: ConfigPath,
    keys: ConfigPath,
    tls_certificate: Option<ConfigPath>,
    tls_key: Option<ConfigPath>,
    #[serde(default = "default_domain", deserialize_with = "host")]
    domain: String,
    max_clients: Option<u32>,
    memory: Option<Size>,
}

/// A gateway's config, as far as its front goes.
#[derive(Debug, Deserialize)]
pub struct Host {
    /// If it has one.
    pub s3: Option<Hosted>,
}

impl Hosted {
    /// Says what is wrong with it, as far as that shows without reading a file.
    pub fn check(&self, node: &keelhaul_node::Config) -> Result<(), Error> {
        tls_files(self.tls_certificate.clone(), self.tls_key.clone())?;
        self.divide(node.memory).map(drop)
    }

    /// Reads the files that it names, and takes the front's part out of the memory of `node`.
    pub fn resolve(self, node: &mut keelhaul_node::Config) -> Result<Config, Error> {
        let (gateway, Division { pages, clients }) = self.divide(node.memory)?;
        node.memory = Some(gateway);
        let token = files::read(&self.token_file)?;
        let mut client =
            keelhaul_client::Config::new(vec![node.listen.to_string()], &*node.ca, token.trim());
        client.token_file = Some(self.token_file.0);
        (client.memory, client.tls_records) = (pages, node.tls_records);
        Ok(Config {
            metrics: node.metrics,
            keys: AccessKey::load(&self.keys)?,
            keys_file: Some(self.keys.0),
            tls: tls_files(self.tls_certificate, self.tls_key)?,
            domain: self.domain,
            max_clients: clients,
            ..Config::new(self.listen.to_string(), client)
        })
    }

    /// The least `node.memory` that leaves the gateway enough.
    pub fn least_node_memory(&self) -> Size {
        Size(LEAST_GATEWAY.0.saturating_add(self.memory.unwrap_or(LEAST_GATEWAY).0))
    }

    /// Also gives what is left to the gateway.
    fn divide(&self, budget: Option<Size>) -> Result<(Size, Division), Error> {
        let budget =
            budget.unwrap_or_else(|| machine::default_budget().max(self.least_node_memory()));
        let own = self.memory.unwrap_or(Size(budget.0 / 2));
        let gateway = Size(budget.0.saturating_sub(own.0));
        let problem = if self.max_clients == Some(0) {
            "s3.max_clients is 0".into()
        } else if gateway < LEAST_GATEWAY {
            format!(
                "s3.memory is {own}, and must leave {LEAST_GATEWAY} of node.memory, which is {budget}"
            )
        } else {
            match Division::of(own.0, self.max_clients, 0) {
                Ok(division) => return Ok((gateway, division)),
                Err(lack) => format!(
                    "s3.memory, which is half of node.memory unless it is set, is {own}: {lack}"
                ),
            }
        };
        Err(Error::Config(problem))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn divide(mib: u64, settings: &str) -> Result<(Size, Division), Error> {
        let text = format!("listen = '127.0.0.1:1'\ntoken_file = 't'\nkeys = 'k'\n{settings}");
        let hosted: Hosted = keelhaul_client::parse_secret_toml(&text).unwrap();
        hosted.divide(Some(Size::mib(mib)))
    }

    #[test]
    fn p5_l_the_parts_come_to_no_more_than_the_gateways_budget() {
        for (mib, settings) in [
            (192, ""),
            (1024, ""),
            (65_536, ""),
            (1024, "max_clients = 1800"),
            (148, "memory = '50MiB'\nmax_clients = 8"),
        ] {
            let (gateway, front) = divide(mib, settings).unwrap();
            assert!(
                (((mib - 1) << 20)..=mib << 20).contains(&(gateway.0 + front.bytes())),
                "{mib}"
            );
        }
    }

    #[test]
    fn a_budget_that_cannot_be_kept_is_refused() {
        for (mib, settings, complaint) in [
            (256, "memory = '64MiB'", "is 64MiB: it needs 48MiB"),
            (1024, "max_clients = 2000", "2000 max_clients"),
            (1024, "memory = '1GiB'", "must leave 80MiB"),
        ] {
            let error = divide(mib, settings).unwrap_err().to_string();
            assert!(error.contains(complaint), "{error}");
        }
    }
}
