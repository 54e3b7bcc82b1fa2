# A proxy's extra_label was ignored

**Class:** security. **State:** fixed.

**Found by** a model that tried the product as a platform engineer would.

**How it showed.** A query with `extra_label=region=north` also returned the south, so a proxy set up as for VictoriaMetrics showed each team everything.

**Cause.** Prometheus's endpoints pass over parameters that mean nothing in Sluice, since clients send some for other servers. This one restricts, so to pass over it is not harmless.

**Fix.** [It is applied](../rights-by-label.md), as is `extra_filters[]`. An endpoint that cannot apply them refuses them.

**Test.** `TestOtherSeriesDoNotExistInAScope` and `TestNoClientWidensAScope`.
