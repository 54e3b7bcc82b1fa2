package importer

import (
	"errors"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/model/series"
)

// partOf saves a part of a plan, with one sample of the series name. The plan's borders are a and b.
func partOf(t *testing.T, plan int64, name string) string {
	return exported(t, plan, name+"@1=1", func(m *files.Manifest) {
		if plan != 0 {
			m.Planned = time.UnixMilli(midnight + plan)
		}
		if name != "a" {
			m.Query.After = named(t, string(rune(name[0]-1)))
		}
		if name != "c" {
			m.Query.Through = named(t, name)
		}
	})
}

func TestASplitJobThatLacksAPartIsPartial(t *testing.T) {
	a, b, c := partOf(t, 1, "a"), partOf(t, 1, "b"), partOf(t, 1, "c")
	for _, paths := range [][]string{{a, c}, {a, b}, {b, c}, {a, partOf(t, 2, "b"), c}} {
		cfg := Config{Paths: paths, Note: func(string) {}}
		requireAsks(t, cfg, "gap: no part holds", "--allow-partial")
		cfg.AllowPartial = true
		if _, report := restored(t, cfg); !report.Partial {
			t.Errorf("%q are not partial", paths)
		}
	}
	if got, report := restored(t, Config{Paths: []string{b}}); got != "b@1=1" || !report.Partial {
		t.Errorf("a lone part gives %s, and partial is %v", got, report.Partial)
	}
	for name, c := range map[string]struct {
		paths []string
		notes int
	}{
		"all parts":    {[]string{c, a, b}, 0},
		"two plans":    {[]string{a, b, c, partOf(t, 2, "a"), partOf(t, 2, "b"), partOf(t, 2, "c")}, 0},
		"a part twice": {[]string{a, b, partOf(t, 1, "b"), c}, 0},
		"no plan":      {[]string{partOf(t, 0, "a"), partOf(t, 0, "c")}, 1},
	} {
		var notes []string
		_, report := restored(t, Config{Paths: c.paths, Note: func(note string) { notes = append(notes, note) }})
		if report.Partial || len(notes) != c.notes {
			t.Errorf("%s: partial is %v, and the notes are %q", name, report.Partial, notes)
		}
	}
}

func TestPartsFromBothSidesOfACutoffDoNotJoin(t *testing.T) {
	for hour, joins := range map[int64]bool{1: true, 2: false} {
		later := exported(t, 1, "b@2=1", func(m *files.Manifest) {
			m.Planned, m.Query.After, m.WholeFrom = time.UnixMilli(midnight+1), named(t, "a"), new(midnight+hour*hourMillis)
		})
		parts, err := files.VerifyAll(t.Context(), []string{partOf(t, 1, "a"), later})
		if err != nil {
			t.Fatal(err)
		}
		if _, err = files.Join(parts); (err == nil) != joins || err != nil && !strings.Contains(err.Error(), "had expired") {
			t.Errorf("with a cutoff at hour %d: %v", hour, err)
		}
	}
}

func TestPartsWhoseStepsLookedBackToTwoCutoffsDoNotJoin(t *testing.T) {
	for second, joins := range map[int64]bool{midnight - 24*hourMillis: true, midnight: false} {
		later := exported(t, 1, "b@2=1", func(m *files.Manifest) { m.Planned, m.Query.After = time.UnixMilli(midnight+1), named(t, "a") })
		parts, err := files.VerifyAll(t.Context(), []string{partOf(t, 1, "a"), later})
		if err != nil {
			t.Fatal(err)
		}
		parts[0].Manifest.Cutoff, parts[1].Manifest.Cutoff = new(int64(midnight-24*hourMillis)), &second
		if _, err = files.Join(parts); (err == nil) != joins || err != nil && !strings.Contains(err.Error(), "had expired") {
			t.Errorf("with a second cutoff at %d: %v", second, err)
		}
		parts[0].Manifest.Cutoff = nil // as an earlier release leaves it
		if _, err = files.Join(parts); err == nil || !strings.Contains(err.Error(), "earlier release") {
			t.Errorf("with no cutoff beside one at %d: %v", second, err)
		}
		second = series.MinTime
		if _, err = files.Join(parts); err != nil {
			t.Errorf("with no cutoff beside steps that read no expired time: %v", err)
		}
	}
}

// partsAround returns the two parts of a job with steps. The first was exported an hour before midnight, and the second some time later.
func partsAround(t *testing.T, after time.Duration) []files.Verified {
	later := exported(t, 1, "b@2=1", func(m *files.Manifest) { m.Planned, m.Query.After = time.UnixMilli(midnight+1), named(t, "a") })
	parts, err := files.VerifyAll(t.Context(), []string{partOf(t, 1, "a"), later})
	if err != nil {
		t.Fatal(err)
	}
	for i, part := range parts {
		m, at := part.Manifest, time.UnixMilli(midnight+23*hourMillis).Add(time.Duration(i)*after)
		m.Query.Step, m.Began, m.Finished = hourMillis, at, at
	}
	return parts
}

// Nothing tells these from the sound parts of a cluster that has no retention.
func TestPartsOfTheLastReleaseWithTwoCutoffsDoNotJoin(t *testing.T) {
	for recorded := range 3 {
		parts := partsAround(t, time.Second)
		for _, part := range parts[:recorded] {
			part.Manifest.Cutoff = new(series.MinTime)
		}
		if _, err := files.Join(parts); recorded < 2 && !errors.Is(err, files.ErrUnproven) || recorded == 2 && err != nil {
			t.Errorf("with %d cutoffs recorded: %v", recorded, err)
		}
	}
}

func TestOneFileOfAnExportIsPartial(t *testing.T) {
	part := inFile(t, soundFiles(t)["export-parquet/part-00-00000.parquet"])
	for _, part.Unchecked = range []bool{false, true} {
		if got, report := delivered(t, part); got[0] == '!' || report.Partial == part.Unchecked {
			t.Errorf("with --unchecked=%v, it gives %s, and partial is %v", part.Unchecked, got, report.Partial)
		}
	}
}
