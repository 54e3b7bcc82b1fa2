# No request is half understood

## The problem

A deletion with `start` and `end` in a JSON or multipart body got 204, and deleted all time. `Request.ParseForm` passes over bodies that it doesn't know, and an absent bound means no bound. In the same way,
an export ignored `lookback_delta`, and a query ignored `match[]`.

## Options

| For parameters | Verdict |
|---|---|
| Ignore unknown ones, as Prometheus does | That caused the fault. |
| Refuse all that an endpoint doesn't take | Grafana, vmalert and proxies add their own, such as `nocache`. Only a deletion is this strict. |
| **Refuse those that Sluice knows elsewhere** | Built. Whoever sends one expects it to count. |

Three parameters are still let through where they cannot change the answer, since real clients send them: `step` on an instant query (vmalert), and `lookback_delta` and `tz` on a listing (Grafana adds a data source's parameters to every call).

A body is a form of either kind, or a 400. `curl -d '{...}'` labels JSON as a form, which parses as one long name, so that is refused by its first byte.

## Series that differ only in their names

`sum(abs({__name__=~"old|new"}))` gave twice the load for five minutes after a metric was renamed, where Prometheus refuses it. The two series lie on different shards, so finding the pair takes every series to the root.
That is now done, and the pair is an error, if the selector has a matcher on `__name__`. A selector without one, such as `{plan="p07"}`, may pick 30 million series, and released queries add up its metrics on purpose. It keeps its speed and its answer, and gets a warning.
