//! Keeps `docs/spec/guarantees.md` and the tests in step.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use walkdir::WalkDir;

const GUARANTEES: &str = include_str!("../../../docs/spec/guarantees.md");

/// Each promise, and its last case.
const PROMISES: [(u32, char); 6] = [(1, 'h'), (2, 'f'), (3, 'h'), (4, 'h'), (5, 'k'), (6, 'c')];

fn test_names() -> BTreeSet<String> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let mut names = BTreeSet::new();
    let folders = ["crates", "testing/system"].into_iter();
    let files = folders
        .flat_map(|folder| WalkDir::new(root.join(folder)))
        .map(|file| file.unwrap().into_path());
    for path in files.filter(|path| path.extension().is_some_and(|extension| extension == "rs")) {
        let source = fs::read_to_string(path).unwrap();
        let functions = source.split("fn ").filter_map(|rest| rest.split_once('('));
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

#[test]
fn every_case_lists_tests_that_exist_and_name_it() {
    let tests = test_names();
    let mut faults = Vec::new();
    for (promise, case) in PROMISES.iter().flat_map(|&(p, last)| ('a'..=last).map(move |c| (p, c)))
    {
        let start = format!("| P{promise}.{case} |");
        let row = GUARANTEES.lines().find(|line| line.starts_with(&start)).unwrap_or_default();
        let last_cell = row.rsplit('|').nth(1).unwrap_or_default();
        let listed: Vec<_> = last_cell.split('`').skip(1).step_by(2).collect();
        if !listed.iter().any(|test| names_case(test, promise, case)) {
            faults.push(format!("P{promise}.{case} lists no test that names it"));
        }
        let missing = listed.iter().filter(|test| !tests.contains(**test));
        faults.extend(missing.map(|test| format!("P{promise}.{case}: there is no {test}")));
    }
    assert!(faults.is_empty(), "{faults:#?}");
}
