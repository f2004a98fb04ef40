//! Learns what is needed to copy many chunks, with one read of a disk for each.
//!
//! Every holder has a chunk's owner, salt and origin, but only on its disk. To ask them all would cost
//! a coded group more reads than rebuilding the piece does.

use futures::future::join_all;
use keelhaul_model::chunk::Holding;
use keelhaul_model::column::Holder;

use crate::storage_admin::StorageAdmin;
use crate::walk::{Copies, Detail, Walk};

/// Fewer chunks are not worth a second round of requests.
const FEWEST: usize = 16;

/// Gives the chunks that one holder has described, and those that all must be asked about: the ones that
/// are damaged, in dispute or without a spare, and any whose holder has failed. Both are in order.
pub(super) async fn by_one_holder(
    storage: &StorageAdmin,
    brief: Vec<Copies>,
) -> (Vec<Copies>, Vec<Copies>) {
    let holders = Vec::from_iter(brief.first().into_iter().flat_map(Copies::intact));
    if brief.len() < FEWEST || holders.is_empty() {
        return (Vec::new(), brief);
    }
    let ask = async |(slice, holder): (&[Copies], Holder)| {
        Walk::new(storage, &[holder], 0).revisit(slice, Detail::Full).await.ok()
    };
    let slices = brief.chunks(brief.len().div_ceil(holders.len()));
    let answers = join_all(Vec::from_iter(slices.zip(holders).map(ask))).await;
    let mut answers = answers.into_iter().flatten().flatten().peekable();
    let (mut described, mut rest) = (Vec::new(), Vec::new());
    for mut copies in brief {
        let answer = answers.next_if(|answer| answer.key == copies.key);
        let gist = |it: &Holding| (it.damaged, it.chunk.map(|it| (it.size, it.checksum)));
        let is_agreed = |full: &&Holding| {
            !full.damaged
                && copies.has_spare()
                && copies.held.iter().all(|it| gist(&it.1) == gist(full))
        };
        match answer.as_ref().and_then(Copies::model).filter(is_agreed) {
            Some(full) => {
                copies.held.iter_mut().for_each(|(_, holding)| holding.clone_from(full));
                described.push(copies);
            }
            None => rest.push(copies),
        }
    }
    (described, rest)
}
