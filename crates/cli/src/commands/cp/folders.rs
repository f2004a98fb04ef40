//! Lets the files that arrive in a folder together share one sync of it.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use keelhaul_node::files;
use tokio::sync::Mutex;
use tokio::task::block_in_place;

/// When a folder's last successful sync began. It is locked during each sync.
type LastSync = Arc<Mutex<Option<Instant>>>;

static FOLDERS: Mutex<BTreeMap<PathBuf, LastSync>> = Mutex::const_new(BTreeMap::new());

/// Makes durable the names that `folder` has now.
pub(super) async fn sync(folder: &Path) -> io::Result<()> {
    let asked_at = Instant::now();
    let last_sync = {
        let mut folders = FOLDERS.lock().await;
        folders.retain(|_, last_sync| Arc::strong_count(last_sync) > 1);
        folders.entry(folder.to_owned()).or_default().clone()
    };
    let mut last_sync = last_sync.lock().await;
    if last_sync.is_none_or(|began_at| began_at <= asked_at) {
        let began_at = Instant::now();
        block_in_place(|| files::sync_folder(folder))?;
        *last_sync = Some(began_at);
    }
    Ok(())
}
