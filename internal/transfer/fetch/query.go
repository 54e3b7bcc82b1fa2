package fetch

import (
	"cmp"
	"net/url"
	"strconv"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A Query describes an export. Its fields mean what they do in a stream.Query.
type Query struct {
	Match        []string
	PromQL       string // in place of Match
	Start, End   int64
	Step         int64
	Months       int
	Agg          string
	Zone         string
	ZoneRules    string
	Lookback     int64
	AllowPartial bool
	// AllowUnconfirmed counts only beside AllowPartial.
	AllowUnconfirmed bool
	Shards           []int
	After            series.Cursor
	Through          series.Key
	Thin             int
	// ShardCount is a result.MissingShard's, for Shards, Unchecked and the result's gaps. See Client.CountShards.
	ShardCount int
	// ShardWait is the server's default if it is nil.
	ShardWait *time.Duration
	// Written leaves generated series out.
	Written bool
	// Cluster, if set, is the id of the only cluster that may answer.
	Cluster string
	// Scope is what Client.Scope has given. It is only recorded, since the server applies it anyway.
	Scope string
	// Cutoff, if set, is what Client.Cutoff has given. A Start that means "from the beginning" moves up to it.
	Cutoff *int64
	// Unchecked lists the shards that were away when the cutoff was checked. The result has a gap for each.
	Unchecked []int
	// Remember lets the server of a Trailer answer from memory, if the query's input has not changed.
	Remember bool
	// zoneDigest keeps a stream without ZoneRules to those of the server on which it began.
	zoneDigest string
}

// WithZoneRules returns q with this machine's rules for its zone, unless it has some, so that
// every server follows one calendar. A zone that is unknown here is left to the servers.
func (q Query) WithZoneRules() Query {
	if zone, err := calendar.Load(q.Zone, q.ZoneRules); err == nil {
		q.ZoneRules = zone.Rules()
	}
	return q
}

func (q Query) values() url.Values {
	v := url.Values{"match[]": q.Match, "start": {seconds(q.StartFrom(series.MinTime))}, "end": {seconds(q.End)}}
	set := func(name string, wanted bool, value string) {
		if wanted {
			v.Set(name, value)
		}
	}
	set("query", q.PromQL != "", q.PromQL)
	set("step", q.Step != 0, seconds(q.Step))
	set("step", q.Months != 0, strconv.Itoa(q.Months)+"mo") // earlier releases refuse this, but take 1y for 365 days
	set("agg", q.Agg != "", q.Agg)
	set("tz", q.Zone != "", q.Zone)
	set("tz_rules", q.ZoneRules != "", q.ZoneRules)
	set("tz_digest", q.zoneDigest != "", q.zoneDigest)
	set("lookback_delta", q.Lookback != 0 || q.LooksBack(), seconds(cmp.Or(q.Lookback, usualLookback.Milliseconds())))
	set("allow_partial", q.AllowPartial, "true")
	set("allow_unconfirmed", q.AllowPartial && q.AllowUnconfirmed, "true")
	set("shards", len(q.Shards) > 0, list(q.Shards))
	set("after", !q.After.IsZero(), string(q.After.Key.AppendJSON(nil)))
	set("after_time", q.After.AfterTime() != nil, strconv.FormatInt(q.After.Time, 10))
	set("through", len(q.Through) > 0, string(q.Through.AppendJSON(nil)))
	set("thin", q.Thin > 1, strconv.Itoa(q.Thin))
	set("written", q.Written, "true")
	set("cluster", q.Cluster != "", q.Cluster)
	if q.Cutoff != nil {
		v.Set("cutoff", seconds(*q.Cutoff))
	}
	if q.ShardWait != nil {
		v.Set("shard_wait", seconds(q.ShardWait.Milliseconds()))
	}
	return v
}

func seconds(millis int64) string { return strconv.FormatFloat(float64(millis)/1000, 'f', 3, 64) }

func list(numbers []int) string {
	texts := make([]string, len(numbers))
	for i, n := range numbers {
		texts[i] = strconv.Itoa(n)
	}
	return strings.Join(texts, ",")
}
