//! The one reader of files that hold several certificates or keys.

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::{self, PemObject};

use crate::Error;

/// Every certificate in `text`, of which there must be one at least.
pub fn certificates(text: &[u8]) -> Result<Vec<CertificateDer<'static>>, Error> {
    read_pem(text, "CERTIFICATE")
}

/// Every item in `text` whose label ends with `label`. rustls passes over one whose first line it
/// does not know, as when two files were joined with no newline between. That is an error here.
pub fn read_pem<T: PemObject>(text: &[u8], label: &'static str) -> Result<Vec<T>, Error> {
    let found = T::pem_slice_iter(text).collect::<Result<Vec<_>, _>>()?;
    // Each has a first line and a last, and either shows that it is there.
    let marks = String::from_utf8_lossy(text).matches(&format!("{label}-----")).count();
    match found.len() {
        count if 2 * count < marks => Err(Error::PassedOver(label)),
        0 => Err(pem::Error::NoItemsFound.into()),
        _ => Ok(found),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_certificate_of_a_bundle_is_passed_over() {
        let one = "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----";
        let key = one.replace("CERTIFICATE", "PRIVATE KEY");
        for gap in ["\n", "\r\n", "\n# Another\n", &format!("\n{key}\n")] {
            assert_eq!(certificates(format!("{one}{gap}{one}").as_bytes()).unwrap().len(), 2);
        }
        let trusted = one.replace("CERT", "TRUSTED CERT");
        let torn = &one[8..];
        for next in [one, &format!("\n {one}"), &format!("\n{trusted}"), &format!("\n{torn}")] {
            assert!(certificates(format!("{one}{next}\n").as_bytes()).is_err(), "{next}");
        }
    }
}
