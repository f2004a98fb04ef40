//! Has a playlist saved after what it plays. Some muxers close their last segment after it, and `mv`
//! moves a folder's files in the order of their names.

use std::collections::{BTreeMap, BTreeSet};

use super::unsaved::{Change, Pending};

/// A playlist of playlists says so within so many bytes.
const HEAD_BYTES: u32 = 64 << 10;
const VARIANT_TAG: &[u8] = b"#EXT-X-STREAM-INF";

/// A file may name those of an earlier kind, in its own folder or below.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Media,
    Playlist,
    Master,
}

/// Brings forward what each playlist may name. Nothing is put back, so a marker that was written after
/// a playlist is still saved after it.
pub(super) fn after_their_media(
    changes: Vec<(String, Pending)>,
    content_type: fn(&str) -> Option<&'static str>,
) -> Vec<(String, Pending)> {
    let kinds =
        Vec::from_iter(changes.iter().map(|(name, it)| kind(content_type(name)?, &it.change)));
    // A name must not be replaced before it is copied.
    let sources = BTreeSet::from_iter(changes.iter().filter_map(|(_, it)| match &it.change {
        Change::Move(_, source) => Some(source.name.as_str()),
        _ => None,
    }));
    let mut waiting = BTreeMap::new();
    for (index, ((name, _), kind)) in changes.iter().zip(&kinds).enumerate() {
        if let Some(kind) = kind.filter(|_| !sources.contains(name.as_str())) {
            waiting.insert((kind, name.as_str()), index);
        }
    }
    let mut order = Vec::new();
    for (index, ((name, _), kind)) in changes.iter().zip(&kinds).enumerate() {
        let folder = &name[..name.rfind('/').map_or(0, |it| it + 1)];
        for earlier in [Kind::Media, Kind::Playlist].into_iter().filter(|it| Some(*it) < *kind) {
            let later = waiting.range((earlier, folder)..).map(|it| *it.0);
            let named =
                Vec::from_iter(later.take_while(|it| it.0 == earlier && it.1.starts_with(folder)));
            order.extend(BTreeSet::from_iter(named.iter().filter_map(|it| waiting.remove(it))));
        }
        order.push(index);
    }
    let mut changes = Vec::from_iter(changes.into_iter().map(Some));
    order.into_iter().filter_map(|index| changes[index].take()).collect()
}

fn kind(content_type: &str, change: &Change) -> Option<Kind> {
    match (content_type, change) {
        (_, Change::Remove) => None,
        ("application/vnd.apple.mpegurl", Change::Write(written)) => {
            let head = written.draft.read(0, HEAD_BYTES).unwrap_or_default();
            let is_master = head.windows(VARIANT_TAG.len()).any(|it| it == VARIANT_TAG);
            Some(if is_master { Kind::Master } else { Kind::Playlist })
        }
        ("application/vnd.apple.mpegurl" | "application/dash+xml", _) => Some(Kind::Playlist),
        (other, _) => {
            let is_media = ["video/", "audio/", "text/vtt"].iter().any(|it| other.starts_with(it));
            is_media.then_some(Kind::Media)
        }
    }
}
