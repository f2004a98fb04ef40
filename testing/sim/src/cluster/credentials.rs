//! The simulated cluster's certificates and token, in real files, where nodes and clients look for them.
//!
//! TLS draws on the processor's own randomness, so the bytes on the wire differ from run to run.
//! Their number must not, since it decides when they arrive. An ECDSA signature has one of several
//! lengths, so these certificates use Ed25519.

use std::cell::RefCell;
use std::path::PathBuf;
use std::time::Duration;

use keelhaul_node::token::{Claims, Signer};
use keelhaul_node::{ConfigPath, Role};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, PKCS_ED25519, SerialNumber,
};

/// Far beyond any simulated clock.
pub(super) const TOKEN_LIFETIME: Duration = Duration::from_secs(1000 * 86_400);

pub(super) struct Credentials {
    folder: PathBuf,
    issuer: Issuer<'static, KeyPair>,
    signer: RefCell<Signer>,
    /// The second is made beforehand, since a history may not draw on real randomness.
    next_signer: RefCell<Option<Signer>>,
}

impl Credentials {
    /// It must come before the simulation: the TLS library times its first random numbers.
    pub(super) fn generate(folder: PathBuf) -> Self {
        let (mut params, key) = params_and_key("authority", Vec::new());
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        let certificate = params.self_signed(&key).expect("a certificate");
        let [signer, next] = [(); 2].map(|()| Signer::generate().expect("a key"));
        let (signer, next_signer) = (signer.into(), Some(next).into());
        let credentials = Self { folder, issuer: Issuer::new(params, key), signer, next_signer };
        credentials.write("ca.pem", &certificate.pem());
        credentials
    }

    /// A file with the public key that a gateway is to trust from now on. No other gateway reads it.
    pub(super) fn token_key(&self, gateway: &str) -> PathBuf {
        self.write(&format!("{gateway}.pub"), &self.signer.borrow().public_pem())
    }

    pub(super) fn replace_token_key(&self) {
        self.signer.replace(self.next_signer.take().expect("a history replaces it only once"));
    }

    /// The paths of a new certificate and of its key.
    pub(super) fn issue(&self, role: Role, name: &str) -> (ConfigPath, ConfigPath) {
        let (params, key) = params_and_key(name, vec![role.node_dns_name(name), role.dns_name()]);
        let certificate = params.signed_by(&key, &self.issuer).expect("a certificate");
        let certificate = self.write(&format!("{name}.pem"), &certificate.pem());
        (certificate.into(), self.write(&format!("{name}.key"), &key.serialize_pem()).into())
    }

    pub(super) fn token(&self, tenant: &str) -> String {
        self.token_of(tenant, "sim", TOKEN_LIFETIME)
    }

    pub(super) fn token_of(&self, tenant: &str, subject: &str, lifetime: Duration) -> String {
        let claims = Claims::unrestricted(tenant, subject, lifetime);
        self.signer.borrow().sign(&claims).expect("a token")
    }

    pub(super) fn path(&self, name: &str) -> PathBuf {
        self.folder.join(name)
    }

    fn write(&self, name: &str, text: &str) -> PathBuf {
        use std::io::Write;
        use std::os::unix::fs::OpenOptionsExt;

        let file = std::fs::File::options()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(self.path(name));
        file.and_then(|mut file| file.write_all(text.as_bytes())).expect("a temporary file");
        self.path(name)
    }
}

fn params_and_key(common_name: &str, names: Vec<String>) -> (CertificateParams, KeyPair) {
    let mut params = CertificateParams::new(names).expect("the names are valid");
    params.distinguished_name.push(DnType::CommonName, common_name);
    // Left alone it would follow from the key, and now and then be a byte shorter.
    params.serial_number = Some(SerialNumber::from(1));
    (params, KeyPair::generate_for(&PKCS_ED25519).expect("a key"))
}
