# Two disks went back in time, and only a mid or a leaf knew what they had lost

**Class:** loss. **State:** fixed.

**Found by** a model that tested the replicas' fixes independently.

**How it showed.** Writes were sent to a mid. Two disks went back to copies, and the third had missed those writes. The mid ran throughout, and exports said `complete` without them.

**Cause.** A replica that starts [asks the roots](a-loss-that-only-a-root-knew-of.md) what they have confirmed, and nobody else. Asking every query server would take a million calls when 800 shards start under 440 servers.

**Fix.** A root passes the question on, and one call to each mid and leaf answers it for all shards. It gathers questions for 100 ms first, and never uses an answer that is older than the question.
So a cold start costs each root at most ten calls a second to each server. Replicas that start together wait 100 ms longer, or 1.1 s while a server is frozen.

**Test.** `TestALossIsNoticedWhicheverServerConfirmedTheWrite` in `internal/dev/e2e/replicas`.
