# Two calls of the client wait too long

**Class:** hang. **State:** open.

**Found by** an independent tester (a model).

**How it showed, and why.**

- List a million series, and freeze the root after the first line. `Client.do` (`fetch/client.go`) stops its timer at the status, and `client/find.go` reads the body with no limit.
- Put `caddy reverse-proxy` before one root. Kill the root, call `Write`, and start it 2 s later. The body waits for `100 Continue` (`fetch/change.go`), while Caddy, whose dial failed, waits for the body. With one server `offerLimit` does not apply, and `answerLimit` uses up `RetryFor`.
- Freeze one of two roots behind the nginx of the manual. It still accepts connections, so nginx, which has no health check, keeps its clients there.

**Fix.** None was tried. A list needs a limit on silence that a slow search does not reach, and a single server needs one on its offer.

**Test.** No test yet.
