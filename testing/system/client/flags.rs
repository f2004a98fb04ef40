//! Each flag of a command that writes or removes is acted on, or refused, whichever other comes with it.

use std::fs;

use crate::shell::Shell;

/// What must hold whenever a flag is given.
#[derive(Clone, Copy)]
enum Rule {
    /// With this value, nothing may change.
    Stops,
    /// If anything changes, the output or the objects then have this text.
    Shows(&'static str),
    /// It allows more, or only tunes the work.
    Allows,
}
use Rule::{Allows, Shows, Stops};

const DEST_CONFIG: &str = "--dest-config=CONFIG";
const FLAGS: &[(&str, Rule)] = &[
    ("--all-versions", Allows),
    ("--attribute=job=marked", Shows("marked")),
    ("--config=nowhere.toml", Stops),
    ("--content-type=text/typed", Shows("text/typed")),
    ("--delete", Allows),
    ("--dest-config=nowhere.toml", Stops),
    ("--dest-profile=nobody", Stops),
    ("--dry-run", Stops),
    ("--exclude=*.ts", Stops),
    ("--exec=false", Stops),
    ("--force", Allows),
    ("--idempotency-key=used", Stops),
    ("--if-absent", Stops),
    ("--if-version=987654321", Stops),
    ("--include=*.other", Stops),
    ("--jobs=1", Allows),
    ("--json", Shows("printed {")),
    ("--live", Allows),
    ("--part=2", Stops),
    ("--profile=nobody", Stops),
    ("--recursive", Allows),
    ("--remove-attribute=kept", Allows),
    ("--replace-metadata", Allows),
    ("--size-only", Allows),
    ("--size=999B", Stops),
    ("--timeout=1m", Allows),
    ("--upload=0123456789abcdef0123456789abcdef", Stops),
    ("--version=987654321", Stops),
    ("--help", Stops),
    // A flag that stops the work would hide that another is ignored, so these are tried too.
    ("--config=CONFIG", Allows),
    (DEST_CONFIG, Allows),
    ("--exclude=*.other", Allows),
    ("--idempotency-key=DEST_VERSION", Allows),
    ("--if-version=DEST_VERSION", Allows),
    ("--if-version=SOURCE_VERSION", Allows),
    ("--include=*.ts", Allows),
    ("--size=3B", Allows),
    ("--version=DEST_VERSION", Allows),
    ("--version=SOURCE_VERSION", Allows),
];

/// Every flag in the command's help.
fn flags_of(shell: &Shell, command: &str) -> Vec<(&'static str, Rule)> {
    let help = shell.ok(&format!("{command} --help"));
    let options = help.lines().filter_map(|line| line.get(6..).filter(|it| it.starts_with("--")));
    let entries = |option: &str| {
        let entries = Vec::from_iter(FLAGS.iter().filter(|it| name(it.0) == name(option)).copied());
        assert!(!entries.is_empty(), "`{command} {option}` has no rule here");
        entries
    };
    options.flat_map(entries).collect()
}

fn name(flag: &str) -> Option<&str> {
    flag.split([' ', '=']).next()
}

/// Gives the [`state`], and what the words in capitals stand for.
fn set_scene(shell: &Shell) -> (String, [(&'static str, String); 3]) {
    for (folder, bytes) in [("in", "new"), ("out", "older"), ("seed", "the oldest")] {
        _ = fs::remove_dir_all(shell.path(folder));
        shell.write(&format!("{folder}/a.ts"), bytes);
    }
    let version = |line| shell.json(line)["version"].to_string();
    let words = [
        ("CONFIG", shell.cluster.client_config().display().to_string()),
        ("SOURCE_VERSION", version("cp in/a.ts kh://farm/in/ --json")),
        ("DEST_VERSION", version("cp seed/a.ts kh://farm/out/ --json")),
    ];
    (state(shell), words)
}

fn state(shell: &Shell) -> String {
    format!("{}{:?}", shell.ok("ls -r kh://farm --json"), shell.tree(""))
}

fn try_every_pair(line: &str) {
    let shell = Shell::new();
    shell.ok("cp --exec true kh://farm/out/a.ts --idempotency-key used --attribute other=1");
    let flags = flags_of(&shell, line.split(' ').next().unwrap());
    let ((mut before, mut words), mut changes) = (set_scene(&shell), 0);
    for (at, first) in flags.iter().enumerate() {
        for second in
            flags[..at].iter().filter(|it| name(it.0) != name(first.0)).map(Some).chain([None])
        {
            let given = Vec::from_iter(second.into_iter().chain([first]));
            let mut command = shell.command(line);
            for (flag, _) in &given {
                command.arg(words.iter().fold(flag.to_string(), |it, (a, b)| it.replace(a, b)));
            }
            let output = command.output().unwrap();
            if state(&shell) == before {
                continue;
            }
            let object = shell.command("stat kh://farm/out/a.ts").output().unwrap().stdout;
            let seen = format!("printed {}{}", output.stdout.escape_ascii(), object.escape_ascii());
            // With no object among its sources, a command needs only DEST's cluster.
            let is_all_at_dest = line.contains(" in") && given.iter().any(|it| it.0 == DEST_CONFIG);
            let counts =
                |flag| !(is_all_at_dest && matches!(name(flag), Some("--config" | "--profile")));
            for (flag, rule) in given.into_iter().filter(|it| counts(it.0)) {
                let is_heeded = match rule {
                    Stops => false,
                    Shows(text) => seen.contains(text),
                    Allows => true,
                };
                assert!(is_heeded, "{flag} is ignored in {command:?}: {output:?}");
            }
            ((before, words), changes) = (set_scene(&shell), changes + 1);
        }
    }
    assert!(changes > 2, "`{line}` hardly ever acts");
}

macro_rules! pairs {
    ($($name:ident: $line:literal,)*) => {$(
        #[test]
        fn $name() {
            try_every_pair($line);
        }
    )*};
}

pairs! {
    of_an_upload: "cp in/a.ts kh://farm/out/a.ts",
    of_a_download: "cp kh://farm/in/a.ts out/a.ts",
    of_a_copy: "cp kh://farm/in/a.ts kh://farm/out/a.ts",
    of_a_move: "mv kh://farm/in kh://farm/out",
    of_a_removal: "rm kh://farm/out/a.ts",
    of_a_sync: "sync in kh://farm/out",
    of_a_change_of_metadata: "set kh://farm/out/a.ts",
}
