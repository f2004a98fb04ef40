//! Kept versions, `undo` and `set`, as a script would use them.

use std::thread::sleep;
use std::time::{Duration, SystemTime};

use serde_json::{Value, json};

use crate::shell::Shell;

fn keeping() -> Shell {
    let shell = Shell::new();
    shell.ok("bucket set kh://farm --keep-old 7d");
    shell
}

/// Returns the new version.
fn put(shell: &Shell, name: &str, text: &str) -> Value {
    shell.write("file", text);
    shell.json(&format!("cp file kh://farm/{name} --json --attribute text={text}"))["version"]
        .take()
}

/// One field of each line that a command prints.
fn column(shell: &Shell, line: &str, field: &str) -> Value {
    let pick = |line| serde_json::from_str::<Value>(line).unwrap()[field].take();
    shell.ok(&format!("{line} --json")).lines().map(pick).collect()
}

fn moment() -> String {
    sleep(Duration::from_millis(5));
    let now = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
    sleep(Duration::from_millis(5));
    now
}

#[test]
fn a_kept_version_is_listed_read_copied_put_back_and_removed() {
    let shell = keeping();
    let (old, new) = (put(&shell, "a", "old"), put(&shell, "a", "newer"));
    assert_eq!(column(&shell, "ls kh://farm --versions", "version"), json!([new, old]));
    assert_eq!(column(&shell, "ls kh://farm --versions", "current"), json!([true, false]));
    shell.ok("rm kh://farm/a");
    assert_eq!(column(&shell, "ls kh://farm --versions", "current"), json!([false, false]));
    assert_eq!(shell.ok("ls kh://farm --versions --markers").matches("DELETED").count(), 1);

    assert_eq!(shell.ok(&format!("cat kh://farm/a --version {old}")), "old");
    assert_eq!(shell.ok(&format!("cp kh://farm/a - --version {new}")), "newer");
    assert_eq!(shell.json(&format!("stat kh://farm/a --version {old} --json"))["size"], 3);
    shell.ok(&format!("cp kh://farm/a kh://farm/b --version {old} --attribute n=1"));
    assert_eq!(
        shell.json("stat kh://farm/b --json")["attributes"],
        json!({"text": "old", "n": "1"})
    );
    shell.ok(&format!("undo kh://farm/a --version {old}"));
    shell.ok(&format!("rm kh://farm/a --version {old}"));
    assert_eq!(shell.ok("cat kh://farm/a"), "old");
    for command in ["stat", "rm", "undo"] {
        shell.fails(&format!("{command} kh://farm/a --version {old}"), 3, "version");
    }

    shell.ok("rm -r kh://farm");
    shell.fails("rb kh://farm", 1, "not empty");
    assert_eq!(shell.ok("rm -r kh://farm --all-versions --dry-run --exclude a"), "kh://farm/b\n");
    shell.ok("rm -r kh://farm --all-versions");
    shell.ok("rb kh://farm");
}

#[test]
fn a_folder_is_put_back_as_it_was_and_nothing_else_changes() {
    let shell = keeping();
    for name in ["show", "show/gone", "show/same", "show/spoilt", "show/went-before", "show2/x"] {
        put(&shell, name, "good");
    }
    shell.ok("rm kh://farm/show/went-before");
    let undo = format!("undo -r kh://farm/show --since {}", moment());
    shell.ok("rm -r kh://farm --exclude same");
    put(&shell, "show/spoilt", "bad");
    put(&shell, "show/new", "new");

    let before = shell.ok("ls -r kh://farm --versions");
    assert!(shell.ok(&format!("{undo} --dry-run")).contains("3 to restore, 1 unchanged"));
    assert_eq!(shell.ok("ls -r kh://farm --versions"), before);
    assert!(shell.ok(&undo).contains("3 restored, 1 unchanged"));
    let names = ["show", "show/gone", "show/new", "show/same", "show/spoilt"];
    assert_eq!(shell.names("ls -r kh://farm"), names);
    assert_eq!(shell.ok("cat kh://farm/show/spoilt"), "good");
    assert_eq!(shell.json("stat kh://farm/show/spoilt --json")["attributes"]["text"], "good");
    assert_eq!(column(&shell, &undo, "outcome"), json!(vec!["unchanged"; 4]));
}

#[test]
fn a_lock_holds_against_an_admin() {
    let shell = keeping();
    let old = put(&shell, "a", "old");
    shell.ok("bucket set kh://farm --lock");
    shell.ok("rm kh://farm/a");
    shell.fails(&format!("rm kh://farm/a --version {old}"), 1, "lock");
    shell.fails("rm -r kh://farm --all-versions", 1, "lock");
    assert_eq!(shell.ok("ls kh://farm"), "", "the delete's marker must stay too");
    for time in ["6d", "off"] {
        shell.fails(&format!("bucket set kh://farm --keep-old {time}"), 1, "lock");
    }
    shell.ok("bucket set kh://farm --keep-old 2w");
    let settings = shell.json("bucket show kh://farm --json");
    assert_eq!(json!([settings["keep_old"], settings["locked"]]), json!(["14d", true]));
    assert_eq!(shell.ok(&format!("cat kh://farm/a --version {old}")), "old");
}

#[test]
fn set_changes_only_what_it_is_given() {
    let shell = Shell::new();
    let metadata = || {
        let object = shell.json("stat kh://farm/a.mp4 --json");
        json!([object["content_type"], object["attributes"]])
    };
    let first = put(&shell, "a.mp4", "frames");
    let set = format!("set kh://farm/a.mp4 --attribute qc=a=b --if-version {first}");
    let keyed = format!("{set} --idempotency-key k --json");
    assert_eq!(shell.json(&keyed), shell.json(&keyed));
    shell.fails(&set, 4, "condition");
    assert_eq!(metadata(), json!(["video/mp4", { "text": "frames", "qc": "a=b" }]));
    shell.ok("set kh://farm/a.mp4 --content-type video/x --remove-attribute text");
    assert_eq!(metadata(), json!(["video/x", { "qc": "a=b" }]));
    shell.ok("set kh://farm/a.mp4 --replace-metadata --attribute only=1");
    assert_eq!(metadata(), json!(["", { "only": "1" }]));
    assert_eq!(shell.ok("cat kh://farm/a.mp4"), "frames");
}

#[test]
fn what_is_unclear_or_cannot_work_is_refused_with_its_cause() {
    let shell = keeping();
    shell.ok("mb kh://plain");
    put(&shell, "a", "new");
    for (line, code, cause) in [
        ("bucket set kh://farm", 2, "--keep-old"),
        ("bucket set kh://farm --keep-old 30", 2, "needs a unit"),
        ("bucket set kh://farm --keep-old 6M", 2, "minutes or months"),
        ("bucket set kh://farm --keep-old 0", 2, "off or forever"),
        ("bucket set kh://farm --keep-old never", 2, "off, forever or a time"),
        ("bucket set kh://farm --keep-old off --lock", 1, "a lock needs"),
        ("bucket set kh://farm/show/ --keep-old 1d", 1, "not a bucket"),
        ("bucket set kh://plain --lock", 1, "needs --keep-old"),
        ("bucket set kh://none --keep-old 1d", 3, "bucket not found"),
        ("undo kh://plain/a --since 1m", 1, "keeps no old versions"),
        ("undo kh://farm/a", 2, "--since"),
        ("undo kh://farm --since 1m", 1, "use -r"),
        ("undo -r kh://farm --version 1", 2, "cannot be used"),
        ("undo kh://farm/a --since 1h", 3, "nothing is kept"),
        ("undo kh://farm/a --since 8d", 3, "kept for 7d"),
        ("undo kh://farm/a --since 2020-01-02T03:04:05", 2, "its zone"),
        ("undo kh://farm/a --since 01/02/2020", 2, "its zone"),
        ("undo kh://farm/a --since 2020-01-02T03:04:05+01:00", 3, "2020-01-02T02:04:05.000Z"),
        ("undo kh://farm/a --since 2999-01-02T03:04:05Z", 1, "future"),
        ("set kh://farm/a", 2, "--content-type"),
        ("set kh://farm/a --attribute k=v --remove-attribute k", 1, "both"),
        ("set kh://farm/none --attribute k=v", 3, "not found"),
        ("cp file kh://farm/a --version 1", 1, "one kh:// SOURCE"),
    ] {
        shell.fails(line, code, cause);
    }
    shell.ok("bucket set kh://farm --keep-old Forever");
    shell.fails("bucket set kh://farm --lock", 1, "if you mean that");
    assert_eq!(shell.ok("ls kh://farm --versions").lines().count(), 1);
}

#[test]
fn the_longest_name_is_put_back_and_removed_as_any_other() {
    let (shell, name) = (keeping(), "x".repeat(1024));
    put(&shell, &name, "good");
    for flag in ["", "-r "] {
        let then = moment();
        put(&shell, &name, "bad");
        shell.ok(&format!("undo {flag}kh://farm/{name} --since {then}"));
        assert_eq!(shell.ok(&format!("cat kh://farm/{name}")), "good");
    }
    shell.ok(&format!("rm -r kh://farm/{name}"));
    assert_eq!(shell.ok("ls kh://farm"), "");
}

#[test]
fn o_137_a_repeated_undo_spares_what_was_written_over_its_work_and_says_so() {
    let shell = keeping();
    let put_both = |text| ["a", "b"].map(|name| put(&shell, name, text));
    let texts = || ["a", "b"].map(|name| shell.ok(&format!("cat kh://farm/{name}")));
    put_both("good");
    let undo = format!("undo -r kh://farm --since {}", moment());
    put_both("bad");
    shell.ok(&undo);
    let afterwards = moment();
    put(&shell, "a", "newer");
    shell.ok("rm kh://farm/b");
    shell.fails(&undo, 4, "put back before");
    assert_eq!(texts(), ["newer", "good"]);
    shell.ok(&format!("undo -r kh://farm --since {afterwards}"));
    assert_eq!(texts(), ["good", "good"]);
}

#[test]
fn o_137_a_set_that_changes_nothing_does_not_pass_for_an_undo() {
    let shell = keeping();
    put(&shell, "a", "good");
    let undo = format!("undo -r kh://farm --since {}", moment());
    shell.ok("set kh://farm/a --attribute text=good");
    put(&shell, "a", "bad");
    shell.ok(&undo);
    assert_eq!(shell.ok("cat kh://farm/a"), "good");
    put(&shell, "a", "newer");
    shell.ok("set kh://farm/a --attribute text=newer");
    shell.fails(&undo, 4, "put back before");
    assert_eq!(shell.ok("cat kh://farm/a"), "newer");
}

#[test]
fn o_137_a_folder_is_put_back_though_the_object_of_its_name_is_spared() {
    let shell = keeping();
    let put_both = |text| ["show", "show/a"].map(|name| put(&shell, name, text));
    put_both("good");
    let then = moment();
    put(&shell, "show", "bad");
    shell.ok(&format!("undo kh://farm/show --since {then}"));
    put_both("newer");
    shell.fails(&format!("undo -r kh://farm/show --since {then}"), 4, "put back before");
    assert_eq!(
        ["show", "show/a"].map(|it| shell.ok(&format!("cat kh://farm/{it}"))),
        ["newer", "good"]
    );
}
