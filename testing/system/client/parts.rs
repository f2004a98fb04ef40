//! One object, written in parts by separate commands.

use std::io::Write;

use keelhaul_lab::{MIB, random_bytes};

use crate::shell::Shell;

#[test]
fn parts_from_files_and_pipes_become_one_object_only_when_all_are_there() {
    let shell = Shell::new();
    let id = shell.ok("upload begin kh://farm/film.mp4 --attribute title=pilot");
    let upload = format!("kh://farm/film.mp4 --upload {}", id.trim());
    let middle = random_bytes(1, 3 * MIB + 1);
    shell.write("first", "head");
    shell.write("second", &middle);
    shell.ok(&format!("cp second {upload} --part 2"));
    shell.fails(&format!("upload finish {upload} --parts 3"), 1, "not saved yet: 1, 3");

    let mut encoder = shell.spawn(&format!("cp - {upload} --part 3"));
    shell.ok(&format!("cp second {upload} --part 1"));
    assert_eq!(shell.json(&format!("cp first {upload} --part 1 --json"))["size"], 4);
    encoder.stdin.take().unwrap().write_all(b"tail").unwrap();
    assert!(encoder.wait().unwrap().success());
    shell.fails(&format!("upload finish {upload} --parts 2"), 1, "saved beyond part 2: 3");
    shell.fails(&format!("upload finish {upload} --parts 3 --if-version 9"), 4, "condition");
    shell.fails("stat kh://farm/film.mp4", 3, "not found");
    assert_eq!(shell.ok(&format!("upload ls {upload}")).lines().count(), 3);
    assert_eq!(shell.json("upload ls kh://farm --json")["upload"], id.trim());

    let finish = format!("upload finish {upload} --parts 3 --if-absent --json");
    assert_eq!(shell.json(&finish), shell.json(&finish));
    assert!(shell.bytes("cat kh://farm/film.mp4") == [b"head", &middle[..], b"tail"].concat());
    let object = shell.json("stat kh://farm/film.mp4 --json");
    assert_eq!(object["content_type"], "video/mp4");
    assert_eq!(object["attributes"]["title"], "pilot");
    assert_eq!(shell.ok("upload ls kh://farm"), "");
}

#[test]
fn a_part_that_would_go_astray_is_refused() {
    let shell = Shell::new();
    shell.write("a", "frames");
    let id = shell.ok("upload begin kh://farm/film").trim().to_owned();
    let upload = format!("kh://farm/film --upload {id}");
    for (line, code, reason) in [
        (format!("cp a {upload}"), 2, "--part"),
        ("cp a kh://farm/film --part 1".to_owned(), 2, "--upload"),
        (format!("cp a {upload} --part 0"), 2, "1..=10000"),
        (format!("cp a {upload}0 --part 1"), 2, "upload begin"),
        (format!("cp a kh://farm/other --upload {id} --part 1"), 3, "upload"),
        (format!("cp kh://farm/a {upload} --part 1"), 1, "from one file"),
        (format!("cp a {upload} --part 1 --if-absent"), 1, "upload finish"),
        (format!("cp a {upload} --part 1 --attribute a=b"), 1, "upload begin"),
        (format!("presign {upload} --part 1 --method GET"), 1, "only for PUT"),
        ("upload begin kh://farm/films/".to_owned(), 1, "folder"),
    ] {
        shell.fails(&line, code, reason);
    }
    shell.ok(&format!("cp a {upload} --part 1"));
    shell.ok(&format!("upload abort {upload}"));
    shell.fails(&format!("upload finish {upload} --parts 1"), 3, "upload");
    assert_eq!(shell.ok("ls kh://farm"), "");
}
