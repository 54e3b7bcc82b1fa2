package params

import (
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/base/flow"
)

// An endpoint declares a parameter by reading it. Once it has read them all, and before
// it does any work, it refuses the rest: its answer would not be what their sender meant.

// OfURL is Read for an endpoint whose body, if it has one, holds no parameters. The Form needs no release.
func OfURL(r *http.Request) *Form {
	values, err := url.ParseQuery(r.URL.RawQuery)
	f := &Form{values: values, ctx: r.Context()}
	if err != nil && strings.Contains(r.URL.RawQuery, "extra_") { // a client could spoil the URL, so that its proxy's parameters are lost
		f.unreadable = badRequest("reading the parameters: %v", err)
	}
	return f
}

// OfURLWithMemory is OfURL for an endpoint that parses selectors, for which the Form reserves memory meanwhile.
func OfURLWithMemory(r *http.Request, ledger *flow.Ledger) *Form {
	f := OfURL(r)
	f.ledger = ledger
	return f
}

// Get returns a parameter that may have one value, or "".
func (f *Form) Get(name string) string {
	f.declare(name, false)
	return f.values.Get(name)
}

// All returns a parameter that may repeat.
func (f *Form) All(name string) []string {
	f.declare(name, true)
	return f.values[name]
}

// IsEmpty reports whether a parameter is given without a value.
func (f *Form) IsEmpty(name string) bool {
	f.declare(name, false)
	return slices.Contains(f.values[name], "")
}

// Allow lets parameters pass that cannot change the answer.
func (f *Form) Allow(names ...string) {
	for _, name := range names {
		f.declare(name, true)
	}
}

func (f *Form) declare(name string, mayRepeat bool) {
	if f.declared == nil {
		f.declared = make(map[string]bool)
	}
	f.declared[name] = f.declared[name] || mayRepeat
}

// RefuseUnread fails if f has a parameter that has not been read, or two values where one was.
func (f *Form) RefuseUnread() error { return f.refuse(func(string) bool { return true }) }

// misplaceable names mean something to some endpoint, or as a flag of the command line.
var misplaceable = []string{
	"match[]", "query", "time", "start", "end", "step", "agg", "lookback_delta", "tz", "timeout", "limit",
	"format", "native_version", "allow_partial", "allow_unconfirmed", "shard_wait", "shards", "skip_shards", "after", "after_time", "through",
	"continues", "cluster", "thin", "tz_rules", "tz_digest", "cutoff", "match", "lookback", "day", "month", "year", "as_of", "dry_run",
	extraLabel, extraFilters, bareExtraFilters,
}

// RefuseMisplaced is RefuseUnread for the endpoints of Prometheus's API. It lets the parameters
// pass that mean nothing in Sluice, since their clients send some for other servers and for proxies.
func (f *Form) RefuseMisplaced() error {
	return f.refuse(func(name string) bool { return slices.Contains(misplaceable, name) })
}

// Ignored returns the warning for the parameters that RefuseMisplaced has let pass, or "" if none could matter.
func (f *Form) Ignored() string {
	const listed = 5
	var names []string
	for name := range f.values {
		if _, isRead := f.declared[name]; !isRead && !isHarmless(name, f.values.Get(name)) {
			names = append(names, name)
		}
	}
	if names == nil {
		return ""
	}
	slices.Sort(names)
	warning := fmt.Sprintf("Sluice does not know the parameters %.32q, and has ignored them", names[:min(len(names), listed)])
	if slices.Contains(names, "dedup") {
		warning += "; series that differ in a replica label all count, so select one replica"
	}
	return warning
}

// isHarmless recognises what clients of Thanos, VictoriaMetrics and caches send, where Sluice's answer is what they ask for anyway.
func isHarmless(name, value string) bool {
	switch name {
	case "_", "nocache", "max_source_resolution", "deny_partial_response":
		return true
	case "dedup", "partial_response":
		return value == "false" || value == "0"
	}
	return false
}

func (f *Form) refuse(matters func(unread string) bool) error {
	for _, name := range slices.Sorted(maps.Keys(f.values)) {
		differs := func(value string) bool { return value != f.values.Get(name) }
		switch mayRepeat, isRead := f.declared[name]; {
		case isRead && !mayRepeat && slices.ContainsFunc(f.values[name], differs):
			return badRequest("%s is given more than once, with different values", name)
		case isRead || !matters(name):
		case len(f.declared) == 0:
			return badRequest("this endpoint takes no parameters, and would ignore %.64s", name)
		default:
			return badRequest("this endpoint would ignore %.64s; it takes %s",
				name, strings.Join(slices.Sorted(maps.Keys(f.declared)), ", "))
		}
	}
	return nil
}
