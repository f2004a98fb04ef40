//! A leader's connections to the storage nodes and the neighbours that keep its notes.
//!
//! The member decides what to send. A connection that fails is never dialled again under the same
//! number, since the member must learn of each loss.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use keelhaul_catalog::transport::remote::protocol;
use keelhaul_model::ShardId;
use keelhaul_model::note::{
    Author, Mark, NoteReply, NoteRequest, Order, Standing, Witness, WitnessList, note_request,
};
use keelhaul_mux::{Line, task};
use keelhaul_node::Role;
use prost::Message as _;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use super::{Event, Run, Server};
use crate::engine::Engine;
use crate::member::{Heard, Step};
use crate::timers::RETRY_AFTER;

/// A storage node that takes longer to be dialled does not count as within a member's reach.
const REACH_WITHIN: Duration = Duration::from_millis(500);

/// The driver's ends of the connections, by number. Each closes when its end is dropped.
#[derive(Default)]
pub(super) struct Witnesses(HashMap<u64, mpsc::UnboundedSender<Step>>);

impl Witnesses {
    /// A link has at most an echo and one other step under way, which bounds its queue.
    pub(super) fn take<E: Engine>(&mut self, run: &Arc<Run<E>>, link: u64, step: Step) {
        if let (Step::Ask(node, _), false) = (&step, self.0.contains_key(&link)) {
            let (steps, queued) = mpsc::unbounded_channel();
            self.0.insert(link, steps);
            task::spawn(run.clone().keep_witness(link, node.clone(), queued));
        }
        match step {
            Step::Close => self.forget(link),
            step => _ = self.0.get(&link).map(|steps| steps.send(step).is_ok()),
        }
    }

    pub(super) fn forget(&mut self, link: u64) {
        self.0.remove(&link);
    }
}

impl Server {
    pub(super) async fn dial_witness(&self, node: &Witness) -> Result<Line, keelhaul_mux::Error> {
        let (name, hello) = match node.member_of.map(ShardId) {
            None => (Role::Storage.node_dns_name(&node.name), Vec::new()),
            Some(shard) => {
                let hello = protocol::Hello { shard, is_client: false, brings_notes: true };
                (Role::Catalog.dns_name(), hello.encode_to_vec())
            }
        };
        let dialer = self.node.dialer(protocol::transport());
        dialer.dial_line(&node.address, &name, hello.into()).await
    }
}

impl<E: Engine> Run<E> {
    async fn keep_witness(
        self: Arc<Self>,
        link: u64,
        node: Witness,
        mut steps: mpsc::UnboundedReceiver<Step>,
    ) {
        let serve = async {
            let connection = self.server.dial_witness(&node).await?;
            let mut under_way = FuturesUnordered::new();
            loop {
                tokio::select! {
                    biased;
                    Some(heard) = under_way.next() => self.tell(Event::Witnessed(link, heard?)).await,
                    step = steps.recv() => match step {
                        Some(step) => under_way.push(self.take_step(&connection, step)),
                        None => return Ok(()),
                    },
                    error = connection.closed() => return Err(error),
                }
            }
        };
        let ended: Result<(), keelhaul_mux::Error> = tokio::select! {
            ended = serve => ended,
            () = self.inbox.closed() => Ok(()),
        };
        if let Err(error) = ended {
            tracing::debug!(node = node.name, error = protocol::explain(&error), "lost a witness");
            self.tell(Event::Witnessed(link, Heard::Lost)).await;
        }
    }

    pub(super) async fn take_step(
        &self,
        connection: &Line,
        step: Step,
    ) -> Result<Heard, keelhaul_mux::Error> {
        let (request, heard) = match step {
            Step::Keep(keep) => (note_request::Step::Keep(keep), Some(Heard::Kept)),
            Step::Echo(round) => (note_request::Step::Echo(true), Some(Heard::Echoed(round))),
            Step::Ask(_, depends_on) => (note_request::Step::Ask(self.author(depends_on)), None),
            Step::Close => return Ok(Heard::Lost),
        };
        let request = NoteRequest { step: Some(request) }.encode_to_vec();
        match connection.call(request.into(), Vec::new(), None).await {
            Ok(reply) => Ok(heard.unwrap_or_else(|| {
                NoteReply::decode(reply.bytes).map_or(Heard::Refused, Heard::Asked)
            })),
            Err(_) if connection.is_usable() && !matches!(heard, Some(Heard::Echoed(_))) => {
                Ok(Heard::Refused)
            }
            Err(error) => Err(error),
        }
    }

    fn author(&self, depends_on: Option<Mark>) -> Author {
        let members =
            self.server.listed.borrow().members.clone().into_iter().take(self.server.settings.size);
        Author {
            shard: self.server.settings.shard.0,
            creation: self.creation.introduction().marks.by_member,
            members: members.map(|member| (member.name, member.address)).collect(),
            depends_on,
        }
    }

    /// `None` unless this member leads.
    pub(super) async fn order(&self, order: Order) -> Option<Standing> {
        let (caller, standing) = oneshot::channel();
        self.tell(Event::Order(order, caller)).await;
        let standing = super::service::driver_answer(&self.inbox, standing).await??;
        Some(Standing { creation: self.creation.digest(), ..standing })
    }

    /// The names of those of the nodes that this member can dial.
    pub(super) async fn reach(&self, list: &WitnessList) -> Vec<Bytes> {
        let dials =
            list.nodes.iter().map(|node| timeout(REACH_WITHIN, self.server.dial_witness(node)));
        let dials = list.nodes.iter().zip(join_all(dials).await);
        dials.filter(|it| matches!(it.1, Ok(Ok(_)))).map(|it| it.0.name.clone().into()).collect()
    }

    /// Reports a leader that cannot confirm writes.
    pub(super) async fn watch_witnesses(self: Arc<Self>) {
        let (mut last, mut reported) = (String::new(), String::new());
        loop {
            sleep(2 * RETRY_AFTER).await;
            let standing = self.order(Order::default()).await.unwrap_or_default();
            let is_lasting = std::mem::replace(&mut last, standing.problem.clone()) == last;
            self.server.metrics.is_unproven.set((is_lasting && !last.is_empty()).into());
            if is_lasting && last != reported {
                reported.clone_from(&last);
                match &*last {
                    "" => tracing::info!("this member no longer waits for storage nodes"),
                    problem => tracing::warn!("{problem}; see `keelhaul admin status`"),
                }
            }
        }
    }
}
