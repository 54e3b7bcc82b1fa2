package exports_test

import (
	"errors"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/bench"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/sink"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestAnExportThatReadsManyTimesItsSizeNamesColocate(t *testing.T) {
	store := httptest.NewServer(sink.New())
	defer store.Close()
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": store.URL, "AWS_ACCESS_KEY_ID": "made", "AWS_SECRET_ACCESS_KEY": "up", "AWS_EC2_METADATA_DISABLED": "true",
	} {
		t.Setenv(name, value)
	}
	c := e2e.Up(t, "--shards", "1", "--leaves", "1", "--mids", "1", "--export-to", store.URL+"/lake/")
	const minutes, scattered = 100, `{plan=~"p0[1-4]"}`
	traffic := bench.Remote{
		Traffic: bench.Traffic{Series: 100_000, Senders: 4}, Generator: topology.Synthetic{Seed: 1, Noise: true},
		Data: bench.Data{Day: time.Date(2026, 1, 5, 0, 0, 0, 0, time.UTC), Minutes: minutes}, To: minutes,
	}
	if _, err := traffic.Backfill(t.Context(), []string{c.URL}, minutes); err != nil {
		t.Fatal(err)
	}
	c.Sluice("delete", "--match", "absent", "--all-time", "--yes").Succeeded() // which seals the memtables

	ways := [][]string{{"--format", "none"}, {"--in-cluster", "--parallel", "4", "--overwrite", "--out", "s3://lake/night"}}
	warnings := func(match string, way []string) int {
		args := append([]string{"--match", match, "--start", "2026-01-05T00:10:00Z", "--end", "2026-01-06T00:00:00Z"}, way...)
		return strings.Count(c.Sluice("export", args...).Succeeded().Stderr, "--colocate")
	}
	for _, way := range ways {
		e2e.Eventually(t, func() error {
			if warnings(scattered, way) != 1 {
				return errors.New("the export with " + way[0] + " does not name --colocate once")
			}
			return nil
		})
	}
	for _, match := range []string{"*", `{plan="p07",region=~".*07"}`} {
		if warnings(match, ways[0]) > 0 {
			t.Errorf("an export of %s names --colocate", match)
		}
	}

	c.Down()
	c.Up("--colocate", scattered)
	for _, way := range ways {
		if warnings(scattered, way) > 0 {
			t.Errorf("the export with %s still names --colocate", way[0])
		}
	}
}
