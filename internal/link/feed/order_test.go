package feed_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

var full = feed.Order{
	Tier: 2, Lineage: []uint64{1 << 63, 5},
	Request: stream.Request{
		Selectors: []selector.Selector{{{Type: labels.MatchNotRegexp, Name: "a", Value: "\xff.*"}}},
		Start:     -1, End: 2, After: series.Cursor{Key: series.Key("k"), Time: series.EndOfSeries}, Through: series.Key("z"),
		Content: stream.Keys, Label: "l", Thin: 3, Shards: []int{0, 799}, Step: 4, Agg: "sum", AllowPartial: true, ShardWait: time.Second,
	},
}

func TestEveryFieldOfAnOrderTravels(t *testing.T) {
	for field, value := range reflect.ValueOf(full.Request).Fields() {
		if value.IsZero() {
			t.Errorf("this test does not set %s", field.Name)
		}
	}
	if got, err := feed.DecodeOrder(full.Encode()); err != nil || !reflect.DeepEqual(got, full) {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func FuzzDecodeOrder(f *testing.F) {
	f.Add(full.Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		order, err := feed.DecodeOrder(encoded)
		if err != nil {
			return
		}
		if again, err := feed.DecodeOrder(order.Encode()); err != nil || !reflect.DeepEqual(again, order) {
			t.Fatalf("%+v came back as %+v, %v", order, again, err)
		}
	})
}
