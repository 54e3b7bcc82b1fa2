# A leader whose disk dies says that no peer can supply the samples

**Class:** promise, and a false message. **State:** open. It lasts 0.3 s or less, and a repeat of the write is saved.

**Found by** a model that ran the recorded check with a leader's file system shut down.

**How it showed.** 7 writes in two runs got 503 for samples "that are damaged, and that no peer can supply", though both peers were sound.

**Cause.** `refuseIncomparable` takes any failure of the last mend for one that no peer can help, also an error of the replica's own disk. It fails the item, where a refusal of the call would send it to the next leader.

**Fix.** None was tried. Refusing the call must stay with failures that also end the lead, or one sender's repeats would hold up all others in its call.

**Test.** `TestALeaderWhoseDiskFailsBlamesNoPeer` in `internal/storage/replica` is expected to fail. It sets the mend's failure by hand.
