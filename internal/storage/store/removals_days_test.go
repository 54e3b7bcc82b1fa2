package store

import (
	"encoding/json"
	"testing"

	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

func TestReplacementsKeepTheirStoredName(t *testing.T) {
	t.Parallel()
	if text := string(must(json.Marshal(version.Replacements{LastReplacement: 7}))); text != `{"Overrides":7}` {
		t.Errorf("a manifest would say %s, unlike those of earlier releases", text)
	}
}

func TestASegmentRecordsLittleOfReplacementsOnManyDays(t *testing.T) {
	t.Parallel()
	var all version.Replacements
	for i := range int64(200_000) {
		all.Add(7, epoch+3*i*day)
	}
	dayAt := func(i int64) piece.Range { return piece.Range{Start: epoch + i*day, End: epoch + i*day} }
	for _, days := range []int64{30, 3000, 600_000} {
		own := all.Within(dayAt(0).Hull(dayAt(days - 1)))
		if text := must(json.Marshal(own)); len(text) > 1<<10 {
			t.Errorf("a segment of %d days records %d bytes", days, len(text))
		}
		for i := range days {
			// Beyond a few, they stand for all of the segment's days.
			if got := own.Meet(dayAt(i)); !got && i%3 == 0 || got && i%3 != 0 && days == 30 {
				t.Fatalf("in a segment of %d days, day %d counts as replaced: %t", days, i, got)
			}
		}
	}
}
