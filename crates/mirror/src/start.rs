//! Where a mirror starts from, and whether it may.

use std::time::Duration;

use futures::TryStreamExt;
use keelhaul_client::{Client, ErrorKind, WatchFrom};
use keelhaul_model::mirror::Place;
use keelhaul_model::now_ms;

use crate::error::{Error, Result};
use crate::losses::Losses;
use crate::names;
use crate::place::{self, Saved};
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
    pub(crate) async fn from(&self, Saved { own, overlapping }: Saved) -> Result<Option<Place>> {
        let Route { source, dest, deletes, .. } = self.route;
        let mut place = self.new_place(own.as_ref()).await?;
        let losses = Losses::at(self.dest, self.route).await?;
        losses.note_in(&mut place);
        for (other, saved) in overlapping.iter().filter(|_| own.is_none()) {
            if self.since(saved, &place).await? == Since::WentBack {
                return Err(Error::SourceWentBackFor(other.clone()));
            }
        }
        let mut reason = "this mirror has no place yet";
        let is_first = own.as_ref().is_none_or(|it| *deletes && !it.deletes);
        if let Some(saved) = own {
            let since = self.since(&saved, &place).await?;
            if since == Since::WentBack {
                if !saved.is_refused {
                    place::advance(
                        self.dest,
                        self.route,
                        &Place { is_refused: true, ..saved },
                        None,
                    )
                    .await?;
                }
                return Err(Error::SourceWentBack);
            } else if !losses.are_known_to(&saved, None) {
                reason = "the destination has lost objects";
            } else if saved.dest_origin == place.dest_origin {
                let Place {
                    cursor, compared_to, adopted_ms, lineage, dest_losses, lost_names, ..
                } = place;
                let (lacks_deletes, earlier) = (*deletes && !saved.deletes, saved.lineage.clone());
                place = Place {
                    deletes: *deletes,
                    adopted_ms,
                    lineage,
                    dest_losses,
                    lost_names,
                    is_refused: false,
                    ..saved
                };
                if since == Since::Expired {
                    (reason, place.cursor) = ("the cursor has expired", cursor);
                } else if lacks_deletes {
                    (reason, place.cursor) = ("earlier deletes were not copied", cursor);
                } else if self.is_once || place.dest_cursor.is_empty() {
                    reason = "anything may have changed at the destination";
                } else {
                    tracing::info!(%source, %dest, "going on from the saved place");
                    return Ok(Some(place));
                }
                place.compared_to = compared_to;
                place.dest_cursor = self
                    .prepare_comparison(lacks_deletes || place.complete_ms.is_none(), reason)
                    .await?;
                return place::advance(self.dest, self.route, &place, Some(&earlier)).await;
            } else {
                reason = "the destination has been recovered";
            }
        }
        place.dest_cursor = self.prepare_comparison(is_first, reason).await?;
        // Whoever takes over must read the changes to what this mirror is about to copy.
        place::begin(self.dest, self.route, place.clone()).await?;
        Ok(Some(place))
    }

    async fn new_place(&self, own: Option<&Place>) -> Result<Place> {
        let Route { source, deletes, .. } = self.route;
        // A mirror from before there were marks has made its last copies about when it last vouched.
        let adopted_ms =
            own.and_then(|it| it.adopted_ms.or(it.complete_ms.map(|it| it + LAST_COPIES_MS)));
        Ok(Place {
            cursor: self.cursor_after(WatchFrom::Now).await.map_err(Error::of_feed)?,
            compared_to: Some(String::new()),
            lineage: self
                .source
                .bucket_standing(&source.bucket, &[])
                .await
                .map_err(Error::Source)?
                .lineage,
            began_ms: now_ms(),
            deletes: *deletes,
            source_origin: self.source.origin().await.map_err(Error::Source)?,
            dest_origin: self.dest.origin().await.map_err(Error::Dest)?,
            former_origins: own.map(Place::dest_origins).unwrap_or_default(),
            id: rand::random(),
            adopted_ms: adopted_ms.or(Some(self.dest.date_ms().await.map_err(Error::Dest)?)),
            ..Place::default()
        })
    }

    async fn since(&self, saved: &Place, now: &Place) -> Result<Since> {
        let has_expired = match self.cursor_after(WatchFrom::Cursor(saved.cursor.clone())).await {
            _ if saved.source_origin != now.source_origin => return Ok(Since::WentBack),
            Ok(_) => false,
            // One that is invalid is another cluster's.
            Err(error) if error.feed_went_back() || error.kind() == ErrorKind::Invalid => {
                return Ok(Since::WentBack);
            }
            Err(error) if error.kind() == ErrorKind::CursorExpired => true,
            Err(error) => return Err(Error::of_feed(error)),
        };
        // A feed that has been trimmed just up to the cursor takes it, whatever came before.
        let standing = self.source.bucket_standing(&self.route.source.bucket, &saved.lineage).await;
        let standing = standing.map_err(Error::Source)?;
        Ok(match has_expired {
            _ if standing.went_back => Since::WentBack,
            false => Since::InTheFeed,
            true if saved.is_refused || standing.unproven => Since::WentBack,
            true => Since::Expired,
        })
    }

    async fn cursor_after(&self, from: WatchFrom) -> keelhaul_client::Result<String> {
        cursor_in(self.source, &self.route.source, from).await
    }

    /// Gives the cursor from which to follow the destination.
    ///
    /// A source that is empty before the first copy, or the first with deletes, has probably been misnamed.
    async fn prepare_comparison(&self, is_first: bool, reason: &str) -> Result<String> {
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
        loop {
            match cursor_in(self.dest, dest, WatchFrom::Now).await {
                Err(error) if error.kind() != ErrorKind::NoFeed => return Err(Error::Dest(error)),
                Err(_) if self.is_once => return Ok(String::new()),
                Err(_) => self.dest.add_feed(&dest.bucket).await.map_err(Error::Dest)?,
                Ok(cursor) => return Ok(cursor),
            }
        }
    }
}

async fn cursor_in(
    client: &Client,
    folder: &Folder,
    from: WatchFrom,
) -> keelhaul_client::Result<String> {
    Ok(client.changes(&folder.bucket, &folder.prefix, &from, Duration::ZERO).await?.cursor)
}
