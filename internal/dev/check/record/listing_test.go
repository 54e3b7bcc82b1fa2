package record_test

import (
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

func TestPlantedListings(t *testing.T) {
	const right = "a b c"
	for _, names := range []string{right, "", "a c", "a b", "a b b c", "b a c", "a b c d"} {
		var listed []wire.Labels
		for name := range strings.FieldsSeq(names) {
			listed = append(listed, named(name))
		}
		s := newScene()
		s.record.JudgeListing("test", s.query, s.record.Now(), listed)
		if v := s.tally.Verdict(record.Listed); (v.Violations == 0) != (names == right) {
			t.Errorf("the list %q has the verdict %+v", names, v)
		}
	}
}
