//! The live screen of `keelhaul top`.

use std::io::{self, Write};
use std::time::Duration;

use crossterm::cursor::{Hide, MoveTo, Show};
use crossterm::event::{Event, EventStream, KeyCode, KeyEvent, KeyModifiers};
use crossterm::style::{PrintStyledContent, Stylize};
use crossterm::terminal::{
    self, Clear, ClearType, DisableLineWrap, EnableLineWrap, EnterAlternateScreen,
    LeaveAlternateScreen,
};
use crossterm::{execute, queue};
use futures::{Stream, StreamExt};
use keelhaul_node::process::shutdown_on_signal;

use super::screen::{self, Section, Tone};
use super::{Overview, Watcher};

const KEYS: &str =
    "[o]verview [g]ateways [d]isks [t]enants [c]onnections [s]treams [n]odes [w]ork [q]uit";

/// Shows a new overview after each `pause`, until the user has seen enough.
pub async fn run(mut watcher: Watcher, text: &str, pause: Duration) -> anyhow::Result<()> {
    let mut overview = watcher.look(text).await?;
    let mut pictures = std::pin::pin!(later_pictures(watcher, text, pause));
    let (shutdown, _screen) = (shutdown_on_signal()?, Screen::take()?);
    let (mut events, mut sections) = (EventStream::new(), Section::OVERVIEW.as_slice());
    loop {
        paint(&overview, sections)?;
        tokio::select! {
            Some(next) = pictures.next() => overview = next?,
            event = events.next() => match event.transpose()? {
                Some(Event::Key(key)) if is_quit(key) => return Ok(()),
                Some(Event::Key(key)) => sections = choose(key.code).unwrap_or(sections),
                Some(_) => {}
                None => return Ok(()),
            },
            () = shutdown.cancelled() => return Ok(()),
        }
    }
}

/// As a stream, so that a key does not interrupt a look.
fn later_pictures(
    watcher: Watcher,
    text: &str,
    pause: Duration,
) -> impl Stream<Item = anyhow::Result<Overview>> {
    futures::stream::unfold(watcher, move |mut watcher| async move {
        tokio::time::sleep(pause).await;
        Some((watcher.look(text).await, watcher))
    })
}

fn is_quit(key: KeyEvent) -> bool {
    matches!(key.code, KeyCode::Char('q') | KeyCode::Esc)
        || (key.code, key.modifiers) == (KeyCode::Char('c'), KeyModifiers::CONTROL)
}

fn choose(key: KeyCode) -> Option<&'static [Section]> {
    Some(match key.as_char()? {
        'o' => &Section::OVERVIEW,
        'g' => &[Section::Gateways],
        'd' => &[Section::Disks],
        't' => &[Section::Tenants, Section::Holdings],
        'c' => &[Section::Connections],
        's' => &[Section::Streams],
        'n' => &[Section::Shards, Section::Nodes],
        'w' => &[Section::Work],
        _ => return None,
    })
}

fn paint(overview: &Overview, sections: &[Section]) -> io::Result<()> {
    let (columns, rows) = terminal::size()?;
    let (width, last_row) = (usize::from(columns), rows.saturating_sub(1));
    let mut frame = Vec::new();
    for (row, (tone, text)) in (0..).zip(screen::draw(overview, sections, last_row.into())) {
        let text = format!("{text:<width$.width$}");
        let styled = match tone {
            Tone::Plain => text.stylize(),
            Tone::Heading => text.reverse(),
            Tone::Good => text.green(),
            Tone::Bad => text.red().bold(),
        };
        queue!(frame, MoveTo(0, row), PrintStyledContent(styled), MoveTo(0, row + 1))?;
    }
    queue!(frame, Clear(ClearType::FromCursorDown), MoveTo(0, last_row))?;
    queue!(frame, PrintStyledContent(KEYS.dim()))?;
    io::stdout().write_all(&frame)?;
    io::stdout().flush()
}

/// The terminal, which is put back as it was however `top` ends.
struct Screen;

impl Screen {
    fn take() -> io::Result<Self> {
        terminal::enable_raw_mode()?;
        let screen = Self;
        execute!(io::stdout(), EnterAlternateScreen, Hide, DisableLineWrap)?;
        Ok(screen)
    }
}

impl Drop for Screen {
    fn drop(&mut self) {
        execute!(io::stdout(), EnableLineWrap, Show, LeaveAlternateScreen).ok();
        terminal::disable_raw_mode().ok();
    }
}
