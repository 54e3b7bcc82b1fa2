package importer

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/importer/mapping"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

const (
	midnight   = 1798934400000 // 2027-01-03
	hourMillis = 60 * 60 * 1000
)

func named(t *testing.T, name string) series.Key {
	key, err := series.KeyFromMap(map[string]string{"__name__": name})
	if err != nil {
		t.Fatal(err)
	}
	return key
}

// exported saves samples like "a@1=5", for the value 5 of series a at 01:00, as an export of all
// series and all time that began some milliseconds into a second. change may alter its manifest.
func exported(t *testing.T, began int64, samples string, change func(*files.Manifest)) string {
	second := time.UnixMilli(midnight + 100*hourMillis)
	m := files.Manifest{
		Cluster: "one", Format: "csv", Began: second, BeganMillis: second.UnixMilli() + began, Finished: second,
		Query:     files.Query{Match: []string{"*"}, Start: series.MinTime, End: series.MaxTime},
		WholeFrom: new(series.MinTime), Lineage: midnight, History: &files.History{Began: second.UnixMilli() + began},
	}
	var text strings.Builder
	var tally series.Tally
	text.WriteString("labels,timestamp,value\n")
	for sample := range strings.FieldsSeq(samples) {
		var hour int64
		var value float64
		if _, err := fmt.Sscanf(sample[1:], "@%d=%f", &hour, &value); err != nil {
			t.Fatal(err)
		}
		run := chunk.Samples{Times: []int64{midnight + hour*hourMillis}, Values: []float64{value}}
		tally.Add(named(t, sample[:1]), 1, run.Summarize().Sum)
		fmt.Fprintf(&text, `"{""__name__"":""%c""}",%d,%v`+"\n", sample[0], run.Times[0], value)
	}
	m.Trailer.Totals, m.Files = tally.Totals(), []table.File{{Name: "backup.csv", Bytes: int64(text.Len())}}
	if change != nil {
		change(&m)
	}
	path := filepath.Join(t.TempDir(), "backup.csv")
	if err := cmp.Or(os.WriteFile(path, []byte(text.String()), 0o666), m.Save(files.ManifestPath(path))); err != nil {
		t.Fatal(err)
	}
	return path
}

// restored returns what an import would send, in order and in the notation of exported.
func restored(t *testing.T, cfg Config) (string, Report) {
	j := &importJob{Config: cfg, spool: newSpool()}
	defer j.close()
	var sent []string
	err := j.check(t.Context())
	if err == nil {
		err = j.deliver(t.Context(), func(key series.Key, samples chunk.Samples) error {
			for i, when := range samples.Times {
				sent = append(sent, fmt.Sprintf("%s@%d=%v", key.Get("__name__"), (when-midnight)/hourMillis, samples.Values[i]))
			}
			return nil
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	slices.Sort(sent)
	return strings.Join(sent, " "), j.report
}

func TestTheBackupThatBeganLastDecides(t *testing.T) {
	const earlier = "a@1=1 a@2=1 a@3=1 b@1=1 b@2=1 c@1=1 c@2=1"
	const both = "a@1=1 a@2=1 a@2=2 a@3=1 b@1=1 b@2=1 c@1=1 c@2=1"
	at := func(hour int64) *int64 { return new(midnight + hour*hourMillis) }
	lacking := func(gap result.MissingShard) func(*files.Manifest) {
		return func(m *files.Manifest) { m.Trailer.Missing = []result.MissingShard{gap} }
	}
	for name, c := range map[string]struct {
		later  string
		change func(*files.Manifest)
		want   string
	}{
		"everywhere":          {"a@2=2", nil, "a@2=2"},
		"even if it is empty": {"", nil, ""},
		"for its selectors": {
			"a@2=2", func(m *files.Manifest) { m.Query.Match = []string{"a", `{__name__=~"c|d"}`} },
			"a@2=2 b@1=1 b@2=1",
		},
		"for its times": {
			"a@2=2", func(m *files.Manifest) { m.Query.Start, m.Query.End, m.WholeFrom = *at(2), *at(2), at(2) },
			"a@1=1 a@2=2 a@3=1 b@1=1 c@1=1",
		},
		"for its keys": {
			"b@2=2", func(m *files.Manifest) { m.Query.After, m.Query.Through = named(t, "a"), named(t, "b") },
			"a@1=1 a@2=1 a@3=1 b@2=2 c@1=1 c@2=1",
		},
		"from inside a series": {
			"a@2=2", func(m *files.Manifest) { m.Query.After, m.Query.AfterTime = named(t, "a"), at(1) },
			"a@1=1 a@2=2",
		},
		"not for expired time": {"a@2=2", func(m *files.Manifest) { m.WholeFrom = at(2) }, "a@1=1 a@2=2 b@1=1 c@1=1"},
		"for the samples that it got before they expired": {
			"a@1=2 a@2=2", func(m *files.Manifest) { m.WholeFrom = at(2) }, "a@1=2 a@2=2 b@1=1 c@1=1",
		},
		"not for what may have expired, if it names no cutoff": {
			"a@2=2", func(m *files.Manifest) { m.WholeFrom = nil }, "a@1=1 a@2=2 a@3=1 b@1=1 b@2=1 c@1=1 c@2=1",
		},
		"from a day after its oldest sample, if it names no cutoff": {
			"a@-22=2", func(m *files.Manifest) { m.WholeFrom = nil }, "a@-22=2 a@1=1 b@1=1 c@1=1",
		},
		"not for missing shards": {"b@2=2", lacking(result.MissingShard{}), "a@1=1 a@2=1 a@3=1 b@2=2 c@1=1 c@2=1"},
		"not for shards that it left out": {
			"b@2=2", func(m *files.Manifest) { m.Query.Shards = []int{1} }, "a@1=1 a@2=1 a@3=1 b@2=2 c@1=1 c@2=1",
		},
		"before and after a shard was missing": {
			"b@1=2", lacking(result.MissingShard{After: series.After(named(t, "b"), at(1)), Through: named(t, "b")}),
			"b@1=2 b@2=1",
		},
		"not for a cluster with other series": {"d@2=2", func(m *files.Manifest) { m.Cluster = "other" }, earlier + " d@2=2"},
		"not if it has steps":                 {"a@2=2", func(m *files.Manifest) { m.Query.Step = hourMillis }, both},
		"not if it is a query's":              {"a@2=2", func(m *files.Manifest) { m.Query.PromQL = "a" }, both},
	} {
		t.Run(name, func(t *testing.T) {
			paths := []string{exported(t, 1, earlier, nil), exported(t, 2, c.later, c.change)}
			cfg := Config{Paths: paths, AllowPartial: true, AsRaw: true}
			if strings.Contains(name, "names no cutoff") || strings.Contains(name, "shard") { // the manifest leaves doubt
				requireAsks(t, cfg, "--lost restore")
				cfg.Lost = Restore
			}
			for range 2 {
				got, report := restored(t, cfg)
				skipped := len(strings.Fields(earlier+" "+c.later)) - len(strings.Fields(c.want))
				if got != c.want || report.Superseded != int64(skipped) {
					t.Errorf("got %s, with %d skipped\nwant %s", got, report.Superseded, c.want)
				}
				slices.Reverse(paths)
			}
		})
	}
}

// The model is a cluster that is edited at random, of which random ranges are backed up. Each sample
// must be restored as it stood when the last backup of its series and time began.
func TestRestoringRandomHistories(t *testing.T) {
	long.Only(t)
	const names, hours = "abcd", 6
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var cluster, want [len(names)][hours]int
		list := func(values *[len(names)][hours]int) (samples []string) {
			for s := range names {
				for hour, value := range values[s] {
					if value != 0 {
						samples = append(samples, fmt.Sprintf("%c@%d=%d", names[s], hour, value))
					}
				}
			}
			return samples
		}
		cfg := Config{Mapping: mapping.Options{Duplicates: []string{Fail, mapping.First, mapping.Last}[seed%3]}} // the last two go through the spool
		for began := range int64(5) {
			for range 12 {
				cluster[random.IntN(len(names))][random.IntN(hours)] = random.IntN(4)
			}
			from, skip := random.IntN(hours), random.IntN(len(names))
			to := from + random.IntN(hours-from)
			var held [len(names)][hours]int
			for s := range names {
				if s != skip {
					copy(held[s][from:to+1], cluster[s][from:])
					copy(want[s][from:to+1], cluster[s][from:])
				}
			}
			cfg.Paths = append(cfg.Paths, exported(t, began, strings.Join(list(&held), " "), func(m *files.Manifest) {
				m.Query.Match = []string{fmt.Sprintf(`{__name__=~".+",__name__!="%c"}`, names[skip])}
				m.Query.Start, m.Query.End = midnight+int64(from)*hourMillis, midnight+int64(to)*hourMillis
				m.WholeFrom = &m.Query.Start
			}))
		}
		random.Shuffle(len(cfg.Paths), func(i, j int) { cfg.Paths[i], cfg.Paths[j] = cfg.Paths[j], cfg.Paths[i] })
		if got, _ := restored(t, cfg); got != strings.Join(list(&want), " ") {
			t.Fatalf("seed %d: got %s\nwant %s", seed, got, list(&want))
		}
	}
}

func TestCopiesOfABackupAreSentOnce(t *testing.T) {
	copies := []string{exported(t, 2, "a@1=2", nil), exported(t, 1, "a@1=1 b@1=1", nil), exported(t, 2, "a@1=2", nil)}
	if got, _ := restored(t, Config{Paths: copies, Note: func(string) {}}); got != "a@1=2" {
		t.Errorf("sent %s", got)
	}
}
