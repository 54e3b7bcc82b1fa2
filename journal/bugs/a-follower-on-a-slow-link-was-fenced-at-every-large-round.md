# A live follower on a slow link was fenced at every large round

**Class:** promise. **State:** fixed. It came with [another fix](a-large-round-delayed-a-fence.md), and was never released.

**Found by** a model that tested the store independently.

**How it showed.** One follower is behind a link of 3.2 or 4.5 Mbit/s, which carries a round of 1.7 MB within the call's limit. It was fenced in 18 of 18 bursts of writes.
If the other follower died in such a moment, the shard took no writes until that one returned.

**Cause.** The ping that checks on a follower during a large round goes over the same connection, and waits behind that round. Its time-out counted as silence.

**Fix.** A node that reads calls sends *receipts* the other way: after 16 KiB or more, and at most four a second. If one has come since the ping left, the leader pings again, and does not fence.
So a follower that dies in the middle of the round is still fenced within 4 s. A follower of the last release sends none, and its shard makes no such pings.

We did not try two other ways. A ping on a second connection would wait in the same queue of the narrow link. TCP's count of acknowledged bytes would show a proxy's progress, and not the follower's.
Receipts do not feed the link's keepalive, since breaking a link is the only way to drop a long call that has been given up.

**Test.** `TestAFollowerThatIsReadingALargeRoundIsNotFenced` in `internal/storage/replica`, and `TestALongCallBringsReceiptsWhileItIsRead` in `internal/link/transport`.
