//! Where a mirror starts from, and whether it may.

use std::time::Duration;

use futures::TryStreamExt;
use keelhaul_client::{Client, ErrorKind, WatchFrom};
use keelhaul_model::mirror::Place;
use keelhaul_model::now_ms;

use crate::error::{Error, Result};
use crate::losses::Losses;
use crate::names;
use crate::place::{Row, Saved};
use crate::route::{Folder, Route};

/// For so long a mirror goes on copying between two saves of its place.
const LAST_COPIES_MS: u64 = 2500;

pub(crate) struct Start<'a> {
    pub(crate) source: &'a Client,
    pub(crate) dest: &'a Client,
    pub(crate) route: &'a Route,
    /// The run is to end by vouching for every name.
    pub(crate) is_once: bool,
}

/// What has become of the source since a place was saved.
#[derive(PartialEq)]
enum Since {
    InTheFeed,
    Expired,
    WentBack,
}

impl Start<'_> {
    /// The saved place if that is still good, and otherwise the start of a full comparison. There is none
    /// if the saved one has been replaced meanwhile.
    ///
    /// To go on from the saved place needs only some of the source's shards. A comparison needs them all.
    pub(crate) async fn from(
        &self,
        row: &mut Row,
        Saved { own, overlapping }: Saved,
    ) -> Result<Option<Place>> {
        let Route { source, dest, deletes, .. } = self.route;
        let mut place = self.new_place(own.as_ref()).await?;
        let losses = Losses::at(self.dest, self.route).await?;
        losses.note_in(&mut place);
        let Some(saved) = own else {
            let standing = self.source.bucket_standing(&source.bucket, &[]).await;
            place.lineage = standing.map_err(Error::Source)?.lineage;
            for (other, saved) in overlapping {
                if self.since(&saved, &place).await?.0 == Since::WentBack {
                    return Err(Error::SourceWentBackFor(other));
                }
            }
            return self.begin(row, place, true, "this mirror has no place yet").await;
        };

        let (earlier, lacks_deletes) = (saved.lineage.clone(), *deletes && !saved.deletes);
        let since;
        (since, place.lineage) = self.since(&saved, &place).await?;
        if since == Since::WentBack {
            if !saved.is_refused {
                row.advance(&Place { is_refused: true, ..saved }, &earlier).await?;
            }
            // A source with no feed is more likely the wrong one than a recovered one.
            let no_feed =
                self.cursor_from_now().await.err().filter(|it| matches!(it, Error::NoFeed));
            return Err(no_feed.unwrap_or(Error::SourceWentBack));
        } else if !losses.are_known_to(&saved, None) {
            return self.begin(row, place, lacks_deletes, "the destination has lost objects").await;
        } else if saved.dest_origin != place.dest_origin {
            return self
                .begin(row, place, lacks_deletes, "the destination has been recovered")
                .await;
        }
        let Place { adopted_ms, lineage, dest_losses, lost_names, .. } = place;
        place = Place {
            deletes: *deletes,
            adopted_ms,
            lineage,
            dest_losses,
            lost_names,
            is_refused: false,
            ..saved
        };
        let reason = if since == Since::Expired {
            Some("the cursor has expired")
        } else {
            lacks_deletes.then_some("earlier deletes were not copied")
        };
        if reason.is_some() {
            place.cursor = self.cursor_from_now().await?;
        }
        if reason.is_some() || self.is_once || place.dest_cursor.is_empty() {
            let reason = reason.unwrap_or("anything may have changed at the destination");
            let is_first = lacks_deletes || place.complete_ms.is_none();
            place.compared_to = Some(String::new());
            self.prepare_comparison(&mut place, is_first, reason).await?;
        } else {
            if place.adopted_below.is_none() {
                // An older release's place. If a shard is down, the next start tries again.
                place.adopted_below = self.dest.draw_undo_number(&dest.bucket).await.ok();
            }
            tracing::info!(%source, %dest, "going on from the saved place");
        }
        row.advance(&place, &earlier).await
    }

    /// Saves a new place, from which every name is compared.
    async fn begin(
        &self,
        row: &mut Row,
        mut place: Place,
        is_first: bool,
        reason: &str,
    ) -> Result<Option<Place>> {
        place.cursor = self.cursor_from_now().await?;
        self.prepare_comparison(&mut place, is_first, reason).await?;
        // Whoever takes over must read the changes to what this mirror is about to copy.
        row.begin(place.clone()).await?;
        Ok(Some(place))
    }

    /// It has yet to be given a cursor and a lineage.
    async fn new_place(&self, own: Option<&Place>) -> Result<Place> {
        // A mirror from before there were marks has made its last copies about when it last vouched.
        let adopted_ms =
            own.and_then(|it| it.adopted_ms.or(it.complete_ms.map(|it| it + LAST_COPIES_MS)));
        Ok(Place {
            compared_to: Some(String::new()),
            began_ms: now_ms(),
            deletes: self.route.deletes,
            source_origin: self.source.origin().await.map_err(Error::Source)?,
            dest_origin: self.dest.origin().await.map_err(Error::Dest)?,
            former_origins: own.map(Place::dest_origins).unwrap_or_default(),
            id: rand::random(),
            adopted_ms: adopted_ms.or(Some(self.dest.date_ms().await.map_err(Error::Dest)?)),
            adopted_below: own.and_then(|it| it.adopted_below),
            ..Place::default()
        })
    }

    /// With the lineage that follows from the saved one.
    async fn since(&self, saved: &Place, now: &Place) -> Result<(Since, Vec<u8>)> {
        let Folder { bucket, prefix } = &self.route.source;
        if saved.source_origin != now.source_origin {
            return Ok((Since::WentBack, Vec::new()));
        }
        let from = WatchFrom::Cursor(saved.cursor.clone());
        let mut standing =
            self.source.reachable_standing(bucket, &saved.lineage).await.map_err(Error::Source)?;
        // Only its own feed can vouch for a shard that is unproven.
        let page = match standing.unproven || saved.is_refused {
            true => self.source.changes(bucket, prefix, &from, Duration::ZERO).await,
            false => {
                self.source.reachable_changes(bucket, prefix, &saved.cursor, Duration::ZERO).await
            }
        };
        let has_expired = match page {
            Ok(_) => false,
            // One that is invalid is another cluster's.
            Err(error) if error.feed_went_back() || error.kind() == ErrorKind::Invalid => {
                return Ok((Since::WentBack, Vec::new()));
            }
            Err(error) if error.kind() == ErrorKind::CursorExpired => true,
            Err(error) => return Err(Error::of_feed(error)),
        };
        if standing.partial && (has_expired || saved.is_refused) {
            standing =
                self.source.bucket_standing(bucket, &saved.lineage).await.map_err(Error::Source)?;
        }
        let since = match has_expired {
            // A feed that has been trimmed just up to the cursor takes it, whatever came before.
            _ if standing.went_back => Since::WentBack,
            false => Since::InTheFeed,
            true if saved.is_refused || standing.unproven => Since::WentBack,
            true => Since::Expired,
        };
        Ok((since, standing.lineage))
    }

    async fn cursor_from_now(&self) -> Result<String> {
        cursor_in(self.source, &self.route.source).await.map_err(Error::of_feed)
    }

    /// Gives `place` the cursor from which to follow the destination.
    ///
    /// A source that is empty before the first copy, or the first with deletes, has probably been misnamed.
    async fn prepare_comparison(
        &self,
        place: &mut Place,
        is_first: bool,
        reason: &str,
    ) -> Result<()> {
        let Route { source, dest, deletes, .. } = self.route;
        if is_first
            && names::list(self.source, source, "", Error::Source).try_next().await?.is_none()
        {
            if *deletes && names::list(self.dest, dest, "", Error::Dest).try_next().await?.is_some()
            {
                return Err(Error::SourceIsEmpty);
            } else if !source.prefix.is_empty() {
                if self.is_once {
                    return Err(Error::NoSuchFolder(ErrorKind::NotFound.into()));
                }
                tracing::warn!(%source, "there is nothing in that folder yet");
            }
        }
        tracing::info!(%source, %dest, reason, "comparing every name");
        // A comparison cannot fence the names that neither side has, and another mirror may yet write one.
        self.dest.raise_absences(&dest.bucket).await.map_err(Error::Dest)?;
        // Each time, since a recovery has the destination's ranges forget the last number.
        let number = self.dest.draw_undo_number(&dest.bucket).await.map_err(Error::Dest)?;
        place.adopted_below.get_or_insert(number);
        place.dest_cursor = loop {
            match cursor_in(self.dest, dest).await {
                Err(error) if error.kind() != ErrorKind::NoFeed => return Err(Error::Dest(error)),
                Err(_) if self.is_once => break String::new(),
                Err(_) => match self.dest.add_feed(&dest.bucket).await {
                    // What has changed the settings may be an attempt whose answer was lost.
                    Err(error) if error.cause_kind() == ErrorKind::ConditionFailed => {}
                    added => added.map_err(Error::Dest)?,
                },
                Ok(cursor) => break cursor,
            }
        };
        Ok(())
    }
}

async fn cursor_in(client: &Client, folder: &Folder) -> keelhaul_client::Result<String> {
    keelhaul_feed::cursor_from_now(client, &folder.bucket, &folder.prefix).await
}
