//! Keeps the specifications, the code and the tests in step.
//!
//! Prose cites a requirement as it is written in its document. A test may also do so in its name,
//! in lower case and with an underscore for the hyphen.

#![allow(clippy::unwrap_used, reason = "a test's helpers may panic as the test does")]

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Each document's letter, and where it is.
const TRANSPORT: (char, &str) = ('T', "docs/spec/protocol.md");
const OPERATIONS: (char, &str) = ('O', "docs/spec/requests.md");

/// The numbers that follow `prefix` where it starts a word.
fn numbers(text: &str, prefix: &str) -> BTreeSet<u32> {
    let starts = text.match_indices(prefix).map(|(at, _)| at);
    starts
        .filter(|&at| !text[..at].ends_with(char::is_alphanumeric))
        .filter_map(|at| {
            text[at + prefix.len()..].split(|c: char| !c.is_ascii_digit()).next()?.parse().ok()
        })
        .collect()
}

fn defined((letter, document): (char, &str)) -> BTreeSet<u32> {
    let text = fs::read_to_string(Path::new(ROOT).join(document)).unwrap_or_default();
    numbers(&text, &format!("**{letter}-"))
}

fn cited(text: &str, letter: char) -> BTreeSet<u32> {
    let mut cited = numbers(text, &format!("{letter}-"));
    for line in text.lines().filter(|line| line.contains("fn ") || line.contains("def test")) {
        cited.extend(numbers(line, &format!("{}_", letter.to_ascii_lowercase())));
    }
    cited
}

/// The source files under `folder`, with their text.
fn sources(folder: &Path) -> Vec<(PathBuf, String)> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let (path, name) = (entry.path(), entry.file_name().into_string().unwrap());
        if entry.file_type().unwrap().is_dir() {
            // Cargo and Python mark what they generate.
            let is_generated =
                ["CACHEDIR.TAG", "pyvenv.cfg"].iter().any(|mark| path.join(mark).exists());
            if !name.starts_with('.') && name != "target" && !is_generated {
                found.extend(sources(&path));
            }
        } else if [".rs", ".go", ".py", ".proto"].iter().any(|ending| name.ends_with(ending)) {
            let text = fs::read_to_string(&path).unwrap();
            found.push((path.strip_prefix(ROOT).unwrap().to_owned(), text));
        }
    }
    found
}

#[test]
fn every_requirement_that_is_cited_exists() {
    let sources = sources(Path::new(ROOT));
    for document in [TRANSPORT, OPERATIONS] {
        let defined = defined(document);
        for (path, text) in &sources {
            let unknown = &cited(text, document.0) - &defined;
            assert!(unknown.is_empty(), "{path:?} cites {unknown:?}, not in {}", document.1);
        }
    }
}

#[test]
fn every_transport_requirement_is_cited_by_a_test() {
    let mut untested = defined(TRANSPORT);
    assert!(!untested.is_empty());
    for (path, text) in sources(Path::new(ROOT)) {
        if path.iter().any(|part| part == "tests") || path.starts_with("testing/system") {
            untested = &untested - &cited(&text, TRANSPORT.0);
        }
    }
    assert!(untested.is_empty(), "no test cites {untested:?} of {}", TRANSPORT.1);
}
