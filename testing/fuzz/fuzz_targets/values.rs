//! Any size, time, rate, address, level, or name of a log's batch. What is taken prints as text that means the same.

#![no_main]

use std::fmt::{Debug, Display};
use std::str::FromStr;

use keelhaul_model::address;
use keelhaul_model::log_batch::LogBatch;
use keelhaul_model::units::{Length, Rate, Size, Time};

fn round_trip<T: FromStr + Display + Debug + PartialEq>(text: &str) {
    if let Ok(value) = text.parse::<T>() {
        assert_eq!(value.to_string().parse().ok(), Some(value));
    }
}

libfuzzer_sys::fuzz_target!(|text: &str| {
    round_trip::<Size>(text);
    round_trip::<Length>(text);
    round_trip::<Time>(text);
    round_trip::<Rate>(text);
    if let Some(batch) = LogBatch::parse(text) {
        assert_eq!(LogBatch::parse(&batch.to_string()), Some(batch));
    }
    if address::host(text).is_ok() && !text.contains(':') {
        assert_eq!(address::check(&format!("{text}:1")), Ok(()));
    }
    _ = address::check(text);
    _ = keelhaul_mux::tls::Dialect::level_in(text.as_bytes());
});
