package files

import (
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/format/result"
)

func TestANewShardMustContinueItsParentsLog(t *testing.T) {
	logOf := func(term, end uint64) result.Log {
		return result.Log{Entries: []result.Entry{{Index: 1, Term: term}, {Index: end, Term: term}}}
	}
	m := Manifest{History: &History{FirstShards: 2, Shards: []ShardHistory{{Log: logOf(7, 5)}, {Log: logOf(900, 5)}, {Log: logOf(7, 5)}}}}
	for want, logs := range map[string][]result.Log{
		"":                         {logOf(7, 6), logOf(900, 6), logOf(7, 6), logOf(900, 6), logOf(7, 6)},
		"shard 3 has gone on from": {logOf(7, 6), logOf(900, 6), logOf(7, 6), logOf(5000, 6)},
		"this server knows of 2":   {logOf(7, 6), logOf(900, 6)},
	} {
		err := m.CheckContinuity("", result.Lineage{Now: 1, FirstShards: 2, Logs: logs})
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestASplitThatTheServerHadMissedIsNoRollback(t *testing.T) {
	endingAt := func(index, term uint64) result.Log {
		return result.Log{Entries: []result.Entry{{Term: term, Index: index}}}
	}
	m := Manifest{History: &History{Shards: []ShardHistory{{Log: endingAt(9, 7)}}}}
	grown := result.Lineage{Now: 1, FirstShards: 1, Logs: []result.Log{endingAt(9, 7), endingAt(8, 8)}}
	if err := m.CheckContinuity("", grown); err != nil {
		t.Error(err)
	}
}

// The cluster records when its lineage began, but not why.
func TestALaterLineageNamesEachOfItsCauses(t *testing.T) {
	m := Manifest{BeganMillis: 1}
	err := m.CheckContinuity("", result.Lineage{Began: 2, Now: 3})
	for _, cause := range []string{"new", "override", "upgrade"} {
		if err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want it to say %q", err, cause)
		}
	}
}

func TestAnExportNeedsTheLogOfEachShardThatItHasRead(t *testing.T) {
	known := ShardHistory{Log: result.Log{Entries: []result.Entry{{Term: 1, Index: 1}}}}
	both, first := &History{Shards: []ShardHistory{known, known}}, &History{Shards: []ShardHistory{known, {}}}
	cluster := result.Lineage{Now: 1, Logs: []result.Log{known.Log, known.Log}}
	for name, c := range map[string]struct {
		export Manifest
		now    result.Lineage
		unread []int
		passes bool
	}{
		"all logs":                      {export: Manifest{History: both}, now: cluster, passes: true},
		"no history":                    {now: cluster},
		"no history, and no answer":     {now: result.Lineage{Partial: true}},
		"a source without logs":         {passes: true},
		"one log is missing":            {export: Manifest{History: first}, now: cluster},
		"its selectors avoid the shard": {export: Manifest{History: first}, now: cluster, unread: []int{1}, passes: true},
		"it asked for another shard":    {export: Manifest{History: first, Query: Query{Shards: []int{0}}}, now: cluster, passes: true},
		"it asked for that shard":       {export: Manifest{History: first, Query: Query{Shards: []int{1}}}, now: cluster},
		"it lacks that shard": {
			export: Manifest{History: first, Trailer: result.Trailer{Missing: []result.MissingShard{{Shard: 1}}}}, now: cluster, passes: true,
		},
	} {
		if err := c.export.CheckRecordsLogs(c.now, c.unread...); (err == nil) != c.passes {
			t.Errorf("%s: got %v, want it to pass: %t", name, err, c.passes)
		}
	}
}
