//! Hosts and addresses as people write them: `"10.0.0.1"`, `"gateways.example.com:7300"`.
//!
//! `docs/spec/vectors/values.json` holds every client to the same cases.

use std::net::{IpAddr, SocketAddr};

/// Text that nothing could be reached at.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{text:?} is not {expected}: {cause}")]
pub struct AddressError {
    text: String,
    expected: &'static str,
    cause: &'static str,
}

/// Checks an address to dial: a host and a port, with an IPv6 address in brackets.
pub fn check(text: &str) -> Result<(), AddressError> {
    let is_port = |port: &str| is_number(port) && port.parse::<u16>().is_ok_and(|it| it > 0);
    let cause = match text.rsplit_once(':') {
        _ if text.contains('/') => "it is a URL or a path",
        None => "it has no port",
        Some((_, port)) if !is_port(port) => "its port must be from 1 to 65535",
        _ if text.parse::<SocketAddr>().is_ok() => return Ok(()),
        Some((host, _)) if host.contains(':') => {
            "it has several colons; an IPv6 address goes in brackets"
        }
        Some((host, _)) => match fault_of_name(host) {
            Some(cause) => cause,
            None => return Ok(()),
        },
    };
    Err(AddressError { text: text.to_owned(), expected: "of the form host:port", cause })
}

/// Takes an IP address or a DNS name that stands alone.
pub fn host(text: &str) -> Result<String, AddressError> {
    let cause = match fault_of_name(text).filter(|_| text.parse::<IpAddr>().is_err()) {
        None => return Ok(text.to_owned()),
        _ if text.contains('/') => "it is a URL or a network",
        _ if text.contains(':') => "it takes no port and no brackets",
        Some(cause) => cause,
    };
    Err(AddressError { text: text.to_owned(), expected: "a host", cause })
}

fn fault_of_name(name: &str) -> Option<&'static str> {
    let is_label = |label: &str| {
        let is_allowed = |it: u8| it.is_ascii_alphanumeric() || b"-_".contains(&it);
        (1..=63).contains(&label.len()) && label.bytes().all(is_allowed)
    };
    let mut labels = name.strip_suffix('.').unwrap_or(name).split('.');
    if !labels.clone().all(is_label) {
        Some("a name has only letters, digits, - and _, with single dots between")
    } else if labels.next_back().is_some_and(is_number) {
        // Some resolvers would read 010.0.0.1 as 8.0.0.1, and 10.0.1 as 10.0.0.1.
        Some("an IPv4 address is four numbers up to 255, with no leading zeros")
    } else {
        None
    }
}

fn is_number(text: &str) -> bool {
    text.bytes().all(|it| it.is_ascii_digit())
}
