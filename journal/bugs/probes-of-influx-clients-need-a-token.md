# Probes of InfluxDB's clients need a token

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** On a cluster with tokens, `GET /ping` without a header got 401, and a write with the token 204. Vector probes like that, since InfluxDB asks for no token there.

**Cause.** The rule `route.Greet` requires the right to write, although its answers are constants.

**Fix.** None yet.

**Test.** `TestProbesOfInfluxClientsNeedNoToken` in `internal/httpapi/ingest`, expected to fail.
