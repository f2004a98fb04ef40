//! Keeps `docs/spec/guarantees.md`, `SECURITY.md` and the tests in step.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use walkdir::WalkDir;

const GUARANTEES: &str = include_str!("../../../docs/spec/guarantees.md");
const SECURITY: &str = include_str!("../../../SECURITY.md");

/// Each promise, and its last case.
const PROMISES: [(u32, char); 6] = [(1, 'h'), (2, 'f'), (3, 'h'), (4, 'h'), (5, 'm'), (6, 'd')];

fn test_names() -> BTreeSet<String> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let mut names = BTreeSet::new();
    let folders = ["crates", "sdk", "testing/interop", "testing/system"].into_iter();
    let files = folders
        .flat_map(|folder| WalkDir::new(root.join(folder)))
        .map(|file| file.unwrap().into_path());
    for path in files {
        let keyword = match path.extension().and_then(|extension| extension.to_str()) {
            Some("rs") => "fn ",
            Some("go") => "func ",
            Some("py") => "def ",
            _ => continue,
        };
        let source = fs::read_to_string(path).unwrap();
        let functions = source.split(keyword).filter_map(|rest| rest.split_once('('));
        names.extend(functions.map(|(name, _)| name.to_owned()));
    }
    names
}

/// `p2_a_c_...` names P2.a and P2.c.
fn names_case(test: &str, promise: u32, case: char) -> bool {
    test.split(&format!("p{promise}_")).skip(1).any(|rest| {
        rest.split('_').take_while(|word| word.len() == 1).any(|word| word.starts_with(case))
    })
}

/// The tests in the last cell of a table's row.
fn listed(row: &str) -> impl Iterator<Item = &str> {
    row.rsplit('|').nth(1).unwrap_or_default().split('`').skip(1).step_by(2)
}

#[test]
fn every_test_that_a_promise_or_a_claim_lists_exists() {
    let tests = test_names();
    let is_case = |row: &&str| {
        let starts = ["| P1.", "| P2.", "| P3.", "| P4.", "| P5.", "| P6.", "| F.", "| S-"];
        starts.iter().any(|start| row.starts_with(start))
    };
    let rows = Vec::from_iter(GUARANTEES.lines().chain(SECURITY.lines()).filter(is_case));
    assert!(rows.len() >= 72 && rows.iter().all(|row| listed(row).next().is_some()));
    let missing = rows.into_iter().flat_map(listed).filter(|test| !tests.contains(*test));
    assert_eq!(Vec::from_iter(missing), [""; 0], "there are no such tests");
}

#[test]
fn every_case_lists_a_test_that_names_it() {
    let mut faults = Vec::new();
    for (promise, case) in PROMISES.iter().flat_map(|&(p, last)| ('a'..=last).map(move |c| (p, c)))
    {
        let start = format!("| P{promise}.{case} |");
        let row = GUARANTEES.lines().find(|line| line.starts_with(&start)).unwrap_or_default();
        if !listed(row).any(|test| names_case(test, promise, case)) {
            faults.push(format!("P{promise}.{case} lists no test that names it"));
        }
    }
    assert!(faults.is_empty(), "{faults:#?}");
}
