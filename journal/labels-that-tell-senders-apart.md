# Labels that tell senders apart

**Problem.** OTLP and the line protocol have more places for a sender's identity than a series has. We had copied Prometheus's habit of dropping what does not fit, with one exception for meters. An independent tester (a model) merged three meters into one series in three ways, each with a full success. A counter that jumps between meters resets at each jump down, so 36 kWh read as millions.

**The rule now.** Whatever could tell two senders' samples apart is kept in the labels. Something is left out only by its exact name, and only beside a `job` and an `instance`, which OpenTelemetry requires to be unique.

| Question | Options | Choice |
|---|---|---|
| Which of a resource's attributes label its points? | By namespace, as before: `device.serial` passed for OpenTelemetry's own. All: `process.pid` would begin new series at each restart. | All but a closed list, and all without `job` and `instance`. Templates such as `k8s.pod.label.*` have no exact name, so they label the points. |
| Scopes | Ignore them: two libraries with one metric merge. Label them only if two scopes of a request clash: no sender's labels would change, but a gateway that sends one scope at a time still merges, and labels would depend on batching. | Always `otel_scope_name`. It is the costliest choice here, since most SDKs name their scope, so their series begin anew once. |
| Two sources for one name | The first wins, as before. Refuse the point. | The loser gets the prefix `exported_`, as in a scrape. Nothing ordinary is refused. |
| `rp` | `db="grid/hourly"`, as version 2 spells it: tokens and dashboards that select `db="grid"` would lose those series. | A label `rp`. `autogen` gives none, since it is the policy of a write that names none. |
| `org` | A label. | Still ignored, as in InfluxDB 1.8, whose API we offer. It names a tenant of the server, and most clients must invent one. |

**Lines without a time stay open.** A retry gives them a new time, so it is no repeat. Refusing them would end that, but would drop all data of senders that the manual allows today. Remembering a failed body's time helps only on the same server. See [the bug](bugs/a-line-without-a-time-is-saved-twice.md).
