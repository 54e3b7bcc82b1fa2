package check

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"math"
	"testing"

	"github.com/parquet-go/parquet-go"

	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

func parquetFile(t *testing.T, s wire.Series) []byte {
	t.Helper()
	var rows []wire.Row
	for _, sample := range s.Samples {
		rows = append(rows, wire.Row{Labels: s.Labels.String(), Timestamp: sample.Time, Value: math.Float64frombits(sample.Bits)})
	}
	var file bytes.Buffer
	if err := parquet.Write(&file, rows); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestFoldersAreJudged(t *testing.T) {
	type folder = map[string][]byte
	saved := wire.Series{Labels: wire.Labels{{Name: "a", Value: "b"}}, Samples: []wire.Sample{{Time: 1, Bits: 7}, {Time: 2, Bits: wire.Stale}}}
	short := parquetFile(t, wire.Series{Labels: saved.Labels, Samples: saved.Samples[:1]})
	for name, test := range map[string]struct {
		plant  func(*exportFolder, folder)
		broken record.Promise
	}{
		"whole":                  {func(*exportFolder, folder) {}, ""},
		"never published":        {func(p *exportFolder, f folder) { p.published = nil; clear(f) }, ""},
		"no manifest":            {func(_ *exportFolder, f folder) { delete(f, "_manifest.json") }, record.Published},
		"an earlier export gone": {func(p *exportFolder, f folder) { p.published, p.earlier = nil, true; clear(f) }, record.Published},
		"a loser's manifest":     {func(p *exportFolder, _ folder) { p.published[0].Samples++ }, record.Published},
		"a file missing":         {func(_ *exportFolder, f folder) { delete(f, "1.parquet") }, record.Published},
		"a file too many":        {func(_ *exportFolder, f folder) { f["2.parquet"] = short }, record.Published},
		"a commit that failed": {func(p *exportFolder, f folder) {
			p.published, f["incomplete-a.parquet"], f["part.parquet"] = nil, nil, short
		}, ""},
		"a guard after exit 0": {func(_ *exportFolder, f folder) { f["incomplete-a.parquet"] = nil }, record.Published},
		"a sample missing":     {func(_ *exportFolder, f folder) { f["1.parquet"] = short }, record.Kept},
	} {
		c := &checker{tally: record.NewTally(slog.New(slog.DiscardHandler))}
		c.record = record.New(c.tally, []*record.Series{record.Given(saved)})
		p := c.newPlace(name)
		p.audits[9] = c.record.Audit(name, wire.Query{Match: []wire.Selector{{wire.Is("a", "b")}}, End: 9})
		var digest wire.Digest
		digest.Add(saved)
		manifest := wire.Manifest{Trailer: wire.Trailer{Status: "complete", Totals: digest.Totals()}, Files: []struct{ Name string }{{"1.parquet"}}}
		manifest.Query.End = 9
		p.note(outcome{trailer: &manifest.Trailer})
		text, err := json.Marshal(manifest)
		if err != nil {
			t.Fatal(err)
		}
		files := folder{"_manifest.json": text, "1.parquet": parquetFile(t, saved)}
		test.plant(p, files)
		p.judge(t.Context(), name, files, nil)
		if n := (Report{Tally: c.tally}).Violations(); test.broken == "" && n > 0 || test.broken != "" && c.tally.Verdict(test.broken).Violations == 0 {
			t.Errorf("%s: %d violations, want %q broken", name, n, test.broken)
		}
	}
}
