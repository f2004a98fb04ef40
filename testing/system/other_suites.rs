//! The suites in Go and Python, as tests of Cargo's, so that they wait in the same queue as the rest.
//!
//! Each module of tests is one test here, with a cluster of its own. They need `make test-programs`.

use std::path::Path;
use std::process::{Command, ExitCode};
use std::{env, fs};

use keelhaul_lab::keelhaul;
use libtest_mimic::{Arguments, Trial};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn main() -> ExitCode {
    let mut all = Vec::new();
    for module in ["sdk/go", "sdk/go/khblob", "testing/checker"] {
        all.push(script(
            format!("go::{module}"),
            format!("go -C {module} test -count=1 -vet=off ./..."),
        ));
    }
    for module in modules_in("testing/interop") {
        let run = format!("testing/interop/run \"$TARGET\" interop.{module}");
        all.push(script(format!("s3::{module}"), run));
    }
    let python = "cd sdk/python && PATH=$TARGET/python-dev/bin:$PATH &&";
    for module in modules_in("sdk/python/tests") {
        let pytest = format!("pytest --quiet -p no:cacheprovider tests/{module}.py");
        all.push(script(format!("python::{module}"), format!("{python} {pytest}")));
        if module.starts_with("test_fsspec") || module == "test_transfers" {
            let run = format!("{python} PYTHONPATH=$TARGET/python-dev/oldest {pytest}");
            all.push(script(format!("python::oldest_fsspec::{module}"), run));
        }
    }
    let mypy = format!("{python} mypy --cache-dir \"$TARGET/python-dev/mypy\"");
    all.push(script("python::types".into(), mypy));
    all.push(script("bench".into(), "python3 -m unittest bench.compare.test_bench".into()));
    let pack = r#"scripts/dist "$TARGET/debug/keelhaul" "$TARGET"/test-wheel/*.whl "$TARGET/dist""#;
    let install = "PACKAGES=$TARGET/dist python3 -m unittest discover testing/packages";
    all.push(script("packages".into(), format!("{pack} && {install}")));
    libtest_mimic::run(&Arguments::from_args(), all).exit_code()
}

fn modules_in(folder: &str) -> Vec<String> {
    let files = fs::read_dir(Path::new(ROOT).join(folder)).expect("a folder of tests").flatten();
    let modules =
        files.filter_map(|it| Some(it.file_name().to_str()?.strip_suffix(".py")?.to_owned()));
    let modules = Vec::from_iter(modules.filter(|it| it.starts_with("test_")));
    assert!(!modules.is_empty(), "{folder} has no tests");
    modules
}

/// A test that passes if `line` does, in the repository's root.
fn script(name: String, line: String) -> Trial {
    Trial::test(name, move || {
        let programs = keelhaul().with_file_name("");
        let path = format!("{}:{}", programs.display(), env::var("PATH")?);
        let target = programs.parent().ok_or("no build folder")?;
        let mut shell = Command::new("sh");
        shell.args(["-c", &line]).current_dir(ROOT).env("PATH", path).env("TARGET", target);
        let status = shell.status()?;
        if status.success() { Ok(()) } else { Err(format!("{status}: {line}").into()) }
    })
}
