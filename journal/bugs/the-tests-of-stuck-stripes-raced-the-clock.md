# The tests of stuck stripes raced the clock

**Class:** flaky test. **State:** fixed.

**Found by** a run of CI at a load of about 400 on 32 cores.

**How it showed.** A test makes an export's first connection lose its frames, and demands that they are fetched on another. Once the client instead asked again from its last record, which gave the right result with a second query.

**Cause.** Not reproduced. By the code, three delays of a busy machine can each do it: stripes that join only near the export's end, a frame that is asked for before its stripe has stored it, and an answer that takes over half a second. The second query is the documented way out of all three.

**Fix.** The cases that count queries run in a synctest bubble, over pipes, where no time passes while any goroutine can run. The server is slowed at each connection's writes and no longer at its source, which holds a lock. The assertions are unchanged, and both cases of a stuck connection fail if the client does not ask for frames again.

The case of retired stripes had a race of its own. It read them without counting them as connections, so the response seemed cut if the first connection ended before they had delivered. That failed 12 of 339 runs on two cores, and none of 346 once they were counted.

**Test.** `TestStripes` in `internal/transfer/fetch`.
