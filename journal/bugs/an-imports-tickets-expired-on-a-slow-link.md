# An import's tickets expired on a slow link

**Class:** promise, in no release. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Behind nginx, `import --replace` over 1 Mbit/s got 428 for every request, and saved nothing. No release has this bug.

**Cause.** nginx buffers a body, so the root saw no time of upload, and assumed 64 KiB/s. The import's 16 requests shared the link, and each had 8 KiB/s.

**Fix.** The ticket of a named attempt allows for 1 KiB/s, up to 15 minutes. Its [intents](../declaring-an-edit.md) keep it safe for any time. The price is that leaders screen writes for that long if a command dies with a ticket.

**Test.** `TestATicketOfANamedAttemptLastsForAnUploadOnASharedLink`.
