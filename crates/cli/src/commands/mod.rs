//! The commands, one module each.

mod token;

use clap::Subcommand;
use tracing::Level;

use crate::runtime;

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Issue a client token
    Token(token::Args),
}

impl Command {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Token(args) => runtime::block_on(Some(1), async { token::run(args) }),
        }
    }

    /// Servers tell what they do. Other commands keep standard error for what went wrong.
    pub(crate) fn log_level(&self) -> Level {
        Level::WARN
    }
}
