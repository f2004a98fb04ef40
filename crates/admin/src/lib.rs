//! What an operator's commands do: describing a cluster, running one on this machine, changing a
//! running one, and watching it.

pub mod change;
pub mod deploy;
pub mod local;
mod timers;
pub mod watch;

use std::borrow::Cow;

/// `name` with its control characters escaped, so that it takes one line and cannot give orders
/// to a terminal.
pub fn printable(name: &str) -> Cow<'_, str> {
    if !name.contains(char::is_control) {
        return name.into();
    }
    let escape = |c: char| if c.is_control() { c.escape_debug().to_string() } else { c.into() };
    name.chars().map(escape).collect::<String>().into()
}
