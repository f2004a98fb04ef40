//! Ends a history by reading every key that it touched, and the bucket's feed if it has one.

use std::fmt;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::{StreamExt, stream};

use crate::content::OpId;
use crate::failure::Failure;
use crate::feed::Readers;
use crate::operation::Operation;
use crate::session::{Bucket, Session};
use crate::store::Target;
use crate::workload::{Adjustments, Op, Part, Workload};
use crate::{Error, history, run};

const CONCURRENT_READS: usize = 64;

/// No stream or prefill has this origin.
const ORIGIN: u32 = u32::MAX;

/// What a read-back found. Whether each key was in the right state is for a checker to say.
#[derive(Clone, Debug, Default)]
pub struct ReadBack {
    /// Keys whose every byte was that of the write which they name.
    pub found: u64,
    /// Keys that had no object.
    pub absent: u64,
    /// Keys that could not be read.
    pub failed: u64,
    /// Keys that had wrong bytes.
    pub wrong: u64,
    /// The first that failed or was wrong, and why.
    pub first_problem: Option<String>,
}

/// Reads every key that `histories` touched, and appends the attempts to `record`.
pub fn read_back(
    histories: &[PathBuf],
    target: &Target,
    record: Option<&Path>,
) -> Result<ReadBack, Error> {
    let (header, names) = history::touched_keys(histories)?;
    if let Some(path) = record {
        File::options().append(true).create(true).open(path).map_err(Error::file(path))?;
    }
    let one_client =
        Adjustments { clients: Some(1), seed: Some(header.seed), ..Default::default() };
    let workload = Workload::parse(&header.workload)
        .and_then(|workload| workload.adjusted(&one_client))
        .map_err(|source| Error::Workload { path: histories[0].clone(), source })?;

    run::runtime("bench-read-back")?.block_on(async {
        let bucket = Bucket::Existing { name: header.bucket, follows: header.follows };
        let session = Arc::new(Session::open(workload, Part::WHOLE, target, bucket, record).await?);
        let start = |(turn, name)| tokio::spawn(read(session.clone(), turn, name));
        let mut reads =
            stream::iter((0..).zip(names)).map(start).buffer_unordered(CONCURRENT_READS);
        let mut summary = ReadBack::default();
        while let Some(ended) = reads.next().await {
            let (name, result) = ended?;
            summary.count(&name, result);
        }
        Readers::start(&session).finish().await?;
        session.close()?;
        Ok(summary)
    })
}

async fn read(session: Arc<Session>, turn: u32, name: String) -> (String, Result<(), Failure>) {
    let Some(key) = session.sets.iter().find_map(|set| set.named(&name)) else {
        return (name, Err(Failure::error("the workload has no such key")));
    };
    let (connection, id) =
        (session.connection(turn as usize), OpId::new(session.run, ORIGIN, turn));
    let result =
        Operation::plain(&session, connection, "read-back", id, Op::Get, key).perform().await;
    (name, result)
}

impl ReadBack {
    fn count(&mut self, name: &str, result: Result<(), Failure>) {
        *match &result {
            Ok(()) => &mut self.found,
            Err(Failure::NotFound) => &mut self.absent,
            Err(Failure::Wrong(_)) => &mut self.wrong,
            Err(_) => &mut self.failed,
        } += 1;
        if let Some(failure) = result.err().filter(Failure::is_fault) {
            self.first_problem.get_or_insert_with(|| format!("{name}: {failure}"));
        }
    }
}

impl fmt::Display for ReadBack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { found, absent, failed, wrong, .. } = self;
        write!(f, "read back: {found} found, {absent} absent, {failed} failed, {wrong} wrong")
    }
}
