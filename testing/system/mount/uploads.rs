//! A job destroys no upload that it has not seen, unless it has asked to replace that name.

use crate::scene::{failed, scene};

const UPLOAD: &str = "printf theirs | $K cp - kh://video/a";

#[test]
fn an_upload_during_a_job_is_replaced_only_if_the_job_asked_for_that() {
    scene(|scene| {
        // What `a` has at first, the job's steps before and after the upload, its exit code, and what `a` has then.
        for (first, before, after, code, last) in [
            (Some("old"), "rm a", ":", 0, "theirs"),
            (Some("old"), "cat a", "rm a", 0, "theirs"),
            (Some("old"), "echo > a; rm a", ":", 0, "theirs"),
            (Some("old"), "echo > a; mv a c", ":", 0, "theirs"),
            (Some("old"), "mv b a; rm a", ":", 0, "theirs"),
            (Some("old"), "mv a c", ":", 4, "theirs"),
            (Some("old"), "cat a", "mv a c; rm c", 1, "theirs"),
            (Some("old"), "rm a; printf mine >> a", ":", 4, "theirs"),
            (Some("old"), "sort -o a a", ":", 4, "theirs"),
            (Some(""), "touch a", ":", 0, "theirs"),
            (Some(""), "printf mine >> a", ":", 4, "theirs"),
            (None, "touch a", ":", 0, "theirs"),
            (None, "printf mine > a; rm a", ":", 0, "theirs"),
            (None, "printf mine | dd of=a conv=notrunc", ":", 4, "theirs"),
            (None, "set -C; : > a", ":", 4, "theirs"),
            (None, "mv -n b a", ":", 4, "theirs"),
            (None, "printf mine > a", ":", 0, "mine"),
            (None, "touch a; printf mine > a", ":", 0, "mine"),
            (Some("old"), "printf mine > a", ":", 0, "mine"),
            (Some("old"), "mv b a", ":", 0, "other"),
        ] {
            scene.put("b", "other");
            first.inspect(|it| scene.put("a", it));
            let output =
                scene.job(&format!("echo > first; {before}; {UPLOAD}; {after}")).output().unwrap();
            let found = (output.status.code(), scene.text("a"), scene.get("first").is_some());
            assert_eq!(found, (Some(code), Some(last.into()), code == 0), "{before}: {output:?}");
            scene.cluster.run(&["rm", "-r", "kh://video/"]);
        }
    });
}

#[test]
fn what_a_job_has_seen_is_removed() {
    scene(|scene| {
        ["a", "b", "c", "d", "e"].iter().for_each(|name| scene.put(name, name));
        scene.run(&format!(
            "cat a; {UPLOAD}; cat a; rm a; mv b c; rm c; echo > d; rm d; rm e; set -C; echo new > e"
        ));
        assert_eq!((scene.names(), scene.text("e").unwrap()), (vec!["e".into()], "new\n".into()));
    });
}

#[test]
fn a_save_that_fails_says_which_were_made_and_removes_nothing() {
    scene(|scene| {
        scene.put("old", "old");
        let grants =
            ["--grant=read,list,delete:video", "--grant=write:video/a", "--grant=write:video/c"];
        let dir = scene.cluster.dir().to_str().unwrap();
        let token = scene.cluster.run(&[&["token", dir, "--subject=job"], &grants[..]].concat());
        let text = std::fs::read_to_string(scene.cluster.client_config()).unwrap();
        let mut config: toml::Table = text.parse().unwrap();
        config.insert("token".into(), token.trim().into());
        let path = scene.cluster.dir().join("job.toml");
        std::fs::write(&path, config.to_string()).unwrap();
        let mut job = scene.job("rm old; echo > a; echo > b; echo > c");
        let said = failed(job.env("KEELHAUL_CONFIG", path)).1;
        assert!(
            said.contains("saved kh://video/a\n") && said.contains("1 of its 4 changes"),
            "{said}"
        );
        assert!(said.contains("video/b is unchanged") && scene.names() == ["a", "old"], "{said}");
    });
}
