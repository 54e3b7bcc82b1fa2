# A usage error quoted the password in a server's URL

**Class:** security. **State:** fixed.

**Found by** a model that read the clients' code.

**How it showed.** `--server https://ops:secret@root:9400` was refused with the whole URL in the message, and so in a job's log.

**Cause.** The check quoted what it had been given.

**Fix.** All up to the last `@`, and any query, is left out. `url.URL.Redacted` would do only for a URL that parses. No other message can hold a password, since such a URL gets no further.

**Test.** `TestARefusedServerIsQuotedWithoutItsPassword` in `internal/transfer/fetch`.
