//! Two ends joined in memory, on a link that now and then loses, repeats or changes a frame. To each
//! end that is a hostile peer, which may end the connection but must not trip an assertion.

use std::task::Context;

use futures::FutureExt;
use keelhaul_wire::policy::TICK;
use keelhaul_wire::{Decoder, Violation};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::budget::Buffer;
use crate::{ClientStream, ServerStream};

/// The client is first in each pair.
struct Pair {
    random: StdRng,
    budget: Budget,
    ends: [Arc<Shared>; 2],
    decoders: [Decoder<Buffer>; 2],
    clients: Vec<ClientStream>,
    servers: Vec<ServerStream>,
    now: Instant,
    blocks_read: u32,
}

impl Pair {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let (budget, config) = (Budget::new(random.random_range(1..40) << 18), Config::default());
        let client = Shared::client(&budget, &config, Arc::new(Signals::new()));
        let ends = [client, Shared::server(&budget, "farm", &config, 2, None)];
        let (decoders, clients, servers, blocks_read) = Default::default();
        Self { random, budget, ends, decoders, clients, servers, now: Instant::now(), blocks_read }
    }

    fn step(&mut self) -> Result<(), Loss> {
        match self.random.random_range(0..12) {
            0 => self.open(),
            1 => {
                self.now += TICK;
                self.ends.iter().for_each(|end| end.with(|state| state.tick(self.now)));
            }
            choice @ 2..6 => self.deliver(choice % 2)?,
            _ => self.act(),
        }
        Ok(())
    }

    fn block(&self) -> Option<Block> {
        let mut page = self.budget.account("source").try_lease(1)?.page()?;
        page.extend(b"block");
        Some(page.into_block(0))
    }

    fn open(&mut self) {
        let mut open = Open::new("request");
        open.body.extend(self.block());
        open.end = self.random.random_bool(0.3).then(Bytes::new);
        open.credit = match (self.random.random_range(0..4), self.ends[0].account.try_lease(2)) {
            (0, Some(lease)) => Credit::Exactly(lease),
            (1, _) => Credit::Within(1),
            (2, _) => Credit::None,
            _ => Credit::Window,
        };
        let Some(charge) = self.budget.try_charge(1) else { return };
        if let Ok(id) = self.ends[0].with(|state| state.open(open, false, charge)) {
            self.clients.push(ClientStream::new(self.ends[0].clone(), id));
        }
    }

    fn act(&mut self) {
        let (index, block) = (self.random.random_range(0..3), self.block());
        let (client, server) = (self.clients.get(index), self.servers.get(index));
        let is_client = self.random.random();
        let stream = if is_client { client.map(|it| &**it) } else { server.map(|it| &**it) };
        let Some(stream) = stream else { return };
        match self.random.random_range(0..32) {
            0 if is_client => drop(self.clients.remove(index)),
            0 => drop(self.servers.remove(index)),
            1 => _ = client.inspect(|it| it.end(Bytes::new())),
            2 => _ = server.inspect(|it| it.finish(Code::OK, Bytes::new())),
            3 => _ = server.inspect(|it| it.expect_small_body()),
            4..16 => _ = block.map(|block| stream.send(block)),
            _ => {
                self.blocks_read +=
                    u32::from(matches!(stream.recv().now_or_never(), Some(Ok(Some(_)))))
            }
        }
    }

    /// Passes on the frames that one end has due.
    fn deliver(&mut self, from: usize) -> Result<(), Violation> {
        self.ends[from].with(|state| state.transmit(None, &mut Context::from_waker(Waker::noop())));
        let mut bytes = Vec::new();
        while let Some(frame) = self.ends[from].with(|state| state.wire.poll_frame()) {
            let (id, mut encoded) = (frame.stream, Vec::new());
            let block = frame.encode(&mut encoded);
            encoded.extend(block.as_deref().unwrap_or_default());
            self.ends[from].with(|state| state.retire(id));
            let at = self.random.random_range(..encoded.len());
            match self.random.random_range(0..100) {
                0 => continue,
                1 => bytes.extend(&encoded),
                2 | 3 => encoded[at] ^= self.random.random_range(1..8),
                _ => {}
            }
            bytes.extend(encoded);
        }
        let (to, mut rest) = (1 - from, &bytes[..]);
        while let Some(frame) = self.decoders[to].decode(&mut rest)? {
            let mut opened = Vec::new();
            self.ends[to].with(|state| state.receive([frame].into_iter(), &mut opened))?;
            for arrival in opened {
                let super::Arrival::Opened(id, _) = arrival else { continue };
                self.servers.push(ServerStream::new(self.ends[to].clone(), id));
                // The stream's other holder is the task that would serve it.
                self.ends[to].with(|state| state.release(id));
            }
        }
        Ok(())
    }
}

#[test]
fn p5_i_no_frame_trips_an_assertion_or_leaks_memory() {
    let (mut violations, mut blocks_read) = (0, 0);
    for seed in 0..5000 {
        let mut pair = Pair::new(seed);
        let ending = (0..600).try_for_each(|_| pair.step());
        violations += u32::from(ending.is_err());
        blocks_read += pair.blocks_read;
        pair.ends.iter().for_each(|end| end.lose(Loss::Closed));
        let budget = pair.budget.clone();
        drop(pair);
        let usage = budget.usage();
        assert_eq!(usage.overhead + usage.granted + usage.held, 0, "seed {seed}");
    }
    assert!(violations > 1000 && blocks_read > 10_000, "{violations}, {blocks_read}");
}
