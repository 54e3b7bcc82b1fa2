package wire_test

import (
	"bytes"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// The example in docs/formats.md.
const (
	exampleSeries  = `{"metric":{"__name__":"grid_volts","feeder":"f1"},"timestamps":[1767225600000,1767225660000],"values":[230.41,"NaN"]}`
	exampleTrailer = `{"trailer":{"status":"complete","series":1,"samples":2,"checksum":"85b188d8ce2debf6","missing_shards":[]}}`
)

func TestChecksumOfTheManual(t *testing.T) {
	first, err := wire.ParseLine([]byte(exampleSeries))
	if err != nil {
		t.Fatal(err)
	}
	last, err := wire.ParseLine([]byte(exampleTrailer))
	if err != nil {
		t.Fatal(err)
	}
	var digest wire.Digest
	if digest.Add(*first.Series); digest.Totals() != last.Trailer.Totals {
		t.Errorf("got %+v, want %+v", digest.Totals(), last.Trailer.Totals)
	}
}

func TestOrder(t *testing.T) {
	var ordered []wire.Labels
	for _, m := range []map[string]string{
		{"Name": "x", "__name__": "m"}, {"Zone": "1", "__name__": "z"}, {"__name__": "a"}, {"__name__": "a", "b": "1"}, {"__name__": "a\x00"},
	} {
		ordered = append(ordered, wire.FromMap(m))
	}
	for i, a := range ordered {
		for j, b := range ordered {
			if (a.Compare(b) < 0) != (i < j) {
				t.Errorf("%v against %v gives %d", a, b, a.Compare(b))
			}
		}
	}
}

func FuzzReadFrames(f *testing.F) {
	f.Add([]byte{0, 0, 0, 0, 0})
	f.Add([]byte{2, 0, 0, 0, 0, 'n', 'o'})
	f.Fuzz(func(t *testing.T, stream []byte) {
		whole := func(b []byte) bool { return wire.ReadFrames(bytes.NewReader(b), func(wire.Series) {}) == nil }
		if len(stream) > 0 && whole(stream) && whole(stream[:len(stream)-1]) {
			t.Errorf("%q passes as whole without its last byte", stream)
		}
	})
}

func FuzzParseLine(f *testing.F) {
	f.Add([]byte(exampleSeries))
	f.Add([]byte(exampleTrailer))
	f.Add([]byte(`{"metric":{"a":"b"},"timestamps":[1],"values":["NaN"],"stale":[1]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		line, err := wire.ParseLine(text)
		if err == nil && line.Trailer == nil && line.Failure == nil && len(line.Series.Samples) == 0 {
			t.Errorf("accepted %q, which says nothing", text)
		}
	})
}
