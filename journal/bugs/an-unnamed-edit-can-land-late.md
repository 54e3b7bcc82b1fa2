# A deletion or replacement that names no attempt can land after its client has given up

**Class:** loss. **State:** open.

**Found by** a model that read the project's own journal, and then reproduced it.

**How it showed.** A root is frozen. `curl` sends it a deletion, times out, and closes. The operator deletes through another root, and saves the right value. The first root thaws.
Sent straight to the root, the late request did nothing in 100 of 100 tries, since the root saw the hang-up. Through a relay that passes the hang-up on 3 s late, it erased the correction in 20 of 20.

**Cause.** The request carries nothing that dates it or names it.

**Fix.** No full fix exists. Take two runs: in one the request was sent before the correction and held up, and in the other it is sent after the correction by a client that means it. The root receives the same bytes at the same moment in both.
It must carry out the second, so it carries out the first. Only the client can tell them apart, which is what `X-Sluice-Attempt` and [its withdrawal](../withdrawals-in-the-log.md) are for. `sluice delete`, `sluice import` and the Go client do that by themselves.

| Considered | Verdict |
|---|---|
| Demand an attempt's name on every edit | It breaks Prometheus's API, and a name protects nothing until the client withdraws it. |
| Refuse an edit that lay unread in the root's socket for over a second, by the kernel's clock | It would cover a frozen root, but no proxy that holds the bytes, and no root that freezes after reading. Not built yet. |
| Look for a hang-up before each call | The root [asks the kernel](a-thawed-root-outruns-the-hang-up.md) before it begins. The relay hides it. |

**Test.** `TestAnUnnamedDeletionThatGotNoAnswerHasNoLaterEffect` in `internal/dev/e2e/edits`, which is expected to fail.
