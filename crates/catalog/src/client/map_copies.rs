//! What the cluster map has of a bucket's settings: its expiry rules for the keeper, and its access log
//! for the gateways. These are only copies, and follow the settings.

use keelhaul_model::cluster::{AccessLog, ClusterMap, ExpiryRule, ExpiryTarget};
use keelhaul_model::object::{BucketSettings, LifecycleRule, LogTo, Versioning};

use super::buckets::BucketName;
use super::map_room;
use crate::Result;

impl BucketName<'_> {
    /// The entries in the cluster map by which the keeper finds what the bucket's settings have it delete.
    pub fn expiry_rules(self, settings: &BucketSettings) -> Vec<ExpiryRule> {
        // While the time of keeping is being changed, the longer one holds.
        let times = settings.versioning.iter().chain(&settings.pending_versioning);
        let keep_ms = times.map(|it| it.keep_ms).max().filter(|time| *time != Versioning::FOREVER);
        let keeping = keep_ms.map(|old_after_ms| LifecycleRule {
            id: "keep-old".into(),
            old_after_ms,
            lone_markers: true,
            ..LifecycleRule::default()
        });
        settings.lifecycle.iter().chain(&keeping).flat_map(|it| self.entries_for(it)).collect()
    }

    /// Those of them that are for one lifecycle rule.
    pub fn entries_for(self, rule: &LifecycleRule) -> Vec<ExpiryRule> {
        const DAY_MS: u64 = 86_400_000;
        let markers_ms = if rule.old_after_ms > 0 { rule.old_after_ms } else { DAY_MS };
        let times = [
            (ExpiryTarget::Objects, rule.after_ms),
            (ExpiryTarget::OldVersions, rule.old_after_ms),
            (ExpiryTarget::Uploads, rule.uploads_after_ms),
            (ExpiryTarget::Markers, if rule.lone_markers { markers_ms } else { 0 }),
        ];
        let entry = |(target, after_ms): (ExpiryTarget, u64)| ExpiryRule {
            tenant: self.tenant.to_owned(),
            bucket: self.name.to_owned(),
            prefix: rule.prefix.clone(),
            after_ms,
            id: rule.id.clone(),
            disabled: rule.disabled,
            target: target.into(),
        };
        times.into_iter().filter(|(_, after_ms)| *after_ms > 0).map(entry).collect()
    }

    /// Whether `rule` is a copy from this bucket's settings, and not an operator's.
    pub fn owns(self, rule: &ExpiryRule) -> bool {
        !rule.id.is_empty() && (&*rule.tenant, &*rule.bucket) == (self.tenant, self.name)
    }

    /// Whether `log` is this bucket's.
    pub fn has_log(self, log: &AccessLog) -> bool {
        (&*log.tenant, &*log.bucket) == (self.tenant, self.name)
    }

    /// Where the gateways that have `map` save its access log.
    pub fn log_in(self, map: &ClusterMap) -> Option<LogTo> {
        map.policy.access_logs.iter().find(|it| self.has_log(it))?.to.clone()
    }

    /// Whether `map` has all that `settings` need of it. A rule that only the map has does nothing.
    pub fn is_copied(self, settings: &BucketSettings, map: &ClusterMap) -> bool {
        settings.log_to == self.log_in(map)
            && self.expiry_rules(settings).iter().all(|it| map.policy.expiry_rules.contains(it))
    }

    /// Fails unless `map` has room for the bucket's log to go to `to`.
    pub fn check_room_for_log(self, to: &Option<LogTo>, map: &ClusterMap) -> Result<()> {
        self.log_entry(to).map_or(Ok(()), |log| map_room::check_log(&map.policy, &log))
    }

    fn log_entry(self, to: &Option<LogTo>) -> Option<AccessLog> {
        let (tenant, bucket) = (self.tenant.into(), self.name.into());
        to.is_some().then(|| AccessLog { tenant, bucket, to: to.clone() })
    }

    /// Gives `map` the rules of `settings`, and those that are `proposed` for them. It gets their log too, once
    /// it has room for that.
    pub fn copy(self, settings: &BucketSettings, proposed: &[ExpiryRule], map: &mut ClusterMap) {
        let to = &settings.log_to;
        if *to != self.log_in(map) && self.check_room_for_log(to, map).is_ok() {
            map.policy.access_logs.retain(|it| !self.has_log(it));
            map.policy.access_logs.extend(self.log_entry(to));
        }
        let wanted = [proposed, &self.expiry_rules(settings)].concat();
        let rules = &mut map.policy.expiry_rules;
        rules.retain(|rule| !self.owns(rule) || wanted.contains(rule));
        for rule in wanted {
            if !rules.contains(&rule) {
                rules.push(rule);
            }
        }
    }

    /// Makes `settings` of format 2 say what was then in force, and shown. An operator could cancel a rule
    /// in the map alone, and a deleted bucket's log stayed in its settings.
    pub(super) fn upgrade(self, settings: &mut BucketSettings, map: &ClusterMap) {
        let is_cancelled = |it: &ExpiryRule| {
            it.target() == ExpiryTarget::Objects && !map.policy.expiry_rules.contains(it)
        };
        settings.lifecycle.retain_mut(|rule| {
            if self.entries_for(rule).iter().any(is_cancelled) {
                rule.after_ms = 0;
            }
            !self.entries_for(rule).is_empty()
        });
        settings.log_to = self.log_in(map);
    }
}
