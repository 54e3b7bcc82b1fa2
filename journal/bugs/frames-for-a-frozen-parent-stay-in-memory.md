# Frames for a frozen parent stayed in memory, unreserved, for 8 s

**Class:** promise. **State:** fixed.

**Found by** the model that wrote [what we assumed](../what-we-assumed.md), and reproduced by one that checked the project's admissions.

**How it showed.** 12 exports ran through a root, a mid and two leaves. The mid was frozen, and the clients hung up. At 1.5 s and at 7 s a leaf's live heap was 0.8 to 4.8 MiB above
its idle size, while `sluice_memory_reserved_bytes` was 0. Cancellation may take 1 s.

**Cause.** A stream's queued frames were dropped only if its own receiver had cancelled it. Here the root cancels, past the frozen mid, and the link does not hear of that. A drain did the same.
A pump whose source had failed also gave its memory back without waiting for its frames to leave. The first guess was the one write that is blocked, but that holds only a batch.

**Fix.** Any stream that ends with an error drops the frames that are still queued, and its end message then tells the receiver to wait for none. A pump waits for its frames after a failure too, until it is cancelled.
The blocked write is [charged to the ledger](requests-for-a-frozen-node-outlive-their-query.md). If it is still blocked 200 ms later, and no stream needs the link, the link is closed. The same case now shows 0.0 MiB at 1.5 s.

It costs a draining node's parent the frames that were queued, which a spare reads again.

**Test.** `TestTheFramesOfAFailedStreamAreDropped` and `TestTheRequestsOfClosedStreamsDoNotPileUpForAFrozenNode` in `internal/link/transport`.
