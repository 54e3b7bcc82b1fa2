package client_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/model/series"
)

func connect(t *testing.T, options apitest.Options) (*client.Client, client.Query) {
	c, err := client.New(client.Config{Servers: []string{apitest.Serve(t, options).URL}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c, client.Query{Match: []string{"m"}, End: time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)}
}

func TestExportVisitsRuns(t *testing.T) {
	data := apitest.Generate(2, 70_000)
	c, query := connect(t, apitest.Options{Data: data, FrameBytes: 1})
	var lengths []int
	values := map[string][]float64{}
	trailer, err := c.Export(t.Context(), query, func(s client.Series) error {
		lengths = append(lengths, len(s.Timestamps))
		values[s.Labels["serial"]] = append(values[s.Labels["serial"]], s.Values...)
		return nil
	})
	if err != nil || trailer.Checksum != data.Totals().Checksum || !slices.Equal(lengths, []int{65536, 4464, 65536, 4464}) {
		t.Fatalf("got runs of %v, %+v, %v", lengths, trailer, err)
	}
	for _, s := range data {
		if !slices.Equal(values[string(s.Key.Get("serial"))], s.Values) {
			t.Errorf("%v has other values", s.Key)
		}
	}

	stop := errors.New("enough")
	if _, err := c.Export(t.Context(), query, func(client.Series) error { return stop }); !errors.Is(err, stop) {
		t.Errorf("got %v", err)
	}
}

func TestAMissingShardSaysWhatToFetch(t *testing.T) {
	data := apitest.Generate(60, 3000)
	cut := series.Cursor{Key: data[10].Key, Time: data[10].Times[1439]}
	ignore := func(client.Series) error { return nil }
	c, query := connect(t, apitest.Options{Data: data, Gaps: map[int]series.Cursor{cut.Key.Shard(apitest.Shards): cut}})
	query.AllowPartial = true
	first, err := c.Export(t.Context(), query, ignore)
	if err != nil || len(first.MissingShards) != 1 {
		t.Fatalf("got %+v, %v", first, err)
	}

	c, query = connect(t, apitest.Options{Data: data})
	query.Shards, query.After = []int{first.MissingShards[0].Shard}, first.MissingShards[0].After
	if rest, err := c.Export(t.Context(), query, ignore); err != nil || first.Samples+rest.Samples != data.Totals().Samples {
		t.Errorf("%d and %d samples, %v", first.Samples, rest.Samples, err)
	}
}
