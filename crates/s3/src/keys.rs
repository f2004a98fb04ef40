//! Access keys, and the tokens that they stand for.

use std::fmt;
use std::path::Path;

use aws_lc_rs::hmac;
use serde::{Deserialize, Serialize};

use crate::setup_error::Error;

const NAME_DIGITS: usize = 18;

/// A pair of S3 credentials.
#[derive(Clone, PartialEq, Eq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct AccessKey {
    /// Who signs.
    pub access_key: String,
    /// What they sign with.
    pub secret_key: String,
    /// The token whose rights they have. If absent, the front's own.
    pub token: Option<String>,
}

impl AccessKey {
    /// For what the front itself signs with the secret.
    pub(crate) fn signing_key(&self) -> hmac::Key {
        hmac::Key::new(hmac::HMAC_SHA256, self.secret_key.as_bytes())
    }

    /// The pair that goes with `token`. Every front that has the token comes to the same pair, and
    /// the pair does not give the token away. Whoever has the token can work out the pair, so it
    /// stands for that very token, and ends with it.
    pub fn derived_from(token: &str) -> Self {
        let key = hmac::Key::new(hmac::HMAC_SHA256, token.as_bytes());
        let derive = |purpose: &str| hex(hmac::sign(&key, purpose.as_bytes()).as_ref());
        Self {
            access_key: format!("KH{}", derive("S3 access key")[..NAME_DIGITS].to_uppercase()),
            secret_key: derive("S3 secret key")[..40].to_owned(),
            token: Some(token.to_owned()),
        }
    }

    /// Whether it is named as a derived pair is. A topology gives such a pair a narrower token than its source.
    pub(crate) fn is_derived(&self) -> bool {
        let digits = self.access_key.strip_prefix("KH").unwrap_or_default();
        digits.len() == NAME_DIGITS && digits.bytes().all(|it| it.is_ascii_hexdigit())
    }

    /// The lines of shell that point S3 clients at `endpoint` with this pair.
    pub fn exports(&self, endpoint: &str) -> [String; 3] {
        [
            format!("export AWS_ENDPOINT_URL={endpoint}"),
            format!("export AWS_ACCESS_KEY_ID={}", self.access_key),
            format!("export AWS_SECRET_ACCESS_KEY={}", self.secret_key),
        ]
    }

    /// Reads a TOML file that has a `[[key]]` table for each pair.
    pub fn load(path: &Path) -> Result<Vec<Self>, Error> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct File {
            #[serde(default)]
            key: Vec<AccessKey>,
        }
        let text = std::fs::read_to_string(path).map_err(|error| Error::in_file(path, error))?;
        let file: File =
            keelhaul_client::parse_secret_toml(&text).map_err(|it| Error::in_file(path, it))?;
        Ok(file.key)
    }
}

impl fmt::Debug for AccessKey {
    /// Leaves out the secrets.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("AccessKey").field(&self.access_key).finish()
    }
}

pub(crate) fn hex(bytes: &[u8]) -> String {
    hex_simd::encode_to_string(bytes, hex_simd::AsciiCase::Lower)
}
