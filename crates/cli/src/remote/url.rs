//! The ways to name an object, a folder of them, or a local file.

use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, bail, ensure};
use clap::builder::{OsStringValueParser, TypedValueParser};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use keelhaul_client::{Client, ErrorKind, ListOptions, ObjectInfo};

const SCHEME: &str = "kh://";

/// `kh://BUCKET/NAME`. The name is taken exactly as written, with no escapes, and may be empty.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Url {
    pub(crate) bucket: String,
    pub(crate) name: String,
}

impl Url {
    /// Fails unless this names an object.
    pub(crate) fn expect_object(&self) -> anyhow::Result<()> {
        ensure!(!self.name.is_empty(), "{self} names a bucket, not an object");
        Ok(())
    }

    /// Fails unless this names a bucket.
    pub(crate) fn expect_bucket(&self) -> anyhow::Result<()> {
        ensure!(self.name.is_empty(), "{self} names an object, not a bucket");
        Ok(())
    }

    pub(crate) fn is_folder(&self) -> bool {
        self.name.is_empty() || self.name.ends_with('/')
    }

    /// This as a folder, so that `take-1` covers `take-1/a` but not `take-10/a`.
    pub(crate) fn folder(&self) -> Self {
        if self.is_folder() { self.clone() } else { self.join("/") }
    }

    pub(crate) fn join(&self, rest: &str) -> Self {
        self.with_name(format!("{}{rest}", self.name))
    }

    pub(crate) fn with_name(&self, name: String) -> Self {
        Self { bucket: self.bucket.clone(), name }
    }

    /// What follows the last slash.
    pub(crate) fn base_name(&self) -> &str {
        self.name.rsplit('/').next().unwrap_or_default()
    }

    /// The object of this very name, for a command that takes it as a folder too. A token for the
    /// folder can neither read nor list it, and then there is none.
    pub(crate) async fn own_object(&self, client: &Client) -> anyhow::Result<Option<ObjectInfo>> {
        if self.is_folder() {
            return Ok(None);
        }
        let found = match client.head(&self.bucket, &self.name, None).await {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            head if is_forbidden(&head) => self.listed(client).await,
            head => head.map(Some),
        };
        if is_forbidden(&found) { Ok(None) } else { found.with_context(|| self.clone()) }
    }

    /// The object of this very name, as a list shows it.
    async fn listed(&self, client: &Client) -> keelhaul_client::Result<Option<ObjectInfo>> {
        let first = ListOptions { limit: 1, ..self.as_prefix() };
        let first = client.list(&self.bucket, first).boxed().try_next().await?;
        Ok(first.filter(|it| it.name == self.name).and_then(|it| it.object))
    }

    /// What `each` gives for this very name and, if `is_recursive`, for its folder, which it is told
    /// by its second argument. A token for the folder cannot list the name, as above.
    pub(crate) fn covered<T, S: Stream<Item = keelhaul_client::Result<T>>>(
        &self,
        client: &Client,
        is_recursive: bool,
        each: impl Fn(String, bool) -> S,
    ) -> impl Stream<Item = keelhaul_client::Result<T>> {
        let itself = (!is_recursive || !self.is_folder()).then(|| each(self.name.clone(), false));
        let itself = stream::iter(itself).flatten().filter(move |item| {
            let may_be_hidden = is_recursive && is_forbidden(item);
            async move { !(may_be_hidden && is_forbidden(&self.listed(client).await)) }
        });
        itself.chain(stream::iter(is_recursive.then(|| each(self.folder().name, true))).flatten())
    }

    /// Lists every name that starts with this one.
    pub(crate) fn as_prefix(&self) -> ListOptions {
        ListOptions { prefix: self.name.clone(), ..ListOptions::default() }
    }
}

fn is_forbidden<T>(result: &keelhaul_client::Result<T>) -> bool {
    result.as_ref().is_err_and(|it| it.kind() == ErrorKind::Forbidden)
}

impl FromStr for Url {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let rest = text.strip_prefix(SCHEME).context("expected kh://BUCKET or kh://BUCKET/NAME")?;
        let (bucket, name) = rest.split_once('/').unwrap_or((rest, ""));
        ensure!(!bucket.is_empty(), "the bucket's name is missing");
        Ok(Self { bucket: bucket.to_owned(), name: name.to_owned() })
    }
}

impl fmt::Display for Url {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{SCHEME}{}/{}", self.bucket, super::output::printable(&self.name))
    }
}

/// One end of a copy.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Location {
    Remote(Url),
    Local(PathBuf),
    /// Standard input or output.
    Standard,
}

impl Location {
    /// How many parts it has, if it is a path.
    pub(crate) fn path_parts(&self) -> usize {
        if let Self::Local(path) = self { path.components().count() } else { 0 }
    }

    pub(crate) fn parser() -> impl TypedValueParser<Value = Self> {
        OsStringValueParser::new().try_map(|text| match text.to_str() {
            Some("-") => Ok(Self::Standard),
            Some(url) if url.starts_with(SCHEME) => url.parse().map(Self::Remote),
            Some("") => bail!("the path is empty"),
            Some(text) if is_like_a_url(text) => {
                bail!("expected kh://BUCKET/NAME; if this is a path, begin it with ./")
            }
            None if text.as_encoded_bytes().starts_with(SCHEME.as_bytes()) => {
                bail!("names must be UTF-8")
            }
            _ => Ok(Self::Local(text.into())),
        })
    }

    /// The place under `folder` for an object whose name, within its own folder, is `name`.
    ///
    /// Whoever wrote the object chose the name, so it is not trusted to stay inside (`..`, a
    /// leading slash), nor to differ from its neighbours once it is a path (`a//b`, `a/./b`).
    pub(crate) fn under(folder: &Path, name: &str) -> anyhow::Result<Self> {
        let is_plain = |part: &str| !matches!(part, "" | "." | "..") && !part.contains('\0');
        ensure!(name.split('/').all(is_plain), "its name is not safe to use as a path");
        Ok(Self::Local(folder.join(name)))
    }

    /// Fails if writing `name` in `folder` would go through a link, which may lead anywhere, or to
    /// a device.
    pub(crate) fn expect_no_detour(folder: &Path, name: &str) -> anyhow::Result<()> {
        let mut path = folder.to_owned();
        for part in name.split('/') {
            path.push(part);
            let Ok(found) = path.symlink_metadata() else { break };
            let is_plain = found.is_dir() || found.is_file();
            ensure!(is_plain, "{} is a link or a special file", Self::Local(path));
        }
        Ok(())
    }
}

/// Taken for a path, `s3://b/x` would be saved in a folder called `s3:`, and the copy would succeed.
fn is_like_a_url(text: &str) -> bool {
    text.split_once(":/").is_some_and(|(scheme, _)| scheme.chars().all(char::is_alphanumeric))
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Remote(url) => url.fmt(f),
            Self::Local(path) => f.write_str(&super::output::printable(&path.to_string_lossy())),
            Self::Standard => f.write_str("-"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_kept_exactly() {
        let url: Url = "kh://videos//a%20b/../é?x".parse().unwrap();
        assert_eq!((&*url.bucket, &*url.name), ("videos", "/a%20b/../é?x"));
        assert!("kh:///name".parse::<Url>().is_err() && "s3://videos".parse::<Url>().is_err());
    }

    #[test]
    fn no_name_leads_out_of_a_folder() {
        for name in ["..", "../x", "a/../../x", "/etc/passwd", "a//b", "./a", "a/", "", "a\0b"] {
            assert!(Location::under(Path::new("out"), name).is_err(), "{name:?}");
        }
        let inside = Location::under(Path::new("out"), "a/..b/c...").unwrap();
        assert_eq!(inside, Location::Local("out/a/..b/c...".into()));
    }
}
