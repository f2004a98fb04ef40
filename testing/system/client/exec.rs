//! Saving a program's output, with `cp --exec` or through a pipe.

use std::process::{Command, Stdio};

use crate::shell::Shell;

#[test]
fn p2_c_a_programs_output_is_saved_only_if_it_exits_with_0() {
    let shell = Shell::new();
    let exec = |options: &str, line: &str| {
        let output = shell.command(&format!("cp kh://farm/a.ts {options}")).arg(line).output();
        let output = output.unwrap();
        (output.status.code().unwrap(), String::from_utf8(output.stderr).unwrap())
    };
    assert_eq!(exec("--exec", "printf whole; printf said >&2"), (0, "said".into()));
    assert!(shell.ok("stat kh://farm/a.ts").contains("video/mp2t"));
    for (options, line, reason) in [
        ("--exec", "printf half; exit 3", "exit status: 3"),
        ("--size 4 --exec", "printf half; exec >&-; sleep 0.2; exit 4", "exit status: 4"),
        ("--exec", "head -c 3000000 /dev/zero; kill -9 $$", "SIGKILL"),
        ("--exec", "no-such-encoder", "exit status: 127"),
        ("--exec", "(printf half; exit 5) | cat", "exit status: 5"),
    ] {
        let (code, said) = exec(options, line);
        assert!(code == 1 && said.contains(reason), "{line}: {code}: {said}");
    }
    shell.fails("cp - kh://farm/a.ts --exec true", 1, "no SOURCE");
    shell.fails("cp kh://farm/a.ts --exec=", 2, "a value is required");
    assert_eq!(shell.ok("cat kh://farm/a.ts"), "whole");
}

/// Each writes more than a pipe holds, and so is still there when the command has begun.
#[test]
fn p2_c_a_pipe_whose_writer_is_killed_is_not_saved() {
    let shell = Shell::new();
    // Each writes more than the pipes hold, and so still runs when `cp` begins.
    for (end, filter, is_saved) in [
        ("kill -9 $$", "", false),
        ("sh -c 'kill -9 $$'; exit $?", "", false),
        ("exit 1", "", false),
        ("exec >&-; kill -9 $$", "", false),
        ("kill -9 $$", "cat | cat |", false),
        ("exit 1", "cat |", false),
        ("exec >&-; no-such-encoder", "cat | cat |", false),
        ("trap '' PIPE; yes", "head -c 4000000 |", false),
        ("sh -c 'head -c 3000000 /dev/zero; kill -9 $$' || true", "", true),
        ("true", "cat | cat |", true),
        ("exec yes", "head -c 4000000 |", true),
        ("trap '' PIPE; yes || true", "head -c 4000000 |", true),
    ] {
        let copy = shell.command("cp - kh://farm/a");
        let mut script = Command::new("sh");
        script.args([
            "-c",
            &format!(r#"sh -c "$WRITER" | {filter} {{ read -r _; exec "$0" "$@"; }}"#),
        ]);
        script.env("WRITER", format!("echo; head -c 3000000 /dev/zero; {end}"));
        script.arg(copy.get_program()).args(copy.get_args()).stdin(Stdio::null());
        let output = script.env("KEELHAUL_CONFIG", shell.cluster.client_config()).output().unwrap();
        assert_eq!(output.status.success(), is_saved, "{end} | {filter} {output:?}");
        assert_eq!(shell.names("ls kh://farm").len(), usize::from(is_saved), "{end}");
    }
}

#[test]
fn p2_c_an_empty_pipe_replaces_no_bytes_unless_its_size_is_given() {
    let shell = Shell::new();
    shell.write("old", "old");
    shell.ok("cp old kh://farm/a");
    for (name, options, left) in [
        ("a", "", "old"),
        ("a", " --live", "old"),
        ("a", " --size 0", ""),
        ("a", "", ""),
        ("b", "", ""),
        ("c", " --idempotency-key k", ""),
    ] {
        let (pipe, _) = std::io::pipe().unwrap();
        let copy = shell.command(&format!("cp - kh://farm/{name}{options}")).stdin(pipe).output();
        assert_eq!(copy.unwrap().status.success(), left.is_empty(), "{name}{options}");
        assert_eq!(shell.ok(&format!("cat kh://farm/{name}")), left);
    }
    shell.ok("cp old kh://farm/c");
    let mut repeat = shell.command("cp - kh://farm/c --idempotency-key k");
    assert!(repeat.stdin(std::io::pipe().map(|it| it.0).unwrap()).status().unwrap().success());
    assert_eq!(shell.ok("cat kh://farm/c"), "old");
}

#[test]
fn p2_c_a_token_that_cannot_read_saves_an_empty_pipe_to_a_new_name_only() {
    let shell = Shell::new();
    shell.write("old", "old");
    shell.ok("cp old kh://farm/a");
    let token = shell.ok(&format!("token {} --grant write:farm", shell.cluster.dir().display()));
    let config = shell.config_with(|it| _ = it.insert("token".into(), token.trim().into()));
    for (name, options, left) in [
        ("a", "", "old"),
        ("a", " --live", "old"),
        ("a", " --idempotency-key j", "old"),
        ("a", " --idempotency-key j --size 0", ""),
        ("b", "", ""),
        ("c", " --live", ""),
        ("d", " --idempotency-key k --size 0", ""),
        ("d", " --idempotency-key k", ""),
    ] {
        let mut copy = shell.command(&format!("cp - kh://farm/{name}{options} --config {config}"));
        let output = copy.stdin(std::io::pipe().map(|it| it.0).unwrap()).output().unwrap();
        assert_eq!(output.status.success(), left.is_empty(), "{name}{options}: {output:?}");
        assert_eq!(shell.ok(&format!("cat kh://farm/{name}")), left);
    }
}

#[test]
fn p2_c_only_the_commands_that_feed_a_pipe_are_its_writers() {
    let shell = Shell::new();
    let (bytes, copy) = ("echo; head -c 3000000 /dev/zero", r#"{ read -r _; exec "$0" "$@"; }"#);
    let jobs = "sh -c 'echo $$; exec sleep 600'";
    for (line, is_saved) in [
        (format!("(sh -c '{bytes}; kill -9 $$' | cat; true) | {copy}"), false),
        (format!("(sh -c '{bytes}; exit 1' | cat; true) | {copy}"), true),
        (format!("save() {{ cat | {copy}; }}; sh -c '{bytes}; kill -9 $$' | save \"$@\""), false),
        (format!("{jobs} | (read -r it; ({bytes}; kill $it; cat) | {copy})"), false),
        (
            format!("{jobs} | (read -r it; ({bytes}; kill $it; cat <&3) 3<&0 </dev/null | {copy})"),
            true,
        ),
        (format!("{jobs} | (read -r it; ({bytes}) | {copy}; code=$?; kill $it; exit $code)"), true),
    ] {
        let (copy, mut script) = (shell.command("cp - kh://farm/a"), Command::new("sh"));
        script.args(["-c", &line]).arg(copy.get_program()).args(copy.get_args());
        let output = script.env("KEELHAUL_CONFIG", shell.cluster.client_config()).output().unwrap();
        assert_eq!(output.status.success(), is_saved, "{line}: {output:?}");
    }
}

#[test]
fn p2_c_a_closed_input_is_not_an_empty_one() {
    let shell = Shell::new();
    for (source, input, is_saved) in
        [("-", "<&-", false), ("/dev/stdin", "<&-", false), ("-", "</dev/null", true)]
    {
        let copy = shell.command(&format!("cp {source} kh://farm/a"));
        let mut script = Command::new("sh");
        script.args(["-c", &format!(r#""$0" "$@" {input}"#)]).arg(copy.get_program());
        script.args(copy.get_args()).env("KEELHAUL_CONFIG", shell.cluster.client_config());
        assert_eq!(script.output().unwrap().status.success(), is_saved);
        assert_eq!(shell.names("ls kh://farm").len(), usize::from(is_saved));
    }
}
