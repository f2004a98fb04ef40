//! A change that has no key, and names instead the revision that it is for (O-120).

use tokio::time::Instant;

use crate::{Client, ErrorKind, Result};

impl Client {
    /// Runs `round`, which reads a revision and sends a change for it, until no other change comes between.
    ///
    /// Once an attempt is in doubt there is no new round. That attempt may have taken effect, and the
    /// other change may have been made to take it back.
    pub(crate) async fn until_unopposed<T, F>(&self, round: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let began = Instant::now();
        loop {
            match round().await {
                Err(error)
                    if error.kind() == ErrorKind::ConditionFailed
                        && began.elapsed() < self.limits.timeout => {}
                result => return result,
            }
        }
    }
}
