//! Ending an upload whose parts others have sent.

use keelhaul_model::limits::MAX_PARTS;

use crate::requests::written;
use crate::{
    CompleteOptions, Condition, Error, ErrorKind, Key, Multipart, PartInfo, Result, Written,
};

/// How many numbers an error lists.
const MOST_SHOWN: usize = 10;

impl Multipart {
    /// Makes the object of the parts from 1 to `count`, as they are saved now. No bytes are copied.
    ///
    /// If one is missing, or there is a later one, it fails with `PartMismatch`, and the upload stays
    /// open. Any process may repeat the call, and gets the first one's result.
    pub async fn finish(&self, count: u32, condition: Option<Condition>) -> Result<Written> {
        if !(1..=MAX_PARTS).contains(&count) {
            return Err(Error::new(ErrorKind::Invalid, "an upload has from 1 to 10,000 parts"));
        }
        let test = condition.map(|it| prost::Message::encode_to_vec(&it.to_wire()));
        let key = [format!("finish {} {count} ", self.id).into_bytes(), test.unwrap_or_default()];
        let key = Some(Key::new(key.concat()).passing());
        let options =
            CompleteOptions { key, condition, all_parts: true, ..CompleteOptions::default() };
        match self.parts().await {
            Ok(parts) => {
                expect_exactly(&parts, count)?;
                self.complete(&parts, options).await
            }
            Err(error) if error.kind() == ErrorKind::UploadNotFound => {
                self.earlier_result(options).await.map(written)
            }
            // Its key may have been sent before, so only the catalog's word settles it (O-14).
            Err(error) => match error.kind() {
                ErrorKind::BucketNotFound | ErrorKind::Invalid => Err(error),
                _ => Err(error.in_doubt()),
            },
        }
    }
}

/// A part that is left over would be dropped, and the object would be cut short unnoticed.
fn expect_exactly(parts: &[PartInfo], count: u32) -> Result<()> {
    let is_missing = |number: &u32| parts.binary_search_by_key(number, |it| it.number).is_err();
    let missing: Vec<_> = (1..=count).filter(is_missing).collect();
    let extra: Vec<_> = parts.iter().map(|it| it.number).filter(|it| *it > count).collect();
    let (numbers, fault) = match (&missing[..], &extra[..]) {
        ([], []) => return Ok(()),
        ([], _) => (extra, format!("saved beyond part {count}")),
        _ => (missing, "not saved yet".to_owned()),
    };
    let mut shown: Vec<_> = numbers.iter().take(MOST_SHOWN).map(u32::to_string).collect();
    if numbers.len() > MOST_SHOWN {
        shown.push(format!("and {} more", numbers.len() - MOST_SHOWN));
    }
    Err(Error::new(ErrorKind::PartMismatch, format!("{fault}: {}", shown.join(", "))))
}
