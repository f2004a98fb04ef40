//! One operation: it asks the store, judges the answer, and records both.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::body::{Consumer, Follower, Producer};
use crate::content::{Content, OpId};
use crate::failure::Failure;
use crate::flow::Flow;
use crate::history::{Answer, Attempt, Line, Subject, Verdict};
use crate::keys::{Key, Keys, Knowledge};
use crate::live::Broadcast;
use crate::meter::{Meter, Milestone};
use crate::object::{Condition, Page};
use crate::session::Session;
use crate::store::{Connection, Request};
use crate::timers::{GRACE, OPERATION_TIMEOUT};
use crate::workload::Op;

const PAGE_NAMES: u32 = 100;

/// Everything about an operation is decided before it starts.
pub(crate) struct Operation<'a> {
    pub session: &'a Session,
    pub connection: &'a Connection,
    pub class: &'a str,
    pub meter: Option<&'a Meter>,
    pub id: OpId,
    pub intended: Instant,
    /// A slow operation is cancelled then, and any other has [`GRACE`] left.
    pub end: Instant,
    pub op: Op,
    pub key: Key<'a>,
    pub range: Option<Range<u64>>,
    pub flow: Flow,
    pub live: bool,
    /// The upload that a follow expects to find.
    pub broadcast: Option<Arc<Broadcast>>,
    pub unknown_length: bool,
    pub conditional: bool,
    /// Send the write again, this long after its answer.
    pub resend: Option<Duration>,
    /// For how long a get waits for its name to exist.
    pub wait: Duration,
    /// Another part has said that this put has succeeded.
    pub after: Option<OpId>,
}

/// One call of the client library, which may make several attempts.
struct Call<'a> {
    request: Request<'a>,
    resend: bool,
    started: Instant,
    answer: Answer,
    got_to: Milestone,
}

impl<'a> Operation<'a> {
    /// A put or a get of a whole object, that starts now and is not measured.
    pub(crate) fn plain(
        session: &'a Session,
        connection: &'a Connection,
        class: &'a str,
        id: OpId,
        op: Op,
        key: Key<'a>,
    ) -> Self {
        let now = Instant::now();
        Self {
            session,
            connection,
            class,
            meter: None,
            id,
            intended: now,
            end: now + OPERATION_TIMEOUT + Duration::from_micros(key.size),
            op,
            range: None,
            flow: Flow::free(key.size),
            key,
            live: false,
            broadcast: None,
            unknown_length: false,
            conditional: false,
            resend: None,
            wait: Duration::ZERO,
            after: None,
        }
    }

    pub(crate) async fn perform(&self) -> Result<(), Failure> {
        match self.op {
            Op::Put | Op::Delete => self.write().await,
            Op::Get | Op::Range | Op::Follow | Op::Head | Op::List => self.read().await,
        }
    }

    async fn write(&self) -> Result<(), Failure> {
        let before = self.key.knowledge();
        let mut first = self.call();
        first.request.condition = match (before.version, self.op) {
            _ if !self.conditional => None,
            (Some(version), _) => Some(Condition::Version(version)),
            (None, Op::Put) => Some(Condition::Absent),
            (None, _) => None,
        };
        let result = self.write_first(&mut first, before).await;
        self.record(&first, &result);
        match self.resend {
            Some(pause) if first.request.key.is_some() && is_answer(&result) => {
                // Boxed because it is rare, and would otherwise swell every stream's task.
                Box::pin(self.write_again(&first, &result, pause)).await
            }
            _ => result,
        }
    }

    async fn write_first(&self, call: &mut Call<'_>, before: Knowledge) -> Result<(), Failure> {
        if self.resend.is_some() {
            call.request.key = self.in_time(|| self.connection.new_key()).await?;
        }
        if self.op == Op::Delete {
            self.key.delete_started();
        }
        let result = self.send(call, self.flow.clone(), self.meter).await;
        match (self.op, &result) {
            (Op::Put, Ok(())) => {
                self.key.saved(before, call.answer.object.as_ref().and_then(|o| o.version));
                self.session.peers.get().inspect(|it| it.pass_word(self.id, &self.key.name));
            }
            (Op::Delete, Ok(())) => {
                self.key.seen(None);
                self.key.delete_settled();
            }
            (Op::Delete, Err(Failure::ConditionFailed)) => self.key.delete_settled(),
            _ => {}
        }
        result
    }

    /// The bytes have been produced once already, so they are neither paced nor counted.
    async fn write_again(
        &self,
        first: &Call<'_>,
        original: &Result<(), Failure>,
        pause: Duration,
    ) -> Result<(), Failure> {
        if !pause.is_zero() {
            tokio::time::sleep_until((Instant::now() + pause).min(self.end).into()).await;
        }
        let mut again = self.call();
        again.resend = true;
        again.request = Request { trace: again.request.trace, ..first.request.clone() };
        let mut result = self.send(&mut again, Flow::free(self.key.size), None).await;
        if is_answer(&result) && (&result, &again.answer) != (original, &first.answer) {
            result = Err(Failure::Wrong("a resend did not get the original answer".to_owned()));
        }
        self.record(&again, &result);
        result
    }

    async fn send(
        &self,
        call: &mut Call<'_>,
        flow: Flow,
        meter: Option<&Meter>,
    ) -> Result<(), Failure> {
        let Call { request, answer, got_to, .. } = call;
        if self.op == Op::Delete {
            answer.removed = self.in_time(|| self.connection.delete(request)).await?;
            return Ok(());
        }
        let content = Content::new(self.session.workload.seed, &self.key.name, self.id);
        let mut body = Producer::new(content, flow, meter);
        body.unknown_length = self.unknown_length;
        let write = self.id.to_string();
        let written = self.in_time(|| self.connection.put(request, &write, &mut body)).await;
        *got_to = Milestone::LastByte(body.last_byte);
        if matches!(written, Ok(_) | Err(Failure::ConditionFailed)) {
            body.arrived();
        }
        answer.object.insert(written?).check_size(&self.key)
    }

    async fn read(&self) -> Result<(), Failure> {
        let before = self.key.knowledge();
        let mut call = self.call();
        let mut result = match self.op {
            Op::Head => self.head(&mut call).await,
            Op::List => Box::pin(self.list(&mut call)).await,
            Op::Follow => Box::pin(self.follow(&mut call)).await,
            _ => self.get(&mut call).await,
        };
        if let Some(object) = &call.answer.object {
            self.key.seen(object.version);
        } else if result == Err(Failure::NotFound) {
            self.key.seen(None);
            if self.key.must_exist(before) {
                result = Err(Failure::Wrong("a saved object was not found".to_owned()));
            }
        }
        self.record(&call, &result);
        result
    }

    async fn get(&self, call: &mut Call<'_>) -> Result<(), Failure> {
        let (seed, start) =
            (self.session.workload.seed, self.range.as_ref().map_or(0, |r| r.start));
        let mut body = Consumer::new(seed, &self.key, start, self.flow.clone(), self.meter);
        let (request, range) = (&call.request, self.range.clone());
        let result = self.in_time(|| self.connection.get(request, range, &mut body)).await;
        let not_found = (result == Err(Failure::NotFound)).then(Instant::now);
        call.got_to = Milestone::FirstByte(body.first_byte.or(not_found));
        (call.answer.object, call.answer.bytes_checked) = (body.found, Some(body.checked));
        result
    }

    async fn follow(&self, call: &mut Call<'_>) -> Result<(), Failure> {
        let seed = self.session.workload.seed;
        let consumer = Consumer::new(seed, &self.key, 0, self.flow.clone(), self.meter);
        let mut body = Follower::new(consumer, self.broadcast.as_deref());
        let result = self.in_time(|| self.connection.follow(&call.request, &mut body)).await;
        if result.as_ref().is_err_and(|it| it.is_fault() || *it == Failure::Cancelled) {
            body.give_up();
        }
        let Follower { consumer, followed, .. } = body;
        call.got_to = Milestone::FirstByte(consumer.first_byte);
        let (object, bytes_checked) = (consumer.found, Some(consumer.checked));
        call.answer = Answer { object, bytes_checked, followed, ..Answer::default() };
        result
    }

    async fn head(&self, call: &mut Call<'_>) -> Result<(), Failure> {
        let object = self.in_time(|| self.connection.head(&call.request)).await?;
        call.answer.object.insert(object).check(&self.key).map(drop)
    }

    async fn list(&self, call: &mut Call<'_>) -> Result<(), Failure> {
        let set = self.key.set();
        let list = || self.connection.list(&call.request, &set.prefix, PAGE_NAMES);
        check_page(call.answer.page.insert(self.in_time(list).await?), set, &self.key)
    }

    /// Takes a closure, because a future that is passed in would be stored twice.
    async fn in_time<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        work: impl FnOnce() -> F,
    ) -> Result<T, Failure> {
        let (deadline, too_late) = match self.flow.is_slow() || self.op == Op::Follow {
            true => (self.end, Failure::Cancelled),
            false => (self.end + GRACE, Failure::Unfinished),
        };
        if Instant::now() >= deadline {
            return Err(too_late);
        }
        tokio::time::timeout_at(deadline.into(), work()).await.unwrap_or(Err(too_late))
    }

    fn call(&self) -> Call<'_> {
        let trace = self.session.history.as_ref().map(|_| Arc::default());
        Call {
            request: Request {
                name: &self.key.name,
                wait: self.wait,
                live: self.live,
                trace,
                ..Request::default()
            },
            resend: false,
            started: Instant::now(),
            answer: Answer::default(),
            got_to: Milestone::None,
        }
    }

    fn record(&self, call: &Call<'_>, result: &Result<(), Failure>) {
        let failure = result.as_ref().err();
        // A resend is not an operation of its own, and only shows if it goes badly.
        if !call.resend || failure.is_some_and(Failure::is_fault) {
            self.meter.inspect(|meter| meter.ended(self.intended, failure, call.got_to));
        }
        let Some((history, trace)) = self.session.history.as_ref().zip(call.request.trace.as_ref())
        else {
            return;
        };
        let subject = &Subject {
            id: self.id,
            resend: call.resend,
            class: self.class,
            client: self.connection.client,
            op: self.op,
            key: &self.key.name,
            size: (self.op == Op::Put).then_some(self.key.size),
            range: self.range.as_ref().map(|range| [range.start, range.end]),
            prefix: (self.op == Op::List).then_some(&self.key.set().prefix),
            condition: call.request.condition,
            after: self.after,
            wait_ns: (!self.wait.is_zero()).then_some(self.wait.as_nanos() as u64),
            intended_ns: if call.resend { call.started } else { self.intended }.into(),
        };
        let mut attempts = trace.take();
        // They were reported as they ended, and a rival may end before the attempt that it raced.
        attempts.sort_by_key(|attempt| attempt.start_ns);
        if attempts.is_empty() {
            attempts.push(Attempt::never_sent(self.connection.place, call.started));
        }
        let verdict = Verdict::new(failure, &call.answer);
        for (attempt, details) in (1..).zip(&attempts) {
            let result = (attempt == attempts.len()).then_some(&verdict);
            let hint = self.connection.client.wrapping_mul(4) ^ self.connection.place;
            history.write(hint, &Line::Attempt { subject, attempt, details, result });
        }
    }
}

/// Whether a write got an answer that a resend has to repeat.
fn is_answer(result: &Result<(), Failure>) -> bool {
    matches!(result, Ok(()) | Err(Failure::ConditionFailed))
}

fn check_page(page: &Page, set: &Keys, start: &Key<'_>) -> Result<(), Failure> {
    let wrong = |what| Err(Failure::Wrong(format!("a list {what}")));
    if page.entries.len() > PAGE_NAMES as usize {
        return wrong("has too many names");
    }
    let (mut last_name, mut last_number) = (&start.name, start.number());
    for entry in &page.entries {
        let Some(key) = set.named(&entry.name) else { return wrong("has a stranger's name") };
        entry.object.check_size(&key)?;
        if entry.name <= *last_name {
            return wrong("is out of order");
        }
        if set.is_complete() && key.number() != last_number + 1 {
            return wrong("leaves out a saved object");
        }
        (last_name, last_number) = (&entry.name, key.number());
    }
    if set.is_complete() && !page.more && last_number + 1 != set.count {
        return wrong("ends early");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::object::{Entry, Object};
    use crate::workload::tests::EXAMPLE;
    use crate::workload::{Part, Workload};

    #[test]
    fn a_page_of_a_prefilled_set_has_every_name_in_order() {
        let set = Keys::new(&Workload::parse(EXAMPLE).unwrap(), 0, Part::WHOLE);
        set.mark_prefilled();
        let entry = |number| {
            let key = set.numbered(number);
            Entry { object: Object { size: key.size, ..Object::default() }, name: key.name }
        };
        let check = |start, numbers: &[u64], more| {
            let page = Page { entries: numbers.iter().copied().map(entry).collect(), more };
            check_page(&page, &set, &set.numbered(start)).is_ok()
        };
        assert!(check(4, &[5, 6], true) && check(19_998, &[19_999], false));
        assert!(!check(4, &[5, 7], true) && !check(4, &[4, 5], true) && !check(4, &[5], false));
    }
}
