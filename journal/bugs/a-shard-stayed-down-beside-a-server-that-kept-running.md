# A shard stayed down after a return to copies, beside a server that kept running

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two replicas were drained after the copies were made, and one leaf kept running during the return. The shard was down although its three replicas were ready, and the override that the manual advises found nothing to do.

**Cause.** The leaf's layout seated the spares, whose disks were empty again. The map takes no earlier roster for the seats. The true voters waited for nothing, and an override looked only at what replicas wait for.

**Fix.** If the shard starts first, the map [refuses that layout](../epochs-of-the-layout.md), and the server takes the map's. If the map hears of the layout first, an override now reseeds a shard whose serving replicas are from before the layout's roster. That gives them their seats back.

**Test.** `TestAShardGoesBackToCopiesBesideAServerThatKeptRunning` in `internal/storage/replica`.
