//! What an operator's commands do: describing a cluster, running one on this machine, changing a
//! running one, and watching it.

#![warn(clippy::print_stdout, clippy::print_stderr, reason = "those panic if the output is closed")]

pub mod change;
pub mod deploy;
mod ledger;
pub mod local;
pub mod recovery;
mod speech;
mod timers;
pub mod upgrade;
pub mod watch;

use std::borrow::Cow;
use std::io::{self, IsTerminal, Write, stderr, stdin};

/// Asks a question whose answer is yes or no. There is no answer without a terminal.
pub fn ask(question: &str) -> io::Result<Option<bool>> {
    if !(stdin().is_terminal() && stderr().is_terminal()) {
        return Ok(None);
    }
    write!(stderr(), "{question} [y/N] ")?;
    let mut answer = String::new();
    stdin().read_line(&mut answer)?;
    Ok(Some(matches!(&*answer.trim().to_lowercase(), "y" | "yes")))
}

/// `name` with its control characters escaped, so that it takes one line and cannot give orders
/// to a terminal.
pub fn printable(name: &str) -> Cow<'_, str> {
    if !name.contains(char::is_control) {
        return name.into();
    }
    let escape = |c: char| if c.is_control() { c.escape_debug().to_string() } else { c.into() };
    name.chars().map(escape).collect::<String>().into()
}
