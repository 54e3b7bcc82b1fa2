# A quiet export printed an unasked answer

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** `export --quiet` sometimes printed `Unsolicited response received on idle HTTP channel`, which cron mails.

**Cause.** A server leaves a 503 on a connection that brings no request for 10 s. The client kept those that it had dialled in vain for 30 s.

**Fix.** It closes idle connections after 5 s.

**Test.** `TestAnIdleConnectionIsClosedBeforeAServerWouldAnswerIt` in `internal/transfer/fetch`.
