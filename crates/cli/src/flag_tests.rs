//! clap drops a flag's `requires` if another flag conflicts with what is required. The first would then
//! be accepted, and ignored.

use clap::error::{ContextKind, ErrorKind};
use clap::{Arg, Command, CommandFactory, value_parser};

/// The same rules, for any values.
fn lenient(command: Command) -> Command {
    command.mut_args(|arg| match arg.get_action().takes_values() {
        true => arg.value_parser(value_parser!(String)),
        false => arg,
    })
}

fn word(arg: &Arg) -> String {
    match arg.get_long() {
        Some(long) if arg.get_action().takes_values() => format!("--{long}=1"),
        Some(long) => format!("--{long}"),
        None => "1".into(),
    }
}

/// What clap says that a line lacks, if that is why it refuses it.
fn parse(command: &mut Command, args: &[&Arg]) -> Result<(), Option<String>> {
    let line = ["keelhaul".into()].into_iter().chain(args.iter().map(|it| word(it)));
    command.try_get_matches_from_mut(line).map(drop).map_err(|error| {
        let missing = error.get(ContextKind::InvalidArg).map(ToString::to_string);
        missing.filter(|_| error.kind() == ErrorKind::MissingRequiredArgument)
    })
}

fn find_dropped(command: &Command, found: &mut Vec<String>, tried: &mut usize) {
    command.get_subcommands().for_each(|it| find_dropped(it, found, tried));
    let mut command = lenient(command.clone());
    command.build();
    let args = Vec::from_iter(command.get_arguments().cloned());
    let (places, flags): (Vec<_>, Vec<_>) = args.iter().partition(|it| it.is_positional());
    let (needed, flags): (Vec<_>, Vec<_>) = flags.into_iter().partition(|it| it.is_required_set());
    for count in 0..=places.len() {
        let base = [&places[..count], &needed].concat();
        let lacked_anyway = parse(&mut command, &base).err().flatten();
        for &first in &flags {
            let Err(Some(lacked)) = parse(&mut command, &[&base[..], &[first]].concat()) else {
                continue;
            };
            if lacked_anyway.as_ref().is_some_and(|it| it.contains(&lacked)) {
                continue;
            }
            // The flag that frees it may itself require a third.
            let others = flags.iter().copied().filter(|it| !lacked.contains(&it.to_string()));
            for (second, third) in others.clone().flat_map(|a| others.clone().map(move |b| (a, b)))
            {
                let mut line = [&base[..], &[first, second, third]].concat();
                line.dedup();
                *tried += 1;
                if parse(&mut command, &line).is_ok() {
                    found.push(format!("{command} {first} {second} {third} lacks {lacked}"));
                }
            }
        }
    }
}

#[test]
fn no_flag_frees_another_of_what_it_requires() {
    let (mut found, mut tried) = (Vec::new(), 0);
    find_dropped(&crate::Cli::command(), &mut found, &mut tried);
    assert!(tried > 100 && found.is_empty(), "of {tried} lines: {found:#?}");
}
