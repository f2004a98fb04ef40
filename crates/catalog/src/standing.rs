//! What an operator is told of a shard that does not serve.

use keelhaul_model::note::{Phase, Standing};

/// The file in a member's folder with which an operator ends its wait. A member names it in its reason for
/// waiting if nothing else that runs could.
pub const OVERRIDE: &str = "proceed-without-proof";

/// Why a shard serves nobody or confirms no write, and what to do about it. There is nothing to say of
/// one that is well.
pub fn trouble_of(standing: &Standing) -> Option<String> {
    let Standing { problem, silent, .. } = standing;
    let names = silent.join(",");
    Some(match standing.phase() {
        _ if problem.is_empty() => return None,
        Phase::Stopped => format!(
            "{problem}. It serves nobody. Put its members' latest folders back, or run `keelhaul \
             recover`, which shows what would be lost and asks"
        ),
        _ if silent.is_empty() => problem.clone(),
        Phase::Opening => format!(
            "{problem}. It serves nobody until then. Start them. If their disks are gone, run \
             `keelhaul catalog open --without {names}` with a member's config"
        ),
        Phase::Open => format!("{problem}. Start or repair {names}, or replace them"),
    })
}
