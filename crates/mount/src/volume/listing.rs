//! Reading a folder, a page at a time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use keelhaul_client::{Entry, ListOptions};

use super::inodes::Kind;
use super::unsaved::{Change, Unsaved};
use crate::Result;
use crate::parts::Bucket;

const DOTS: [&str; 2] = [".", ".."];

/// About what the kernel takes at a time.
const MOST_ENTRIES: usize = 256;

pub(super) struct Listing {
    prefix: String,
    /// What has been fetched, from the entry numbered `first` on.
    entries: VecDeque<(String, Kind)>,
    first: u64,
    has_begun: bool,
    /// The next page, if there is one.
    next: Option<ListOptions>,
    /// The names in the cluster that are not to be shown, since something unsaved stands for them.
    hidden: BTreeSet<String>,
    /// The objects that may yet hide a folder of the same name. Each begins with the one before.
    stems: Vec<String>,
    /// The version of the empty object by which S3's tools keep a folder. Its name is the prefix.
    pub(super) marker: Option<u64>,
    has_unfit_names: bool,
}

impl Listing {
    pub(super) fn new(prefix: &str) -> Self {
        let (prefix, delimiter) = (prefix.to_owned(), "/".to_owned());
        Self {
            next: Some(ListOptions { prefix: prefix.clone(), delimiter, ..ListOptions::default() }),
            prefix,
            entries: DOTS.map(|it| (it.to_owned(), Kind::Folder)).into(),
            first: 0,
            has_begun: false,
            hidden: BTreeSet::new(),
            stems: Vec::new(),
            marker: None,
            has_unfit_names: false,
        }
    }

    /// Call this before each read, from the entry numbered `from`.
    pub(super) fn prepare(&mut self, unsaved: &Unsaved, from: u64) {
        if from < self.first || from == 0 {
            *self = Self::new(&self.prefix);
        }
        if !std::mem::replace(&mut self.has_begun, true) {
            self.add_unsaved(unsaved);
        }
    }

    /// Some entries. There are none only at the end.
    pub(super) async fn read(&mut self, bucket: &Bucket, from: u64) -> Result<Vec<(String, Kind)>> {
        self.seek(bucket, from).await?;
        Ok(self.entries.iter().take(MOST_ENTRIES).cloned().collect())
    }

    pub(super) async fn is_empty(&mut self, bucket: &Bucket) -> Result<bool> {
        Ok(self.read(bucket, DOTS.len() as u64).await?.is_empty() && !self.has_unfit_names)
    }

    async fn seek(&mut self, bucket: &Bucket, to: u64) -> Result<()> {
        loop {
            let passed = self.entries.len().min((to - self.first) as usize);
            self.entries.drain(..passed);
            self.first += passed as u64;
            let Some(options) = self.next.clone().filter(|_| self.entries.is_empty()) else {
                return Ok(());
            };
            let page = bucket.client.list_page(&bucket.name, &options).await?;
            let cursor = Some(page.next.into()).filter(|it: &bytes::Bytes| !it.is_empty());
            self.next = cursor.map(|cursor| ListOptions { cursor, ..options });
            page.entries.into_iter().for_each(|entry| self.add(entry));
        }
    }

    fn add_unsaved(&mut self, unsaved: &Unsaved) {
        let mut shown = BTreeMap::new();
        let is_child = |rest: &str| !rest.trim_end_matches('/').contains('/');
        for rest in unsaved.folders_under(&self.prefix).filter(|it| is_child(it)) {
            shown.insert(rest.trim_end_matches('/'), Kind::Folder);
        }
        for (rest, change) in unsaved.under(&self.prefix) {
            if is_child(rest) {
                match change {
                    Change::Remove => _ = self.hidden.insert(rest.to_owned()),
                    _ => _ = shown.insert(rest, Kind::Draft),
                }
            }
        }
        for (name, kind) in shown {
            self.hidden.extend([name.to_owned(), format!("{name}/")]);
            self.entries.push_back((name.to_owned(), kind));
        }
    }

    fn add(&mut self, entry: Entry) {
        let rest = entry.name.strip_prefix(&self.prefix).unwrap_or_default();
        let folder = rest.strip_suffix('/');
        let name = folder.unwrap_or(rest);
        if let Some(marker) = entry.object.as_ref().filter(|it| rest.is_empty() && it.size == 0) {
            self.marker = Some(marker.version);
        } else if name.is_empty() || DOTS.contains(&name) || name.contains('\0') {
            self.has_unfit_names = true;
            tracing::warn!(
                "{:?} is left out of its folder, because it cannot be a path",
                entry.name
            );
        } else if !self.hidden.contains(rest) {
            self.stems.retain(|it| name.starts_with(it));
            if folder.is_none() {
                self.stems.push(name.to_owned());
                self.entries.push_back((name.to_owned(), Kind::Saved));
            } else if self.stems.iter().any(|it| it == name) {
                tracing::warn!(
                    "the folder {:?} is hidden by an object of the same name",
                    entry.name
                );
            } else {
                self.entries.push_back((name.to_owned(), Kind::Folder));
            }
        }
    }
}
