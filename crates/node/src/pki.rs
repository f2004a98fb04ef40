//! The cluster's certificate authority, and the certificates that it issues to nodes.

use std::fmt;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use keelhaul_mux::tls;
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::{Config, Error, Peer, Role, files};

/// How long certificates last. They are long because nothing renews them unasked, and an expiry would
/// stop the cluster. A key that has leaked is dealt with by rotating the authority.
const AUTHORITY_YEARS: u32 = 20;
const NODE_YEARS: u32 = 10;

/// A node's credentials, as PEM text.
#[derive(Clone, PartialEq, Eq)]
pub struct Pem {
    /// The cluster's CA certificate.
    pub ca: String,
    /// The node's certificate.
    pub certificate: String,
    /// The node's private key.
    pub key: String,
}

impl Pem {
    /// Reads the files that `config` names.
    pub fn load(config: &Config) -> Result<Self, Error> {
        Ok(Self {
            ca: files::read(&config.ca)?,
            certificate: files::read(&config.certificate)?,
            key: files::read(&config.key)?,
        })
    }

    /// Writes `ca.pem`, `STEM.pem` and `STEM.key` into `dir`.
    pub fn save(&self, dir: &Path, stem: &str) -> Result<(), Error> {
        files::write(&dir.join("ca.pem"), &self.ca)?;
        files::write_private(&dir.join(format!("{stem}.key")), &self.key)?;
        files::write(&dir.join(format!("{stem}.pem")), &self.certificate)
    }

    /// Settings for a command that dials nodes with these credentials.
    pub fn client_tls(&self, dialect: tls::Dialect) -> Result<Arc<tls::ClientConfig>, Error> {
        let settings = || {
            let identity =
                tls::Identity::from_pem(self.certificate.as_bytes(), self.key.as_bytes());
            tls::client_config(&tls::Trust::from_pem(self.ca.as_bytes())?, Some(&identity?))
        };
        settings().map(|it| dialect.for_client(it)).map_err(Error::credentials)
    }

    /// Fails unless the certificate fits its key, and one of the authorities has signed it.
    pub fn verify(&self) -> Result<(), Error> {
        let trust = tls::Trust::from_pem(self.ca.as_bytes()).map_err(Error::credentials)?;
        let identity = tls::Identity::from_pem(self.certificate.as_bytes(), self.key.as_bytes());
        trust.verify(&identity.map_err(Error::credentials)?).map_err(Error::credentials)
    }

    /// The node that these belong to.
    pub fn holder(&self) -> Result<Peer, Error> {
        let certificate = CertificateDer::from_pem_slice(self.certificate.as_bytes());
        Peer::from_certificate(&certificate.map_err(Error::credentials)?)
    }
}

/// Whether two files have a certificate in common. During a rotation, one cluster's `ca.pem` has several forms.
pub fn share_a_certificate(a: &Path, b: &Path) -> Result<bool, Error> {
    let read = |path: &Path| {
        tls::certificates(files::read(path)?.as_bytes()).map_err(|it| Error::in_file(path, it))
    };
    let (a, b) = (read(a)?, read(b)?);
    Ok(a.iter().any(|it| b.contains(it)))
}

/// Keeps the key out of logs.
impl fmt::Debug for Pem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Pem").field("holder", &self.holder().ok()).finish_non_exhaustive()
    }
}

/// A cluster's certificate authority. No running node needs its key.
pub struct Authority {
    cluster_id: String,
    certificate: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// Makes a new authority.
    pub fn generate(cluster_id: &str) -> Result<Self, Error> {
        let key = generate_key()?;
        let certificate = authority_params(cluster_id).self_signed(&key);
        Ok(Self::new(cluster_id, certificate.map_err(Error::credentials)?.pem(), key))
    }

    /// Reads what [`save`](Self::save) wrote.
    pub fn load(cluster_id: &str, dir: &Path) -> Result<Self, Error> {
        let key = KeyPair::from_pem(&files::read(&dir.join("ca.key"))?);
        let certificate = files::read(&dir.join("ca.pem"))?;
        let authority = Self::new(cluster_id, certificate, key.map_err(Error::credentials)?);
        authority.issue(Role::Keeper, "trial", &[])?.verify().map_err(|error| {
            Error::credentials(format!(
                "ca.key does not fit ca.pem in {}; is it from before the authority was rotated? ({error})",
                dir.display()
            ))
        })?;
        Ok(authority)
    }

    fn new(cluster_id: &str, certificate: String, key: KeyPair) -> Self {
        let issuer = Issuer::new(authority_params(cluster_id), key);
        Self { cluster_id: cluster_id.to_owned(), certificate, issuer }
    }

    /// Writes `ca.key` and then `ca.pem` into `dir`.
    pub fn save(&self, dir: &Path) -> Result<(), Error> {
        files::write_private(&dir.join("ca.key"), &self.issuer.key().serialize_pem())?;
        files::write(&dir.join("ca.pem"), &self.certificate)
    }

    /// What nodes and clients trust.
    #[doc(hidden)] // For tests.
    pub fn certificate_pem(&self) -> &str {
        &self.certificate
    }

    /// Makes a key and a certificate for a node. Keelhaul verifies roles and names, so `hosts`
    /// (addresses or DNS names) are needed only by other programs, which verify the host.
    pub fn issue(&self, role: Role, name: &str, hosts: &[String]) -> Result<Pem, Error> {
        check_name(name)?;
        if let Some(host) = hosts.iter().find(|host| host.to_lowercase().ends_with(".keelhaul")) {
            return Err(Error::credentials(format!("the host {host:?} could pass for a role")));
        }
        let names = [&[role.node_dns_name(name), role.dns_name()], hosts].concat();
        let mut params = CertificateParams::new(names).map_err(Error::credentials)?;
        describe(&mut params, name, NODE_YEARS);
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        // Python's strict verification, its default since 3.13, insists on this extension.
        params.use_authority_key_identifier_extension = true;
        let key = generate_key()?;
        let certificate = params.signed_by(&key, &self.issuer).map_err(Error::credentials)?;
        Ok(Pem {
            ca: self.certificate.clone(),
            certificate: certificate.pem(),
            key: key.serialize_pem(),
        })
    }

    /// Issues a certificate, saves it in `dir`, and gives the least config that uses it.
    #[doc(hidden)] // For tests.
    pub fn provision(
        &self,
        dir: &Path,
        role: Role,
        name: &str,
        listen: SocketAddr,
    ) -> Result<Config, Error> {
        self.issue(role, name, &[])?.save(dir, name)?;
        Ok(Config {
            name: name.to_owned(),
            cluster_id: self.cluster_id.clone(),
            generation: 0,
            listen,
            metrics: None,
            ca: dir.join("ca.pem").into(),
            certificate: dir.join(format!("{name}.pem")).into(),
            key: dir.join(format!("{name}.key")).into(),
            memory: None,
            threads: None,
            metrics_token_file: None,
            tls_records: Default::default(),
            pace_bulk: true,
            skip_levels: false,
        })
    }
}

/// Checks that `name` can name a node: it becomes a DNS label and a folder.
pub fn check_name(name: &str) -> Result<(), Error> {
    let allowed = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '-';
    let well_formed = name.chars().all(allowed) && !name.starts_with('-') && !name.ends_with('-');
    if well_formed && (1..=63).contains(&name.len()) {
        return Ok(());
    }
    Err(Error::credentials(format!("the name {name:?} is not 1 to 63 of a-z, 0-9 and inner `-`")))
}

fn generate_key() -> Result<KeyPair, Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).map_err(Error::credentials)
}

fn authority_params(cluster_id: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    describe(&mut params, &format!("Keelhaul CA {cluster_id}"), AUTHORITY_YEARS);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    params
}

/// Left alone, rcgen gives every certificate one subject, and OpenSSL then takes a node's for
/// self-signed.
fn describe(params: &mut CertificateParams, common_name: &str, years: u32) {
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, common_name);
    let year = Duration::from_hours(365 * 24);
    // Valid well before it was made, so that a slow clock cannot keep a node out.
    params.not_before = (SystemTime::now() - year).into();
    params.not_after = (SystemTime::now() + year * years).into();
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_certificate_tells_its_role_and_name() {
        let authority = Authority::generate("c").unwrap();
        let pem = authority.issue(Role::Catalog, "catalog-0-1", &["10.0.0.1".into()]).unwrap();
        assert_eq!(pem.holder().unwrap(), Peer { role: Role::Catalog, name: "catalog-0-1".into() });
    }

    #[test]
    fn no_name_or_host_can_smuggle_in_another_role() {
        let authority = Authority::generate("c").unwrap();
        assert!(authority.issue(Role::Storage, "x.keeper", &[]).is_err());
        assert!(authority.issue(Role::Catalog, "x", &["gateway.keelhaul".into()]).is_err());
    }

    #[test]
    fn key_files_are_private() {
        let dir = tempfile::tempdir().unwrap();
        let authority = Authority::generate("c").unwrap();
        authority.save(dir.path()).unwrap();
        authority.issue(Role::Keeper, "k", &[]).unwrap().save(dir.path(), "k").unwrap();
        for file in ["ca.key", "k.key"] {
            let mode = dir.path().join(file).metadata().unwrap().permissions().mode();
            assert_eq!(mode & 0o777, 0o600, "{file}");
        }
    }
}
