# Behind nginx, a partial answer passed for whole

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** One of two shards had no quorum. Through nginx, `sluice eval --allow-partial` printed half of 80,000 series, and exited with 0. So did `--allow-unconfirmed`.

**Cause.** An answer that is longer than the server holds back named its shards in HTTP trailers, which nginx drops. The client went by those alone, and not by the warnings in the body.

**Fix.** The client goes by the body's warnings, whose words are now fixed in package `result`. Earlier servers send the same words. A long answer also has the shards that are known at its start in its headers.

One other fact travelled in a trailer: the warning of an override, in a streamed remote read of several queries. That format has no place for a warning. So the server now opens the later queries once before it begins, and puts all warnings into the headers. If a new one turns up afterwards, the read fails. Exports have always had their trailer in the body.

**Test.** `TestAPartialAnswerIsKnownByItsBody` in `internal/transfer/fetch`. `TestALongAnswerNamesItsShardsWithoutTrailers` and `TestTheWarningOfALaterQueryOfAReadIsNotLost` in `internal/httpapi/prom`.

**Cost.** Such a read opens each query but its first twice. We did not measure that. Prometheus sends one query in a request.
