# The way back to copies of all disks named only the roots

**Class:** promise. **State:** fixed.

**Found by** two models that tested the store and the operator's procedures independently.

**How it showed.** Writes had gone through a mid. After the manual's steps for going back to copies, the shard still waited, and restarting the roots again did not help.

**Cause.** Replicas [now ask mids and leaves too](a-loss-that-only-a-leaf-knew-of.md) what they have confirmed. The wait was right, and the procedure had not followed.

**Fix.** The procedure, the runbook and the changelog say to restart all query servers.

**Test.** The one of that fix shows the wait. The new steps were run on real processes.
