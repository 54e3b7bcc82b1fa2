package importer

import (
	"errors"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/importer/mapping"
)

// formattedAt gives a backup of exported the lineage that began some milliseconds into its second.
func formattedAt(millis int64) func(*files.Manifest) {
	return func(m *files.Manifest) { m.Lineage = m.Began.UnixMilli() + millis }
}

func TestARestoreAsksAboutWhatMayHaveBeenLost(t *testing.T) {
	const earlier = "a@1=1 a@2=1 b@1=1 b@2=1"
	type backup struct {
		samples string
		change  func(*files.Manifest)
	}
	for name, c := range map[string]struct {
		later []backup // they begin at 20, 30, ...
		// asks is part of the error, or empty if there is none.
		asks, restore, skip string
	}{
		"all was lost": {
			[]backup{{"a@3=2", formattedAt(15)}}, "sluice init", "a@1=1 a@2=1 a@3=2 b@1=1 b@2=1", "a@3=2",
		},
		"one sample was lost": {
			[]backup{{"a@1=1 a@2=1 b@1=1", formattedAt(15)}}, `{__name__="b"} at 2027-01-03T02:00:00`, earlier, "a@1=1 a@2=1 b@1=1",
		},
		"a deletion before the loss stands": {
			[]backup{{"a@1=1", nil}, {"", formattedAt(25)}}, "sluice init", "a@1=1", "",
		},
		"all was restored, and a deletion after that stands": {
			[]backup{{earlier, formattedAt(15)}, {"a@1=1", formattedAt(15)}}, "", "a@1=1", "a@1=1",
		},
		"the disk that knew of the loss is gone": {
			[]backup{{"a@3=2", formattedAt(15)}, {"a@3=2", nil}}, "sluice init", "a@1=1 a@2=1 a@3=2 b@1=1 b@2=1", "a@3=2",
		},
		"the lineage could not be learnt": {
			[]backup{{"a@1=1 a@2=1 b@1=1", func(m *files.Manifest) { m.LineageUnknown, m.History = true, &files.History{Began: m.BeganMillis} }}},
			"could not learn", earlier, "a@1=1 a@2=1 b@1=1",
		},
	} {
		t.Run(name, func(t *testing.T) {
			paths := []string{exported(t, 10, earlier, nil)}
			for i, b := range c.later {
				paths = append(paths, exported(t, 20+10*int64(i), b.samples, b.change))
			}
			_, _, err := DryRun(t.Context(), Config{Paths: paths})
			if c.asks == "" && err != nil || c.asks != "" && (err == nil || !strings.Contains(err.Error(), c.asks)) {
				t.Errorf("got the error %v, want %q", err, c.asks)
			}
			for lost, want := range map[string]string{Restore: c.restore, Skip: c.skip} {
				for _, duplicates := range []string{Fail, mapping.Last} { // the second goes through the spool
					if got, _ := restored(t, Config{Paths: paths, Lost: lost, Mapping: mapping.Options{Duplicates: duplicates}}); got != want {
						t.Errorf("with --lost %s, got %s\nwant %s", lost, got, want)
					}
				}
			}
		})
	}
}

func TestARestoreOfNothingIsAnError(t *testing.T) {
	paths := []string{exported(t, 1, "a@1=1", nil), exported(t, 2, "", nil)}
	for lost, want := range map[string]error{Fail: errNothingRestored, Restore: errNothingRestored, Skip: nil} {
		if _, _, err := DryRun(t.Context(), Config{Paths: paths, Lost: lost}); !errors.Is(err, want) {
			t.Errorf("with --lost %s, got %v, want %v", lost, err, want)
		}
	}
}
