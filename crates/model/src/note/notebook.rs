//! A storage node's part: it keeps one note for each creation of a shard, and takes the next only
//! from whoever has asked for that note last.

use super::{Author, Keep, KeptNote, Mark, Note, NoteReply};

/// The folders of an earlier creation may be put back, and need their notes then.
const CREATIONS_OF_A_SHARD: usize = 8;

/// A storage node's notes, in memory.
#[derive(Clone, Debug)]
pub struct Notebook {
    /// Oldest first.
    pages: Vec<Page>,
    last_ticket: u64,
}

#[derive(Clone, Debug)]
struct Page {
    author: Author,
    note: Option<Note>,
    ticket: Option<u64>,
    /// See [`NoteReply::is_current`]. It is never saved.
    is_current: bool,
}

impl Author {
    /// Whether both are the same creation of the same shard.
    pub fn is_same_creation(&self, other: &Self) -> bool {
        let agrees = |(member, drawn)| other.creation.get(member).is_none_or(|it| it == drawn);
        self.shard == other.shard && self.creation.iter().all(agrees)
    }
}

impl Notebook {
    /// Starts from the notes that were [saved](Self::notes). `run` must be random.
    pub fn new(saved: Vec<KeptNote>, run: u64) -> Self {
        let page = |KeptNote { author, note }| {
            Some(Page { author: author?, note, ticket: None, is_current: false })
        };
        Self { pages: saved.into_iter().filter_map(page).collect(), last_ticket: run }
    }

    /// The mark that the root shard must be shown to have before `author` may [ask](Self::ask). There is
    /// one if this disk is from before the author's last move, since the root's may be as old.
    pub fn unproven(&self, author: &Author) -> Option<Mark> {
        let page = self.pages.iter().find(|it| it.author.is_same_creation(author));
        let known = page.and_then(|it| it.note.as_ref()?.depends_on);
        author.depends_on.filter(|mark| Some(*mark) > known)
    }

    /// Gives the note of `author`, and the only ticket with which it can now be replaced.
    pub fn ask(&mut self, mut author: Author) -> NoteReply {
        self.last_ticket = self.last_ticket.wrapping_add(1);
        let ticket = self.last_ticket;
        if let Some(page) = self.pages.iter_mut().find(|it| it.author.is_same_creation(&author)) {
            author.creation.append(&mut page.author.creation);
            (page.author, page.ticket) = (author, Some(ticket));
            return NoteReply { ticket, note: page.note.clone(), is_current: page.is_current };
        }
        let others =
            (0..self.pages.len()).filter(|&at| self.pages[at].author.shard == author.shard);
        if others.clone().count() >= CREATIONS_OF_A_SHARD
            && let Some(least_needed) = others.min_by_key(|&at| self.pages[at].note.is_some())
        {
            self.pages.remove(least_needed);
        }
        self.pages.push(Page { author, note: None, ticket: Some(ticket), is_current: false });
        NoteReply { ticket, ..NoteReply::default() }
    }

    /// Says whether the note has changed, or `None` if the ticket is void.
    pub fn keep(&mut self, Keep { ticket, mut note, is_current, .. }: Keep) -> Option<bool> {
        let page = self.pages.iter_mut().find(|page| page.ticket == Some(ticket))?;
        if let Some((new, old)) = note.as_mut().zip(page.note.as_ref()) {
            new.era = new.era.max(old.era);
        }
        page.is_current |= is_current;
        Some(std::mem::replace(&mut page.note, note) != page.note)
    }

    /// The shard whose leader holds `ticket`.
    pub fn shard_of(&self, ticket: u64) -> Option<u32> {
        self.pages.iter().find(|page| page.ticket == Some(ticket)).map(|page| page.author.shard)
    }

    /// What must be on the disk before a [`Keep`] is answered.
    pub fn notes(&self) -> Vec<KeptNote> {
        let kept = |it: &Page| KeptNote { author: Some(it.author.clone()), note: it.note.clone() };
        self.pages.iter().filter(|page| page.note.is_some()).map(kept).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn author(creation: &[(u64, u64)]) -> Author {
        Author { creation: creation.iter().copied().collect(), ..Author::default() }
    }

    fn note(write: u64) -> Option<Note> {
        Some(Note { mark: Some(Mark { write, ..Mark::default() }), ..Note::default() })
    }

    #[test]
    fn an_ask_or_a_restart_voids_the_ticket_of_the_same_creation_only() {
        let mut book = Notebook::new(Vec::new(), 0);
        let first = book.ask(author(&[(1, 7), (2, 8)])).ticket;
        let stranger = book.ask(author(&[(2, 5), (3, 6)])).ticket;
        assert_eq!(book.keep(Keep { ticket: first, note: note(1), ..Keep::default() }), Some(true));

        let second = book.ask(author(&[(2, 8), (3, 9)]));
        assert_eq!(second.note, note(1));
        assert_eq!(book.keep(Keep { ticket: first, note: note(2), ..Keep::default() }), None);
        assert_eq!(
            book.keep(Keep { ticket: stranger, note: note(3), ..Keep::default() }),
            Some(true)
        );

        let mut book = Notebook::new(book.notes(), 100);
        assert_eq!(
            book.keep(Keep { ticket: second.ticket, note: note(4), ..Keep::default() }),
            None
        );
        assert_eq!(book.ask(author(&[(1, 7), (3, 9)])).note, note(1));
    }

    #[test]
    fn a_node_is_current_from_an_open_leaders_note_until_it_restarts() {
        let mut book = Notebook::new(Vec::new(), 0);
        for (is_current, is_now) in [(false, false), (true, true), (false, true)] {
            let ticket = book.ask(author(&[])).ticket;
            book.keep(Keep { ticket, note: note(1), is_current, log: Vec::new() });
            assert_eq!(book.ask(author(&[])).is_current, is_now);
        }
        assert!(!Notebook::new(book.notes(), 100).ask(author(&[])).is_current);
    }
}
