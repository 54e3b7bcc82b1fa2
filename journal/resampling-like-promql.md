Replaced by [PromQL as sorted streams](promql-as-sorted-streams.md), whose engine now runs `step` and `agg`.

# Resampling like PromQL

`step` and `agg` must give Prometheus 3's values. They run on the leaves, after the replicas are united, since an
aggregate of one replica would miss the samples that it lacks.

Calling Prometheus's engine was ruled out without a trial: it holds each series, and the whole result, in memory. A step
may cover millions of samples, and one sample may stand for 300,000 points. So the resampler is a small state machine that
stops when its output chunk is full. It repeats the engine's floating-point operations in order, with its `kahansum`
package, and the engine is the oracle in tests: 2,100 seeded cases, with samples on and beside every edge.

A stream resumes after any point with no state but its cursor. `Widen` moves the cursor back to the oldest sample that
the next point can see: just under five minutes, or the start of that point's step.

Progress claims that its key is finished. Inside one long series with a large step there is nothing to claim, so the
resampler sends progress with an empty key. It moves nothing, and lets the caller cancel.

Cost for each raw sample of a day of minutes, decoding included (`BenchmarkDay`, one run on a shared machine): 4 ns with a
15-minute step, 7 ns with `max`, 10 ns with `avg`, and 19 ns with a one-minute step, where every sample is encoded again.
