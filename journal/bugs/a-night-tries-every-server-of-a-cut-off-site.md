# A night tries every server of a cut-off site

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** One of three sites was cut off, and the client named its root first. An export of 30,000 samples with `--in-cluster` took 88 s. With another site named first it takes a few seconds.

**Cause.** The workers are found through the first root, and the client asks whether that reaches the shards only if they all share one machine. The driver takes a site for lost only if its workers are silent. These answer, and each waits 15 s for the shards. A report that another site has refuted shuns only its own worker.

**Fix.** None yet.

**Test.** None yet.
