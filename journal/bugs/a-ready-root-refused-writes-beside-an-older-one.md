# A ready root refused all writes beside an older one

**Class:** promise, in no release. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** In an upgrade, the new root's `--state-dir` turned read-only, and the other root ran cb4f9845. HAProxy kept a sender on the new one, and all of its 30 writes got 503.

**Cause.** A root that [no other can record for](a-read-only-state-folder-stopped-clients-behind-proxies.md) stayed ready, on the guess that no other would do better. But cb4f9845 stands in for nobody, and takes writes itself.

**Fix.** Such a server fails `/-/ready` while another root answers that it does not know the call. The manual's nginx has no health check, so its senders must repeat their writes until the folder is mended or the upgrade is done.

**Test.** `TestARootThatRefusesWritesIsNotReadyBesideOneOfTheLastRelease`.
