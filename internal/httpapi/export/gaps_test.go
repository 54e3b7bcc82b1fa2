package export_test

import (
	"bytes"
	"encoding/json"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A response may break after any line, and its client must by then know what the lines lack.
func TestALineNamesAGapBeforeItIsPassed(t *testing.T) {
	data := apitest.Generate(300, 20)
	gaps := map[int]series.Cursor{1: {}, 7: series.After(data[150].Key, nil)}
	for _, frameBytes := range []int{100, 5000, 0} {
		got := get(t, apitest.Serve(t, apitest.Options{Data: data, Gaps: gaps, FrameBytes: frameBytes}), "allow_partial", "true")
		got.require(t, data.Without(1, gaps[1]).Without(7, gaps[7]))
		named := map[int]int{}
		for text := range bytes.Lines(got.body) {
			var line struct {
				Metric  series.Key
				Missing []result.MissingShard `json:"missing_shards"`
			}
			if err := json.Unmarshal(text, &line); err != nil {
				t.Fatal(err)
			}
			for _, gap := range line.Missing {
				named[gap.Shard]++
			}
			for shard, after := range gaps {
				if bytes.Compare(line.Metric, after.Key) > 0 && named[shard] != 1 {
					t.Fatalf("by %v, shard %d was named %d times", line.Metric, shard, named[shard])
				}
			}
		}
	}
}
