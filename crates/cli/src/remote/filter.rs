//! Include and exclude patterns.

use std::collections::BTreeSet;

use anyhow::ensure;
use globset::GlobBuilder;
use regex_automata::meta::Regex;

/// The options that choose among the names under a folder. Their order does not matter.
#[derive(Clone, Default, clap::Args)]
pub(crate) struct Patterns {
    /// Only names that match, as in .gitignore: '*.ts', 'takes/**/final'. It can be repeated
    #[arg(long, value_name = "PATTERN", value_parser = parse)]
    include: Vec<Pattern>,
    /// No names that match, even if they are included. It can be repeated
    #[arg(long, value_name = "PATTERN", value_parser = parse_exclusion)]
    exclude: Vec<Pattern>,
}

#[derive(Clone)]
struct Pattern {
    text: String,
    regex: Regex,
}

impl Patterns {
    pub(crate) fn is_empty(&self) -> bool {
        self.include.is_empty() && self.exclude.is_empty()
    }

    /// The same for the same patterns in any order.
    pub(crate) fn describe(&self) -> String {
        let lists = [&self.include, &self.exclude];
        format!("{:?}", lists.map(|it| BTreeSet::from_iter(it.iter().map(|it| &it.text))))
    }

    /// Whether to act on `name`, which is relative to the folder.
    pub(crate) fn admit(&self, name: &str) -> bool {
        let matches = |patterns: &[Pattern]| patterns.iter().any(|it| it.regex.is_match(name));
        (self.include.is_empty() || matches(&self.include)) && !matches(&self.exclude)
    }

    /// Whether nothing under the folder `name` is to be acted on.
    pub(super) fn exclude_folder(&self, name: &str) -> bool {
        self.exclude.iter().any(|it| it.regex.is_match(&format!("{name}/")))
    }

    /// Fails if there are patterns but no folder for them to choose from.
    pub(crate) fn expect_folder(&self, is_recursive: bool) -> anyhow::Result<()> {
        ensure!(is_recursive || self.is_empty(), "--include and --exclude need -r");
        Ok(())
    }
}

/// A pattern with no slash before its end matches at any depth. One that matches a folder covers
/// all that is under it, and one that ends with a slash matches only folders.
fn parse(pattern: &str) -> anyhow::Result<Pattern> {
    let stem = pattern.trim_end_matches('/');
    let depth = if stem.contains('/') { "" } else { "**/" };
    let mut regexes = Vec::new();
    for choice in choices(stem.trim_start_matches("./").trim_start_matches('/')) {
        if choice.is_empty() {
            continue;
        }
        ensure!(
            !choice.split('/').any(|part| matches!(part, "" | "." | "..")),
            "{choice:?} has a part that is empty, . or ..; a first or last slash must be outside any braces"
        );
        // Before another slash, `**` would stand for no folder too.
        let is_any = pattern.ends_with('/') && choice.rsplit('/').next() == Some("**");
        regexes.push(regex_of(&format!("{depth}{choice}{}/**", if is_any { "/*" } else { "" }))?);
        if !pattern.ends_with('/') {
            regexes.push(regex_of(&format!("{depth}{choice}"))?);
        }
    }
    ensure!(!regexes.is_empty(), "the pattern is empty");
    Ok(Pattern { text: pattern.into(), regex: Regex::new_many(&regexes)? })
}

/// Expands braces, as a shell does.
fn choices(pattern: &str) -> Vec<String> {
    let (mut marks, mut characters) = (Vec::new(), pattern.char_indices());
    while let Some((at, character)) = characters.next() {
        match character {
            '\\' => _ = characters.next(),
            '[' => _ = characters.by_ref().skip(1).find(|it| it.1 == ']'),
            '{' => marks = vec![at],
            ',' if !marks.is_empty() => marks.push(at),
            '}' if !marks.is_empty() => {
                marks.push(at);
                let (before, after) = (&pattern[..marks[0]], &pattern[at + 1..]);
                let each = marks.windows(2).map(|it| &pattern[it[0] + 1..it[1]]);
                return each.flat_map(|it| choices(&format!("{before}{it}{after}"))).collect();
            }
            _ => {}
        }
    }
    vec![pattern.to_owned()]
}

/// globset's regex is of bytes, so its `?` and `[..]` would match a part of a character. This is the
/// same, of characters.
fn regex_of(glob: &str) -> anyhow::Result<String> {
    let glob = GlobBuilder::new(glob).literal_separator(true).build()?;
    let mut rest = glob.regex().trim_start_matches("(?-u)").as_bytes();
    let mut regex = b"(?s)".to_vec();
    loop {
        rest = match rest {
            [b'\\', b'x', _, _, after @ ..] => {
                regex.push(u8::from_str_radix(str::from_utf8(&rest[2..4])?, 16)?);
                after
            }
            [b'\\', _, after @ ..] | [_, after @ ..] => {
                regex.extend(&rest[..rest.len() - after.len()]);
                after
            }
            [] => return Ok(String::from_utf8(regex)?),
        };
    }
}

/// The aws CLI's idiom would quietly do nothing here.
fn parse_exclusion(pattern: &str) -> anyhow::Result<Pattern> {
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
            ("a.mov{,.md5}", &["a.mov", "a.mov.md5"], &["a.mov.tmp"]),
            ("a/**/", &["a/b/c", "a/b/c/d"], &["a/b"]),
            ("**/", &["a/b"], &["a"]),
            ("./**/", &["a/b"], &["a"]),
            ("{*.log,}", &["x/a.log"], &["x/"]),
            (r"{a,{b,c}d,[,}],\,e}", &["a", "cd", "}", ",e"], &["ad", "b", "e"]),
            ("./a", &["a", "a/b"], &["x/a"]),
            ("caf?", &["café", "caf\n"], &["cafés"]),
            ("[à-è]*", &["è.ts"], &["é.ts"]),
            (r"\\xe9é", &[r"\xe9é"], &["éé"]),
        ] {
            let set = parse(pattern).unwrap().regex;
            assert!(hits.iter().all(|name| set.is_match(name)), "{pattern}");
            assert!(!misses.iter().any(|name| set.is_match(name)), "{pattern}");
        }
        for pattern in ["{tmp/,*.log}", "{a,/b}", "{./a,./b}", "a//b", "{,}", "{a"] {
            assert!(parse(pattern).is_err(), "{pattern}");
        }
    }
}
