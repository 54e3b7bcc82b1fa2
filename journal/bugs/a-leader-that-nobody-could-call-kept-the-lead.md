# A leader that nobody could call kept the lead

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model), on real processes in three sites.

**How it showed.** A firewall dropped all connections into the leader's site, and let those out of it pass. Writes at both other sites got 503 for as long as that lasted.

**Cause.** Both followers missed the leader and campaigned, but each of the leader's own calls ended the campaign. They would not relay to a leader that they could not call.

**Fix.** A follower whose ping gets neither an answer nor a receipt says so in its replies. When both do, the leader hands over, which needs only its own calls.

**Test.** `TestSitesAndLinksFailUnderLoad` in `internal/storage/replica`, with the fault "calls in are lost" at site x.
