package bench

import (
	"bytes"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/format/protofield"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

func TestTheLoaderAndTheSendersNameTheSameSeries(t *testing.T) {
	for _, size := range []int64{1, 2013} {
		data := newDataset(topology.Synthetic{Series: size, Seed: 3}, liveSource, time.Time{}, 1)
		c, order, seen := data.cursor(), newScatter(size), make(map[int64]bool)
		for number, key := range data.fleet.Keys(0, data.fleet.Devices(), data.source) {
			seen[order.placeOf(number)] = true
			if !bytes.Equal(key, c.key(number)) || !bytes.Equal(c.appendLabels(nil, number), protofield.AppendLabels(nil, key)) ||
				order.numberAt(order.placeOf(number)) != number {
				t.Fatalf("series %d is %v, and also %v and %q", number, key, c.key(number), c.appendLabels(nil, number))
			}
		}
		if int64(len(seen)) != size {
			t.Errorf("%d of %d series have a place", len(seen), size)
		}
	}
}

func BenchmarkEncodingARequest(b *testing.B) {
	traffic := Traffic{Series: 1_500_000_000, Parts: 1000, Churn: 0.03}
	s, _ := newSenders(traffic, Remote{Traffic: traffic, Data: Data{Day: time.Unix(0, 0), Minutes: dayMinutes}}.dataset(), fetch.Config{}, nil)
	samples := 0
	for i := 0; b.Loop(); i++ {
		_, count := s.encode(s.groups[i%len(s.groups)])
		samples += count
	}
	b.ReportMetric(float64(b.Elapsed())/float64(samples), "ns/sample")
}
