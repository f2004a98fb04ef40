//! The fuzz target for the batch protocol.

use bytes::Bytes;

use super::batch::{Batch, Commits, Reads};
use super::wire::Response;
use crate::engine::{Query, Span};

/// Each of the first four bytes shapes a query, and the rest is a member's response to them.
pub fn response(input: &[u8]) {
    let Some((shapes, frame)) = input.split_first_chunk::<4>() else { return };
    let Some(response) = Response::decode(Bytes::copy_from_slice(frame)) else { return };
    let mut reads = Reads::default();
    for shape in shapes {
        let keys = (0..shape % 4).map(|n| Bytes::from(vec![(shape >> n) % 3])).collect();
        let span = (*shape >= 128).then(|| Span { start: "a".into(), end: "b".into(), limit: 9 });
        assert!(reads.add(Query { keys, span }).is_ok());
    }
    let answers = reads.outputs(response.body.clone());
    for (answer, shape) in answers.into_iter().flatten().zip(shapes) {
        assert_eq!(answer.values.len(), usize::from(shape % 4));
    }
    Commits::default().outputs(response.body);
}
