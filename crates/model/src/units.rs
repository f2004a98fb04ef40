//! Sizes, times and rates as people write them: `"2KiB"`, `"250ms"`, `"50KB/s"`.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// A number of bytes, such as `"8GB"` or `"1.5MiB"`. A bare number is bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Size(pub u64);

/// A length of time, such as `"250ms"` or `"24h"`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub Duration);

/// Bytes a second, such as `"50KB/s"`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Rate(pub u64);

/// Text that is not a size, a time or a rate.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{text:?} is not {expected}")]
pub struct UnitError {
    text: String,
    expected: &'static str,
}

/// Names and worths, in falling order, so that the first which divides a value prints it best.
type Units = &'static [(&'static str, u64)];

const BYTES: Units = &[
    ("TiB", 1 << 40),
    ("TB", 1_000_000_000_000),
    ("GiB", 1 << 30),
    ("GB", 1_000_000_000),
    ("MiB", 1 << 20),
    ("MB", 1_000_000),
    ("KiB", 1 << 10),
    ("KB", 1_000),
    ("B", 1),
    ("T", 1 << 40),
    ("G", 1 << 30),
    ("M", 1 << 20),
    ("K", 1 << 10),
    ("", 1),
];

const NANOSECONDS: Units = &[
    ("d", 86_400_000_000_000),
    ("h", 3_600_000_000_000),
    ("m", 60_000_000_000),
    ("s", 1_000_000_000),
    ("ms", 1_000_000),
    ("us", 1_000),
    ("ns", 1),
    ("min", 60_000_000_000),
];

impl Size {
    /// So many kibibytes.
    pub const fn kib(count: u64) -> Self {
        Self(count << 10)
    }

    /// So many mebibytes.
    pub const fn mib(count: u64) -> Self {
        Self(count << 20)
    }

    /// So many gibibytes.
    pub const fn gib(count: u64) -> Self {
        Self(count << 30)
    }
}

impl Time {
    /// So many milliseconds.
    pub const fn millis(count: u64) -> Self {
        Self(Duration::from_millis(count))
    }

    /// So many seconds.
    pub const fn secs(count: u64) -> Self {
        Self(Duration::from_secs(count))
    }
}

/// Whole-number arithmetic throughout, since a float cannot hold every `u64`.
fn parse(text: &str, units: Units) -> Option<u64> {
    let text = text.trim();
    let digits = text.find(|c: char| !c.is_ascii_digit() && c != '.').unwrap_or(text.len());
    let (number, unit) = text.split_at(digits);
    let (_, worth) = units.iter().find(|(name, _)| name.eq_ignore_ascii_case(unit.trim()))?;
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let scaled: u128 = format!("{whole}{fraction}").parse().ok()?;
    let scale = 10u128.checked_pow(fraction.len().try_into().ok()?)?;
    (scaled.checked_mul((*worth).into())? / scale).try_into().ok()
}

fn print(value: u64, units: Units, zero: &str) -> String {
    let exact = units.iter().find(|(_, worth)| value > 0 && value.is_multiple_of(*worth));
    exact.map_or_else(|| zero.to_owned(), |(name, worth)| format!("{}{name}", value / worth))
}

/// Gives a unit its parser, its printer and its string form in serde.
macro_rules! written_as_text {
    ($unit:ident, $expected:literal, $parse:expr, $print:expr) => {
        impl FromStr for $unit {
            type Err = UnitError;

            fn from_str(text: &str) -> Result<Self, UnitError> {
                let parse: fn(&str) -> Option<Self> = $parse;
                parse(text).ok_or_else(|| UnitError { text: text.to_owned(), expected: $expected })
            }
        }

        impl fmt::Display for $unit {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                let print: fn(Self) -> String = $print;
                f.pad(&print(*self))
            }
        }

        impl Serialize for $unit {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> Deserialize<'de> for $unit {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                deserializer.deserialize_any(Text($expected))?.parse().map_err(de::Error::custom)
            }
        }
    };
}

written_as_text!(Size, "a size, such as \"64MiB\"", |text| parse(text, BYTES).map(Size), |size| {
    print(size.0, BYTES, "0B")
});
written_as_text!(
    Time,
    "a time, such as \"30s\"",
    |text| parse(text, NANOSECONDS).map(Duration::from_nanos).map(Time),
    |time| print(time.0.as_nanos().try_into().unwrap_or(u64::MAX), NANOSECONDS, "0s")
);
written_as_text!(
    Rate,
    "a rate, such as \"50MB/s\"",
    |text| parse(text.trim().strip_suffix("/s")?, BYTES).map(Rate),
    |rate| print(rate.0, BYTES, "0B") + "/s"
);

/// Takes a string, or a whole number as its digits.
struct Text(&'static str);

impl de::Visitor<'_> for Text {
    type Value = String;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.0)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<String, E> {
        Ok(text.to_owned())
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<String, E> {
        Ok(number.to_string())
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<String, E> {
        Ok(number.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decimal_and_binary_units_differ() {
        assert_eq!("8GB".parse(), Ok(Size(8_000_000_000)));
        assert_eq!("1.5 MiB".parse(), Ok(Size(1_572_864)));
        assert_eq!("18446744073709551615".parse(), Ok(Size(u64::MAX)));
        assert_eq!("50KB/s".parse(), Ok(Rate(50_000)));
        assert_eq!("0.25s".parse(), Ok(Time::millis(250)));
        assert_eq!("5m".parse(), Ok(Time::secs(300)));
    }

    #[test]
    fn nonsense_is_refused() {
        for text in ["", ".", "MiB", "-1", "1.2.3KB", "3 parsecs", "99999999TiB", "1KB/s"] {
            assert!(text.parse::<Size>().is_err(), "{text:?}");
        }
        assert!("30".parse::<Time>().is_err());
        assert!("50KB".parse::<Rate>().is_err());
    }

    #[test]
    fn printing_is_exact() {
        for text in ["0B", "1023B", "2KiB", "3KB", "1536MiB", "1TiB"] {
            assert_eq!(text.parse::<Size>().unwrap().to_string(), text);
        }
        for text in ["0s", "250ms", "90s", "2m", "1d"] {
            assert_eq!(text.parse::<Time>().unwrap().to_string(), text);
        }
    }
}
