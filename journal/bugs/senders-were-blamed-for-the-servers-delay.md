# Senders were blamed for the server's delay

**Class:** slow. **State:** fixed.

**Found by** a start of the full-size cluster with 18,000 senders at their full rate.

**How it showed.** Three requests failed in the first two seconds. One was told that its body must keep up 64 KiB/s, one got a 503 for a cancelled request, and one a broken pipe.

**Cause.** A crowded server drops a body that falls 1 s behind. Reading the code showed two ways in which it counted its own delays; the logs do not say which of them struck.

1. Time in the kernel's backlog counted, which could leave 50 ms. But under TLS, or with `Expect`, a client cannot send before it is accepted.
2. A read counted until its goroutine ran again, and not until its bytes had come.

**Fix.** The backlog counts only for a client that could have sent, and a read only until the kernel received the bytes. So dripping clients under TLS now hold a slot for 1 s each, and not for 50 ms.

**Test.** `TestTheBacklogCountsOnlyAgainstASenderThatCouldHaveSent` and `TestASenderIsNotBlamedForTheTimeThatItsBytesLayUnread` in `internal/httpapi/gate`.
