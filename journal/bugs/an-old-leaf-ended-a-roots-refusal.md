# An old leaf ended a root's refusal

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** The disks went back while the root was frozen, and a leaf still ran cbf88cf3. The root's export was complete with 10 of the 110 samples that it had confirmed.

**Cause.** That release refuses a request with floors, and the root then asked again without them.

**Fix.** Before it does so, the parent asks the replicas itself whether they hold its [floors](../keeping-a-servers-floors.md). Unless one of each shard says yes within a second, the old server's refusal stands, and another does its work, or the parent itself.
That costs one call for each shard and query, while its leaf or mid has yet to be upgraded.

**Test.** None any more. The second request went [with the support for cbf88cf3](../only-the-last-release-runs-beside-us.md), so a parent never asks without its floors.
