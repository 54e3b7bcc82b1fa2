package params

import (
	"cmp"
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/promql"
)

// MaxShardWait limits shard_wait.
const MaxShardWait = time.Hour

// ExportPlan reads an export's parameters, and compiles its plan if it has a step.
// The request's Shards is empty but not nil if they leave no shard to read. shardCount, if set, is the default of shard_count.
func (f *Form) ExportPlan(holder *topology.Holder, shardCount string) (req stream.Query, plan *promql.Plan, err error) {
	if err := f.CheckCluster(holder.Snapshot()); err != nil {
		return req, nil, err
	}
	cluster, err := f.clusterAsOf(holder, cmp.Or(f.Get("shard_count"), shardCount))
	if err != nil {
		return req, nil, err
	}
	req.ShardCount = cluster.Shards
	for _, read := range []func(*stream.Query) error{
		f.ReadRange, f.readZone, f.readStep, f.readCutoff, f.ReadLookback, f.readKeyRange, f.readThin, f.ReadMissingShards,
	} {
		if err := read(&req); err != nil {
			return req, nil, err
		}
	}
	if req.Shards, err = f.shardsToRead(cluster); err != nil {
		return req, nil, err
	}
	req.PromQL, req.CheckLookback = f.Get("query"), true
	if req.Selectors, err = f.Selectors(); err != nil {
		return req, nil, err
	}
	if f.Get("written") == "true" {
		req.Selectors = selector.Written(req.Selectors)
	}
	digest := f.Get("tz_digest")
	if err := CheckExport(req); err != nil || req.Step == 0 {
		return req, nil, err
	}
	if req.Agg.LooksBack() {
		req.Lookback = cmp.Or(req.Lookback, cluster.Lookback.Milliseconds())
	}
	if plan, err = f.Plan(&req); err != nil {
		return req, nil, err
	}
	if digest != "" && digest != plan.Zone.Digest() {
		return req, nil, fault.New(fault.Unavailable,
			"the export began with other rules for the zone %q than this server's tzdata has; ask another server, or start again", req.Zone)
	}
	return req, plan, nil
}

// CheckCluster fails if the parameter cluster names another.
func (f *Form) CheckCluster(cluster *topology.Topology) error {
	if id := f.Get("cluster"); id != "" && id != cluster.Cluster {
		return badRequest("the export began on cluster %.64q, but this server belongs to %q", id, cluster.Cluster)
	}
	return nil
}

// ReadLookback reads lookback_delta into req.
func (f *Form) ReadLookback(req *stream.Query) error {
	lookback, err := f.Duration("lookback_delta", 0)
	req.Lookback = lookback.Milliseconds()
	return err
}

// ReadRange reads start and end into req.
func (f *Form) ReadRange(req *stream.Query) (err error) {
	if f.Get("start") == "" || f.Get("end") == "" {
		return badRequest("start and end are both needed, in RFC 3339 or Unix seconds")
	}
	if req.Start, err = f.Time("start", 0); err != nil {
		return err
	}
	if req.End, err = f.Time("end", 0); err == nil && req.End < req.Start {
		err = badRequest("end lies before start")
	}
	return err
}

func (f *Form) readZone(req *stream.Query) error {
	req.Zone, req.ZoneRules = f.Get("tz"), f.Get("tz_rules")
	return nil
}

func (f *Form) readStep(req *stream.Query) error {
	if req.Agg = stream.Agg(f.Get("agg")); f.Get("step") == "" {
		return nil
	}
	inYears, err := ParseStep(f.Get("step"), req)
	if err != nil {
		return badRequest("step: %v", err)
	}
	if req.End, err = req.Agg.End(req.Start, req.End, time.Now()); err != nil {
		return err
	}
	// Only steps near a sample cost anything, so a request for all time needs just a sane step. For twa, all time ends at the present.
	allTime := (req.End == series.MaxTime || req.Agg == stream.TimeWeighted) && req.Step >= time.Second.Milliseconds()
	if steps := (req.End-req.Start)/req.Step + 1; steps > MaxSteps && !allTime {
		return badRequest("the range has %d steps; the limit is %d", steps, MaxSteps)
	}
	return CheckFirstMonth(*req, inYears)
}

func (f *Form) readCutoff(req *stream.Query) error {
	if f.Get("cutoff") == "" {
		return nil
	}
	cutoff, err := f.Time("cutoff", 0)
	switch req.Cutoff = &cutoff; {
	case err != nil:
		return err
	case req.Step == 0:
		return badRequest("cutoff needs a step")
	case req.Start < cutoff:
		return badRequest("start lies before cutoff")
	}
	return nil
}

// CheckExport reports why an export cannot have req's query, selectors, step, agg and look-back together.
func CheckExport(req stream.Query) error {
	switch hasQuery := req.PromQL != ""; {
	case !hasQuery && len(req.Selectors) == 0:
		return badRequest("match[] is missing: give one or more selectors, or a query")
	case hasQuery && len(req.Selectors) > 0:
		return badRequest("query takes the place of match, so give only one of them")
	case hasQuery && req.Step == 0:
		return badRequest("query needs a step")
	case hasQuery && req.Agg != "":
		return badRequest("agg does not go with a query; write it there, as in max_over_time(m[1h])")
	case req.Lookback != 0 && req.Step == 0:
		return badRequest("lookback needs a step")
	case req.Lookback != 0 && !req.Agg.LooksBack():
		return badRequest("lookback does not go with agg, which takes the samples of each step and no others; only twa looks back")
	case req.Months != 0 && req.Agg == "":
		return badRequest("step counts months only with agg, which says what becomes of each month's samples")
	}
	if err := promql.CheckAgg(string(req.Agg)); err != nil || req.Agg == "" {
		return err
	}
	if req.Step == 0 {
		return badRequest("agg needs a step")
	}
	return checkWholeSteps(req)
}

// checkWholeSteps refuses a sum or a count whose last step the range cuts short: that point would look like
// a fall in the load. The other aggregations do not grow with their step, and no sample lies beyond all time.
func checkWholeSteps(req stream.Query) error {
	if req.Agg != "sum" && req.Agg != "count" || req.End == series.MaxTime {
		return nil
	}
	zone, err := loadZone(req)
	if err != nil {
		return err
	}
	ticks := req.Ticks(zone)
	steps := ticks.Through(req.End)
	last, next := ticks.Time(steps-1), ticks.Time(steps)
	// Whoever writes times in seconds ends a day at 23:59:59.
	if req.End == next-1 || req.End == next-time.Second.Milliseconds() && req.Step >= time.Minute.Milliseconds() {
		return nil
	}
	endBefore := func(t int64) string { return time.UnixMilli(t - 1).UTC().Format(time.RFC3339Nano) }
	ends := endBefore(next)
	if steps > 1 {
		ends = endBefore(last) + " or " + ends
	}
	span := func(millis int64) model.Duration { return model.Duration(time.Duration(millis) * time.Millisecond) }
	return CutStepError{badRequest("agg %s needs a range of whole steps, and the last would have only %v of its %v; "+
		"choose a step that divides the range, or set --end (end) to %s", req.Agg, span(req.End+1-last), span(next-last), ends)}
}

// A CutStepError refuses a range for its length alone, so the same job may be sound on another day.
type CutStepError struct{ error }

func (e CutStepError) Unwrap() error { return e.error }

func (f *Form) readKeyRange(req *stream.Query) (err error) {
	if req.Through, err = f.key("through"); err != nil {
		return err
	}
	if req.After.Key, err = f.key("after"); err != nil {
		return err
	}
	req.After = series.After(req.After.Key, nil)
	text := f.Get("after_time")
	if text == "" {
		return nil
	}
	if req.After.IsZero() {
		return badRequest("after_time needs after")
	}
	t, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return badRequest("after_time: %.64q is not Unix milliseconds", text)
	}
	if t <= series.MaxTime {
		req.After.Time = max(t, series.MinTime-1)
	}
	return nil
}

func (f *Form) key(name string) (key series.Key, err error) {
	if text := f.Get(name); text != "" {
		message := []byte(text)
		memory, err := ReserveJSON(f.ledger, message)
		if err != nil {
			return nil, err
		}
		defer memory.Release()
		if err := json.Unmarshal(message, &key); err != nil {
			return nil, badRequest(`%s must be a JSON object of labels, such as {"__name__":"up"}: %.200v`, name, err)
		}
	}
	return key, nil
}

func (f *Form) readThin(req *stream.Query) error {
	text := f.Get("thin")
	if text == "" {
		return nil
	}
	thin, err := strconv.ParseInt(text, 10, 32)
	if err != nil || thin < 1 {
		return badRequest("thin is %.64q, and not a number from 1 to %d", text, math.MaxInt32)
	}
	req.Thin = int(thin)
	return nil
}

// ReadMissingShards reads what is to happen when a shard has no quorum.
func (f *Form) ReadMissingShards(req *stream.Query) (err error) {
	if req.AllowUnconfirmed, err = f.flag("allow_unconfirmed"); err != nil {
		return err
	}
	if req.AllowPartial, err = f.flag("allow_partial"); err != nil {
		return err
	}
	req.AllowPartial = req.AllowPartial || req.AllowUnconfirmed
	return f.ReadShardWait(req)
}

// flag returns a parameter that is true or false, and false if it is absent.
func (f *Form) flag(name string) (bool, error) {
	isSet, err := strconv.ParseBool(cmp.Or(f.Get(name), "false"))
	if err != nil {
		return false, badRequest("%s is %.64q, and not true or false", name, f.Get(name))
	}
	return isSet, nil
}

// ReadShardWait reads shard_wait into req.
func (f *Form) ReadShardWait(req *stream.Query) (err error) {
	usual := stream.DefaultShardWait
	if req.AllowUnconfirmed {
		usual = stream.UnconfirmedShardWait
	}
	req.ShardWait, err = f.Duration("shard_wait", usual)
	if req.ShardWait > MaxShardWait {
		return badRequest("shard_wait is %v; the limit is %v", req.ShardWait, MaxShardWait)
	}
	return err
}

func (f *Form) clusterAsOf(holder *topology.Holder, shardCount string) (*topology.Topology, error) {
	if t := holder.Snapshot(); shardCount == "" {
		if len(f.All("shards"))+len(f.All("skip_shards")) > 0 {
			return t, result.ShardCount{Now: t.Shards, First: t.FirstShards()}.CheckUncounted("shard_count")
		}
		return t, nil
	}
	count, err := strconv.Atoi(shardCount)
	if err != nil || count > topology.MaxShards {
		return nil, badRequest("shard_count is %.64q, and not a count of shards", shardCount)
	}
	return holder.AsOf(f.ctx, count, nil)
}

func (f *Form) shardsToRead(cluster *topology.Topology) ([]int, error) {
	shards, err := f.shardList("shards", cluster.Shards)
	if err != nil {
		return nil, err
	}
	skip, err := f.shardList("skip_shards", cluster.Shards)
	if err != nil || skip == nil {
		return shards, err
	}
	if shards == nil {
		shards = cluster.AllShards()
	}
	return slices.DeleteFunc(shards, func(shard int) bool {
		_, found := slices.BinarySearch(skip, shard)
		return found
	}), nil
}

// shardList reads a parameter that may repeat and may hold commas.
func (f *Form) shardList(name string, total int) ([]int, error) {
	var shards []int
	for _, list := range f.All(name) {
		for text := range strings.SplitSeq(list, ",") {
			shard, err := strconv.Atoi(strings.TrimSpace(text))
			if err != nil || shard < 0 || shard >= total {
				return nil, badRequest("%s: %.64q is not a shard from 0 to %d", name, text, total-1)
			}
			if i, found := slices.BinarySearch(shards, shard); !found {
				shards = slices.Insert(shards, i, shard)
			}
		}
	}
	return shards, nil
}
