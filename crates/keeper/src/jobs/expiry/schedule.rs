//! When each bucket's rules have their turn in one range.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use keelhaul_catalog::{BucketName, Error as CatalogError, Indexes};
use keelhaul_model::cluster::{ExpiryRule, KeyRange};
use tokio::time::Instant;

use super::walk::Walk;
use crate::Keeper;
use crate::timers::{RETRY_AFTER, ROUND};

/// What a rule counts for in its owner's pace.
const RULE_COST: Duration = Duration::from_millis(100);

/// A tenant and one of its buckets.
type Name = (String, String);

#[derive(Clone, Default)]
pub(super) struct Plan {
    rules: Arc<Vec<ExpiryRule>>,
    /// New rules wait for this long, behind their owner's others.
    delay: Duration,
    /// The shortest rest once nothing is due.
    pace: Duration,
}

pub(super) fn plans(rules: &[ExpiryRule]) -> BTreeMap<Name, Plan> {
    let (mut plans, mut costs) = (BTreeMap::new(), HashMap::<_, Duration>::new());
    for rule in rules.iter().filter(|rule| !rule.disabled) {
        let cost = costs.entry(owner(rule)).or_default();
        let plan = plans.entry((rule.tenant.clone(), rule.bucket.clone()));
        let plan = plan.or_insert(Plan { delay: *cost, ..Plan::default() });
        Arc::make_mut(&mut plan.rules).push(rule.clone());
        plan.delay = plan.delay.min(*cost);
        *cost += RULE_COST;
    }
    for plan in plans.values_mut() {
        plan.pace = plan.rules.iter().map(|rule| costs[&owner(rule)]).min().unwrap_or_default();
    }
    plans
}

/// A tenant, or `None` for the operator, whose rules have no id.
fn owner(rule: &ExpiryRule) -> Option<&str> {
    (!rule.id.is_empty()).then_some(&rule.tenant)
}

pub(super) struct Schedule {
    pub(super) range: KeyRange,
    buckets: BTreeMap<Name, Bucket>,
    /// Indexes have been looked for whose rules went while another keeper led.
    is_surveyed: bool,
    /// The other ranges wait for one whose shard does not answer, so it is then left alone for a while.
    not_before: Instant,
}

struct Bucket {
    walk: Walk,
    pace: Duration,
    due: Instant,
}

impl Bucket {
    fn new(Plan { rules, delay, pace }: Plan) -> Self {
        Self { walk: Walk::new(rules), pace, due: Instant::now() + delay }
    }
}

impl Schedule {
    pub(super) fn new(range: KeyRange) -> Self {
        Self { range, buckets: BTreeMap::new(), is_surveyed: false, not_before: Instant::now() }
    }

    /// A bucket that has lost its rules stays until its indexes have gone too.
    pub(super) fn follow(&mut self, plans: &BTreeMap<Name, Plan>) {
        for name in Vec::from_iter(self.buckets.keys().chain(plans.keys()).cloned()) {
            let plan = plans.get(&name).cloned().unwrap_or_default();
            match self.buckets.get_mut(&name) {
                Some(bucket) if bucket.walk.rules == plan.rules => bucket.pace = plan.pace,
                _ => _ = self.buckets.insert(name, Bucket::new(plan)),
            }
        }
    }

    pub(super) fn next_due(&self) -> Option<Instant> {
        self.buckets.values().map(|it| it.due.max(self.not_before)).min()
    }

    /// Gives a turn to those that are due, for a second at most. Says whether any failed.
    pub(super) async fn take_turns(&mut self, keeper: &Keeper) -> bool {
        let began = Instant::now();
        if began < self.not_before {
            return false;
        }
        let mut has_failed = self.survey(keeper).await.is_err();
        let due = self.buckets.iter().filter(|(_, it)| it.due <= began);
        let mut due = Vec::from_iter(due.map(|(name, it)| (it.due, name.clone())));
        due.sort();
        for (_, name) in due.into_iter().take_while(|_| began.elapsed() < ROUND) {
            has_failed |= !self.take_turn(keeper, &name).await;
        }
        if has_failed {
            self.not_before = Instant::now() + began.elapsed();
        }
        has_failed
    }

    async fn survey(&mut self, keeper: &Keeper) -> Result<(), CatalogError> {
        if !self.is_surveyed {
            for name in Indexes::buckets(&keeper.catalog, &self.range).await? {
                self.buckets.entry(name).or_insert_with(|| Bucket::new(Plan::default()));
            }
            self.is_surveyed = true;
        }
        Ok(())
    }

    /// Says whether it went well.
    async fn take_turn(&mut self, keeper: &Keeper, key: &Name) -> bool {
        let Some(Bucket { walk, pace, due }) = self.buckets.get_mut(key) else { return true };
        let (tenant, name) = (&*key.0, &*key.1);
        match walk.step(keeper, &self.range, BucketName { tenant, name }).await {
            Ok(None) => *due = Instant::now(),
            Ok(Some(_)) if walk.rules.is_empty() => _ = self.buckets.remove(key),
            Ok(Some(rest)) => *due = Instant::now() + rest.max(*pace),
            // The range has moved, or the rules have changed.
            Err(CatalogError::Conflict) => *due = Instant::now() + ROUND / 2,
            Err(error) => {
                tracing::warn!(tenant, bucket = name, %error, "an expiry rule failed");
                *due = Instant::now() + RETRY_AFTER;
                return false;
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn s_7_a_tenants_many_rules_share_one_pace_and_slow_nobody_elses() {
        let rule = |tenant: &str, bucket: u32, id: String| ExpiryRule {
            tenant: tenant.into(),
            bucket: format!("{bucket:04}"),
            id,
            after_ms: 1,
            ..ExpiryRule::default()
        };
        let mut rules = Vec::from_iter((0..1600).map(|n| rule("rude", n / 200, n.to_string())));
        rules.extend([rule("shy", 0, "only".into()), rule("rude", 8, String::new())]);
        let mut schedule = Schedule::new(KeyRange::default());
        // They come a bucket at a time.
        for count in [200, rules.len()] {
            schedule.follow(&plans(&rules[..count]));
        }

        let buckets = Vec::from_iter(schedule.buckets.values());
        let (rude, others) = buckets.split_at(8);
        assert!(rude.windows(2).all(|pair| pair[1].due >= pair[0].due + 200 * RULE_COST));
        assert!(rude.iter().all(|it| it.pace == 1600 * RULE_COST));
        assert_eq!(others.len(), 2);
        assert!(others.iter().all(|it| it.due <= Instant::now() && it.pace < ROUND));
    }
}
