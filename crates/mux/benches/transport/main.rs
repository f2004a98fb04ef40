//! The transport beside bare TLS and a tuned HTTP/2. Linux only.
//!
//! `cargo bench -p keelhaul-mux -- [cost] [tls] [latency] [stall] [memory]`
//!
//! Each end is a process of its own with one thread: this program, started again with a role.
//! `latency` makes two network namespaces, so it needs root and `iproute2`. `ROUNDS` sets how often
//! each case is run.

mod client;
mod report;
mod stacks;
mod system;

use anyhow::{Result, bail};

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).filter(|word| word != "--bench").collect();
    let arguments: Vec<_> = arguments.iter().map(String::as_str).collect();
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
    match arguments[..] {
        ["serve", stack, address, keys, budget] => {
            runtime()?.block_on(stacks::serve(stack.parse()?, address, keys, budget.parse()?))
        }
        ["client", stack, address, keys, server, ref test @ ..] => {
            let target = client::Target { stack: stack.parse()?, address, keys, server };
            let figures = runtime()?.block_on(client::run(&target, test))?;
            println!("{}", figures.iter().map(f64::to_string).collect::<Vec<_>>().join(" "));
            Ok(())
        }
        [] => ["cost", "latency", "stall", "memory"].into_iter().try_for_each(part),
        _ => arguments.into_iter().try_for_each(part),
    }
}

fn part(name: &str) -> Result<()> {
    match name {
        "cost" => report::cost(),
        "tls" => report::bare_tls(),
        "latency" => report::latency(),
        "stall" => report::stall(),
        "memory" => report::memory(),
        _ => bail!("no benchmark is called {name}"),
    }
}
