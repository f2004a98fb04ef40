//! Sizes, times and rates as people write them: `"2KiB"`, `"250ms"`, `"50KB/s"`.
//!
//! Text with two likely meanings is refused. `docs/spec/vectors/values.json` holds every client to
//! the same cases.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// An amount of memory or disk, such as `"8GB"` or `"1.5MiB"`. A bare number is bytes, but below
/// 1 MiB it is refused: whoever writes `memory = 64` means some larger unit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Size(pub u64);

/// The length of an object or a range. It is written as a [`Size`], or as any number of bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Length(pub u64);

/// A length of time, such as `"250ms"` or `"1h30m"`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub Duration);

/// A [`Time`] after which something is deleted. Whoever writes `3m` there may well mean months, so
/// minutes by themselves are `"3min"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lifetime(pub Duration);

/// Bytes a second, such as `"50KB/s"`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Rate(pub u64);

/// Text that is not a size, a time or a rate.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{text:?} is not {expected}: {cause}")]
pub struct UnitError {
    text: String,
    expected: &'static str,
    cause: Cause,
}

type Cause = &'static str;

const TOO_LARGE: Cause = "it is too large";

/// Each unit's names and worth. It is printed by its first name, and the first unit that divides a
/// value prints it best.
type Units = &'static [(&'static [&'static str], u64)];

const BYTES: Units = &[
    (&["PiB", "Pi", "P"], 1 << 50),
    (&["PB"], 1_000_000_000_000_000),
    (&["TiB", "Ti", "T"], 1 << 40),
    (&["TB"], 1_000_000_000_000),
    (&["GiB", "Gi", "G"], 1 << 30),
    (&["GB"], 1_000_000_000),
    (&["MiB", "Mi", "M"], 1 << 20),
    (&["MB"], 1_000_000),
    (&["KiB", "Ki", "K"], 1 << 10),
    (&["KB"], 1_000),
    (&["B", ""], 1),
];

const BITS: Units = &[(&["Gbit"], 125_000_000), (&["Mbit"], 125_000), (&["kbit"], 125)];

const NANOSECONDS: Units = &[
    (&["w", "week", "weeks"], 604_800_000_000_000),
    (&["d", "day", "days"], 86_400_000_000_000),
    (&["h", "hr", "hrs", "hour", "hours"], 3_600_000_000_000),
    (&["m", "min", "mins", "minute", "minutes"], 60_000_000_000),
    (&["s", "sec", "secs", "second", "seconds"], 1_000_000_000),
    (&["ms"], 1_000_000),
    (&["us", "\u{b5}s", "\u{3bc}s"], 1_000),
    (&["ns"], 1),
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

fn size(text: &str) -> Result<u64, Cause> {
    match length(text)? {
        1..0x10_0000 if split_number(text)?.1.is_empty() => Err("it needs a unit"),
        bytes => Ok(bytes),
    }
}

fn length(text: &str) -> Result<u64, Cause> {
    let (number, unit) = split_number(text)?;
    match worth(unit, BYTES).ok_or("the units are B, KB to PB, and KiB to PiB")? {
        1 if number.contains('.') => Err("bytes are whole"),
        worth => multiply(number, worth),
    }
}

fn rate(text: &str) -> Result<u64, Cause> {
    let amount = text.strip_suffix("/s").ok_or("it must end in B/s or bit/s")?;
    let (number, unit) = split_number(amount)?;
    match worth(unit, BITS) {
        Some(worth) => multiply(number, worth),
        None if unit.ends_with('b') => Err("b could be bits or bytes; write MB/s or Mbit/s"),
        None => length(amount),
    }
}

fn time(mut text: &str) -> Result<u64, Cause> {
    if text == "0" {
        return Ok(0);
    }
    let (mut total, mut last_worth) = (0u64, u64::MAX);
    loop {
        let (number, rest) = split_number(text)?;
        let (unit, rest) = rest.split_at(rest.find(is_of_number).unwrap_or(rest.len()));
        let worth = match unit.trim_end() {
            "" => return Err("each number needs a unit"),
            "M" => return Err("M could be minutes or months; write min, or a number of days"),
            unit => worth(unit, NANOSECONDS).ok_or(
                "the units are ns, us, ms, s, m, h, d and w; give months and years in days",
            )?,
        };
        // In 6m2w, the m is meant for months.
        if worth >= last_worth {
            return Err("its units must go from the longest to the shortest");
        }
        total = total.checked_add(multiply(number, worth)?).ok_or(TOO_LARGE)?;
        if rest.is_empty() {
            return Ok(total);
        }
        (text, last_worth) = (rest, worth);
    }
}

fn lifetime(text: &str) -> Result<u64, Cause> {
    match split_number(text)? {
        (_, "m") => Err("m could be minutes or months; write min, or a number of days"),
        _ => time(text),
    }
}

fn is_of_number(character: char) -> bool {
    character.is_ascii_digit() || character == '.'
}

/// The number that `text` begins with, and what follows it.
fn split_number(text: &str) -> Result<(&str, &str), Cause> {
    let (number, rest) = text.split_at(text.find(|it| !is_of_number(it)).unwrap_or(text.len()));
    if rest.starts_with(',') {
        Err("a comma could mark thousands or a fraction")
    } else if matches!(number, "" | ".") || number.matches('.').count() > 1 {
        Err("it must begin with a number, such as 2 or 1.5")
    } else {
        Ok((number, rest.trim()))
    }
}

fn worth(unit: &str, units: Units) -> Option<u64> {
    let is_named = |names: &[&str]| names.iter().any(|name| name.eq_ignore_ascii_case(unit));
    units.iter().find(|(names, _)| is_named(names)).map(|(_, worth)| *worth)
}

/// Whole-number arithmetic throughout, since a float cannot hold every `u64`.
fn multiply(number: &str, worth: u64) -> Result<u64, Cause> {
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let product = || {
        let scaled: u128 = format!("{whole}{fraction}").parse().ok()?;
        let scale = 10u128.checked_pow(fraction.len().try_into().ok()?)?;
        (scaled.checked_mul(worth.into())? / scale).try_into().ok()
    };
    product().ok_or(TOO_LARGE)
}

fn print(value: u64, units: Units, zero: &str) -> String {
    let exact = units.iter().find(|(_, worth)| value > 0 && value.is_multiple_of(*worth));
    exact.map_or_else(|| zero.to_owned(), |(names, worth)| format!("{}{}", value / worth, names[0]))
}

/// Gives a unit its parser, its printer and its string form in serde.
macro_rules! written_as_text {
    ($unit:ident, $expected:literal, $parse:expr, $print:expr) => {
        impl FromStr for $unit {
            type Err = UnitError;

            fn from_str(text: &str) -> Result<Self, UnitError> {
                let parse: fn(&str) -> Result<Self, Cause> = $parse;
                let refusal = |cause| UnitError { text: text.into(), expected: $expected, cause };
                parse(text.trim()).map_err(refusal)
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

written_as_text!(Size, "a size, such as \"64MiB\"", |text| size(text).map(Size), |size| {
    print(size.0, BYTES, "0B")
});
written_as_text!(Length, "a size, such as \"64MiB\"", |text| length(text).map(Length), |length| {
    print(length.0, BYTES, "0B")
});
written_as_text!(
    Time,
    "a time, such as \"30s\"",
    |text| time(text).map(Duration::from_nanos).map(Time),
    // In days at most, as lifecycle rules and earlier releases have it.
    |time| print(time.0.as_nanos().try_into().unwrap_or(u64::MAX), &NANOSECONDS[1..], "0s")
);
written_as_text!(
    Lifetime,
    "a time, such as \"30d\"",
    |text| lifetime(text).map(Duration::from_nanos).map(Lifetime),
    |time| match Time(time.0).to_string() {
        text if text.ends_with('m') => text + "in",
        text => text,
    }
);
written_as_text!(Rate, "a rate, such as \"50MB/s\"", |text| rate(text).map(Rate), |rate| {
    print(rate.0, BYTES, "0B") + "/s"
});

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
    fn the_shared_cases_hold() {
        let cases = include_str!("../../../docs/spec/vectors/values.json");
        let cases: serde_json::Value = serde_json::from_str(cases).unwrap();
        let read = |kind, text: &str| match kind {
            "sizes" => text.parse().map(|Size(it)| it).map_err(|it| it.to_string()),
            "times" => {
                text.parse().map(|Time(it)| it.as_nanos() as u64).map_err(|it| it.to_string())
            }
            _ => crate::address::check(text).map(|()| 0).map_err(|it| it.to_string()),
        };
        for kind in ["sizes", "times"] {
            for (text, value) in cases[kind].as_object().unwrap() {
                assert_eq!(read(kind, text), Ok(value.as_u64().unwrap()), "{text:?}");
            }
        }
        for text in cases["addresses"].as_array().unwrap() {
            read("addresses", text.as_str().unwrap()).unwrap();
        }
        for kind in ["sizes", "times", "addresses"] {
            for (text, words) in cases[format!("refused_{kind}")].as_object().unwrap() {
                let error = read(kind, text).expect_err(text);
                assert!(error.contains(words.as_str().unwrap()), "{error}");
            }
        }
    }

    #[test]
    fn a_rate_says_whether_it_is_of_bits_and_a_length_needs_no_unit() {
        assert_eq!("800 Mbit/s".parse(), Ok(Rate(100_000_000)));
        for text in ["100Mb/s", "100mb/s", "1Gbps"] {
            assert!(text.parse::<Rate>().unwrap_err().to_string().contains("bit/s"), "{text}");
        }
        assert_eq!("64".parse(), Ok(Length(64)));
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
