package record_test

import (
	"log/slog"
	"math"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// A scene has the series a and b in shard 0, and c in shard 1, with slots at 10, 20, 30, 40 and 50.
// The first three are saved, the fourth got no answer, and the fifth was never sent. Only b has rivals:
// at 10 one was refused.
type scene struct {
	tally   *record.Tally
	record  *record.Record
	series  []*record.Series
	query   wire.Query
	lines   []wire.Series
	trailer func(*wire.Trailer)
	cut     bool
}

func value(slot, rival int) uint64 { return math.Float64bits(float64(slot + 100*rival)) }

func named(name string) wire.Labels { return wire.Labels{{Name: "name", Value: name}} }

func newScene() *scene {
	s := &scene{tally: record.NewTally(slog.New(slog.DiscardHandler)), trailer: func(*wire.Trailer) {}}
	for i, name := range []string{"a", "b", "c"} {
		s.series = append(s.series, record.NewSeries(named(name), []int64{10, 20, 30, 40, 50}, 1+i%2, value))
	}
	s.record = record.New(s.tally, s.series)
	for i := range s.series {
		s.lines = append(s.lines, s.write(i, 0, 0, 0, 1, 2))
		s.record.Send([]record.Part{{Series: s.series[i], Slots: []int{3}}})
	}
	s.write(1, 1, 1, 0)
	all := s.lines
	s.query = wire.Query{Match: []wire.Selector{{wire.Is("name", "a", "b", "c")}}, End: 100}
	for shard, lines := range [][]wire.Series{all[:2], all[2:]} {
		s.query.Shard, s.lines = &shard, lines
		s.play()
	}
	s.query.Shard, s.lines = nil, all
	return s
}

func (s *scene) write(series, rival, refused int, slots ...int) wire.Series {
	parts := []record.Part{{Series: s.series[series], Rival: rival, Slots: slots}}
	defer s.record.Answer(parts, refused)
	return s.record.Send(parts)[0]
}

// play audits the lines, under a trailer that fits them, as from a server that believes in its result.
func (s *scene) play() {
	audit := s.record.Audit("test", s.query)
	var digest wire.Digest
	for _, line := range s.lines {
		audit.Add(line)
		digest.Add(line)
	}
	trailer := wire.Trailer{Status: "complete", Totals: digest.Totals()}
	if s.trailer(&trailer); s.cut {
		audit.Cut()
	} else {
		audit.End(trailer)
	}
}

func (s *scene) show(line int, time int64, bits uint64) {
	s.lines[line].Samples = append(s.lines[line].Samples, wire.Sample{Time: time, Bits: bits})
}

func (s *scene) drop(line, sample int) {
	s.lines[line].Samples = slices.Delete(s.lines[line].Samples, sample, sample+1)
}

// lose takes shard 0 out after b's first sample, and names a gap.
func (s *scene) lose(shard int, after int64) {
	s.query.Partial, s.lines[1].Samples = true, s.lines[1].Samples[:1]
	s.trailer = func(t *wire.Trailer) {
		t.Status, t.Missing = "partial", []wire.Gap{{Shard: shard, Position: wire.Position{After: named("b"), AfterTime: &after}}}
	}
}

// split moves b to shard 2 of 3.
func (s *scene) split() {
	all := s.lines
	for series, shard := range []int{0, 2, 1} {
		s.query.Shard, s.query.ShardCount, s.lines = &shard, 3, all[series:][:1]
		s.play()
	}
	s.query.Shard, s.lines = nil, all
}

// loseOf is lose for a gap that states a count of shards.
func (s *scene) loseOf(count, shard int) {
	s.lose(shard, 10)
	name := s.trailer
	s.trailer = func(t *wire.Trailer) { name(t); t.Missing[0].ShardCount = count }
}

// points asks for an aggregate of a's samples in the windows from 10 and 30.
func (s *scene) points(agg string, values ...float64) {
	s.query.Start, s.query.End, s.query.Step, s.query.Agg, s.query.Through = 10, 35, 20, agg, named("a")
	s.lines = []wire.Series{{Labels: named("a")}}
	for i, v := range values {
		s.show(0, int64(10+20*i), math.Float64bits(v))
	}
}

func TestPlantedFaults(t *testing.T) {
	for _, tc := range []struct {
		name  string
		plant func(*scene)
		want  record.Promise // empty for a right result
	}{
		{"nothing", func(*scene) {}, ""},
		{"unanswered sample shown", func(s *scene) { s.show(0, 40, value(3, 0)) }, ""},
		{"cut inside a series", func(s *scene) { s.drop(1, 2); s.lines, s.cut = s.lines[:2], true }, ""},
		{"gap named exactly", func(s *scene) { s.lose(0, 10) }, ""},
		{"right points", func(s *scene) { s.points("count", 2, 1) }, ""},
		{"right sums", func(s *scene) { s.points("sum", 1, 2) }, ""},
		{"right means", func(s *scene) { s.points("avg", 0.5, 2) }, ""},
		{"short look-back", func(s *scene) { s.points("", 0); s.query.Step, s.query.LookBack = 25, 5 }, ""},

		{"look-back ignored", func(s *scene) { s.points("", 0); s.show(0, 35, value(2, 0)); s.query.Step, s.query.LookBack = 25, 5 }, record.Resampled},
		{"dropped sample", func(s *scene) { s.drop(1, 1) }, record.Kept},
		{"dropped last sample", func(s *scene) { s.drop(2, 2) }, record.Kept},
		{"dropped first series", func(s *scene) { s.lines = s.lines[1:] }, record.Kept},
		{"dropped last series", func(s *scene) { s.lines = s.lines[:2] }, record.Kept},
		{"dropped before a cut", func(s *scene) { s.drop(0, 1); s.cut = true }, record.Kept},
		{"doubled sample", func(s *scene) { s.show(0, 30, value(2, 0)) }, record.Once},
		{"doubled across lines", func(s *scene) {
			s.lines = append(s.lines, wire.Series{Labels: named("c"), Samples: s.lines[2].Samples[2:]})
		}, record.Once},
		{"changed bit", func(s *scene) { s.lines[0].Samples[1].Bits ^= 1 }, record.Unchanged},
		{"changed sign of zero", func(s *scene) { s.lines[0].Samples[0].Bits ^= 1 << 63 }, record.Unchanged},
		{"reordered samples", func(s *scene) { slices.Reverse(s.lines[0].Samples) }, record.Ordered},
		{"reordered series", func(s *scene) { slices.Reverse(s.lines[1:]) }, record.Ordered},
		{"unsent sample", func(s *scene) { s.show(0, 50, value(4, 0)) }, record.Genuine},
		{"invented time", func(s *scene) { s.show(0, 35, value(2, 0)) }, record.Genuine},
		{"invented value", func(s *scene) { s.show(0, 40, 7) }, record.Genuine},
		{"invented series", func(s *scene) {
			s.lines = append(s.lines, wire.Series{Labels: named("d"), Samples: s.lines[0].Samples})
		}, record.Genuine},
		{"sample past the range", func(s *scene) { s.query.End = 29 }, record.Genuine},
		{"series not asked for", func(s *scene) { s.query.Through = named("b") }, record.Genuine},
		{"refused value shown", func(s *scene) { s.lines[1].Samples[0].Bits = value(0, 1) }, record.Unchanged},
		{"refused value shown alone", func(s *scene) { s.write(1, 1, 1, 3); s.show(1, 40, value(3, 1)) }, record.Refused},
		{"two values saved", func(s *scene) { s.write(1, 1, 0, 1) }, record.Refused},
		{"saved, then refused", func(s *scene) { s.write(1, 0, 1, 1) }, record.Refused},
		{"refused without a rival", func(s *scene) { s.write(0, 0, 1, 0) }, record.Answered},
		{"wrong checksum", func(s *scene) { s.trailer = func(t *wire.Trailer) { t.Checksum = "0000000000000000" } }, record.Trailed},
		{"wrong count", func(s *scene) { s.trailer = func(t *wire.Trailer) { t.Samples++ } }, record.Trailed},
		{"unnamed gap", func(s *scene) { s.lose(0, 10); s.trailer = func(*wire.Trailer) {} }, record.Kept},
		{"gap of the wrong shard", func(s *scene) { s.lose(1, 10); s.lines = s.lines[:2] }, record.Gaps},
		{"gap of half a shard", func(s *scene) { s.split(); s.loseOf(3, 2) }, ""},
		{"gap of a shard before its split", func(s *scene) { s.split(); s.loseOf(0, 0) }, ""},
		{"gap of the other half", func(s *scene) { s.split(); s.loseOf(3, 0) }, record.Gaps},
		{"gap named too late", func(s *scene) { s.lose(0, 20) }, record.Gaps},
		{"gap named too early", func(s *scene) { s.lose(0, 9) }, record.Gaps},
		{"gap without opting in", func(s *scene) { s.lose(0, 10); s.query.Partial = false }, record.Gaps},
		{"resumed too early", func(s *scene) { s.query.From = wire.Position{After: named("a"), AfterTime: new(int64(10))} }, record.Resumed},
		{"wrong point", func(s *scene) { s.points("count", 2, 2) }, record.Resampled},
		{"sum off by a bit", func(s *scene) { s.points("sum", math.Nextafter(1, 2), 2) }, record.Resampled},
		{"mean off by a bit", func(s *scene) { s.points("avg", math.Nextafter(0.5, 1), 2) }, record.Resampled},
		{"dropped point", func(s *scene) { s.points("count", 2) }, record.Resampled},
	} {
		t.Run(tc.name, func(t *testing.T) {
			s := newScene()
			tc.plant(s)
			s.play()
			for _, p := range record.Promises() {
				if v := s.tally.Verdict(p); p == tc.want && v.Violations == 0 {
					t.Errorf("missed that this is broken: %s", p)
				} else if tc.want == "" && v.Violations > 0 {
					t.Errorf("false alarm: %s: %q", p, v.Examples)
				}
			}
		})
	}
}

func TestLaterWritesAreOptional(t *testing.T) {
	s := newScene()
	audit := s.record.Audit("test", s.query)
	s.write(0, 0, 0, 4)
	for _, line := range s.lines {
		audit.Add(line)
	}
	audit.Cut()
	if v := s.tally.Verdict(record.Kept); v.Violations > 0 {
		t.Fatalf("an export was held to a write after its start: %q", v.Examples)
	}
	if s.play(); s.tally.Verdict(record.Kept).Violations != 1 {
		t.Fatal("the next export was not held to it")
	}
}
