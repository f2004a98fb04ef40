# Load generators on several machines measure their clocks against each other

A test's load may come from several processes, called *parts*, and [the checker](checker.md) needs
to know which of their calls came first. Each part therefore measures its clock against the first
part's, and the checker widens each call's interval by the error that was measured around it. The
parts also tell one another of their puts, and a read that follows such a message is judged with no
clock at all.

**Status:** decided in the second version, and still in force. Both kinds of message go by UDP
between the parts, and not through the store.

## The problem

The checker allowed a fixed 50 ms for clocks. Two runs on 159 machines then had stale-read findings,
all from one client machine and at most 8 ms beyond that allowance. A fast clock was the likely
cause, but nothing had measured it, so we could neither clear the store nor blame it. The allowance
also hid any real staleness of under 50 ms.

## Options

| Option | Why not, or why |
|---|---|
| A larger allowance | It hides more, and is still a guess. |
| Ask each machine's NTP daemon | Test machines often have none, and the generator's own clock is the monotonic one, read against the wall clock once. |
| Measure against a gateway's clock | Its welcome has the time in milliseconds, but gateways' clocks differ too, and fault tests skew them on purpose. |
| Pass the messages through objects | It needs no new port. But each message would take a put and a poll, which is longer than the 8 ms in question, and it would stop during the faults that we want to judge. |
| **Datagrams between the parts** | A round trip of the network, on a thread that does nothing else. A lost datagram only widens a bound. |

Only the last was built.

## What the bounds assume

An answer to a ping was stamped between the ping's departure and its return, which bounds the
difference at that moment with no assumption at all. Between two measurements the checker takes the
widest bounds of both. That allows any drift or jump that does not go out and come back within half
a second. We did not use a rate of drift there, because a virtual machine that is paused can jump.
Before the first measurement and after the last, it allows 1 ms a second; only the writes that
prepare a run, and its last few calls, lie there.

The price is that two calls of the *same* process are also widened, by about a round trip, though
their order is known exactly.

A final reading of all the objects from another machine, or *read-back*, has no measurements. It
needs none: it was given the finished histories, so it came after them, and the checker moves its
clock forward if that says otherwise.

## Evidence

`testing/system/audit/parts.rs` runs three parts whose clocks are wrong by 0, +700 and -400 ms, and
a read-back whose clock is a minute behind. The checker passes the histories, and finds violations
in the same histories once the measurements are taken out. With a gateway that answers from old
records, and an allowance of an hour so that no time decides anything, it still names the stale
reads. None of this has run on separate machines yet.

## A wrong guess

We thought that the `stale-read` defect, which tests plant in a gateway on purpose, would serve as
it was. It remembered "not found" too, and parts meet by polling names that are not there yet, so
they would never have met. It now remembers only objects.

**Topic:** Testing and measuring. A fixed allowance for clocks could neither clear the store nor blame it.
