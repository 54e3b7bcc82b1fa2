# A gateway that lost an early 412 blocked a place for every later run

**Class:** promise. **State:** fixed.

**Found by** a model that reviewed the code.

**How it showed.** Each run tests the store with two writes whose conditions are false. They carried the job's whole record, up to 11 MB. A store may refuse such a write before it has read it, and a gateway that is still sending then answers 502. The run failed, the record stayed as large, and so did every later run.

**Fix.** The two writes carry a record without work. A key of their own would need a deletion, which a killed run would miss. If the store takes one, the run writes the whole record again before it refuses the store.

**A versioned bucket on Ceph stays refused,** and the message now names versioning. There, on 16.2.15, `If-None-Match: *` passed twice for one key, and a true `If-Match` got 412. With neither condition, nothing could keep an older run's late write from replacing a newer manifest.

**Test.** `TestWritesThatAreMeantToBeRefusedAreShort` and `TestWorkOutlastsAStoreThatIgnoresConditionsForAWhile` in `internal/dev/exportsim`.
