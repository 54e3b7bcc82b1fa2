package store

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/compact"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// A growingFleet has 40 series that report each minute, and a new one every ten minutes.
type growingFleet struct {
	start   int64
	numbers []uint32
}

func (growingFleet) countAt(m int64) uint32 { return uint32(40 + m/10) }

func (f growingFleet) samples(number uint32, times piece.Range) (s chunk.Samples) {
	for t := times.Start; t <= times.End; t += minute {
		if number <= f.countAt((t-f.start)/minute) {
			s.Append(t, float64(series.Mix(uint64(t)+uint64(number))%5000)/100)
		}
	}
	return s
}

func (f growingFleet) Key(index int) series.Key { return numbered(int(f.numbers[index])) }

func (f growingFleet) Samples(index int, times piece.Range) chunk.Samples {
	return f.samples(f.numbers[index], times)
}

// sendLive writes the minutes at their real rate, and returns the seals that the store has chosen to make.
func (f growingFleet) sendLive(t *testing.T, s *Store, minutes int64) (seals []PastSeal) {
	span := func(from, to int64) piece.Range {
		return piece.Range{Start: f.start + from*minute, End: f.start + to*minute - 1}
	}
	for m, sealed := int64(0), int64(0); m < minutes; m++ {
		var items []write
		for number := range f.countAt(m) {
			items = append(items, write{numbered(int(number + 1)), f.samples(number+1, span(m, m+1))})
		}
		must(put(s, items...)) // so an index counts minutes
		time.Sleep(time.Minute)
		if synctest.Wait(); m == minutes-1 {
			flush(t, s)
		}
		for durable := int64(s.Durable()); sealed < durable; {
			to := min(durable, (sealed/1440+1)*1440)
			seals, sealed = append(seals, PastSeal{span(sealed, to), to - sealed, f.countAt(to - 1)}), to
		}
	}
	return seals
}

func outlineOfFiles(s *Store) (lines []string) {
	v := s.versions.Current()
	for _, f := range v.Tables {
		lines = append(lines, fmt.Sprintln("table", f.NumberRange(), f.Size))
	}
	for _, f := range v.Segments {
		lines = append(lines, fmt.Sprintln("segment", f.Times, f.Samples, f.Fragments, f.Sum, f.Size))
	}
	return lines
}

func TestFillLeavesTheFilesOfLiveWrites(t *testing.T) {
	long.Only(t)
	synctest.Test(t, func(t *testing.T) {
		fleet, live := growingFleet{start: time.Now().UnixMilli()}, newStore(t, Options{})
		seals := fleet.sendLive(t, live, 2*1440-45)
		if got, want := time.Duration(seals[1].Samples)*time.Minute, SealInterval(40); (got - want).Abs() > compact.TickInterval {
			t.Errorf("the store seals every %v, not every %v", got, want)
		}
		for i, seal := range seals {
			seals[i].Samples *= int64(seal.LastNumber)
		}
		for number := range seals[len(seals)-1].LastNumber {
			fleet.numbers = append(fleet.numbers, number+1)
		}
		slices.SortFunc(fleet.numbers, func(a, b uint32) int { return bytes.Compare(numbered(int(a)), numbered(int(b))) })

		filled := newStore(t, Options{})
		past := Past{Numbers: fleet.numbers, Seals: seals, Open: func() PastReader { return fleet }}
		spans := must(filled.Fill(t.Context(), past))
		if got, want := outlineOfFiles(filled), outlineOfFiles(live); !slices.Equal(got, want) || len(spans) < 3 {
			t.Errorf("the filled store has\n%v\nand the live one\n%v", got, want)
		}
		if _, err := filled.Fill(t.Context(), past); err == nil {
			t.Error("a store was filled twice")
		}
	})
}
