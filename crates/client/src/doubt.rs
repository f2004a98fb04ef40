//! Whether a write that ends with an error may have taken effect all the same (O-14). No I/O.
//!
//! It may have, unless there is proof that it has not. So an attempt counts from the moment that it
//! has a stream, and a way out of it that nobody thought of leaves the outcome unknown.
//! `docs/spec/vectors/outcomes.json` has the cases, for this and for every other client.

use keelhaul_model::ErrorKind;
use keelhaul_model::object::request::Operation as Request;
use keelhaul_mux::ClientStream;

use crate::Key;
use crate::error::{Error, Fault};

/// What a write's attempts may have done.
#[derive(Default)]
pub(crate) struct Doubt {
    /// The attempts of this call that are not known to have had no effect.
    attempts: u32,
    /// The request cannot take effect in a bucket that is made later.
    ends_with_bucket: bool,
    /// It is a set, for which a version that has gone is a result (O-134).
    is_set: bool,
    /// Each attempt reads the body anew, so the key's result may be that of an earlier one's bytes.
    pub(crate) body_may_change: bool,
}

/// Proof that one attempt had no effect, and never will.
pub(crate) struct NoEffect(());

impl NoEffect {
    /// The gateway has said so (O-12). Or the attempt is a `put`, which this cancels, and that was before
    /// its end mark had left (O-22). No other write needs an end mark, so no other can be taken back.
    pub(crate) fn of_attempt(fault: &Fault, put: Option<&ClientStream>) -> Option<Self> {
        use keelhaul_model::Outcome::{Failed, Refused};
        if matches!(fault, Fault::Answered(error) if matches!(error.outcome(), Refused | Failed)) {
            return Some(Self(()));
        }
        put.inspect(|stream| stream.cancel()).filter(|stream| !stream.end_sent()).map(|_| Self(()))
    }

    /// It is a read, or a write that is bound to no bucket (O-72).
    pub(crate) fn of_question() -> Self {
        Self(())
    }
}

/// Whether `fault` is the result of a write's key, which any other attempt will meet too (O-17).
pub(crate) fn is_result(fault: &Fault, is_set: bool) -> bool {
    use ErrorKind as Kind;
    let Fault::Answered(error) = fault else { return false };
    match error.kind {
        // Of all writes, only a copy or a set can end with `NotFound`.
        Kind::KeyReused | Kind::ConditionFailed | Kind::NotFound => true,
        Kind::BucketExists | Kind::BucketNotEmpty => true,
        Kind::VersionGone => is_set,
        Kind::BucketNotFound => error.found_nothing,
        Kind::Forbidden => error.locked,
        _ => false,
    }
}

/// What the end of a write's last attempt says of its key.
#[derive(PartialEq)]
enum Word {
    /// The key has this result, which any attempt that is still on its way will meet too (O-17).
    Result,
    /// No attempt at this request has been committed, and none that an earlier call sent can be.
    Never,
    Nothing,
}

impl Doubt {
    pub(crate) fn note_request(&mut self, request: &Request) {
        self.is_set = matches!(request, Request::Set(_));
        self.ends_with_bucket = match request {
            // Its upload ends with the bucket (O-69).
            Request::Put(put) => put.part.is_some(),
            Request::CompleteMultipart(_) | Request::AbortMultipart(_) => true,
            // A missing bucket is its key's result (O-50).
            Request::DeleteBucket(_) => true,
            _ => false,
        };
    }

    pub(crate) fn begin_attempt(&mut self) {
        self.attempts += 1;
    }

    /// So many of an attempt's rivals are not known to have had no effect.
    pub(crate) fn add_rivals(&mut self, count: u32) {
        self.attempts += count;
    }

    pub(crate) fn clear_attempt(&mut self, _: NoEffect) {
        self.attempts -= 1;
    }

    /// Whether every attempt so far is known to have had no effect.
    pub(crate) fn is_clear(&self) -> bool {
        self.attempts == 0
    }

    /// The error for a write that ends with `fault`. A change of settings has no `key`.
    pub(crate) fn verdict(&self, fault: Fault, key: Option<&Key>) -> Error {
        let is_definite = match key.map_or(Word::Nothing, |key| self.word(&fault, key)) {
            Word::Result => true,
            Word::Never => self.attempts == 0,
            Word::Nothing => self.attempts == 0 && key.is_none_or(|key| key.calls() <= 1),
        };
        let error = fault.into_error();
        let keeps_refusal = key.is_some_and(|it| it.keeps_refusal);
        if is_definite { error.without_effect().kept_if(keeps_refusal) } else { error.in_doubt() }
    }

    /// An obstacle that can pass, such as a missing part or a full disk, says nothing: an attempt
    /// that is still on its way may arrive when it has passed.
    fn word(&self, fault: &Fault, key: &Key) -> Word {
        use ErrorKind as Kind;
        match fault {
            Fault::Answered(error) => match error.kind {
                Kind::KeyReused if self.body_may_change => Word::Never,
                _ if is_result(fault, self.is_set) => Word::Result,
                // The key's result is looked for before any of these is given.
                Kind::UploadNotFound => Word::Never,
                // There is a bucket, and another call with the key may go on in it.
                Kind::BucketNotFound if error.generation.is_some() && !self.ends_with_bucket => {
                    Word::Nothing
                }
                // Earlier calls have bound a chosen key to a bucket that is now gone (O-72), or will
                // hear of this refusal when they ask for one (O-74).
                Kind::BucketNotFound if self.ends_with_bucket || !key.is_dated() => Word::Never,
                // A completion tests this at its commit, but a copy only as it begins (O-70).
                Kind::SourceChanged if self.ends_with_bucket => Word::Never,
                // It was never valid, unless the trouble is its key's date, by this gateway's clock.
                Kind::Invalid if !key.is_dated() => Word::Never,
                _ => Word::Nothing,
            },
            Fault::Impossible(_) => Word::Never,
            Fault::Lost(_) | Fault::Garbled(_) | Fault::Fatal(_) => Word::Nothing,
        }
    }
}

#[cfg(test)]
mod tests {
    use ErrorKind::*;
    use serde::Deserialize;
    use serde_json::Value;

    use super::*;

    fn verdict(attempts: u32, key: Key, kind: ErrorKind) -> ErrorKind {
        key.begin_call();
        let error = Doubt { attempts, ..Doubt::default() }
            .verdict(Fault::Answered(kind.into()), Some(&key));
        assert_eq!(error.cause_kind(), kind);
        error.kind()
    }

    fn request(name: &str) -> Request {
        use keelhaul_model::object::Put;
        match name {
            "put" | "put again" => Request::Put(Put::default()),
            "part" => Request::Put(Put { part: Some(Default::default()), ..Put::default() }),
            "delete" => Request::Delete(Default::default()),
            "copy" => Request::Copy(Default::default()),
            "set" => Request::Set(Default::default()),
            "complete" => Request::CompleteMultipart(Default::default()),
            "abort" => Request::AbortMultipart(Default::default()),
            "create bucket" => Request::CreateBucket(Default::default()),
            "delete bucket" => Request::DeleteBucket(Default::default()),
            _ => panic!("{name} is no request"),
        }
    }

    fn fault(ending: &str, case: &Value, codes: &Value) -> Fault {
        match ending {
            "lost" => Fault::Lost(String::new()),
            "impossible" => Fault::Impossible(Error::new(Invalid, "")),
            name => {
                let code = keelhaul_mux::Code(codes[name].as_u64().unwrap() as u16);
                let mut error = keelhaul_model::Error::decode(code, &[]);
                assert_eq!(format!("{:?}", error.kind), name);
                error.found_nothing = case["found_nothing"] == true;
                error.locked = case["locked"] == true;
                error.generation = case["generation"].as_u64();
                Fault::Answered(error)
            }
        }
    }

    fn key(kind: &str) -> Key {
        let key = if kind == "chosen" { Key::new("job") } else { Key::dated([0; 16], 1, None) };
        (0..=u8::from(kind == "repeated")).for_each(|_| key.begin_call());
        key
    }

    #[test]
    fn o_14_the_shared_outcomes() {
        let table = include_str!("../../../docs/spec/vectors/outcomes.json");
        let table: Value = serde_json::from_str(table).unwrap();
        for case in table["cases"].as_array().unwrap() {
            let list = |field: &str| Vec::<String>::deserialize(&case[field]).unwrap();
            let check = |name: &str, ending: &str, kind: &str, attempts: u32| {
                let body_may_change = name == "put again";
                let mut doubt = Doubt { attempts, body_may_change, ..Doubt::default() };
                doubt.note_request(&request(name));
                let error = doubt.verdict(fault(ending, case, &table["codes"]), Some(&key(kind)));
                let is_unknown = list("unknown_with").iter().any(|it| it == kind)
                    || (attempts > 0 && case["settles"] == false);
                let what = (name, ending, kind, attempts, &case["why"]);
                assert_eq!(error.is_outcome_unknown(), is_unknown, "{what:?}");
            };
            for name in list("requests") {
                for ending in list("endings") {
                    for kind in ["new", "repeated", "chosen"] {
                        (0..2).for_each(|attempts| check(&name, &ending, kind, attempts));
                    }
                }
            }
        }
    }

    #[test]
    fn p2_e_only_a_receipt_settles_an_attempt_in_doubt() {
        let verdict = |kind| verdict(1, Key::dated([0; 16], 1, None), kind);
        for kind in [StorageFull, KeyExpired, Unauthenticated, BucketNotFound] {
            assert_eq!(verdict(kind), OutcomeUnknown);
        }
        for kind in [ConditionFailed, KeyReused, NotFound] {
            assert_eq!(verdict(kind), kind);
        }
    }

    #[test]
    fn o_14_only_the_catalog_settles_a_key_that_another_call_may_have_had() {
        let unasked = [Busy, Unavailable, Forbidden, Unauthenticated, KeyExpired, SizeMismatch];
        let passing = [PartMismatch, SourceChanged, StorageFull];
        for kind in unasked.into_iter().chain(passing) {
            let made = Key::dated([0; 16], 1, None);
            assert_eq!(verdict(0, made.clone(), kind), kind);
            assert_eq!(verdict(0, made, kind), OutcomeUnknown);
            assert_eq!(verdict(0, Key::new("job"), kind), OutcomeUnknown);
        }
        for kind in
            [ConditionFailed, KeyReused, BucketNotFound, BucketExists, UploadNotFound, Invalid]
        {
            assert_eq!(verdict(0, Key::new("job"), kind), kind);
        }
    }
}
