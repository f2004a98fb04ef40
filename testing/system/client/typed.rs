//! A command does what was typed, and nothing else.

use serde_json::json;

use crate::shell::Shell;

#[test]
fn a_value_with_two_meanings_is_refused_and_changes_nothing() {
    let shell = Shell::new();
    for (line, cause) in [
        ("admin expire kh://farm/ --after=6M", "minutes or months"),
        ("admin limit default --memory=64", "needs a unit"),
        ("s3 --check --domain=example.com:9000", "no port"),
    ] {
        shell.fails(line, 2, cause);
    }
    shell.fails("ls --timeout=0s", 1, "at least 1ms");
    shell.fails("presign kh://farm/a --endpoint=http://front:90000", 1, "HOST:PORT");
    assert_eq!(shell.ok("admin policy"), "");
    shell.ok("admin expire kh://farm/ --after=1w12h");
    assert!(shell.ok("admin policy").ends_with("after 180h\n"));
}

#[test]
fn a_copy_changes_only_the_metadata_that_it_is_given() {
    let shell = Shell::new();
    let metadata = |name| {
        let object = shell.json(&format!("stat kh://farm/{name} --json"));
        json!([object["content_type"], object["attributes"]])
    };
    shell.write("a.mp4", "frames");
    shell.ok("cp a.mp4 kh://farm/ --attribute=title=pilot --attribute=qc=due");
    shell.ok("mv kh://farm/a.mp4 kh://farm/b.mp4 --content-type=video/x");
    assert_eq!(metadata("b.mp4"), json!(["video/x", { "title": "pilot", "qc": "due" }]));
    shell.ok("cp kh://farm/b.mp4 kh://farm/b.mp4 --attribute=qc=ok");
    assert_eq!(metadata("b.mp4"), json!(["video/x", { "title": "pilot", "qc": "ok" }]));

    // A repeat gets its first answer, whatever has become of the source.
    let keyed = "cp kh://farm/b.mp4 kh://farm/c --idempotency-key=k --json --attribute=n=";
    let first = shell.ok(&format!("{keyed}1"));
    shell.ok("cp kh://farm/b.mp4 kh://farm/b.mp4 --replace-metadata --attribute=new=yes");
    assert_eq!(metadata("b.mp4"), json!(["video/mp4", { "new": "yes" }]));
    assert_eq!(shell.ok(&format!("{keyed}1")), first);
    shell.fails(&format!("{keyed}2"), 4, "key");
    shell.ok("rm kh://farm/b.mp4");
    assert_eq!(shell.ok(&format!("{keyed}1")), first);
    shell.fails(
        "cp kh://farm/b.mp4 kh://farm/d --attribute=n=1 --idempotency-key=k",
        3,
        "not found",
    );
}

#[test]
fn o_14_a_tree_that_is_not_found_says_nothing_of_its_key() {
    let shell = Shell::new();
    for line in ["cp -r kh://farm/x/ kh://farm/y/", "cp -r kh://late/x/ kh://late/y/"] {
        shell.fails(line, 3, "not found");
        shell.fails(&format!("{line} --idempotency-key=k"), 1, "an earlier run with this key");
    }
}
