# The metrics named tokens to anybody, and believed any reader

**Class:** security. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** `/metrics` needs no token, and had the name and the counts of each token that had been used, though no secret. And a reader could report any job's name as complete, which silenced `SluiceExportOverdue`.

**Cause.** The metrics are public so that a scraper needs no secret. A job ends in its client, so a server can only take its word.

**Fix.** A scrape that cannot read sees an ID in place of each token's name. The ID derives from the secret's hash, so it is the same on all roots and cannot be found by guessing names. A bad token never fails a scrape.
A job belongs to the token whose name it begins with. That puts tokens' names into those of jobs, so a stranger sees IDs there too.

| Rejected | Why |
|---|---|
| Show `sluice_token_…` only to a scrape with a token | After an upgrade `SluiceSenderAtLimit` would go quiet, and that alert tells of dropped samples. |
| A job's name belongs to the first token that reports it | After each restart of a root, anybody could be the first. |
| A label with the reporting token, or a prefix that the server adds | A colleague's one run by hand would begin a series that is overdue a day later. |

**Cost.** Dashboards that select `token="NAME"` need a token in their scrape. Jobs of named tokens may need a new name; until then each run warns.
Holders of the one read token in `grants` can still report each other's jobs, and any job that is not named after a token: nothing tells them apart.

**Test.** `TestMetricsNameNoTokenToAStranger` and `TestAReaderCannotCompleteAnothersJob` in `internal/dev/e2e/teams`, and `TestATokenReportsOnlyItsOwnJobs`.
