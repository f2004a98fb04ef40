//! The `keelhaul` binary: every server, the local cluster launcher, and the client's commands.

#![warn(clippy::print_stdout, clippy::print_stderr, reason = "those panic if the output is closed")]

mod allocator;
mod commands;
mod exit;
#[cfg(test)]
mod flag_tests;
mod remote;
mod runtime;
mod threads;

use clap::Parser;
use keelhaul_model::chunk::Program;
use keelhaul_model::level::{self, Formats};

/// Object storage for programs that share a few connections among many streams.
#[derive(Parser)]
#[command(version = env!("CARGO_PKG_VERSION"), long_version = long_version())]
struct Cli {
    // Lets these come before the command's name too. Commands that use them declare them again.
    #[arg(long, global = true, hide = true)]
    config: Option<std::path::PathBuf>,
    #[arg(long, global = true, hide = true)]
    profile: Option<String>,
    #[command(subcommand)]
    command: commands::Command,
}

fn long_version() -> &'static str {
    let (own, oldest) = (Program::own(), *level::served().start());
    let (level, formats) = (own.level, Formats::at(own.level));
    let also = if oldest < level { format!(", and serves at {oldest}") } else { String::new() };
    format!("{own}\nlevel {level}{also}\nformats: {formats}").leak()
}

fn main() {
    Program::set_commit(env!("KEELHAUL_COMMIT"));
    let command = Cli::parse().command;
    keelhaul_node::process::init_logging(command.log_level());
    keelhaul_node::process::raise_file_limit();
    allocator::tune_c_library();
    allocator::start_purging();
    let code = match command.run() {
        Ok(()) => 0,
        Err(error) if exit::is_broken_pipe(&error) => exit::BROKEN_PIPE,
        Err(error) => {
            remote::output::complain(format_args!("{error:#}"));
            threads::explain_failure();
            exit::code(&error)
        }
    };
    #[cfg(training)]
    write_profile();
    keelhaul_node::process::exit(code)
}

// `make tuned` needs a profile, which is otherwise written by an exit handler.
#[cfg(training)]
#[expect(unsafe_code, reason = "LLVM's runtime has only a C interface")]
unsafe extern "C" {
    #[link_name = "__llvm_profile_write_file"]
    safe fn write_profile() -> std::ffi::c_int;
}
