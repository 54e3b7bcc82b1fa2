package files

import (
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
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

func TestAnExportWithoutLogsMayOnlyGrow(t *testing.T) {
	logs := &History{Shards: []ShardHistory{{Log: result.Log{Entries: []result.Entry{{Term: 1, Index: 1}}}}}}
	for _, c := range []struct {
		history *History
		samples int64
		passes  bool
	}{{logs, 4, true}, {nil, 4, false}, {&History{Shards: make([]ShardHistory, 1)}, 4, false}, {nil, 6, true}} {
		m := Manifest{History: c.history, Trailer: result.Trailer{Totals: series.Totals{Samples: 5}}}
		if err := m.CheckShrinkage(series.Totals{Samples: c.samples}); (err == nil) != c.passes {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
