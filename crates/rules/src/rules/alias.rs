//! No two versions of a name ever have one alias (O-139).
//!
//! An alias that is given leaves a receipt. The purge of that raises the range's floor for aliases.

use keelhaul_model::{alias, level};

use super::view::View;
use crate::format::keys::NamePosition;
use crate::format::records::Receipt;

/// A copy that takes longer gets no alias.
const LONGEST_COPY_MS: u64 = 86_400_000;

/// An alias from the future would keep its receipt from being purged.
const MAX_LEAD_MS: u64 = 3_600_000;

/// Uses up the alias that is `asked` for a new version of the name. It gives 0 if an earlier version may have had it.
pub(super) fn take(view: &mut View<'_>, at: &NamePosition, asked: u64) -> u64 {
    let (date_ms, wall_ms) = (alias::date_ms(asked), view.context.wall_ms);
    if asked == 0 {
        return 0;
    } else if !(wall_ms.saturating_sub(LONGEST_COPY_MS)..wall_ms + MAX_LEAD_MS).contains(&date_ms) {
        // The fronts of level 7 draw theirs with no date.
        return if level::in_force() < 8 { asked } else { 0 };
    }
    let row = at.receipt(&asked.to_be_bytes());
    let is_restored =
        view.guard.restored.as_ref().is_some_and(|it| it.earlier_dates.contains(date_ms));
    if asked <= view.guard.alias_floor || is_restored || view.has(&row) {
        return 0;
    }
    let (stamp_ms, modified_ms) = (view.stamp_ms(), date_ms.max(view.sent_ms));
    view.put(
        row,
        &Receipt { stamp_ms, modified_ms, passing: true, spent_alias: asked, ..Receipt::default() },
    );
    asked
}
