package check

import (
	"log/slog"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/check/record"
)

func TestLooksAreJudged(t *testing.T) {
	manifest := []byte(`{"files": [{"name": "1.parquet"}]}`)
	whole, mixed := look{manifest, []string{"1.parquet", manifestName}}, look{manifest, []string{"1.parquet", "2.parquet"}}
	guarded, emptied := look{manifest, append(mixed.names, "incomplete-a.parquet")}, look{manifest, nil}
	for name, test := range map[string]struct {
		last, now look
		broken    bool
	}{
		"whole":                  {whole, whole, false},
		"not yet published":      {look{nil, mixed.names}, look{nil, mixed.names}, false},
		"guarded":                {guarded, guarded, false},
		"listed while it turned": {whole, mixed, false},
		"two exports":            {mixed, mixed, true},
		"a file gone":            {emptied, emptied, true},
		"the manifest gone":      {whole, look{nil, whole.names}, true},
	} {
		c := &checker{tally: record.NewTally(slog.New(slog.DiscardHandler))}
		c.newPlace(name).judgeLook(test.last, test.now)
		if broken := c.tally.Verdict(record.Readable).Violations > 0; broken != test.broken {
			t.Errorf("%s: broken is %t", name, broken)
		}
	}
}
