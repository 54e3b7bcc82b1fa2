# Rights by label

**Problem.** A regional team's token could read every meter. A proxy carried over from VictoriaMetrics leaked, since its `extra_label` was ignored.
And a route's right was inferred from its path, so any new route below `/api/v1/` was open to read tokens.

## Where the scope is applied

| Option | Verdict |
|---|---|
| Rewrite the query's text in each handler | Each handler could forget it, and `absent()` would show the added labels. |
| Send the scope down the tree, for storage to apply | Every node must know it, and excerpts, tallies and the choice of shards would each need it too. |
| Filter the results on the root | Sums are computed below it. |
| **Add it to the selectors where the client's server reads the tree** | Chosen, and [later moved to where selectors are parsed](selectors-that-come-with-their-scope.md). That was two lines: `Engine.Open`, and the one way by which a plan reads. Everything below sees ordinary selectors, so a region's query also asks fewer shards. |

Three things keep it from being left out. A route cannot be added without a rule, which says whether it holds a scope. The zero `Scope` is refused by the handlers' only way to the engine.
And an endpoint refuses `extra_label` unless it has read it. The test's oracle is a second cluster that has only the region's series.

## Beside the last release

An old node drops a JSON field that it does not know, and passes tokens on. With a field `match`, it would have served the token every series, and spread the token without its limit.
Checking the nodes' versions is not enough, since one may be down or be rolled back. So the selectors are stored among the rights, and the rights are renamed: an old node keeps those strings, and finds no right in them.
The check of versions remains only to give a clear error. For the same reason, a task with a scope goes to its worker by a call of another name.

## What we had missed

- **Go's `URL.Query` returns nothing beyond 10,000 parameters.** A client could have pushed out the ones that its proxy appends. Such a URL is now refused.
- **The scope is part of an export's identity.** We had thought only of leaks. A tester showed that [a region's export replaced the whole](bugs/a-regions-export-passed-for-the-whole.md).
  Backups are refused for the same reason, and more strictly, since a restore and the archive take a backup for everything.

A limited token still sees what is about the cluster and not about series: the number of shards, retention, the positions of logs, and the public metrics.
