//! Which processes are a job's, and whether a signal has ended one. Both are read from `/proc`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read};

use crate::Thread;
use crate::exit::{self, Exit};

/// What is becoming of a process that closes a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It goes on, or exits by itself.
    Sound,
    /// This signal has ended it.
    Killed(i32),
    /// It may have been killed, and the kernel does not let us see.
    Hidden,
}

/// Answers questions about a thread that is waiting for the answer to a call.
pub trait Processes: Send + Sync {
    /// Its process, and those of the job that this descends from. None if it is not the job's.
    fn lineage(&self, thread: Thread) -> io::Result<Vec<u32>>;

    /// What is becoming of its process.
    fn fate(&self, thread: Thread) -> io::Result<Fate>;

    /// Follows a process that may map a file. There is nothing to follow if it has gone, or if none can map one.
    fn follow(&self, process: u32) -> io::Result<Option<Followed>>;
}

/// Says what has become of a process, even once it has gone.
pub type Followed = Box<dyn Fn() -> io::Result<Fate> + Send + Sync>;

/// The descendants of this process. It must adopt their orphans, so that none can leave.
pub(crate) struct Family(pub(crate) u32);

/// A process that has not ended.
pub(crate) struct Member {
    pub(crate) id: u32,
    pub(crate) name: String,
}

/// What `/proc/ID/status` says.
struct Status(String);

/// How often to trace a lineage that breaks off, as one does if a parent ends just then.
const MOST_TRACES: usize = 4;

/// Enough for either file, unless a process is in hundreds of groups.
const USUAL_BYTES: usize = 4096;

const PF_SIGNALED: u64 = 0x400;
const SIGNAL_BITS: i32 = 0x7f;

impl Family {
    /// The kernel names a caller by its id in our PID namespace, which `/proc` need not show.
    pub(crate) fn check_proc() -> io::Result<()> {
        match fs::read_link("/proc/self") {
            Ok(it) if it.to_str() == Some(&std::process::id().to_string()) => Ok(()),
            _ => Err(io::Error::other("/proc is not mounted for this PID namespace")),
        }
    }

    pub(crate) fn members(&self) -> io::Result<Vec<Member>> {
        let mut children = BTreeMap::<u32, Vec<Member>>::new();
        for entry in fs::read_dir("/proc")? {
            let Some(id) = entry?.file_name().to_str().and_then(|it| it.parse().ok()) else {
                continue;
            };
            if let Some(status) = Status::if_shown(id)?.filter(|it| !it.has_ended()) {
                let name = status.field("Name:").unwrap_or_default().to_owned();
                children.entry(status.number("PPid:")?).or_default().push(Member { id, name });
            }
        }
        let (mut members, mut searched) = (children.remove(&self.0).unwrap_or_default(), 0);
        while let Some(parent) = members.get(searched).map(|it| it.id) {
            members.extend(children.remove(&parent).unwrap_or_default());
            searched += 1;
        }
        Ok(members)
    }

    fn trace(&self, mut status: Status) -> io::Result<Option<Vec<u32>>> {
        let mut lineage = Vec::new();
        loop {
            lineage.push(status.number("Tgid:")?);
            let parent = status.number("PPid:")?;
            if parent == self.0 {
                return Ok(Some(lineage));
            }
            match Status::if_shown(parent)? {
                Some(next) if !lineage.contains(&parent) => status = next,
                _ => return Ok(None),
            }
        }
    }
}

impl Processes for Family {
    fn lineage(&self, thread: Thread) -> io::Result<Vec<u32>> {
        for _ in (0..MOST_TRACES).take_while(|_| thread != 0) {
            if let Some(lineage) = self.trace(Status::of(thread)?)? {
                return Ok(lineage);
            }
        }
        Ok(Vec::new())
    }

    fn fate(&self, thread: Thread) -> io::Result<Fate> {
        fate(thread)
    }

    fn follow(&self, process: u32) -> io::Result<Option<Followed>> {
        let exit = if *exit::IS_KEPT { Exit::of(process)? } else { None };
        Ok(exit.map(|exit| -> Followed {
            Box::new(move || {
                // In this order, since its id may be another's once it has a status.
                let shown = fate(process);
                exit.status()?.map_or(shown, |status| match status & SIGNAL_BITS {
                    0 => Ok(Fate::Sound),
                    signal => Ok(Fate::Killed(signal)),
                })
            })
        }))
    }
}

fn fate(thread: Thread) -> io::Result<Fate> {
    // On some kernels a read of `stat` waits for an `exec`, and the `exec` waits for this very close.
    // So it is read only of a thread that has given up its memory, as one does first of all to exit.
    if Status::of(thread)?.field("VmSize:").is_some() {
        return Ok(Fate::Sound);
    }
    let stat = read(&format!("/proc/{thread}/stat"))?;
    // This link needs the same right as the exit code, which otherwise reads as 0.
    let may_inspect = || fs::read_link(format!("/proc/{thread}/ns/user")).is_ok();
    ending(&stat, may_inspect).ok_or_else(|| io::Error::other("its stat cannot be understood"))
}

impl Status {
    fn of(thread: Thread) -> io::Result<Self> {
        read(&format!("/proc/{thread}/status")).map(Self)
    }

    fn if_shown(thread: Thread) -> io::Result<Option<Self>> {
        use rustix::io::Errno;
        let is_unshown =
            |it| matches!(it, Errno::NOENT | Errno::SRCH | Errno::PERM | Errno::ACCESS);
        match Self::of(thread) {
            Err(error) if Errno::from_io_error(&error).is_some_and(is_unshown) => Ok(None),
            status => status.map(Some),
        }
    }

    fn field(&self, label: &str) -> Option<&str> {
        self.0.lines().find_map(|line| line.strip_prefix(label)).map(str::trim)
    }

    fn number(&self, label: &str) -> io::Result<u32> {
        let number = self.field(label).and_then(|it| it.parse().ok());
        number.ok_or_else(|| io::Error::other(format!("its status lacks {label}")))
    }

    /// The first thread may have ended before the others.
    fn has_ended(&self) -> bool {
        self.field("State:").is_some_and(|it| it.starts_with(['Z', 'X']))
            && self.number("Threads:").is_ok_and(|it| it <= 1)
    }
}

/// A program's name need not be UTF-8.
fn read(path: &str) -> io::Result<String> {
    // These files give no size, so `fs::read` would take eight calls for each.
    let mut bytes = Vec::with_capacity(USUAL_BYTES);
    File::open(path)?.take(u64::MAX).read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

/// Judges an exiting thread by its `/proc/ID/stat`. The name before its flags may hold anything.
fn ending(stat: &str, may_inspect: impl FnOnce() -> bool) -> Option<Fate> {
    let mut fields = stat.rsplit_once(')')?.1.split_whitespace();
    let flags: u64 = fields.nth(6)?.parse().ok()?;
    let exit_code: i32 = fields.nth(42)?.parse().ok()?;
    // The other threads of a process that exits by itself have that flag too.
    Some(match exit_code & SIGNAL_BITS {
        0 if flags & PF_SIGNALED == 0 || may_inspect() => Fate::Sound,
        0 => Fate::Hidden,
        signal => Fate::Killed(signal),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_exit_code_of_zero_counts_only_if_it_can_be_seen() {
        let stat = |flags: u64, code: u32| {
            format!("7 (a) 1 (b) S 1 7 7 0 -1 {flags} {}{code}\n", "0 ".repeat(42))
        };
        assert_eq!(ending(&stat(0, 256), || true), Some(Fate::Sound));
        assert_eq!(ending(&stat(0, 0), || false), Some(Fate::Sound));
        assert_eq!(ending(&stat(PF_SIGNALED, 0), || true), Some(Fate::Sound));
        assert_eq!(ending(&stat(PF_SIGNALED, 0), || false), Some(Fate::Hidden));
        assert_eq!(ending(&stat(PF_SIGNALED, 0x8b), || true), Some(Fate::Killed(11)));
        assert_eq!(ending("7 (a) S", || true), None);
    }
}
