# A plain HTTP export that resumes with only `after` can change its cutoff or calendar

**Class:** wrong answer. **State:** fixed.

**Found by** the model that led the fixes, by comparing them with the last release's manual.

**How it showed.** A script resumes `sum_over_time(m[30d])` after midnight with `after` alone, as that manual says. The first series count 5 days, and the rest 4. With `tz`, a root with another tzdata gives the rest other days. `sluice export`, the Go client, and scripts that send `cutoff` and `tz_digest` are not affected.

**Cause.** The second request says nothing about the first.

**Fix.** An export with `after` is refused if it has a zone other than UTC and neither `tz_digest` nor `tz_rules`, or if it has no `cutoff` and a shard says that its steps look into expired time. The message says what to add. Take two scripts with one query, of which one began before midnight and one after, and which break at the same series. They send the same bytes and need different answers, so the only reply that is right for both is a refusal. The same holds for two that began on roots with different tzdata.

The refusal was first put off, because it also failed the `sluice export` of the release before. That release is no longer served, and later clients send both.

| Other option | Why not |
|---|---|
| Refuse only soon after the cutoff has moved | A resume may come any time later, and the cutoff moves daily. |
| Have the root remember what it answered | The two scripts still look alike. And responses mostly break because a root went away, which takes its memory along, and is also the only way in which tzdata changes. |
| Put a token into what the script sends back | That is a series' labels and a timestamp, which are the user's data. |
| Derive the cutoff from the request alone | Released queries would get other answers, and the day that it names may be gone. |
| Keep one calendar for the cluster | It has to change when a country changes its clocks, and a resume can span that. |

**A raised retention.** An independent tester (a model) then raised retention between the two requests, so that the second met no cutoff: 3 days for the first series, 10 for the rest. The request holds no trace of the first, but the shard can. A store now records the latest cutoff that it has taken back, in one optional field of its state. Before a plain resume with steps, the root probes the shards, and refuses if the steps look back to before that. It costs one empty scan of each shard, and nothing for requests with `cutoff`. A retention that was raised under cbf88cf3 left no record.

Demanding `cutoff` of every such resume was simpler, but would have broken scripts in clusters that never had a retention.

**Test.** `TestAPlainExportThatResumesWithoutACutoffCountsTheSameDays` in `internal/dev/e2e/retention` and `TestAPlainExportThatResumesWithoutADigestFollowsOneCalendar` in `internal/dev/e2e/bucket`.
`TestAPlainResumeAfterRetentionWasRaisedCountsTheSameDays` has the raised retention.
