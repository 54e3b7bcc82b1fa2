# Gateways' writes wait for slow readers

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Exports that were read at 50 KB/s filled a root. At 64 MiB, 570 KB of line protocol then got 503 at each try, and so did 2.7 MB of OTLP in JSON at 256 MiB. And while three senders repeated bodies of 4.5 MB of line protocol to a root of 256 MiB, six of seven remote writes of 190 KB got 503.

**Cause.** There are two. `poolFor` takes a request for ordinary only if its decoder fits the pool `Saving` too, and these decoders are large. And `ReadGzip` reads every gateway's body ahead, in the pool `Bodies`, before that choice. A large one waits there at the head of the queue for bytes that the readers hold, and ordinary ones queue behind it.

**Fix.** None yet. Remote write avoids the second, since its large bodies wait in `Background`.

**Test.** `TestReadersKeepNoOrdinaryWriteOfLinesOut` and `TestLargeBodiesOfLinesKeepNoOrdinaryWriteOut` in `internal/httpapi/ingest`, expected to fail.
