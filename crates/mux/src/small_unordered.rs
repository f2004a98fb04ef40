//! Waiting for a few futures at once.

use std::pin::Pin;
use std::task::{Context, Poll};

/// Gives the outputs of its futures as they finish, and polls all of them each time.
///
/// It is for the two or three replicas that one request asks. `FuturesUnordered` is made for
/// thousands: it allocates twice when it is made, and wakes its task again whenever it has polled
/// every future that it has, which for so few is nearly always.
pub struct SmallUnordered<F>(Vec<Pin<Box<F>>>);

impl<F> SmallUnordered<F> {
    /// Adds a future, which is first polled with the others.
    pub fn push(&mut self, future: F) {
        self.0.push(Box::pin(future));
    }
}

impl<F> Default for SmallUnordered<F> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<F> Extend<F> for SmallUnordered<F> {
    fn extend<I: IntoIterator<Item = F>>(&mut self, futures: I) {
        self.0.extend(futures.into_iter().map(Box::pin));
    }
}

impl<F: Future> futures::Stream for SmallUnordered<F> {
    type Item = F::Output;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<F::Output>> {
        for index in 0..self.0.len() {
            if let Poll::Ready(output) = self.0[index].as_mut().poll(cx) {
                self.0.remove(index);
                return Poll::Ready(Some(output));
            }
        }
        if self.0.is_empty() { Poll::Ready(None) } else { Poll::Pending }
    }
}
