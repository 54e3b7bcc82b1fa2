# In a rolling upgrade, an old replica deleted more than a pattern matched

**Class:** loss. **State:** fixed.

**Found by** a model that tested the new matcher independently, on a lead from another.

**How it showed.** The root and two replicas were upgraded, and the third led. `delete --match 'm{id=~"([aA]|b)"}'` counted three series. A second later `B` was gone too, from all three replicas.
With `a|A|b`, or with all nodes upgraded, it stayed.

**Cause.** Each replica matches a deletion by itself, and earlier releases use Prometheus's matcher. That gets some alternatives wrong if only a part of the pattern ignores case, and `[aA]` is parsed as such a part.
It errs both ways: `A.+B|[aA]` misses `a`. The old leader then found `B` empty, and dropped it through the log.

**Fix.** A shard that may have an old replica refuses such a pattern, and says what to do. The query server, which is upgraded first, puts the selectors into another field.
An old leader then finds no selector, and a new one takes them once the shard uses version 4. Of 52,000 random patterns, none that this lets through differed between the two matchers.
Rewriting the pattern into one that both get right was weighed, and not built: it would change deletions for good, for the sake of the hours of an upgrade.

The rule also refuses sound patterns, such as `[Tt]est.*|dev`, until the shard is upgraded. A deletion that an old query server takes is still applied by each release in its own way.

The refusal first advised a selector for each alternative. A model that read the change followed that for `!~`, where the union of those selectors is every series, and deleted 40 in place of 10. It now only says to wait.

**The rest.** [No such release runs beside this one any more](../only-the-last-release-runs-beside-us.md). So the rule is gone too. Replicas still read the other field, which fd531f7c sends.

**Test.** `TestAnOlderReleaseIsRefusedUntilEveryNodeIsUpgraded` in `internal/dev/e2e/upgrade`. `TestRollingUpgradeFromTheLastRelease` deletes by such a pattern in both mixes with fd531f7c.
