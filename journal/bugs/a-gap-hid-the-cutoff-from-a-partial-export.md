# A dead shard hid the cutoff from a partial export, which then counted expired samples

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the clients independently. The model that fixed [a partial export of expired time](a-partial-export-of-expired-time-said-complete.md) met it too.

**How it showed.** With a retention, `--allow-partial` and one dead shard, `sum_over_time(kw[12h])` at the cutoff gave 12 where 1 is right. If the shard came back in time, that export said `complete`. Exports that looked further back, or from the beginning, failed on every try. 3d8839f had none of this.

**Cause.** The client first asks for [the one cutoff of its result](../one-cutoff-for-a-result.md). The root took the first frame of its probe to mean that no shard refuses, but a merge passes a gap on before it has heard its other inputs. It also answered "no cutoff" if no shard had answered at all. The export then took the real cutoff for one that had moved meanwhile, and read the hidden day.

**Fix.** The probe is read to its end. The client first asks all shards, and only if one is away asks the others. That cutoff is provisional: at the end the client asks again, and starts over if there is one after all. To a pipe it fails.
The first fix answered "unknown" if no shard had answered, and let each stream find the cutoff for itself. A tester then had the only shard with a cutoff away while another answered, and got the same wrong sum. That export also had no cutoff to keep to across midnight.
Waiting the whole `--shard-wait` for the answer was considered, but the shard can as well come just after that.

The last check has since gone: the cutoff is [checked first](../one-cutoff-for-a-result.md#checking-first).

**Test.** `TestAGapHidesNoCutoff` and `TestAShardThatWasAwayWhenAskedIsMissing` in `internal/dev/e2e/retention`.
