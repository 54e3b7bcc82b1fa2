# A leader whose disk dies says that no peer can supply the samples

**Class:** promise. **State:** fixed.

**Found by** a model that ran the recorded check with a leader's file system shut down.

**How it showed.** 7 writes in two runs got 503 for samples "that are damaged, and that no peer can supply", though both peers were sound. It lasted 0.3 s or less, and a repeat was saved.

**Cause.** `refuseIncomparable` took any failure of the last mend for one that no peer can help, also an error of the replica's own disk. It failed the item, where a refusal of the call would have sent it to the next leader.

**Fix.** The item is refused only if the peers were asked in vain, or if the disk has no room for the mend, and the message says which. After any other failure the leader refuses the call and is unfit to lead, as when it cannot prepare a command. So one sender's repeats hold up no others.
On real processes the case needs queries under way when the file system is shut down: a new query stops at the table, and never finds the segment damaged. With those, all 10 repeats in two trials got 503 before the fix, and all 50 in ten trials were saved after it.

**Test.** `TestALeaderWhoseDiskFailsBlamesNoPeer` in `internal/storage/replica`. It sets the mend's failure by hand.
