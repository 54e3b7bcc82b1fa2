# A slow leader deposed its own successor

**Class:** promise. **State:** fixed.

**Found by** its test, which had come to fail in 165 of 300 runs.

**How it showed.** A pair's leader was 300 ms away, and handed over. A write then found no leader in time.

**Cause.** It held its own campaign back for a second from the start of the handover, and had used most of that when it voted. It campaigned before its vote had arrived.

**Fix.** The second counts from its vote.

**Test.** `TestAPairIsLedByTheReplicaWithTheSoundLink` in `internal/storage/replica`.
