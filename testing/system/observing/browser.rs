//! The status page, as headless Chromium shows it.

use std::process::Command;

use keelhaul_lab::{Cluster, Front};

pub(crate) struct StatusPage(Front);

impl StatusPage {
    pub(crate) fn serve(cluster: &Cluster) -> Self {
        Self(Front::start(cluster.command().arg("status-page")))
    }

    pub(crate) fn address(&self) -> &str {
        self.0.address()
    }

    /// The page's markup, once its script has run. `STATUS_PAGE_PNG` names a file for a picture.
    pub(crate) fn render(&self) -> String {
        let profile = tempfile::tempdir().expect("a folder");
        let output = Command::new("timeout")
            .args(["100", "chromium", "--headless", "--no-sandbox", "--disable-gpu"])
            .args(["--virtual-time-budget=1000", "--window-size=1400,1500", "--hide-scrollbars"])
            .arg(format!("--user-data-dir={}", profile.path().display()))
            .args(std::env::var("STATUS_PAGE_PNG").map(|file| format!("--screenshot={file}")))
            .args(["--dump-dom", &self.0.greeting])
            .output()
            .expect("chromium");
        String::from_utf8_lossy(&output.stdout).into_owned()
    }
}
