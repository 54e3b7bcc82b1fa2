# Behind a proxy, lists and eval have no heartbeats

**Class:** hang. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** A root behind the manual's HAProxy froze. `sluice series` still hung after 150 s, and `sluice eval` failed, although another root was ready. Behind nginx with its default timeouts, `sluice eval` got 504 for any query of over 60 s, whatever its `--timeout`.

**Cause.** Lists, counts and PromQL send no heartbeats. The client waits for as long as its pings are answered, but those use other connections. HAProxy gives them to the sound root, and nginx sees a silent request.

**Fix.** None yet. HAProxy's `on-marked-down shutdown-sessions` should end a frozen root's connections, but was not tried. The manual's `proxy_read_timeout 1h` lets the long query pass nginx.

**Test.** None yet.
