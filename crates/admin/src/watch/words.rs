//! Figures and names, short enough for a table.

use keelhaul_gateway::view::Client;

pub(super) fn bytes(mut amount: f64) -> String {
    let mut units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"].as_slice();
    while amount >= 1000.0 && units.len() > 1 {
        (amount, units) = (amount / 1024.0, &units[1..]);
    }
    format!("{amount:.*} {}", usize::from(amount < 10.0 && units[0] != "B"), units[0])
}

pub(super) fn time(milliseconds: f64) -> String {
    match milliseconds {
        ..10.0 => format!("{milliseconds:.1} ms"),
        ..1e3 => format!("{milliseconds:.0} ms"),
        ..1e5 => format!("{:.1} s", milliseconds / 1e3),
        ..6e6 => format!("{:.0} min", milliseconds / 6e4),
        ..1.728e8 => format!("{:.1} h", milliseconds / 3.6e6),
        _ => format!("{:.0} days", milliseconds / 8.64e7),
    }
}

pub(super) fn count(number: u64, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// `tenant/subject/label`.
pub(super) fn client(Client { tenant, subject, label, .. }: &Client) -> String {
    let slash = if label.is_empty() { "" } else { "/" };
    format!("{tenant}/{subject}{slash}{label}")
}

/// Leaves out the middle: names differ at their ends, and half of one must not pass for another.
pub(super) fn shorten(text: &str, width: usize) -> String {
    let Some(excess @ 1..) = text.chars().count().checked_sub(width) else { return text.into() };
    let head = width / 2;
    text.chars().take(head).chain(['…']).chain(text.chars().skip(head + excess + 1)).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_long_name_keeps_its_end() {
        let short = ["é/17", "média", "média/17"].map(|name| super::shorten(name, 5));
        assert_eq!(short, ["é/17", "média", "mé…17"]);
    }
}
