package synthetic_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/reference"
	"kestrelgrid.example/sluice/internal/storage/synthetic"
)

const (
	midnight   = 1767225600000
	everything = `{source="synthetic"}`
)

var fullSize = topology.Synthetic{Series: 1.5e9, Seed: 1}

func wholeDay(content stream.Content) stream.Request {
	return stream.Request{Start: midnight, End: midnight + chunk.Window - 1, Content: content}
}

func compile(t testing.TB, texts ...string) selector.Filter {
	t.Helper()
	selectors, err := selector.Unlimited().Parse(texts...)
	if err != nil {
		t.Fatal(err)
	}
	filter, err := selector.Compile(selectors)
	if err != nil {
		t.Fatal(err)
	}
	return filter
}

// scan returns a stream's records, having checked their order, and counts its Progress records.
func scan(t testing.TB, g *synthetic.Generator, req stream.Request, filter selector.Filter) (records []stream.Record, progress int) {
	t.Helper()
	source := g.Scan(stream.Scan{Request: req}, filter)
	defer source.Close()
	for cursor := req.After.Clone(); ; {
		r, err := source.Next()
		switch {
		case errors.Is(err, io.EOF):
			return records, progress
		case err != nil:
			t.Fatal(err)
		case r.Kind() == stream.Progress && r.First().Compare(cursor) >= 0:
			progress++
		case cursor.Covers(r.First()):
			t.Fatalf("%q comes after %q", r.Key(), cursor.Key)
		default:
			records = append(records, slices.Clone(r))
		}
		cursor.Set(r.Position())
	}
}

func keys(records []stream.Record) (all []string) {
	for _, r := range records {
		all = append(all, string(r.Key()))
	}
	return all
}

func equalRecords(a, b []stream.Record) bool {
	return slices.EqualFunc(a, b, func(a, b stream.Record) bool { return bytes.Equal(a, b) })
}

// Any two replicas of every shard together hold what the reference says.
func TestReplicasAddUpToTheReference(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for round, size := range []int64{1, 2, 19, 20, 21, 49, 333, 1000, 3001, 3002, 3003, 3004, 3005, 3006} {
		cfg := topology.Synthetic{Series: size, Seed: r.Uint64(), Noise: round%3 == 2}
		shards, absent := 1+r.IntN(9), r.IntN(3)
		start := []int64{midnight, -chunk.Window, series.MinTime, series.MaxTime - chunk.Window}[round%4] + r.Int64N(2*chunk.Window) - chunk.Window/2
		req := stream.Request{Start: start, End: start + r.Int64N(2*chunk.Window>>(round%3*5))}

		united := map[string]map[int64]float64{}
		for shard := range shards {
			for _, replica := range []int{(absent + 1) % 3, (absent + 2) % 3} {
				g := synthetic.New(cfg, shards, shard, replica)
				req.Content = stream.Samples
				pieces, _ := scan(t, g, req, compile(t, everything))
				req.Content = stream.Digests
				if digests, _ := scan(t, g, req, compile(t, everything)); !slices.EqualFunc(pieces, digests, stream.Record.Agrees) {
					t.Fatal("digests differ from pieces")
				}
				req.Content = stream.Keys
				if names, _ := scan(t, g, req, compile(t, everything)); !slices.Equal(keys(names), slices.Compact(keys(pieces))) {
					t.Fatal("keys differ from pieces")
				}
				addPieces(t, united, pieces)
			}
		}
		var got series.Totals
		for _, key := range slices.Sorted(maps.Keys(united)) {
			var sum uint64
			for at, v := range united[key] {
				sum += series.Term(at, series.Bits(v))
			}
			got.Add(series.Key(key).Hash(), int64(len(united[key])), sum)
		}
		if want, err := reference.Totals(t.Context(), cfg, []string{everything}, req.Start, req.End); err != nil || got != want {
			t.Errorf("%+v from %d to %d: got %+v, want %+v, %v", cfg, req.Start, req.End, got, want, err)
		}
	}
}

func addPieces(t *testing.T, united map[string]map[int64]float64, pieces []stream.Record) {
	t.Helper()
	var decoder chunk.Decoder
	for _, piece := range pieces {
		s, err := decoder.Decode(piece.Chunk())
		if err != nil || s.Summarize() != piece.Summary() || piece.Key().Validate() != nil || !piece.Key().Generated() {
			t.Fatalf("bad piece of %v: %v", piece.Key(), err)
		}
		if _, rest := s.Cut(); rest.Len() > 0 {
			t.Fatalf("a piece of %v crosses a border", piece.Key())
		}
		samples := united[string(piece.Key())]
		if samples == nil {
			samples = map[int64]float64{}
			united[string(piece.Key())] = samples
		}
		for i, at := range s.Times {
			samples[at] = s.Values[i]
		}
	}
}

var selections = [][]string{
	{everything}, {`{plan="p07"}`}, {`{plan=~"p0.",plan!="p03"}`}, {`grid_voltage_volts`}, {`{__name__=~".*total",phase!="all"}`},
	{`{device="ied-00000042"}`}, {`{device=~"ied-00000042|ied-00000007|x|ied-9"}`}, {`{device=~"ied-000001.*"}`}, {`{device=~".*7"}`},
	{`{device=~"(?i)^IED-\\b0+[1-3]\\B\\d$"}`}, {`{device!~".*[0-8]",source!=""}`}, {`{device=~".*1.*",device!="ied-00000001"}`},
	{`{device=~".*(0.{6}|1.{5}|2.{4}|[3-5].{3}|[57].{2})"}`}, {`{device=~".+"}`}, {`{device!=""}`}, {`{device="ied-99999999"}`},
	{`{feeder="fdr-00000005"}`}, {`{feeder=~"fdr-0000001[05]",device=~".*[02468]"}`}, {`{feeder!~"fdr-0000000.",plan="p01"}`},
	{`{region="reg-00",vendor=~"altair|fornax"}`}, {`{phase="n",job=""}`}, {`grid_alarm_state{phase="a"}`},
	{`{plan="p07"}`, `{device="ied-00000042"}`, `up`, `grid_tap_position{plan=~"p0[78]"}`},
	{`{feeder="fdr-00000002",plan=~"p1."}`, `{device=~"ied-0000000."}`},
	{`up`}, {`{job="x"}`}, {`{source="real"}`}, {`{device="x"}`}, {`{device!~"ied.*",plan="p01"}`},
}

// checkSelection compares every kind of listing with a plain filter over all of the shard's keys.
func checkSelection(t *testing.T, g *synthetic.Generator, all []stream.Record, filter selector.Filter) {
	t.Helper()
	want := slices.DeleteFunc(slices.Clone(all), func(r stream.Record) bool { return !filter.Matches(r.Key()) })
	if got, _ := scan(t, g, wholeDay(stream.Keys), filter); !equalRecords(got, want) {
		t.Fatalf("%v: got %d series, want %d", filter, len(got), len(want))
	}
	texts := map[string][]string{"": nil, "job": nil} // by label; the names are under ""
	for _, r := range want {
		for name, value := range r.Key().Map() {
			texts[""], texts[name] = append(texts[""], name+"\x00"), append(texts[name], value+"\x00")
		}
	}
	for label, want := range texts {
		req := wholeDay(stream.LabelValues)
		if req.Label = label; label == "" {
			req.Content = stream.LabelNames
		}
		want = slices.Compact(slices.Sorted(slices.Values(want)))
		if got, _ := scan(t, g, req, filter); !slices.Equal(keys(got), want) {
			t.Fatalf("%v, label %q: got %q, want %q", filter, label, keys(got), want)
		}
		if n := len(want); n > 2 {
			req.After, req.Through = series.Cursor{Key: series.Key(want[n/3]), Time: series.EndOfSeries}, series.Key(want[n-2])
			if got, _ := scan(t, g, req, filter); !slices.Equal(keys(got), want[n/3+1:n-1]) {
				t.Fatalf("%v, label %q resumed: got %q", filter, label, keys(got))
			}
		}
	}
}

func TestSelection(t *testing.T) {
	for _, shards := range []int{1, 3, 40} {
		g := synthetic.New(topology.Synthetic{Series: 12345, Seed: 7}, shards, shards/2, 0)
		all, _ := scan(t, g, wholeDay(stream.Keys), compile(t, everything))
		for _, texts := range selections {
			checkSelection(t, g, all, compile(t, texts...))
		}
		one := all[len(all)/2]
		if got, _ := scan(t, g, wholeDay(stream.Keys), compile(t, one.Key().String())); len(got) != 1 || !bytes.Equal(got[0], one) {
			t.Errorf("%v selects %q", one.Key(), keys(got))
		}
	}
}

func TestAnExpressionTooLargeForAnAutomaton(t *testing.T) {
	g := synthetic.New(topology.Synthetic{Series: 100}, 1, 0, 0)
	if got, _ := scan(t, g, wholeDay(stream.Keys), compile(t, `{device=~"(.?){500}3"}`)); len(got) != 20 {
		t.Errorf("one device has %d series", len(got))
	}
}

func FuzzSelection(f *testing.F) {
	for _, texts := range selections {
		f.Add(texts[0])
	}
	g := synthetic.New(topology.Synthetic{Series: 2500, Seed: 7}, 7, 1, 0)
	all, _ := scan(f, g, wholeDay(stream.Keys), compile(f, everything))
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := selector.Unlimited().Parse(text); err == nil {
			checkSelection(t, g, all, compile(t, text))
		}
	})
}

// A scan reports progress after a fixed amount of work, so the lack of it shows that little was done.
func TestNarrowSelectorsDoNotSearch(t *testing.T) {
	g := synthetic.New(fullSize, 800, 3, 0)
	var devices []string
	for i := range 1000 {
		devices = append(devices, fmt.Sprintf("ied-%08d", i*74093))
	}
	for _, text := range []string{
		`grid_tap_position{device=~"` + strings.Join(devices, "|") + `"}`,
		`{device="ied-51234567"}`, `{feeder="fdr-07654321"}`, `{device=~"ied-(1|7)123456."}`, `{device=~".*1234567"}`,
		`{feeder=~"fdr-0765432."}`, `{device!~"ied.*",plan="p01"}`, `up`, `{job="x"}`, `grid_alarm_state{phase="a"}`,
	} {
		if _, progress := scan(t, g, wholeDay(stream.Keys), compile(t, text)); progress > 0 {
			t.Errorf("%.80s: %d progress records", text, progress)
		}
	}
}

func TestTheLargestFleet(t *testing.T) {
	g := synthetic.New(topology.Synthetic{Series: topology.MaxSyntheticSeries}, 1, 0, 0)
	if got, _ := scan(t, g, wholeDay(stream.Samples), compile(t, `{device=~"ied-49{12}[89]"}`)); len(got) != 40 {
		t.Errorf("the last two devices have %d series", len(got))
	}
}

func TestLongSearchesReportProgress(t *testing.T) {
	g := synthetic.New(topology.Synthetic{Series: 200000}, 1, 0, 0)
	for _, content := range []stream.Content{stream.Samples, stream.Keys, stream.LabelNames, stream.LabelValues} {
		// Nothing reports in the first second of a minute.
		req := stream.Request{Start: midnight, End: midnight + 1, Content: content, Label: "device"}
		source := g.Scan(stream.Scan{Request: req}, compile(t, everything))
		if r, err := source.Next(); err != nil || r.Kind() != stream.Progress {
			t.Errorf("content %d: got %q, %v", content, r, err)
		}
		source.Close()
	}
}

func TestResumeAnywhere(t *testing.T) {
	g := synthetic.New(topology.Synthetic{Series: 100, Seed: 2}, 3, 1, 0)
	req, filter := stream.Request{Start: midnight - 3e5, End: midnight + 3e5}, compile(t, everything)
	all, _ := scan(t, g, req, filter)
	for i, r := range all {
		req.After, req.Through = r.Position(), nil
		if got, _ := scan(t, g, req, filter); !equalRecords(got, all[i+1:]) {
			t.Fatalf("after piece %d: %d pieces", i, len(got))
		}
		req.After, req.Through = r.First(), r.Key()
		if got, _ := scan(t, g, req, filter); len(got) != 2-i%2 || got[0].Summary().Count != r.Summary().Count-1 {
			t.Fatalf("inside piece %d: %d pieces", i, len(got))
		}
		// Keys that are not in the fleet, just before and just after this one.
		req.After, req.Through = series.Cursor{Key: r.Key()[:len(r.Key())-1]}, append(slices.Clone(r.Key()), "z\x00z\x00"...)
		if got, _ := scan(t, g, req, filter); !equalRecords(got, all[i/2*2:][:2]) {
			t.Fatalf("around piece %d: %d pieces", i, len(got))
		}
	}
}

func TestAPlanIsEvenlyAndIrregularlyShared(t *testing.T) {
	const size, shards = 400000, 8
	owner := map[string]int{}
	for shard := range shards {
		req := stream.Request{End: 30 * chunk.Window, Content: stream.Keys} // longer than any hole
		names, _ := scan(t, synthetic.New(topology.Synthetic{Series: size}, shards, shard, 0), req, compile(t, `{plan="p07"}`))
		if len(names) != size/50/shards {
			t.Errorf("shard %d has %d series", shard, len(names))
		}
		for _, key := range keys(names) {
			owner[key] = shard
		}
	}
	var follows [shards][shards]int
	previous := 0
	for _, key := range slices.Sorted(maps.Keys(owner)) {
		follows[previous][owner[key]]++
		previous = owner[key]
	}
	for _, row := range follows {
		if len(owner) != size/50 || slices.Min(row[:]) < 60 || slices.Max(row[:]) > 190 {
			t.Fatalf("%d series; shards follow each other %v times", len(owner), follows)
		}
	}
}

func TestHolesAreRareAndOnOneReplica(t *testing.T) {
	const size = 30000
	var counts [3]map[string]int
	for replica := range counts {
		counts[replica] = map[string]int{}
		digests, _ := scan(t, synthetic.New(topology.Synthetic{Series: size}, 1, 0, replica), wholeDay(stream.Digests), compile(t, everything))
		for _, r := range digests {
			counts[replica][string(r.Key())] = r.Summary().Count
		}
	}
	for replica, own := range counts {
		holes := 0
		for key, n := range counts[(replica+1)%3] {
			if own[key] < n {
				if holes++; counts[(replica+2)%3][key] != n {
					t.Errorf("%v has holes on two replicas", series.Key(key))
				}
			}
		}
		if holes < 15 || holes > 50 {
			t.Errorf("replica %d has holes in %d of %d series", replica, holes, size)
		}
	}
}

// The data must be no easier than the mix that the project's figures are stated for.
func TestTheMix(t *testing.T) {
	for noise, want := range map[bool][2]float64{false: {1.52, 1.58}, true: {6.4, 6.6}} {
		const size = 20000
		pieces, _ := scan(t, synthetic.New(topology.Synthetic{Series: size, Seed: 1, Noise: noise}, 1, 0, 0), wholeDay(stream.Samples), compile(t, everything))
		var encoded, again, keyBytes, samples, jittered, gapped float64
		sums := map[uint64]bool{}
		var decoder chunk.Decoder
		var encoder chunk.Encoder
		for _, r := range pieces {
			s, _ := decoder.Decode(r.Chunk())
			encoded, again = encoded+float64(len(r.Chunk())), again+float64(len(encoder.Append(nil, s)))
			keyBytes, samples, sums[r.Summary().Sum] = keyBytes+float64(len(r.Key())), samples+float64(s.Len()), true
			if (s.Times[1]-s.Times[0])%60000 != 0 {
				jittered++
			}
			if s.Len() < 1440 {
				gapped++
			}
		}
		t.Logf("noise %v: %.3f bytes a sample, %.1f a key; %v jittered, %v with a gap, %d different", noise, encoded/samples, keyBytes/size, jittered, gapped, len(sums))
		if again/samples < want[0] || encoded/samples > want[1] || keyBytes/size < 130 || keyBytes/size > 142 ||
			math.Abs(jittered/size-0.2) > 0.03 || math.Abs(gapped/size-0.02) > 0.005 || len(sums) < size*99/100 {
			t.Fail()
		}
	}
}

func TestAppendSamplesAgreesWithScan(t *testing.T) {
	cfg, req := topology.Synthetic{Series: 40, Seed: 3}, stream.Request{Start: -1e6, End: 1e6}
	pieces, _ := scan(t, synthetic.New(cfg, 1, 0, 0), req, compile(t, everything))
	fleet, day := synthetic.NewFleet(cfg), new(synthetic.Day)
	for number := range cfg.Series {
		var samples chunk.Samples
		for start := req.Start; start < req.End; start += 1e5 {
			samples = fleet.AppendSamples(samples, day, fleet.Series(number), start, start+1e5-1)
		}
		for ; samples.Len() > 0; pieces = pieces[1:] {
			var first chunk.Samples
			if first, samples = samples.Cut(); first.Summarize() != pieces[0].Summary() {
				t.Fatalf("series %d differs", number)
			}
		}
	}
	if len(pieces) > 0 {
		t.Errorf("%d pieces are left", len(pieces))
	}
}

func TestCountersNeverFall(t *testing.T) {
	req := stream.Request{Start: -2 * chunk.Window, End: chunk.Window}
	pieces, _ := scan(t, synthetic.New(topology.Synthetic{Series: 5000}, 1, 0, 0), req, compile(t, `{__name__=~".*_total"}`))
	last := map[string]float64{}
	for _, r := range pieces {
		s, _ := new(chunk.Decoder).Decode(r.Chunk())
		if !slices.IsSorted(s.Values) || s.Values[0] < last[string(r.Key())] {
			t.Fatalf("%v falls", r.Key())
		}
		last[string(r.Key())] = s.Values[s.Len()-1]
	}
	if len(last) != 1000 {
		t.Errorf("%d counters", len(last))
	}
}

func TestOpenScansStayWithinScanBytes(t *testing.T) {
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	g := synthetic.New(topology.Synthetic{Series: 1e5, Noise: true}, 2, 0, 0)
	for _, content := range []stream.Content{stream.Samples, stream.LabelValues} {
		req, before := wholeDay(content), heap()
		req.Label = "device"
		sources := make([]stream.Source, 100)
		for i := range sources {
			sources[i] = g.Scan(stream.Scan{Request: req}, compile(t, everything))
			for range 50 {
				if _, err := sources[i].Next(); err != nil {
					t.Fatal(err)
				}
			}
		}
		if each := (heap() - before) / int64(len(sources)); each > synthetic.ScanBytes {
			t.Errorf("content %d: %d bytes a scan", content, each)
		}
		runtime.KeepAlive(sources)
	}
}

func TestASplitDividesAShardsSeries(t *testing.T) {
	const first = 3
	keysOf := func(r series.Residue, filter selector.Filter) []string {
		req := wholeDay(stream.Keys)
		req.Modulus = r.Modulus
		records, _ := scan(t, synthetic.New(topology.Synthetic{Series: 30_000, Seed: 1}, first, r.Remainder, synthetic.NoHoles), req, filter)
		return keys(records)
	}
	for _, text := range []string{`{source="synthetic"}`, `{device=~".*[0-4]"}`} {
		for _, whole := range []series.Residue{{Remainder: 1, Modulus: first}, {Remainder: 5, Modulus: 2 * first}} {
			kept, moved := whole.Halves()
			filter := compile(t, text)
			want, a, b := keysOf(whole, filter), keysOf(kept, filter), keysOf(moved, filter)
			if got := slices.Sorted(slices.Values(slices.Concat(a, b))); !slices.Equal(got, want) || min(len(a), len(b)) <= len(want)*2/5 {
				t.Errorf("%v has %d of %s, and its halves have %d and %d", whole, len(want), text, len(a), len(b))
			}
		}
	}
}
