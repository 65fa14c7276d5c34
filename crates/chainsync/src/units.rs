//! Sizes, rates and durations as strings with a unit: `64MiB`, `100Mbit/s`, `250ms`.
//!
//! Spaces and letter case do not matter, except where the case is the only difference between two
//! meanings (`Mb/s`, `2M`); those spellings are refused.

use std::fmt;
use std::marker::PhantomData;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// Prefixes in ascending order of their multiplier.
const PREFIXES: [(&str, u64); 9] = [
    ("", 1),
    ("k", 1_000),
    ("Ki", 1 << 10),
    ("M", 1_000_000),
    ("Mi", 1 << 20),
    ("G", 1_000_000_000),
    ("Gi", 1 << 30),
    ("T", 1_000_000_000_000),
    ("Ti", 1 << 40),
];

const SIZE_HINT: &str = r#"a number and a unit in quotes, such as "500MB" or "64MiB""#;
const RATE_HINT: &str = r#"a number and a unit in quotes, such as "100Mbit/s" or "500MB/s""#;
const DURATION_HINT: &str = r#"a number and a unit in quotes, such as "250ms", "30s" or "2m""#;

/// A string is not a valid size, rate or duration.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid value {text:?}: {cause}; expected {hint}")]
pub struct UnitError {
    text: String,
    cause: String,
    hint: &'static str,
}

/// A number of bytes. `kB`, `MB`, `GB` and `TB` are decimal; `KiB` to `TiB` are binary.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ByteSize(pub u64);

/// Bytes per second. Written in bytes (`500MB/s`) or bits (`100Mbit/s`).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ByteRate(pub u64);

/// A duration, such as `250ms`, `1.5s` or `1h 30m`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TimeSpan(pub Duration);

/// Splits `text` into its number and its unit, from which whitespace is removed.
fn split_quantity(text: &str) -> Result<(f64, String), String> {
    let unit_start = text.find(char::is_alphabetic).ok_or("the unit is missing")?;
    let (number, unit) = text.split_at(unit_start);
    if number.contains(',') {
        return Err("a comma may be a decimal or a thousands separator".into());
    }
    match number.trim().replace('_', "").parse::<f64>() {
        Ok(value) if value >= 0.0 => Ok((value, unit.split_whitespace().collect())),
        _ => Err(format!("{:?} is not a non-negative number", number.trim())),
    }
}

/// Removes the first of `suffixes` that `text` ends with, ignoring letter case.
fn strip_any_suffix<'a>(text: &'a str, suffixes: &[&str]) -> Option<&'a str> {
    suffixes.iter().find_map(|suffix| {
        let (head, tail) = text.split_at_checked(text.len().checked_sub(suffix.len())?)?;
        tail.eq_ignore_ascii_case(suffix).then_some(head)
    })
}

fn apply_prefix(value: f64, prefix: Option<&str>, unit: &str) -> Result<u64, String> {
    let (_, multiplier) = prefix
        .and_then(|prefix| PREFIXES.iter().find(|(name, _)| name.eq_ignore_ascii_case(prefix)))
        .ok_or_else(|| format!("unknown unit {unit:?}"))?;
    let bytes = (value * *multiplier as f64).round();
    if bytes >= u64::MAX as f64 {
        Err("the value is too large".into())
    } else if bytes == 0.0 && value > 0.0 {
        Err("the value is less than one byte".into())
    } else {
        Ok(bytes as u64)
    }
}

fn parse_size(text: &str) -> Result<u64, String> {
    let (value, unit) = split_quantity(text)?;
    apply_prefix(value, strip_any_suffix(&unit, &["bytes", "byte", "b"]), &unit)
}

fn parse_rate(text: &str) -> Result<u64, String> {
    let (value, unit) = split_quantity(text)?;
    if let Some(prefix) = unit.strip_suffix("bps") {
        return apply_prefix(value / 8.0, Some(prefix), &unit);
    }
    let amount = strip_any_suffix(&unit, &["/s", "/sec"]);
    let amount = amount.ok_or_else(|| format!("the unit {unit:?} does not end in \"/s\""))?;
    if let Some(prefix) = strip_any_suffix(amount, &["bits", "bit"]) {
        apply_prefix(value / 8.0, Some(prefix), &unit)
    } else if amount.ends_with('b') {
        Err(format!("{unit:?} may mean bits or bytes"))
    } else {
        apply_prefix(value, strip_any_suffix(amount, &["bytes", "byte", "b"]), &unit)
    }
}

fn parse_duration(text: &str) -> Result<Duration, String> {
    if text.split(|character: char| !character.is_alphabetic()).any(|unit| unit == "M") {
        return Err(r#""M" may mean minutes or months"#.into());
    }
    humantime::parse_duration(&text.trim().to_lowercase()).map_err(|error| error.to_string())
}

/// Writes `bytes` with the largest prefix that loses nothing.
fn write_exact_size(formatter: &mut fmt::Formatter<'_>, bytes: u64) -> fmt::Result {
    let is_exact = |multiplier: u64| bytes >= multiplier && bytes.is_multiple_of(multiplier);
    let (prefix, multiplier) =
        PREFIXES.iter().rfind(|(_, multiplier)| is_exact(*multiplier)).unwrap_or(&PREFIXES[0]);
    write!(formatter, "{}{prefix}B", bytes / multiplier)
}

impl fmt::Display for ByteSize {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_exact_size(formatter, self.0)
    }
}

impl fmt::Display for ByteRate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_exact_size(formatter, self.0)?;
        formatter.write_str("/s")
    }
}

impl fmt::Display for TimeSpan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        humantime::format_duration(self.0).fmt(formatter)
    }
}

struct UnitVisitor<T>(&'static str, PhantomData<T>);

impl<T: FromStr<Err = UnitError>> de::Visitor<'_> for UnitVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.0)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<T, E> {
        text.parse().map_err(E::custom)
    }
}

macro_rules! implement_string_conversions {
    ($type:ty, $parse:ident, $hint:ident) => {
        impl FromStr for $type {
            type Err = UnitError;

            fn from_str(text: &str) -> Result<Self, UnitError> {
                $parse(text).map(Self).map_err(|cause| UnitError {
                    text: text.into(),
                    cause,
                    hint: $hint,
                })
            }
        }

        impl Serialize for $type {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> Deserialize<'de> for $type {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                deserializer.deserialize_str(UnitVisitor($hint, PhantomData))
            }
        }
    };
}

implement_string_conversions!(ByteSize, parse_size, SIZE_HINT);
implement_string_conversions!(ByteRate, parse_rate, RATE_HINT);
implement_string_conversions!(TimeSpan, parse_duration, DURATION_HINT);

#[cfg(test)]
mod tests {
    use super::*;

    fn get_error<T: FromStr<Err = UnitError> + fmt::Debug>(text: &str) -> String {
        text.parse::<T>().unwrap_err().to_string()
    }

    #[test]
    fn spaces_and_letter_case_do_not_change_the_value() {
        for text in ["2GB", " 2 gb ", "2\u{a0}Gb", "2_000MB", "2000000000 bytes", "0.002TB"] {
            assert_eq!(text.parse(), Ok(ByteSize(2_000_000_000)), "{text}");
        }
        assert_eq!("64mib".parse(), Ok(ByteSize(64 << 20)));
        for text in ["1Gbit/s", "1 GBIT / S", "1000Mbps", "125MB/s", "125 MB/sec"] {
            assert_eq!(text.parse(), Ok(ByteRate(125_000_000)), "{text}");
        }
        assert_eq!("0B/s".parse(), Ok(ByteRate(0)));
        for text in ["90s", "1m 30s", " 1.5 Min", "90000MS"] {
            assert_eq!(text.parse(), Ok(TimeSpan(Duration::from_secs(90))), "{text}");
        }
    }

    #[test]
    fn ambiguous_or_invalid_text_names_the_cause() {
        assert!(get_error::<ByteSize>("2000").contains("unit is missing"));
        assert!(get_error::<ByteSize>("2G").contains("unknown unit"));
        assert!(get_error::<ByteSize>("1,5GB").contains("comma"));
        assert!(get_error::<ByteSize>("-1GB").contains("non-negative"));
        assert!(get_error::<ByteSize>("99999999TB").contains("too large"));
        assert!(get_error::<ByteSize>("1é").contains("unknown unit"));
        assert!(get_error::<ByteRate>("100Mb/s").contains("bits or bytes"));
        assert!(get_error::<ByteRate>("100MB").contains("does not end in"));
        assert!(get_error::<ByteRate>("1bit/s").contains("less than one byte"));
        assert!(get_error::<TimeSpan>("2M").contains("minutes or months"));
        assert!(get_error::<TimeSpan>("30").contains("unit"));
    }

    #[test]
    fn formatting_round_trips() {
        for bytes in [0, 1, 1000, 1024, 1_234_567, 64 << 20, 2_000_000_000, 5 << 40] {
            assert_eq!(ByteSize(bytes).to_string().parse(), Ok(ByteSize(bytes)));
            assert_eq!(ByteRate(bytes).to_string().parse(), Ok(ByteRate(bytes)));
        }
        assert_eq!(ByteSize(64 << 20).to_string(), "64MiB");
        let span = TimeSpan(Duration::from_millis(8_640_000_250));
        assert_eq!(span.to_string().parse(), Ok(span));
    }
}
