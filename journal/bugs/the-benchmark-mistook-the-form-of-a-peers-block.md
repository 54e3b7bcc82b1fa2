# The benchmark mistook the form of a peer's block

**Class:** flaky test. **State:** fixed.

**Found by** `TestYearsBesideAPeer`, once in about 30 runs: "all_raw: invalid input: magic number mismatch".

**Cause.** VictoriaMetrics's native blocks have two forms, and the benchmark took the first whose lengths added up. If an older block is read in the newer form, its step of a minute becomes a length of 937, and a byte of its values becomes the next length. That byte can fit by chance, and a part of the values then goes to zstd.
The failed run's block was not kept, so this cause is inferred from the message and from a block that we built.

**Fix.** The newer form must also end no earlier than it begins, and have a precision of at most 64 bits.

**Test.** `TestABlockOfTheOlderFormIsNotTakenForTheNewer` in `internal/dev/bench`.
