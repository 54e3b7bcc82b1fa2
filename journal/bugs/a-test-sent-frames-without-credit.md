# A test sent frames without credit

**Class:** flaky test. **State:** fixed.

**Found by** a model that ran each test many times on a busy machine.

**How it showed.** A few runs in a hundred broke their link with "the peer sent a frame without credit".

**Cause.** The test grants 500 frames at once, and its sender sent them all without looking at its credit. But the receiver's limit on bytes in flight sends a large grant in parts, and the sender could get ahead of them. The receiver was right to break the link.

**Fix.** The sender waits for credit, as real ones do. What the test asserts is unchanged.

**Test.** `TestStripedFramesArriveInOrder` in `internal/link/transport`.
