package store

import (
	"testing"

	"kestrelgrid.example/sluice/internal/model/chunk"
)

func TestAWriteWithoutItsRefusedSamplesAddsTheRest(t *testing.T) {
	whole, emptied := newStore(t, Options{}), newStore(t, Options{})
	for i := range 3 {
		for _, s := range []*Store{whole, emptied} {
			save(t, s, numbered(i), evenly(10, 2, 5, 1))
		}
	}
	must(apply(whole, nil))
	must(apply(emptied, deletion(emptied, `{zone!=""}`, 0, 100)))
	for _, s := range []*Store{whole, emptied} {
		must(apply(s, CutoffCommand(9)))
	}
	run := chunk.Samples{Times: []int64{7, 8, 9, 10, 11, 12}, Values: []float64{7, 8, 9, 10, 11, 12}}
	cmd := must(prepare(whole, []write{
		{numbered(2), evenly(1, 1, 1, 5)},  // expired
		{numbered(2), evenly(12, 1, 1, 5)}, // refused
		{numbered(1), run},                 // two of each outcome
		{numbered(0), evenly(13, 1, 1, 6)},
		{numbered(0), evenly(13, 1, 1, 7)}, // refused for the one before
		{numbered(3), evenly(10, 1, 1, 8)},
	}, false))
	recorded := RefusedBy(must(must(apply(whole, cmd)).Conflicts.Command()))

	if result := must(emptied.ApplyWithout(t.Context(), whole.Applied(), cmd, recorded)); !result.Unsure {
		t.Errorf("a result that lacks refusals passes for exact: %+v", result)
	}
	want := model{}
	want.set(numbered(1), 9, 9)
	want.set(numbered(1), 11, 11)
	want.set(numbered(0), 13, 6)
	want.set(numbered(3), 10, 8)
	holds(t, emptied, want)
}

func TestManyRefusedSamplesAreRecordedInParts(t *testing.T) {
	var all, rest, recorded Refused
	for sample := range uint64(1 << 20) {
		all.places.Add(firstPlace(7+sample%2) + 3*sample)
	}
	for rest.Add(&all); rest.Meets(&all); {
		cmd := must(rest.Command())
		if len(cmd) > maxRefusedBytes || !rest.Meets(RefusedBy(cmd)) {
			t.Fatalf("a part has %d bytes, or nothing new", len(cmd))
		}
		recorded.Add(RefusedBy(cmd))
		rest.Remove(RefusedBy(cmd))
	}
	if !recorded.places.Equals(&all.places) {
		t.Error("the parts are not the whole")
	}
}
