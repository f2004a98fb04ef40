//! The settings of a front that runs in a gateway's process.
//!
//! It is still only a client, with a token, though its connections are queues in memory. It takes a
//! fixed part of the gateway's budget, so that neither kind of client can fill the other's memory.

use std::net::SocketAddr;

use keelhaul_model::units::Size;
use keelhaul_node::{ConfigPath, files, machine};
use serde::Deserialize;

use crate::allowance;
use crate::config::{Config, default_domain, host, tls_files};
use crate::keys::AccessKey;
use crate::setup_error::Error;

/// The most that an HTTP connection holds outside the pages and the allowance for documents.
const CLIENT_BYTES: u64 = 256 << 10;

/// With fewer pages than this, a few slow uploads would have them all.
const LEAST_PAGES: Size = Size::mib(8);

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

/// How a gateway's budget is divided.
#[derive(Debug, PartialEq, Eq)]
struct Division {
    gateway: Size,
    /// For bodies on their way through. The allowance for documents follows from it.
    pages: u64,
    clients: u32,
}

impl Hosted {
    /// Says what is wrong with it, as far as that shows without reading a file.
    pub fn check(&self, node: &keelhaul_node::Config) -> Result<(), Error> {
        tls_files(self.tls_certificate.clone(), self.tls_key.clone())?;
        self.divide(node.memory).map(drop)
    }

    /// Reads the files that it names, and takes the front's part out of the memory of `node`.
    pub fn resolve(self, node: &mut keelhaul_node::Config) -> Result<Config, Error> {
        let Division { gateway, pages, clients } = self.divide(node.memory)?;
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

    fn divide(&self, budget: Option<Size>) -> Result<Division, Error> {
        let budget =
            budget.unwrap_or_else(|| machine::default_budget().max(self.least_node_memory()));
        let own = self.memory.unwrap_or(Size(budget.0 / 2));
        let gateway = Size(budget.0.saturating_sub(own.0));
        let usual = (own.0 / 2 / CLIENT_BYTES).clamp(1, Config::MAX_CLIENTS.into()) as u32;
        let clients = self.max_clients.unwrap_or(usual);
        let rest = own.0.saturating_sub(u64::from(clients) * CLIENT_BYTES);
        let pages = rest.saturating_sub(allowance::of_a_front(rest.div_ceil(5) * 4) as u64);
        let problem = if clients == 0 {
            "s3.max_clients is 0".into()
        } else if gateway < LEAST_GATEWAY {
            format!(
                "s3.memory is {own}, and must leave {LEAST_GATEWAY} of node.memory, which is {budget}"
            )
        } else if pages < LEAST_PAGES.0 {
            let fixed = Size(LEAST_PAGES.0 + allowance::of_a_front(0) as u64);
            format!(
                "s3.memory, which is half of node.memory unless it is set, is {own}: it needs {fixed}, \
                 and {} for each of its {clients} max_clients",
                Size(CLIENT_BYTES)
            )
        } else {
            return Ok(Division { gateway, pages, clients });
        };
        Err(Error::Config(problem))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn divide(mib: u64, settings: &str) -> Result<Division, Error> {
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
            let Division { gateway, pages, clients } = divide(mib, settings).unwrap();
            let front =
                pages + allowance::of_a_front(pages) as u64 + u64::from(clients) * CLIENT_BYTES;
            assert!((((mib - 1) << 20)..=mib << 20).contains(&(gateway.0 + front)), "{mib}");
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
