# `delete` failed in a rolling upgrade if its range began before the retention cutoff

**Class:** promise. **State:** fixed.

**Found by** a model that tested [the new count](delete-does-not-count-hidden-days.md) independently. No release had it.

**How it showed.** A cluster of commit 3d8839f has a retention of 30 days, and its root is upgraded first, as the manual says. `delete --all-time --yes` exited with 1 after 15 s: "the query needs a newer release". The manual says that edits go on.

**Cause.** The count asks for hidden samples by a field that older replicas refuse. Failing was meant as the safe way out, but it stops every such deletion until two replicas of each shard are upgraded.

**Fix.** After that refusal the count begins at the cutoff, as it did in that release, and names the cutoff in `uncounted_before`. `delete` then says that older samples go too, and asks even if it has counted none. So nobody confirms more than they were told.
It costs the 15 s for which the leaf waits for a quorum that knows the field. A shorter wait would also apply to the rest of a count that does find one.

**Test.** `TestEditsGoOnAboveReplicasOfTheLastRelease` in `internal/dev/e2e/upgrade`.
