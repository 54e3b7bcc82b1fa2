# A relay to a dead leader

On eight machines, cutting one off during an export stalled all seven roots for 9 s. Without an export, five roots stalled for 1.2 s and one for 9.9 s. A killed machine cost only 1.5 s.

Nine seconds is about when a silent link is closed. So some call was waiting for that, although the shard had long had a new leader.

1. A root's call is overdue, and it probes the three replicas. The leader is silent, and a follower says that it still follows it.
2. After half a second of that, the root concludes that only its own path is broken, and sends the call through the follower. We had assumed that a follower notices a dead leader sooner. But its patience grows with the delays that it sees, up to 2 s, which is why an export made this case common.
3. The follower passes the call on to the dead leader, and waits. Then it wins the election itself.
4. The root's probes now hear "I lead" from that follower, and **ignored it, because the call was already on its way to that replica**.

A request touches nearly every shard, so the whole root stops if this happens to one of the hundred shards that the machine led.

We found it by reading, and then scripted it: `TestFindsTheSuccessorOfALeaderThatIsCutOff` took 9.86 s with an election after 1.5 s. A root now tells a relay from a direct route to the same replica, and the write ends within 0.11 s of the election.

Real processes then showed the same. Six machines were network namespaces on one busy host, with 48 shards, TLS, an export, and senders at a fixed 300,000 samples a second. Two cut-offs gave a worst wait of 9.5 and 8.5 s
on commit a9136c6, and 0.84 and 0.93 s afterwards. No request was sent again, and every sample was there. Freezing the machine's processes did not show the stall in its one try.

| Also changed | Why |
|---|---|
| A relayed call is overdue after 250 ms, and a direct one at most 0.7 s later than the average call. | Each could take up to 2 s to count as overdue, on top of the wait for the shard's turn in the period, and for the election. A fixed limit of 1 s, which we tried first, makes nearly every call of an overloaded cluster probe. |
| A refusal that names a newer leader is followed without probing. | Leaders now move on purpose, and each move cost every root three probes and a pause. |

A longer wait before relaying would only have made the case rarer, and would slow the case that relays are for.

## Two more ways to wait for a dead link

With that fixed, two roots of five still stalled for 10 s when a machine was cut off beside exports. Their 503s in a similar run said that one replica did not answer, a second led, and the third followed it.

- **The relay itself is cut off.** Beside an export a leader is now and then silent for half a second, and the root then writes through a follower for 30 s. If that follower's machine fails, the probes hear "I lead" in the **same** term, and the root did not take that for a better route.
  A relay now gives way to a leader that answers. The test of that took 9 s before.
- **Probes waited for turns that nobody wanted.** Probes have a rate limit, whose limiter refunds a cancelled turn only if none was reserved after it, so ten busy seconds put the next probe off by 9 s. A probe now takes a turn only when one is free.
