# A deletion or replacement that names no attempt can land after its client has given up

**Class:** loss. **State:** open, where a proxy or the network is the delay.

**Found by** a model that read the project's own journal, and then reproduced it.

**How it showed.** A root is frozen. `curl` sends it a deletion, times out, and closes. The operator deletes through another root, and saves the right value. The first root thaws.
Sent straight to the root, the late request did nothing in 100 of 100 tries, since the root saw the hang-up. Through a relay that passes the hang-up on 3 s late, it erased the correction in 20 of 20.

**Cause.** The request carries nothing that dates it or names it.

**Fix.** A server now [refuses an edit that it has held up](../refusing-a-stale-edit.md): one that lay unread, lived through a freeze, or waited while the server was cut off from the shard. That ends the case above.
The hang-up check now covers plain writes too, which could bring back what a later deletion had removed. The manual allows that for a request without an answer, but the check costs only one system call.

What is left is a request that is held up outside a server, and a pause under a second that only plain writes follow. For the first, no fix exists. Take two runs: in one the request was sent before the correction and held up, and in the other it is sent after the correction by a client that means it. The root receives the same bytes at the same moment in both.
It must carry out the second, so it carries out the first. Only the client can tell them apart, which is what `X-Sluice-Attempt` and [its withdrawal](../withdrawals-in-the-log.md) are for. `sluice delete`, `sluice import` and the Go client do that by themselves.
Demanding an attempt's name on every edit would break Prometheus's API, and a name protects nothing until the client withdraws it.

**Test.** `TestAFrozenServerRefusesAnUnnamedDeletionThatItHeldUp` in `internal/dev/e2e/edits`, and those of `internal/write/stale_test.go`.
`TestAnUnnamedDeletionThatGotNoAnswerHasNoLaterEffect` in `internal/dev/e2e/edits` has a proxy keep the request, and is expected to fail.
