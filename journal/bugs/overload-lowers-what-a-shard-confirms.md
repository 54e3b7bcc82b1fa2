# Under overload a shard confirms less than it can

**Class:** promise. **State:** open.

**Found by** a model that stressed a fleet with 25 million samples a second, just over what it could take.

**How it showed.** One run saved 6.9 million a second, one root almost nothing, and 600 leaders handed over. In another, comparing with saved samples was 46% of the replicas' CPU.
We had no fleet, so we looked for a small case in the shard's simulation, where each read of a segment takes 100 ms and senders repeat saved samples. Offered 300 writes a minute, the shard confirms all. Offered 1,200, it confirms 144.
At one and a half times a lone sender's rate, nothing was lost. No leader moved in these runs, nor with reads of a second, and two servers got like shares, so those two symptoms are not reproduced.

**Cause.** Read from the code, and not traced. A round is bounded by its bytes, and not by the time that it takes to apply. Writes are served in order, so under overload each is appended near the end of its 10 s, and applied after its sender has been given 503.

**Fix.** None, for lack of time. A leader could bound a round by what its last ones cost, and refuse at once what it cannot apply in time. That changes the path of every write, and needs a fleet to check it.

**Test.** `TestAnOverloadedShardConfirmsMostOfWhatItCan` in `internal/storage/replica`, marked as expected to fail.
