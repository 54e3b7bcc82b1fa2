# The metrics name tokens to anybody, and believe any reader

**Class:** security. **State:** open.

**Found by** an independent tester (a model).

**How it shows.** `/metrics` needs no token, and has the name and the counts of each token that has been used, though no secret. And a reader can report any job's name as complete, which silences `SluiceExportOverdue`. The log then names that reader's token.

**Cause.** The metrics are public so that a scraper needs no secret. A job ends in its client, so a server can only take its word.

**Fix.** None. These were weighed on paper:

| Option | Why not |
|---|---|
| Show `sluice_token_…` only to a scrape with a token | The manual's scrape sends none. After an upgrade `SluiceSenderAtLimit` would go quiet, and that alert tells of dropped samples. |
| Show a stranger numbers in place of names | The alert would fire, but the dashboards and routes that select `token="NAME"`, as the manual of cbf88cf3 offers, would find nothing. |
| A job's name belongs to the first token that reports it | A colleague's run by hand, or a new token, would raise a false alarm. After each restart of a root, anybody could be the first. |

**Test.** `TestMetricsNameNoTokenToAStranger` in `internal/dev/e2e/teams` and `TestAReaderCannotCompleteAnothersJob` in `internal/httpapi/export` are expected to fail.
