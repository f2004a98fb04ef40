//! Client tokens: JSON Web Tokens signed with Ed25519, which a gateway checks by itself.

use std::collections::HashMap;
use std::path::Path;
use std::str::FromStr;
use std::time::Duration;

use jsonwebtoken::{
    Algorithm, DecodingKey, EncodingKey, Header, Validation, get_current_timestamp,
};
use keelhaul_mux::tls::read_pem;
use rcgen::{KeyPair, PKCS_ED25519};
use rustls::pki_types::SubjectPublicKeyInfoDer;
use serde::{Deserialize, Serialize};

use crate::{Error, files};

/// The DER that comes before the 32 bytes of an Ed25519 public key (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// What a token says about its bearer.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub struct Claims {
    /// Whose buckets it reaches, and whose share of memory it uses.
    pub tenant: String,
    /// Who it was issued to. Part of the identity that scopes idempotency keys.
    #[serde(rename = "sub")]
    pub subject: String,
    /// Names this one token, for logs and revocation.
    #[serde(rename = "jti")]
    pub id: String,
    /// When it stops working, in Unix seconds.
    #[serde(rename = "exp")]
    pub expires: u64,
    /// A request needs one grant that covers it.
    #[serde(default)]
    pub grants: Vec<Grant>,
    /// It may make admin calls. That gives no right to any object.
    #[serde(default)]
    pub admin: bool,
}

/// A right to some of a tenant's objects.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)] // An unknown field may be a restriction.
pub struct Grant {
    /// A bucket's name, or `*` for all of them.
    pub bucket: String,
    /// Only names that begin with this.
    #[serde(default)]
    pub prefix: String,
    /// What may be done to them.
    pub verbs: Vec<Verb>,
}

/// A kind of request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Verb {
    /// Get, head, and be the source of a copy.
    Read,
    /// Put, and be the target of a copy.
    Write,
    /// Delete objects.
    Delete,
    /// List objects.
    List,
    /// Create and delete the bucket itself.
    Manage,
}

impl Verb {
    /// Every verb.
    pub const ALL: [Self; 5] = [Self::Read, Self::Write, Self::Delete, Self::List, Self::Manage];
}

impl Claims {
    /// Claims with a fresh id and no rights.
    pub fn new(tenant: &str, subject: &str, lifetime: Duration) -> Self {
        Self {
            tenant: tenant.to_owned(),
            subject: subject.to_owned(),
            id: format!("{:032x}", rand::random::<u128>()),
            expires: get_current_timestamp().saturating_add(lifetime.as_secs()),
            grants: Vec::new(),
            admin: false,
        }
    }

    /// `text` as [`new`](Self::new) would write an id, if it is one.
    pub fn parse_id(text: &str) -> Option<String> {
        let is_id = text.len() == 32 && text.bytes().all(|it| it.is_ascii_hexdigit());
        is_id.then(|| text.to_ascii_lowercase())
    }

    /// Claims to all of a tenant's buckets, and to admin calls.
    pub fn unrestricted(tenant: &str, subject: &str, lifetime: Duration) -> Self {
        let all = Grant { bucket: "*".into(), prefix: String::new(), verbs: Verb::ALL.into() };
        Self { grants: vec![all], admin: true, ..Self::new(tenant, subject, lifetime) }
    }

    /// What `token` says, whether or not it is genuine.
    pub fn unverified(token: &str) -> Option<Self> {
        jsonwebtoken::dangerous::insecure_decode(token).ok().map(|data| data.claims)
    }

    /// Whether `verb` may be done to `name`: an object's name, a list's prefix, or the empty
    /// string for the bucket itself.
    pub fn allows(&self, verb: Verb, bucket: &str, name: &str) -> bool {
        self.grants_on(bucket).any(|g| g.verbs.contains(&verb) && name.starts_with(&g.prefix))
    }

    /// Whether the bearer has any right in `bucket`, and so may know that it exists.
    pub fn sees_bucket(&self, bucket: &str) -> bool {
        self.grants_on(bucket).next().is_some()
    }

    /// Whether the bearer may write or delete any name in `bucket`.
    pub fn changes_names_in(&self, bucket: &str) -> bool {
        let mut verbs = self.grants_on(bucket).flat_map(|grant| &grant.verbs);
        verbs.any(|verb| matches!(verb, Verb::Write | Verb::Delete))
    }

    /// Whether its time is up, by this machine's clock.
    pub fn is_expired(&self) -> bool {
        get_current_timestamp() >= self.expires
    }

    fn grants_on(&self, bucket: &str) -> impl Iterator<Item = &Grant> {
        self.grants.iter().filter(move |grant| grant.bucket == "*" || grant.bucket == bucket)
    }
}

/// Reads `VERB,...:BUCKET[/PREFIX]`, where a verb may be `all`.
impl FromStr for Grant {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (names, scope) = text.split_once(':').ok_or("expected VERB,...:BUCKET[/PREFIX]")?;
        let (bucket, prefix) = scope.split_once('/').unwrap_or((scope, ""));
        // A URL, or `media*`, would make a token that opens nothing.
        if bucket != "*" && !keelhaul_model::limits::is_bucket_name(bucket) {
            return Err(format!("{bucket:?} is neither a bucket's name nor *"));
        }
        let mut verbs = Vec::new();
        for name in names.split(',') {
            verbs.extend_from_slice(match name {
                "read" => &[Verb::Read],
                "write" => &[Verb::Write],
                "delete" => &[Verb::Delete],
                "list" => &[Verb::List],
                "manage" => &[Verb::Manage],
                "all" => &Verb::ALL,
                _ => {
                    return Err(format!(
                        "{name:?} is not read, write, delete, list, manage or all"
                    ));
                }
            });
        }
        Ok(Self { bucket: bucket.to_owned(), prefix: prefix.to_owned(), verbs })
    }
}

/// Why a token was not accepted. The messages are safe to send to its bearer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejected {
    /// There is none.
    #[error("no token was given")]
    Missing,
    /// It is not a token, or it is not what was signed.
    #[error("the token is malformed or forged")]
    Invalid,
    /// It names a key that this cluster does not trust.
    #[error("the token was not signed by this cluster")]
    UnknownKey,
    /// An operator has withdrawn it.
    #[error("the token has been revoked")]
    Revoked,
    /// Its time is up.
    #[error("the token has expired")]
    Expired,
}

/// Issues tokens. No running node needs its key.
pub struct Signer(KeyPair);

impl Signer {
    /// Makes a new key.
    pub fn generate() -> Result<Self, Error> {
        KeyPair::generate_for(&PKCS_ED25519).map(Self).map_err(Error::credentials)
    }

    /// Reads a private key in PEM.
    pub fn load(path: &Path) -> Result<Self, Error> {
        let key = KeyPair::from_pkcs8_pem_and_sign_algo(&files::read(path)?, &PKCS_ED25519);
        key.map(Self).map_err(|error| Error::credentials(format!("{}: {error}", path.display())))
    }

    /// Writes the private key.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        files::write_private(path, &self.0.serialize_pem())
    }

    /// The public key, as [`Verifier::load`] reads it.
    pub fn public_pem(&self) -> String {
        self.0.public_key_pem()
    }

    /// A verifier that trusts only this signer.
    pub fn verifier(&self) -> Verifier {
        let mut verifier = Verifier::default();
        verifier.trust(self.0.public_key_raw());
        verifier
    }

    /// Makes a token.
    pub fn sign(&self, claims: &Claims) -> Result<String, Error> {
        let mut header = Header::new(Algorithm::EdDSA);
        header.kid = Some(key_id(self.0.public_key_raw()));
        jsonwebtoken::encode(&header, claims, &EncodingKey::from_ed_der(self.0.serialized_der()))
            .map_err(Error::credentials)
    }
}

/// Checks tokens. It can trust several keys, so that one can replace another.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Verifier {
    keys: HashMap<String, Vec<u8>>,
}

impl Verifier {
    /// Reads public keys in PEM. A file may hold several.
    pub fn load(paths: &[impl AsRef<Path>]) -> Result<Self, Error> {
        let mut verifier = Self::default();
        for path in paths.iter().map(AsRef::as_ref) {
            let text = files::read(path)?;
            let bad_text = || format!("{} is not Ed25519 public keys", path.display());
            let bad = || Error::Credentials(bad_text());
            let found = read_pem::<SubjectPublicKeyInfoDer>(text.as_bytes(), "PUBLIC KEY");
            for der in found.map_err(|why| Error::Credentials(format!("{}: {why}", bad_text())))? {
                verifier.trust(der.strip_prefix(PUBLIC_KEY_PREFIX).ok_or_else(bad)?);
            }
        }
        Ok(verifier)
    }

    fn trust(&mut self, public_key: &[u8]) {
        self.keys.insert(key_id(public_key), public_key.to_vec());
    }

    /// Whether it has the key with this id.
    pub fn trusts(&self, key_id: &str) -> bool {
        self.keys.contains_key(key_id)
    }

    /// The claims of a token that is genuine and has not expired, and the id of the key that signed it.
    pub fn verify(&self, token: &str) -> Result<(Claims, String), Rejected> {
        let (claims, key_id) = self.verify_signature(token)?;
        if claims.is_expired() { Err(Rejected::Expired) } else { Ok((claims, key_id)) }
    }

    /// The same, for one that may have expired.
    pub fn verify_signature(&self, token: &str) -> Result<(Claims, String), Rejected> {
        if token.is_empty() {
            return Err(Rejected::Missing);
        }
        let header = jsonwebtoken::decode_header(token).map_err(|_| Rejected::Invalid)?;
        let key_id = header.kid.unwrap_or_default();
        let key = self.keys.get(&key_id).ok_or(Rejected::UnknownKey)?;
        let mut validation = Validation::new(Algorithm::EdDSA);
        // Checked by the rule that also ends an open connection's rights.
        validation.validate_exp = false;
        let claims =
            jsonwebtoken::decode::<Claims>(token, &DecodingKey::from_ed_der(key), &validation)
                .map_err(|_| Rejected::Invalid)?
                .claims;
        Ok((claims, key_id))
    }
}

/// An id only picks the key to try, so the key's own first bytes will do.
fn key_id(public_key: &[u8]) -> String {
    public_key.iter().take(8).map(|byte| format!("{byte:02x}")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn a_token_is_accepted_with_keys_read_from_files() {
        let dir = tempfile::tempdir().unwrap();
        let (private, public) = (dir.path().join("token.key"), dir.path().join("token.pub"));
        let signer = Signer::generate().unwrap();
        signer.save(&private).unwrap();
        files::write(&public, &signer.public_pem()).unwrap();
        let claims = Claims::unrestricted("farm", "encoder", HOUR);
        let token = Signer::load(&private).unwrap().sign(&claims).unwrap();
        assert_eq!(Verifier::load(&[public]).unwrap().verify(&token).unwrap().0, claims);
        assert!(Verifier::load(&[private]).is_err());
    }

    #[test]
    fn forged_foreign_and_expired_tokens_are_rejected() {
        let signer = Signer::generate().unwrap();
        let verifier = signer.verifier();
        let modest = signer.sign(&Claims::new("farm", "encoder", HOUR)).unwrap();
        let admin = Claims::unrestricted("farm", "encoder", HOUR);
        let foreign = Signer::generate().unwrap().sign(&admin).unwrap();
        assert_eq!(verifier.verify(&foreign), Err(Rejected::UnknownKey));

        let mut parts: Vec<_> = modest.split('.').collect();
        parts[1] = foreign.split('.').nth(1).unwrap();
        assert_eq!(verifier.verify(&parts.join(".")), Err(Rejected::Invalid));

        // The public key is no secret, so it must not pass as an HMAC key.
        let public = signer.0.public_key_raw();
        let header = Header { kid: Some(key_id(public)), ..Header::new(Algorithm::HS256) };
        let hmac =
            jsonwebtoken::encode(&header, &admin, &EncodingKey::from_secret(public).unwrap());
        assert_eq!(verifier.verify(&hmac.unwrap()), Err(Rejected::Invalid));

        let expired = signer.sign(&Claims::new("farm", "encoder", Duration::ZERO)).unwrap();
        assert_eq!(verifier.verify(&expired), Err(Rejected::Expired));
        assert_eq!(verifier.verify(""), Err(Rejected::Missing));
    }

    #[test]
    fn one_grant_must_cover_the_verb_the_bucket_and_the_name() {
        let grants = ["read,list:media/thumbs/", "write:scratch"].map(|g| g.parse().unwrap());
        let claims = Claims { grants: grants.into(), ..Claims::new("farm", "encoder", HOUR) };
        assert!(claims.allows(Verb::Read, "media", "thumbs/1.jpg"));
        assert!(claims.allows(Verb::Write, "scratch", "anything"));
        assert!(!claims.allows(Verb::Write, "media", "thumbs/1.jpg"));
        assert!(!claims.allows(Verb::Read, "media", "masters/1.mov"));
        assert!(!claims.allows(Verb::List, "media", "thumbs"));
        assert!(claims.sees_bucket("media") && !claims.sees_bucket("media2"));
        assert!("read:kh://media/thumbs/".parse::<Grant>().is_err());
    }
}
