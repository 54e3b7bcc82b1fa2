package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/labelfilter"
)

// mayHave asks the store's filters, once they are built, for the labels of a key.
func mayHave(s *Store, key series.Key) (bool, error) {
	var exact selector.Selector
	for name, value := range key.All() {
		exact = append(exact, selector.Matcher{Name: string(name), Value: string(value)})
	}
	terms, _ := exact.Terms()
	matches := selector.NewMatches(1)
	err := s.Labels.Match(terms, matches)
	if errors.Is(err, labelfilter.ErrBuilding) {
		s.Labels.Wait()
		err = s.Labels.Match(terms, matches)
	}
	return matches.Has(0), err
}

// rulesNothingOut checks that the filters deny no series of the model. They may be unable to tell.
func rulesNothingOut(t testing.TB, s *Store, m model) {
	t.Helper()
	for key, samples := range m {
		if has, err := mayHave(s, series.Key(key)); err != nil {
			return
		} else if !has && len(samples) > 0 {
			t.Fatalf("the filters rule out %v", series.Key(key))
		}
	}
}

// falseMatches counts how many of so many absent series the filters let through.
func falseMatches(s *Store, tries int) (count int) {
	for i := range tries {
		if must(mayHave(s, numbered(5_000_000+i))) {
			count++
		}
	}
	return count
}

func TestLabelFiltersFollowTheTable(t *testing.T) {
	s, m := newStore(t, Options{}), model{}
	for round := range 8 {
		saveMinute(t, s, m, round*round*100, (round+1)*(round+1)*100, epoch)
		rulesNothingOut(t, s, m)
		if round%3 == 1 {
			flush(t, s)
		}
		if count := falseMatches(s, 2000); count > 5 {
			t.Errorf("%d of 2,000 absent series pass", count)
		}
	}
	if bytes := s.Labels.Bytes(); bytes == 0 || bytes > 4*int64(len(m)) {
		t.Errorf("the filters of %d series take %d bytes", len(m), bytes)
	}

	must(apply(s, deletion(s, `{id="meter-0000007"}`, series.MinTime, series.MaxTime)))
	flush(t, s)
	check(t, runSweep(s))
	saveMinute(t, s, m, 7, 8, epoch)
	rulesNothingOut(t, s, m)
}

func TestLabelFiltersKeepToTheirShareOfMemory(t *testing.T) {
	const memory = 1 << 20
	s, m := newStore(t, Options{Memory: memory}), model{}
	for first := 0; first < 24_000; first += 2000 {
		saveMinute(t, s, m, first, first+2000, epoch)
		if rulesNothingOut(t, s, m); s.Labels.Bytes() > memory/20 {
			t.Fatalf("the filters take %d bytes", s.Labels.Bytes())
		}
	}
	flush(t, s)
	rulesNothingOut(t, s, m)
	if count := falseMatches(s, 1000); count > 100 {
		t.Errorf("%d of 1,000 absent series pass", count)
	}
}

func TestADamagedTableRulesNothingOut(t *testing.T) {
	for _, isBuilt := range []bool{false, true} {
		t.Run(fmt.Sprint("built: ", isBuilt), func(t *testing.T) {
			fs := vfs.NewMem()
			s := newStore(t, Options{FS: fs})
			saveMinute(t, s, model{}, 0, 1000, epoch)
			if flush(t, s); isBuilt {
				must(mayHave(s, numbered(0)))
			}
			f := s.versions.Current().Tables[0]
			if flipBit(t, fs, f.Disk.Path, float64(f.Postings.Offset+1)/float64(f.Size)); isBuilt {
				scrubAll(t, s)
			}
			_, _ = mayHave(s, numbered(0)) // which finds the damage
			if _, err := mayHave(s, numbered(0)); !errors.Is(err, labelfilter.ErrDamaged) {
				t.Errorf("the filters answer with %v", err)
			}
		})
	}
}
