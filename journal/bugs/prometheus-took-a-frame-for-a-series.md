# Prometheus counted a long series twice in a remote read

**Class:** wrong answer. **State:** fixed.

**Found by** a model that reproduced the manual's admitted limits.

**How it showed.** For one series of 600,000 noisy samples behind a root of 64 MiB, Prometheus 3.16 gave `count(m)` as 2 at 5 of 10,000 steps, with no warning.

**Cause.** The series outgrew a frame of 3.1 MiB and went on in the next, as the protocol allows. Prometheus's client takes each frame for a series.

**Fix.** For a `User-Agent` that starts with `Prometheus/`, the read fails there and names the limit. Others still get the next frame: failing for all, unless a parameter asks to split, would break clients that follow the protocol.
A program that uses Prometheus's client under another name is not protected.

**Test.** `TestPrometheusNeverGetsASeriesInTwoFrames` in `internal/httpapi/prom`.
