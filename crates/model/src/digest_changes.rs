//! A storage node's digests as changes to earlier ones, since most of its groups are the same from one
//! second to the next. All lists here are in order of column.

use crate::chunk::GroupDigest;

/// What [`apply`] needs to make `new` of `old`.
pub fn between(old: &[GroupDigest], new: &[GroupDigest]) -> Vec<GroupDigest> {
    let gone = old.iter().filter(|it| find(new, it).is_none()).map(emptied);
    let changed = new.iter().filter(|it| find(old, it) != Some(it)).copied();
    let mut changes = Vec::from_iter(gone.chain(changed));
    changes.sort_by_key(|it| it.column);
    changes
}

/// The digests that `changes` make of `old`.
pub fn apply(old: &[GroupDigest], changes: &[GroupDigest]) -> Vec<GroupDigest> {
    let (mut new, mut rest) = (Vec::with_capacity(old.len()), old);
    for change in changes {
        let (before, from) = rest.split_at(rest.partition_point(|it| it.column < change.column));
        new.extend(before);
        new.extend(Some(change).filter(|it| **it != emptied(it)));
        rest = &from[from.partition_point(|it| it.column == change.column)..];
    }
    new.extend(rest);
    new
}

fn find<'a>(among: &'a [GroupDigest], like: &GroupDigest) -> Option<&'a GroupDigest> {
    among.get(among.binary_search_by_key(&like.column, |it| it.column).ok()?)
}

fn emptied(digest: &GroupDigest) -> GroupDigest {
    GroupDigest { column: digest.column, ..GroupDigest::default() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ColumnId;

    #[test]
    fn the_changes_are_only_what_differs_and_give_the_new_digests() {
        // Each digit in base 3 is a column's count of chunks.
        let digit = |number: u64, place| number / 3u64.pow(place) % 3;
        let digests = |number| {
            let digest = |at| GroupDigest {
                column: ColumnId(at),
                chunks: digit(number, at),
                ..Default::default()
            };
            Vec::from_iter((0..4).map(digest).filter(|it| it.chunks > 0))
        };
        for (old, new) in (0..81 * 81).map(|pair| (pair / 81, pair % 81)) {
            let changes = between(&digests(old), &digests(new));
            assert_eq!(
                changes.len(),
                (0..4).filter(|&at| digit(old, at) != digit(new, at)).count()
            );
            assert_eq!(apply(&digests(old), &changes), digests(new));
        }
    }
}
