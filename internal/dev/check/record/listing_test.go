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

func TestListsOfValues(t *testing.T) {
	for listed, wrong := range map[string]bool{"abc": false, "ab": true, "abbc": true, "acb": true, "abcd": true} {
		s := newScene()
		s.record.JudgeValues("test", s.query, s.record.Now(), "name", strings.Split(listed, ""))
		if v := s.tally.Verdict(record.Listed); (v.Violations > 0) != wrong {
			t.Errorf("%s: got the violations %q, want any: %t", listed, v.Examples, wrong)
		}
	}
}
