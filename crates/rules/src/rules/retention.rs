//! The retention that a write asks for (O-138).
//!
//! Its date is only shown. What protects the version is the time that was left, which is counted on the
//! range's own clock from the commit, so no server's wall clock can shorten it.

use keelhaul_model::Stamp;
use keelhaul_model::object::{ObjectInfo, Retention};

use super::versions::Versions;
use super::view::View;
use crate::format::records::{Multipart, Outcome};

/// Why the bucket cannot give a version what is `asked`, if it cannot.
pub(super) fn refusal(versions: Versions<'_>, asked: Option<&Retention>) -> Option<Outcome> {
    match asked? {
        _ if !versions.take_retention() => Some(Outcome::NoRetention),
        Retention { left_ms: 0, .. } => Some(Outcome::RetentionPassed),
        _ => None,
    }
}

/// Has the version that was committed at `written` last as `asked`. A longer retention stays.
pub(super) fn raise(view: &View<'_>, info: &mut ObjectInfo, written: Stamp, asked: &Retention) {
    let age_ms = view.stamp_ms().0.saturating_sub(written.0);
    info.retain_until_ms = asked.until_ms.max(info.retained_until_ms().unwrap_or(0));
    info.retention_ms = info.retention_ms.max(age_ms.saturating_add(asked.left_ms));
}

/// What is left now of the retention with which `upload` began.
pub(super) fn of_upload(view: &View<'_>, upload: &Multipart) -> Option<Retention> {
    let age = view.guard.age(view.context.clock, Stamp(upload.begun_ms?));
    let Retention { until_ms, left_ms } = upload.retention?;
    Some(Retention { until_ms, left_ms: left_ms.saturating_sub(age.as_millis() as u64) })
}
