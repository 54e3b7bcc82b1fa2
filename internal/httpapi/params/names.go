package params

import (
	"maps"
	"net/url"
	"slices"
	"strings"
)

var (
	exportNames = []string{
		"match[]", "query", "start", "end", "step", "agg", "lookback_delta", "tz", "format", "native_version",
		"allow_partial", "shard_wait", "shards", "skip_shards", "after", "after_time", "through", "continues", "cluster",
		"thin", "tz_rules", "tz_digest", "cutoff",
	}
	// knownNames mean something to some endpoint, or as a flag of the command line.
	knownNames = append([]string{"time", "timeout", "limit", "match", "lookback", "day", "dry_run"}, exportNames...)
	// repeatedNames may have several values. Grafana adds a data source's timeout to that of each query.
	repeatedNames = []string{"match[]", "shards", "skip_shards", "timeout"}
)

// RefuseOthers fails if values has a parameter that means something in Sluice, but is not among those that an
// endpoint takes, or two values where it takes one. The answer would not be what its sender meant.
// Other parameters pass, since clients send some that are meant for other servers and for proxies.
func RefuseOthers(values url.Values, takes ...string) error {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		differs := func(value string) bool { return value != values.Get(name) }
		switch {
		case !slices.Contains(knownNames, name):
		case len(takes) == 0:
			return badRequest("this endpoint takes no parameters, and would ignore %s", name)
		case !slices.Contains(takes, name):
			return badRequest("this endpoint would ignore %s; it takes %s", name, strings.Join(takes, ", "))
		case !slices.Contains(repeatedNames, name) && slices.ContainsFunc(values[name], differs):
			return badRequest("%s is given more than once, with different values", name)
		}
	}
	return nil
}
