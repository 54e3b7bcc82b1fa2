# Ceph refused an export at its end, since its upload had a part that the list left out

**Class:** promise. **State:** fixed.

**Found by** a model that read Ceph's source, and ran exports against a gateway of 18.2.7.

**How it showed.** Every Parquet export failed with `InvalidPart` after all its work. So did a single file that was resumed after a kill, 3 times of 3.

**Cause.** S3 drops the parts that a completion leaves out, and Ceph refuses the completion. The probe for trailers left part 10,000 in the job's first upload. A resumed file skips the numbers that its predecessor may have used.

**Fix.** A probe has an upload of its own, and aborts it. A run that would resume a single file first asks whether the store wants all parts, and if so starts again.

| For a resumed file | Why not |
|---|---|
| Use the predecessor's numbers again | A late part of the older run then spoils the upload, [as it once did](an-older-run-overwrote-its-successors-parts.md). |
| Start again only if the store lists other parts | One may land after the listing, and a killed run nearly always leaves some. |
| Start again once the completion is refused | That costs more than not resuming. |
| Know Ceph by its `Server` header | Gateways replace it. |

The question makes no object. It lists two parts of one byte, out of three. Ceph 16.2.15 counts first, and says `InvalidPart`; S3's documents say `EntityTooSmall`. A store that takes the list has its object deleted. MinIO and SeaweedFS are found not to want all parts.
On Ceph 16.2.15, a killed CSV export of 4.3 million samples started again and verified. That version did not show the first failure.

The other probes were checked for what they leave. The writes with false conditions have [a file of their own](a-lost-refusal-blocked-a-place.md); the rest only read.

**Test.** The test store's `WantsAllParts`, in `TestEveryKindOfStoreTakesAnExport`, `TestSchedules` and `TestOnlyParquetIsResumedOnAStoreThatWantsAllParts` in `internal/dev/exportsim`. `TestTheProbeForAStoreThatWantsAllPartsLeavesNothing` in `internal/base/s3`.
