# The manual's check of a vmctl copy passed while nothing was saved

**Class:** promise. **State:** fixed.

**Found by** a model that tested the senders independently.

**How it showed.** With two replicas down, vmctl ended with 0, `vmagent_remotewrite_pending_data_bytes` was 0 and Sluice had counted no 4xx. By the manual the copy was saved, yet Sluice had none of its 20,000 samples.

**Cause.** That gauge leaves out the blocks that vmagent's workers hold and retry.

**Fix.** The check imports the source's own export. It failed without a quorum, saved all 20,002 samples that a stopped vmagent had not sent, and changed nothing after a whole copy. It reads the source a second time, and stops at a line with `+Inf`, which VictoriaMetrics 1.79 writes although it is not JSON.
Comparing counts was tried first. Sluice counts stale markers and the source's export has them as nulls, so the counts of a whole copy differed; other samples in the cluster could also make up for missing ones.

**Test.** `TestSendersVmagentAndVmctl` in `internal/dev/e2e/prometheus`.
