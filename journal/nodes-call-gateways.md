# Nodes call a gateway with ordinary requests

A keeper's probe and a gateway's news of a revocation are requests on a connection. The caller shows
its certificate and a fixed hello, and the gateway pays for the connection from memory that it has set
aside for nodes.

**Status:** in force. It replaces the refused handshakes that came with [the gateways' probes](bugs/healthy-while-gateways-cannot-read.md).

## The problem

Both calls must work on a gateway whose clients have taken all its memory. A handshake has memory of
its own, so the question was put in the hello, and the answer in the reason of an `Unauthenticated`
refusal: JSON for the probe, and a fixed sentence for the revocation. Success was an error. And since a
handshake cannot wait, the keeper dialled again and again until a new probe had ended, with a full TLS
handshake each time, and two at the least.

## The options

| | Cost | |
|---|---|---|
| Keep the refusals | No memory | Every further call needs another magic hello, and cannot wait. |
| Share the operators' memory | No memory | Operators' own connections may take half of it, and a gateway's outgoing revocations a quarter. A status request would compete with the probes that it causes. |
| A listener for nodes only | A port and a config key for each gateway | The probe would no longer show that the clients' port answers. |
| **A budget for nodes** | 1/128 of the memory: from 464 KiB, or two connections, to 4 MiB | Chosen. |

A connection that finds that budget full tries the clients', and its caller dials again if that is
full too. Each holds its place for one probe, and all who wait share the same probe.

The two kinds of caller are told apart in `crates/gateway/src/callers.rs`, which wraps the service for
clients. A node's request is boxed there, so that a parked client's stream does not grow by its size.

## What was wrong

The nodes' hello was empty at first. But so is the encoding of a client's hello that has no token, and a
program with a node's certificate was then welcomed where it should have been told that it lacks one.

**Topic:** Failure, repair and collection. A refusal cannot wait, and should not mean success.
