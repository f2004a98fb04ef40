//! The status page, as headless Chromium shows it.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use keelhaul_lab::Cluster;

use crate::Background;

pub(crate) struct StatusPage {
    link: String,
    _server: Background,
}

impl StatusPage {
    pub(crate) fn serve(cluster: &Cluster) -> Self {
        let mut command = cluster.command();
        command.args(["status-page", "--listen", "127.0.0.1:0"]).stdout(Stdio::piped());
        let mut server = Background(command.spawn().expect("keelhaul"));
        let mut lines = BufReader::new(server.0.stdout.take().expect("a pipe")).lines();
        Self { link: lines.next().expect("a link").expect("text"), _server: server }
    }

    pub(crate) fn address(&self) -> &str {
        self.link.split('/').nth(2).expect("a URL")
    }

    /// The page's markup, once its script has run. `STATUS_PAGE_PNG` names a file for a picture.
    pub(crate) fn render(&self) -> String {
        let profile = tempfile::tempdir().expect("a folder");
        let output = Command::new("timeout")
            .args(["100", "chromium", "--headless", "--no-sandbox", "--disable-gpu"])
            .args(["--virtual-time-budget=1000", "--window-size=1400,1500", "--hide-scrollbars"])
            .arg(format!("--user-data-dir={}", profile.path().display()))
            .args(std::env::var("STATUS_PAGE_PNG").map(|file| format!("--screenshot={file}")))
            .args(["--dump-dom", &self.link])
            .output()
            .expect("chromium");
        String::from_utf8_lossy(&output.stdout).into_owned()
    }
}
