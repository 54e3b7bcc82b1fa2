# Selectors that come with their scope

**Problem.** A token or a proxy limits a client to a *scope*. It was [applied where the root reads the tree](rights-by-label.md), so no samples leaked. But all code before that point held the bare selectors, with the scope beside them.
Testers found nine bugs in code that read one and forgot the other. They lay in import's reading of manifests, in restores and tickets, and in the choice of shards for probes, tallies and guards. Four lost data.

| Option | Verdict |
|---|---|
| Narrow in each of those places | The next feature would forget it too. |
| Give `stream.Request.Selectors` a type that holds both | That field travels to storage, which needs no scope. Each user would still have to choose between the bare and the narrowed selectors. |
| **Let no bare selectors come into being** | Chosen. |

Text becomes selectors in two places, and both now take a scope: `Scope.Parse`, which replaces the plain function, and `promql.Compile`. The compiler listed their callers, and each had to name one.
A request's form narrows by its own scope, and a manifest by the one that it records. A plan keeps its selectors private, and narrows them on each way out, since `absent()` must not show the scope's labels.
Nothing narrows later any more. `Engine.Open` only refuses selectors that have not been narrowed, so a handler that makes some by hand fails, and leaks nothing.

The probes and the cache's versions were mended without a change to their code.

## What the type does not reach

- **Writes.** `extra_label` changes a write's series, where it only narrows a read. The first idea was that a restore asks for its scope, and refuses to go on behind such a proxy. But a token that may only write cannot ask. So the request says how far its labels may change, and the server refuses the rest.
- **Keys that are not results.** A scan reports keys that it has passed over, and a replica's state named damaged series. We first thought of leaving such reports out of a gap's cursor on the leaf. That misses the cursor at which a mid opens its stream again, so the root hides them.
- **A restore's own selectors stay bare, on purpose.** Narrowed, a restore with the wrong token would bring back one region, and exit with 0. It sends all that was asked for, and the cluster refuses the rest.
