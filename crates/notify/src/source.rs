//! Where events come from: the feed, and a list of every object when the feed no longer reaches back.

use std::collections::BTreeMap;
use std::time::Duration;

use keelhaul_client::{Error, ErrorKind, ListOptions, Result};
use keelhaul_feed::{Page, Pages, cursor_from_now};
use tokio::time::sleep;

use crate::event::Event;
use crate::outbox::Mark;

const PAUSE: Duration = Duration::from_secs(1);

/// Whether the bucket has been removed. Its place has gone with it, so only this process can still deliver
/// its last events, or those of a bucket that takes its name.
pub(crate) fn lacks_bucket(error: &Error) -> bool {
    matches!(error.cause_kind(), ErrorKind::BucketNotFound | ErrorKind::NoFeed)
}

pub(crate) struct Source {
    pages: Pages,
    mark: Mark,
    /// The list's next page, once one has been read.
    listing: Option<ListOptions>,
    /// A page of the list that waits for the feed to reach its end, and the place after it.
    listed: Option<(BTreeMap<String, Event>, Option<String>)>,
}

impl Source {
    pub(crate) fn new(pages: Pages, mark: Mark) -> Self {
        Self { pages, mark, listing: None, listed: None }
    }

    /// The next events, and the place after them. It fails only if trying again cannot help.
    pub(crate) async fn next(&mut self) -> Result<(Vec<Event>, Mark)> {
        let mut has_warned = false;
        loop {
            match self.step().await {
                Ok(events) => return Ok((events, self.mark.clone())),
                Err(error) if lacks_bucket(&error) => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(%error, "waiting for the bucket to be made again, with a feed");
                    }
                }
                Err(error) if error.is_lasting() => return Err(error),
                Err(error) => tracing::warn!(%error, "cannot read the bucket yet"),
            }
            sleep(PAUSE).await;
        }
    }

    async fn step(&mut self) -> Result<Vec<Event>> {
        if self.mark.listed_to.is_some() && self.listed.is_none() {
            self.list().await?;
        }
        let page = match self.listed {
            Some(_) => self.pages.read(Duration::ZERO).await,
            None => self.pages.next_page().await,
        };
        match page {
            Err(error) if error.kind() == ErrorKind::CursorExpired => {
                let Pages { client, bucket, prefix, cursor } = &mut self.pages;
                *cursor = cursor_from_now(client, bucket, prefix).await?;
                tracing::warn!(%error, "announcing every object again; deletes in the gap are lost");
                (self.mark.cursor, self.mark.listed_to) = (cursor.clone(), Some(String::new()));
                (self.listing, self.listed) = (None, None);
                Ok(vec![Event::of_gap()])
            }
            page => Ok(self.take(page?).await),
        }
    }

    async fn list(&mut self) -> Result<()> {
        let (prefix, start_after) = (self.pages.prefix.clone(), self.mark.listed_to.clone());
        let first = ListOptions {
            prefix,
            start_after: start_after.unwrap_or_default(),
            ..ListOptions::default()
        };
        let options = self.listing.get_or_insert(first);
        let page = self.pages.client.list_page(&self.pages.bucket, options).await?;
        let last = page.entries.last().map(|it| it.name.clone()).or(self.mark.listed_to.clone());
        let events = page
            .entries
            .into_iter()
            .filter_map(|it| Some((it.name.clone(), Event::of_object(it.name, &it.object?))));
        self.listed = Some((events.collect(), last.filter(|_| !page.next.is_empty())));
        options.cursor = page.next.into();
        Ok(())
    }

    /// What a list showed goes after every change that was made before then, and not at all if the feed
    /// has spoken of its name meanwhile. So it never passes an earlier version, or follows a later one.
    async fn take(&mut self, Page { changes, cursor, passed }: Page) -> Vec<Event> {
        // S3 announces no change of tags as a new object, and many receivers tag what they have handled.
        let changes = changes.into_iter().filter(|it| !it.in_place);
        let mut events = Vec::from_iter(changes.map(Event::of_change));
        self.mark.cursor = cursor;
        let Some((listed, _)) = &mut self.listed else {
            self.mark.passed = passed.or(self.mark.passed);
            return events;
        };
        events.iter().for_each(|it| _ = listed.remove(&it.name));
        match self.listed.take_if(|_| passed.is_some()) {
            Some((listed, listed_to)) => {
                events.extend(listed.into_values());
                self.mark.listed_to = listed_to;
            }
            // A shard is down.
            None if events.is_empty() => sleep(PAUSE).await,
            None => {}
        }
        events
    }
}
