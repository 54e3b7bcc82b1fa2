# A plan that was opened again forgot that two series collide

**Class:** wrong answer. **State:** fixed. It came with the plans that assume that both sides of an `or` lack a label, and was never released.

**Found by** a model that tested the clients and PromQL independently.

**How it showed.** `kw{meter="m1",site="north"}` and `kw{meter="m1"}` were both 10. A sum over their `or`, with `site` set to `north`, got "same labelset" on an idle cluster. With 42 slow readers on a leaf of 64 MiB, it got 20.

**Cause.** Before it runs, a plan asks storage about each selector. The leaf refused the second question, and the root opened the same plan again for a brief run.
The first selector then had nothing left to ask about, and took that for the answer that its series lack the label.

**Fix.** A selector is verified once. The plan's other preparations were already safe to repeat, and the test now checks them all.

A brief run's own `bad_request` was also dropped, so beside a full leaf a small query that can never be evaluated was told to retry. It now gets its error.

**Test.** `TestAPlanThatFailedAtAnyReadAnswersAlikeWhenOpenedAgain` in `internal/promql` fails each read of a plan in turn. `TestASmallQueryPassesFullServersBelowTheRoot` in `internal/dev/treesim` has the error.
