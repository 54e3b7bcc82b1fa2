package importer

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/importer/mapping"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

func requireAsks(t *testing.T, cfg Config, parts ...string) {
	t.Helper()
	_, _, err := DryRun(t.Context(), cfg)
	for _, part := range parts {
		if err == nil || !strings.Contains(err.Error(), part) {
			t.Errorf("got the error %v, want %q", err, part)
		}
	}
}

type change = func(*files.Manifest)

func all(changes ...change) change {
	return func(m *files.Manifest) {
		for _, change := range changes {
			change(m)
		}
	}
}

// logged gives a backup one log for each pair of indexes: that at its start and that at its end. All have one term.
func logged(term uint64, spans ...[2]uint64) change {
	return func(m *files.Manifest) {
		m.Lineage, m.History = 0, &files.History{Began: m.BeganMillis}
		for _, span := range spans {
			log := result.Log{Entries: []result.Entry{{Index: 1, Term: term}, {Index: span[1], Term: term}}}
			m.History.Shards = append(m.History.Shards, files.ShardHistory{From: span[0], Log: log})
		}
	}
}

func idleAt(index uint64) change { return logged(7, [2]uint64{index, index}) }

func ofCluster(id string) change { return func(m *files.Manifest) { m.Cluster = id } }

func TestARestoreNeverGuesses(t *testing.T) {
	long.Only(t)
	const before, after = "a@1=1 a@2=1 b@1=1", "a@1=1 a@2=1"
	hourAgo := func(m *files.Manifest) { m.Began, m.BeganMillis = m.Began.Add(-time.Hour), m.BeganMillis-hourMillis }
	serverHourAgo := func(m *files.Manifest) { m.History.Began -= hourMillis }
	firstRelease := func(m *files.Manifest) { m.Cluster, m.Began, m.BeganMillis, m.History = "", time.Time{}, 0, nil }
	sameMoment := func(m *files.Manifest) { m.History.Began = m.Began.UnixMilli() }
	noCutoff := func(m *files.Manifest) { m.WholeFrom = nil }
	shardOf := func(name string) int { return series.Placement{Shards: 3}.Shard(named(t, name)) }
	threeShards := logged(7, [2]uint64{5, 5}, [2]uint64{5, 5}, [2]uint64{5, 5})
	if shardOf("a") == shardOf("b") {
		t.Fatal("the cases need two shards")
	}
	grownTo := func(shards int) change {
		return all(logged(7, slices.Repeat([][2]uint64{{5, 5}}, shards)...), func(m *files.Manifest) { m.History.FirstShards = 1 })
	}
	missingOf := func(count int, name string) change {
		gap := result.MissingShard{Shard: series.Placement{Shards: count, First: 1}.Shard(named(t, name)), ShardCount: count}
		return func(m *files.Manifest) { m.Trailer.Missing = []result.MissingShard{gap} }
	}
	type backup struct {
		samples string
		change  change
	}
	for name, c := range map[string]struct {
		backups []backup // they begin at 10, 20, ...
		// asks is part of the error without flags, or empty if there is none. The others are what is restored, or "asks".
		asks, restore, skip string
	}{
		"the client's clock is behind": {[]backup{{before, idleAt(5)}, {after, all(idleAt(6), hourAgo)}}, "", after, after},
		"a server's clock is behind, during a long backup": {
			[]backup{{before, logged(7, [2]uint64{5, 9})}, {after, all(logged(7, [2]uint64{6, 9}), serverHourAgo)}}, "", after, after,
		},
		"the logs contradict the servers' clocks": {
			[]backup{{before, idleAt(5)}, {after, all(idleAt(6), serverHourAgo)}}, "which of the two", after + " " + before, "asks",
		},
		"two begin together": {
			[]backup{{before, logged(7, [2]uint64{5, 9}, [2]uint64{6, 9})}, {after, logged(7, [2]uint64{6, 9}, [2]uint64{5, 9})}}, "", after, after,
		},
		"two have no history": {
			[]backup{{before, withoutHistory}, {after, withoutHistory}}, "which of the two", after + " " + before, "asks",
		},
		"two in no order, and a deletion in doubt": {
			[]backup{{before, sameMoment}, {before, sameMoment}, {after, formattedAt(25)}}, "lacks 1 of", before + " b@1=1", after,
		},
		"two in no order, and a correction in doubt": {
			[]backup{{"a@1=1", sameMoment}, {"a@1=1", sameMoment}, {"a@1=9", formattedAt(25)}}, "another value", "asks", "a@1=9",
		},
		"only a client's clock dates one": {
			[]backup{{after, withoutHistory}, {before, nil}}, "which of the two", after + " " + before, "asks",
		},
		"disks were rolled back":          {[]backup{{before, idleAt(5)}, {after, logged(900, [2]uint64{4, 4})}}, "another history", before, after},
		"an override, and no entry since": {[]backup{{before, idleAt(5)}, {after, all(idleAt(4), formattedAt(15))}}, "was run at", before, after},
		"an override that no disk recalls": {
			[]backup{{before, idleAt(5)}, {after, all(idleAt(6), func(m *files.Manifest) { m.History.Shards[0].Era = 1 })}},
			"another history", before, after,
		},
		"most samples were deleted, as the logs show": {[]backup{{before, idleAt(5)}, {"a@1=1", idleAt(6)}}, "", "a@1=1", "a@1=1"},
		"a correction was lost": {
			[]backup{{"a@1=9", nil}, {"a@1=1", nil}, {"a@1=9", formattedAt(25)}}, "another value", "asks", "a@1=9",
		},
		"a correction was lost, and made again": {
			[]backup{{"a@1=1", nil}, {"a@1=9", formattedAt(15)}, {"a@1=1", formattedAt(15)}}, "", "a@1=1", "a@1=1",
		},
		"a deletion was lost": {[]backup{{before, nil}, {after, nil}, {before, formattedAt(25)}}, "brings back 1 of", before, before},
		"a deletion was lost, and made again": {
			[]backup{{before, nil}, {after, nil}, {before, formattedAt(25)}, {after, formattedAt(25)}}, "", after, after,
		},
		"a deletion was undone before a loss": {
			[]backup{{before, nil}, {after, nil}, {before, nil}, {before, formattedAt(35)}}, "", before, before,
		},
		"a move, and more samples": {[]backup{{after, nil}, {before, ofCluster("new")}}, "", before, before},
		"a move, and a deletion":   {[]backup{{before, nil}, {after, ofCluster("new")}}, "two clusters", before, after},
		"a move, a backup, and a deletion": {
			[]backup{{before, nil}, {before, ofCluster("new")}, {after, ofCluster("new")}}, "", after, after,
		},
		"a move, a deletion, and a last backup of the old cluster": {
			[]backup{{before, nil}, {after, ofCluster("new")}, {before, nil}}, "of another cluster", before, before,
		},
		"clusters with other series":        {[]backup{{after, nil}, {"b@1=1", ofCluster("other")}}, "", before, before},
		"the first release, and a deletion": {[]backup{{before, firstRelease}, {after, nil}}, "no manifest says", before, after},
		"the first release, and more":       {[]backup{{after, firstRelease}, {before, nil}}, "", before, before},
		"expired or deleted":                {[]backup{{before, nil}, {after, noCutoff}}, "expired", before, after},
		"no cutoff, and nothing lacks":      {[]backup{{after, nil}, {before, noCutoff}}, "", before, before},
		"a series of a missing shard": {
			[]backup{{before, nil}, {after, all(threeShards, missing(shardOf("b")))}}, "", before, before,
		},
		"a series of a missing shard that has been split": {
			[]backup{{before, idleAt(4)}, {after, all(grownTo(3), missing(0))}}, "", before, before,
		},
		"a series of a missing shard, in a cluster that has grown": {
			[]backup{{before, idleAt(4)}, {after, all(grownTo(16), missingOf(16, "b"))}}, "", before, before,
		},
		"a series of a sound shard, in a cluster that has grown": {
			[]backup{{before, idleAt(4)}, {after, all(grownTo(16), missingOf(16, "c"))}}, "", after, after,
		},
		"a new shard was rolled back": {
			[]backup{{before, idleAt(4)}, {after, all(grownTo(3), func(m *files.Manifest) { m.History.Shards[2].Era = 1 })}},
			"another history", before, after,
		},
		"a series of a sound shard": {
			[]backup{{before, threeShards}, {after, all(threeShards, missing(3-shardOf("a")-shardOf("b")))}}, "", after, after,
		},
		"a backup for each shard, by an earlier release": {
			[]backup{{before, onlyShard(0)}, {"c@1=1", onlyShard(1)}, {after, onlyShard(0)}}, "", after + " c@1=1", after + " c@1=1",
		},
	} {
		t.Run(name, func(t *testing.T) {
			var paths []string
			for i, b := range c.backups {
				paths = append(paths, exported(t, 10+10*int64(i), b.samples, b.change))
			}
			for range 2 {
				outcomes := map[string]string{Fail: c.restore, Restore: c.restore, Skip: c.skip}
				if c.asks != "" {
					outcomes[Fail] = "asks"
				}
				for lost, want := range outcomes {
					cfg := Config{Paths: paths, Lost: lost, AllowPartial: true, Note: func(string) {}}
					if want == "asks" {
						requireAsks(t, cfg, c.asks)
					} else if got, _ := restored(t, cfg); got != strings.Join(slices.Sorted(strings.FieldsSeq(want)), " ") {
						t.Errorf("with --lost %s, got %s\nwant %s", lost, got, want)
					}
				}
				slices.Reverse(paths)
			}
		})
	}
}

func missing(shard int) change {
	return func(m *files.Manifest) { m.Trailer.Missing = []result.MissingShard{{Shard: shard}} }
}

func onlyShard(shard int) change { return func(m *files.Manifest) { m.Query.Shards = []int{shard} } }

func TestARestoreAsksAboutACorrectionThatWasLost(t *testing.T) {
	// The first value was corrected, and then an override went back to a disk from before that.
	paths := []string{exported(t, 10, "a@1=999", nil), exported(t, 20, "a@1=1 b@1=1", nil), exported(t, 30, "a@1=999", formattedAt(25))}
	requireAsks(t, Config{Paths: paths}, paths[1], paths[2], "--duplicates first", "--lost restore")
	for duplicates, want := range map[string]string{mapping.First: "a@1=1 b@1=1", mapping.Last: "a@1=999 b@1=1"} {
		if got, _ := restored(t, Config{Paths: paths, Lost: Restore, Mapping: mapping.Options{Duplicates: duplicates}}); got != want {
			t.Errorf("with --duplicates %s, got %s, want %s", duplicates, got, want)
		}
	}
}

func TestFlagsForColumnsBringNoDeletedSampleBack(t *testing.T) {
	earlier, cfg := exported(t, 10, "a@1=1 b@1=1", nil), Config{Note: func(string) {}}
	cfg.Mapping.State(mapping.Reading, "value")
	cfg.Paths = []string{earlier, exported(t, 20, "a@1=1 a@2=1 b@1=1", nil)}
	if got, _ := restored(t, cfg); got != "a@1=1 a@2=1 b@1=1" {
		t.Errorf("without a deletion, got %s", got)
	}
	cfg.Paths = []string{earlier, exported(t, 20, "a@1=1", nil)}
	for _, cfg.Lost = range []string{Fail, Skip} {
		requireAsks(t, cfg, "without the flags for columns")
	}
}

func TestAnExportWithoutItsManifestIsComparedWithTheLastBackup(t *testing.T) {
	var text []byte
	var tally series.Tally
	run := chunk.Samples{Times: []int64{midnight + hourMillis}, Values: []float64{1}}
	tally.Add(named(t, "a"), 1, run.Summarize().Sum)
	text = fmt.Appendf(text, `{"metric":{"__name__":"a"},"values":[1],"timestamps":[%d]}`+"\n", run.Times[0])
	bare := filepath.Join(t.TempDir(), "bare.ndjson")
	if err := os.WriteFile(bare, append(text, result.Trailer{Totals: tally.Totals()}.Line()...), 0o666); err != nil {
		t.Fatal(err)
	}
	var notes []string
	cfg := Config{Paths: []string{bare, exported(t, 10, "a@1=1 b@1=1", nil)}, Note: func(note string) { notes = append(notes, note) }}
	requireAsks(t, cfg, "it may be the later one", "--lost restore")
	restoring := cfg
	restoring.Lost, notes = Restore, nil
	if got, _ := restored(t, restoring); got != "a@1=1 b@1=1" || len(notes) != 1 {
		t.Errorf("got %s, with the notes %q", got, notes)
	}
	otherDay := func(m *files.Manifest) {
		m.Query.Start, m.WholeFrom = midnight+24*hourMillis, new(int64(midnight+24*hourMillis))
	}
	for other, want := range map[string]string{
		exported(t, 10, "a@1=1", nil): "a@1=1", exported(t, 10, "b@1=1", nil): "a@1=1 b@1=1", exported(t, 10, "a@25=1", otherDay): "a@1=1 a@25=1",
	} {
		if got, _ := restored(t, Config{Paths: []string{bare, other}, Note: cfg.Note}); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	cfg.Paths = append(cfg.Paths, exported(t, 20, "b@1=1", nil))
	requireAsks(t, cfg, "no manifest says", "--lost skip")
}

func TestARestoreNamesABackupThatRanAcrossAnEdit(t *testing.T) {
	for lastEdit, want := range map[uint64]int{6: 0, 7: 1} {
		edited := func(m *files.Manifest) { m.History.Shards[0].LastEdit = lastEdit }
		paths := []string{exported(t, 10, "a@1=1 b@1=1 c@1=1", idleAt(5)), exported(t, 20, "a@1=1 b@1=2", all(logged(7, [2]uint64{6, 9}), edited))}
		var notes []string
		got, _ := restored(t, Config{Paths: paths, Note: func(note string) { notes = append(notes, note) }})
		if got != "a@1=1 b@1=2" || len(notes) != want || strings.Count(strings.Join(notes, ""), "deletes or replaces 2 of") != want {
			t.Errorf("with an edit at %d, got %s, and the notes %q", lastEdit, got, notes)
		}
	}
}
