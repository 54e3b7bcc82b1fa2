# Clients could take more than their share

**Class:** security. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed, and why.**

1. With `--max-exports 1`, 100 exports ran at once if they shared a `Sluice-Job` header. A job had one place for any number of queries.
2. A limit that was set while exports ran did not count them. A token without a limit took no places.
3. Clients without a token could ask for brief answers, never read them, and keep every slot for five minutes.
4. A reader could push another's job out of the metrics, by reporting 256 names.

**Fix.**

1. A place holds what one command needs, and the rest of a job takes further places. A mere count would not do, since `--parallel 64` is one command. But its ranges do not overlap, so the limit is on how many queries cover one series: three, or 18 of a backup's reads of one shard.
   The first version let 18 of the tester's exports in. It looked at the request's shards after the engine had filled them in, and that cluster had one. Now 3 of the 100 run.
2. Every named token's queries take places.
3. While somebody waits for a slot, a write that has been blocked for 5 s fails, unless its request has been admitted for data. Those have their own share of the slots. A limit for each address was rejected, since all clients of a proxy have the same.
4. The name that goes is the oldest of the token that has the most.

A reader can also take the four places for daily jobs, for up to 14 days. That was left: they are hints, no answer depends on them, a newcomer never displaces a job that runs each night, and `colocate` needs no place.

**Cost.** A backup with over 256 tasks counts as more than one large query. Exports of 288 million samples with `--parallel 64`, and with 16 after a late split, met no refusal at a limit of 1.

**Test.** `TestOneJobsNameDoesNotLiftTheLimitOfExports` and `TestANewLimitCountsTheQueriesThatRun` in `internal/model/token`, `TestLargeQueriesAreLimitedAndEndWithTheirToken` in `internal/dev/e2e/teams`, `TestClientsThatNeverReadLoseTheSlotsThatMustTurnOver` in `internal/httpapi/gate`, and `TestOneTokensJobsDoNotPushOutAnothers` in `internal/httpapi/export`.
