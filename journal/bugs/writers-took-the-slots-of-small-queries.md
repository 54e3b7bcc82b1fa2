# On a full server, writers took the slots of small queries

**Class:** promise. **State:** fixed.

**Found by** a model that tested the latest fixes independently.

**How it showed.** Fifty slow readers had filled a root of 64 MiB. Three senders each took 3 s to send a write of 217 KB, and 138 of 149 small queries got 429. Eight fast senders did the same.

**Cause.** Readers may hold 25 of that root's 41 slots, and a small query got one while requests for data held fewer than 28. Writers, which may go on to 33, counted among those.

**Fix.** Small queries are counted by themselves, and may have their three slots whatever writers hold. Beside the same senders, 150 of 150 were answered.
The cost: if writers hold all of theirs, five slots are left for refusals, probes and links, where eight were, for as long as the small queries take, which is 10 s at most.

**Test.** `TestWritersLeaveSmallQueriesTheirSlotsOnAFullServer` in `internal/httpapi/gate`.
