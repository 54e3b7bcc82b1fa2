Replaced by [Comparing replicas while they are written](comparing-replicas.md#refills-and-scrubs-that-go-on) in one detail: a disk without room for two stores now checks the copy before it wipes its own.

# Recovering without trusting a disk

The promise is that a node on an old or empty disk catches up before it votes or answers. An old copy of a disk looks like the current one, so every start must assume the worst.
The argument has two halves, and was easier than for voting. If this disk is bad, both peers' are good, and every promise that it forgot was made to one of them.
If it is good, recovery must only do no harm, whatever the peers' disks are.

| How to void messages that the node sent before it restarted | |
|---|---|
| Both ends' incarnations (a number for each start) in every message | A wiped disk cannot count its incarnations, and random ones have no order: a late greeting from the old process would make it current again. |
| A peer that meets a new incarnation moves to the next term | Chosen. Raft already drops messages of old terms, and a late greeting only costs an election. |

So each start costs its shard an election. The old leader campaigns at once, so a clean restart pauses writes for only 5 ms at the median.

## What the tests found

The rules were written down with a proof sketch first. Random walks over the bare state machines, which have no clock and take under a millisecond each, found three faults in their first 150,000 seeds.

- **One greeting is not enough** (seed 977). A leads term 8, sends an entry to B, and is wiped. B was in term 7, so A's greeting only brings it to 8, where it takes the entry and commits it, believing that A still has it on disk.
  The sketch had assumed that only a leader commits. A replica now greets until both peers are in the same term (`testdata/late_append`).
- **A fenced replica got elected.** It asked for pre-votes, and fetched its own fence while it waited.
- **A good disk passed for an old one.** A recovery was known by the replica's own term, which a later recovery need not reach. It is now known by the peers' term.

The simulation of whole replicas found no wrong answer in the log. It found two ways to wait for ever. In both, the code reacted to an event where it should have checked a state.
A recovery's target was lowered only by a reply that nothing asked for, and a fence was lifted only if the fenced peer was the last to answer. Each came once in about 5,000 schedules.

It also found a loss, once in 100,800. A refill first wiped the store, to save space. C had a damaged range, B refilled from C, and later A, with the last sound copy, did too.
A copy now lands beside the old store, and replaces one that holds anything only if it is sound. Only a disk without room for both still wipes first.

A *mutant* is a build with one rule taken out. The tests catch all 18 mutants of the core and all 32 of the whole replica; 11 of the latter need a schedule written for them.
One mutant of the core needs a script too, since 200,000 walks missed it: a fenced replica's vote matters only after two elections that B never hears of.
Two guards have no mutant, because 200,000 walks pass without them: that a candidate takes no fetched entries, and that a fetch checks again that the peer's log is better. For both we can write down a schedule that needs them, so they stay.

## A fenced replica recovers from one peer

Voting had a read-only state for "C is fenced, B is dead, C returns". The log needs none. If A vouches for the fence on C, nothing has counted C's promises since, so C has none to restore.
It becomes an ordinary follower that nobody counts until the lift.
