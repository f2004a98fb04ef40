//! `cp --exec`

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
