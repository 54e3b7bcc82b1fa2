package feed_test

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

var full = feed.OpenRequest{
	Tier: 2, Ancestors: []uint64{1 << 63, 5},
	Request: stream.Request{
		Selectors: []selector.Selector{{{Type: labels.MatchNotRegexp, Name: "a", Value: "\xff.*"}}},
		Start:     -1, End: 2, After: series.Cursor{Key: series.Key("k"), Time: series.EndOfSeries}, Through: series.Key("z"),
		Content: stream.Keys, Label: "l", Thin: 3, Hidden: true, Version: true, Grace: true, NeverExpired: true, MinEdit: 7, KnownEdit: 8, BlocksAfter: 9,
		Tally:  &stream.Bounds{After: series.Cursor{Key: series.Key("l"), Time: 4}, Through: series.Key("y")},
		Shards: []int{0, 799}, Stage: []byte("{}"), Tables: []byte("t"), Groups: []byte("{}"), AllowPartial: true, AllowUnconfirmed: true, ShardWait: time.Second,
		Modulus: 1600, ShardCount: 801, Confirmed: stream.Floors{800: {799: {Term: 2000, Index: 9}}},
	},
}

func TestEveryFieldOfARequestTravels(t *testing.T) {
	for field, value := range reflect.ValueOf(full.Request).Fields() {
		if field.Tag.Get("cbor") == "-" { // it is for the root alone
			continue
		}
		if value.IsZero() {
			t.Errorf("this test does not set %s", field.Name)
		}
		if !strings.HasSuffix(field.Tag.Get("cbor"), ",keyasint,omitzero") {
			t.Errorf("%s needs a number, and must be left out when it is zero", field.Name)
		}
	}
	if got, err := feed.Decode(full.Encode()); err != nil || !reflect.DeepEqual(got, full) {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestAFieldFromALaterReleaseIsRefusedOnlyIfItIsSet(t *testing.T) {
	later := struct {
		feed.OpenRequest
		Added string `cbor:"999,keyasint,omitzero"`
	}{OpenRequest: full}
	encoded, _ := cbor.Marshal(later)
	if got, err := feed.Decode(encoded); err != nil || !reflect.DeepEqual(got, full) {
		t.Errorf("without the field: got %+v, %v", got, err)
	}
	later.Added = "set"
	encoded, _ = cbor.Marshal(later)
	if _, err := feed.Decode(encoded); !fault.Is(err, fault.Unavailable) {
		t.Errorf("with the field: got %v", err)
	}
}

// If this fails, a field has changed its number or its form, and older nodes would misread it.
func TestTheWireFormOfProtocol2IsStillRead(t *testing.T) {
	encoded, _ := hex.DecodeString("ae018181a3645479706503644e616d6561616556616c756563ff2e2a0220030204a2634b6579416b6454696d651b7fffffffffffffff05417a060207616c080309820019031f0a427b7d0cf50d1a3b9aca00200221821b800000000000000005")
	got, err := feed.Decode(encoded)
	if err != nil || !bytes.Equal(got.Encode(), encoded) || got.Tier != 2 || got.End != 2 || got.Thin != 3 || string(got.Stage) != "{}" {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestNoShardsIsNotAllShards(t *testing.T) {
	none := feed.OpenRequest{Request: stream.Request{Shards: []int{}}}
	if got, err := feed.Decode(none.Encode()); err != nil || got.Shards == nil {
		t.Errorf("got %+v, %v", got, err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(full.Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		order, err := feed.Decode(encoded)
		if err != nil {
			return
		}
		if again, err := feed.Decode(order.Encode()); err != nil || !bytes.Equal(again.Encode(), order.Encode()) {
			t.Fatalf("%+v came back as %+v, %v", order, again, err)
		}
	})
}
