//! What a node does, and how its certificate says so.

use std::fmt;
use std::str::FromStr;

use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

use crate::Error;

/// What a node does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Serves clients.
    Gateway,
    /// Keeps chunks.
    Storage,
    /// A member of a catalog shard.
    Catalog,
    /// Repairs, collects and places.
    Keeper,
    /// An S3 front. To the cluster it is a client, so it has a token and no certificate.
    S3,
    /// Copies a bucket from or to another cluster. It is a client too.
    Mirror,
}

impl Role {
    /// Every role.
    pub const ALL: [Self; 6] =
        [Self::Gateway, Self::Storage, Self::Catalog, Self::Keeper, Self::S3, Self::Mirror];

    /// Whether it has a token in place of a certificate, and no node dials it.
    pub fn is_client(self) -> bool {
        matches!(self, Self::S3 | Self::Mirror)
    }

    /// Its name in configs, certificates and reports.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Gateway => "gateway",
            Self::Storage => "storage",
            Self::Catalog => "catalog",
            Self::Keeper => "keeper",
            Self::S3 => "s3",
            Self::Mirror => "mirror",
        }
    }

    /// The name to verify when any node of this role will do.
    pub fn dns_name(self) -> String {
        format!("{self}.keelhaul")
    }

    /// The name to verify when only the node called `name` will do.
    pub fn node_dns_name(self, name: &str) -> String {
        format!("{name}.{self}.keelhaul")
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl FromStr for Role {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let role = Self::ALL.into_iter().find(|role| role.as_str() == text);
        role.ok_or_else(|| {
            format!("{text:?} is not gateway, storage, catalog, keeper, s3 or mirror")
        })
    }
}

/// A node, as its certificate names it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    /// What it may do.
    pub role: Role,
    /// Which one it is.
    pub name: String,
}

impl Peer {
    /// Reads a certificate. Whether to trust it is for the TLS handshake to decide, beforehand.
    pub fn from_certificate(certificate: &CertificateDer<'_>) -> Result<Self, Error> {
        let certificate =
            webpki::EndEntityCert::try_from(certificate).map_err(Error::credentials)?;
        let peer = certificate.valid_dns_names().find_map(|dns_name| {
            let (name, role) = dns_name.strip_suffix(".keelhaul")?.split_once('.')?;
            Some(Self {
                role: role.parse::<Role>().ok().filter(|it| !it.is_client())?,
                name: name.to_owned(),
            })
        });
        peer.ok_or_else(|| Error::credentials("the certificate names no Keelhaul node"))
    }
}
