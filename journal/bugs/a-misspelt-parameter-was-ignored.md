# `aggregate=sum` was ignored, and the export was `complete`

**Class:** wrong answer. **State:** fixed.

**Found by** a model that called the export API as a newcomer would. It got 10.5 for 1,008.

**Cause.** An endpoint refused only names from a list of those that mean something in Sluice, and each had a second list of those that it takes.

**Fix.** A form notes each name that its endpoint reads, and the endpoint then refuses the rest. So a new parameter is declared nowhere else. Prometheus's endpoints keep the first list, since Grafana and vmalert send them parameters for other servers.
A newer client's parameter is now refused too, where it used to change the answer's meaning in silence.

**Test.** `TestOnlyPrometheussEndpointsLetAnUnknownParameterPass` in `internal/dev/e2e/queries`. `internal/dev/e2e/upgrade` runs the last release's client.
