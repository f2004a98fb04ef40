//! Include and exclude patterns.

use std::path::Path;

use anyhow::ensure;
use globset::{GlobBuilder, GlobSet, GlobSetBuilder};
use walkdir::{DirEntry, WalkDir};

/// The options that choose among the names under a folder. Their order does not matter.
#[derive(Clone, clap::Args)]
pub(crate) struct Patterns {
    /// Only names that match, as in .gitignore: '*.ts', 'takes/**/final'. It can be repeated
    #[arg(long, value_name = "PATTERN", value_parser = parse)]
    include: Vec<GlobSet>,
    /// No names that match, even if they are included. It can be repeated
    #[arg(long, value_name = "PATTERN", value_parser = parse_exclusion)]
    exclude: Vec<GlobSet>,
}

impl Patterns {
    pub(crate) fn is_empty(&self) -> bool {
        self.include.is_empty() && self.exclude.is_empty()
    }

    /// Whether to act on `name`, which is relative to the folder.
    pub(crate) fn admit(&self, name: &str) -> bool {
        let matches = |patterns: &[GlobSet]| patterns.iter().any(|it| it.is_match(name));
        (self.include.is_empty() || matches(&self.include)) && !matches(&self.exclude)
    }

    /// All that is under `root`, but for its folders. One that is excluded is not looked into, so
    /// nothing that is wrong with it, or in it, is an error.
    pub(crate) fn walk(
        &self,
        root: &Path,
        follow_links: bool,
    ) -> impl Iterator<Item = walkdir::Result<DirEntry>> {
        let is_excluded_folder = move |path: &Path| {
            let name = path.strip_prefix(root).ok().filter(|it| *it != Path::new(""));
            let name = name.map(|it| format!("{}/", it.to_string_lossy()));
            name.is_some_and(|name| self.exclude.iter().any(|it| it.is_match(&name)))
        };
        let entries = WalkDir::new(root).follow_links(follow_links).into_iter();
        let entries = entries
            .filter_entry(move |it| !(it.file_type().is_dir() && is_excluded_folder(it.path())));
        entries.filter(move |entry| match entry {
            Ok(entry) => !entry.file_type().is_dir(),
            // A link that is a loop, or leads nowhere, is an error before it is an entry.
            Err(error) => !error.path().is_some_and(is_excluded_folder),
        })
    }

    /// Fails if there are patterns but no folder for them to choose from.
    pub(crate) fn expect_folder(&self, is_recursive: bool) -> anyhow::Result<()> {
        ensure!(is_recursive || self.is_empty(), "--include and --exclude need -r");
        Ok(())
    }
}

/// A pattern with no slash before its end matches at any depth. One that matches a folder covers
/// all that is under it, and one that ends with a slash matches only folders.
fn parse(pattern: &str) -> anyhow::Result<GlobSet> {
    let stem = pattern.trim_end_matches('/');
    ensure!(!stem.is_empty(), "the pattern is empty");
    let depth = if stem.contains('/') { "" } else { "**/" };
    let itself = format!("{depth}{}", stem.trim_start_matches('/'));
    let glob = |text: &str| GlobBuilder::new(text).literal_separator(true).build();
    let mut set = GlobSetBuilder::new();
    set.add(glob(&format!("{itself}/**"))?);
    if !pattern.ends_with('/') {
        set.add(glob(&itself)?);
    }
    Ok(set.build()?)
}

/// The aws CLI's idiom would quietly do nothing here.
fn parse_exclusion(pattern: &str) -> anyhow::Result<GlobSet> {
    ensure!(pattern != "*", "that excludes everything; --include alone leaves out the rest");
    parse(pattern)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_match_as_in_gitignore() {
        for (pattern, hits, misses) in [
            ("*.ts", &["a.ts", "x/y/a.ts", "a.ts/b", ".ts"][..], &["a.tsx", "ts"][..]),
            ("tmp/", &["tmp/a", "x/tmp/a/b"], &["tmp", "tmp2/a"]),
            ("/tmp", &["tmp", "tmp/a"], &["x/tmp"]),
            ("a/*.{ts,m4s}", &["a/1.ts", "a/2.m4s"], &["a/b/1.ts", "x/a/1.ts"]),
            ("a/**/z", &["a/z", "a/b/c/z"], &["z", "a/bz"]),
        ] {
            let set = parse(pattern).unwrap();
            assert!(hits.iter().all(|name| set.is_match(name)), "{pattern}");
            assert!(!misses.iter().any(|name| set.is_match(name)), "{pattern}");
        }
    }
}
