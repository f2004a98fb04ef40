//! Following files that an operator may replace while the node runs.

use std::time::Duration;

use crate::Error;

/// How soon a replaced file, such as a revocation, takes effect. Each check reads the files.
const PERIOD: Duration = Duration::from_secs(1);

/// Gives `apply` whatever `read` finds that is not yet in force, for ever.
///
/// Files are replaced one by one, so a set that cannot be used is expected now and then. The node
/// then goes on with what it had, and says so once.
pub async fn follow<T, R>(
    what: &str,
    mut in_force: T,
    read: R,
    apply: impl Fn(&T) -> Result<(), Error>,
) where
    T: PartialEq + Send + 'static,
    R: Fn() -> Result<T, Error> + Clone + Send + 'static,
{
    let mut complaint = None;
    loop {
        tokio::time::sleep(PERIOD).await;
        // A sick disk must not hold up a thread that serves streams.
        let Ok(found) = tokio::task::spawn_blocking(read.clone()).await else { continue };
        let applied = found.and_then(|found| {
            if found != in_force {
                apply(&found)?;
                in_force = found;
                tracing::info!("took up new {what}");
            }
            Ok(())
        });
        let problem = applied.err().map(|error| error.to_string());
        if let Some(error) = problem.as_ref().filter(|_| problem != complaint) {
            tracing::warn!(%error, "keeping the old {what}");
        }
        complaint = problem;
    }
}
