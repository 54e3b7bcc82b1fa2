package backup

import (
	"fmt"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/dayfile"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

func tallyOf(samples int64) stream.Tally { return stream.Tally{Samples: samples, Sum: uint64(samples)} }

// partOf has a file for each letter: one of 100 bytes, and then patches of patchBytes.
func partOf(remainder, modulus int, samples int64, files string, patchBytes int64) catalog.Part {
	p := catalog.Part{Residue: series.Residue{Remainder: remainder, Modulus: modulus}, Tally: tallyOf(samples)}
	for _, name := range files {
		p.Files = append(p.Files, catalog.File{Name: string(name), Info: dayfile.Info{Bytes: patchBytes}})
		p.Files[0].Bytes = 100
	}
	return p
}

func TestPlans(t *testing.T) {
	const unconfirmed = -1
	two := []catalog.Part{partOf(0, 2, 100, "ab", 1), partOf(1, 2, 100, "c", 0)}
	grown := series.Placement{Shards: 3, First: 2}
	// For each shard, want has the files that stay, and a + if it gets a new one.
	for name, c := range map[string]struct {
		earlier []catalog.Part
		cluster series.Placement
		samples []int64
		want    string
	}{
		"a new day":                     {nil, series.Placement{Shards: 3}, []int64{5, 0, unconfirmed}, "+,,+"},
		"late readings":                 {two, series.Placement{Shards: 2}, []int64{101, 100}, "ab+,c"},
		"a write is on its way":         {two, series.Placement{Shards: 2}, []int64{100, unconfirmed}, "ab,c+"},
		"deletions":                     {two, series.Placement{Shards: 2}, []int64{99, 0}, "ab+,"},
		"the day was still open":        {two, series.Placement{Shards: 2}, []int64{126, 125}, "+,c+"},
		"a split alone":                 {two, grown, []int64{40, 100, 60}, "ab,c,ab"},
		"a split and late readings":     {two, grown, []int64{40, 100, 61}, "ab+,c,ab+"},
		"the new half has been emptied": {two, grown, []int64{40, 100, 0}, "ab+,c,"},
		"another cluster's shards":      {two, series.Placement{Shards: 3}, []int64{100, 100, 1}, "+,+,+"},
		"another label":                 {two, series.Placement{Shards: 2, By: "device"}, []int64{100, 100}, "+,+"},
		"fewer shards":                  {two, series.Placement{Shards: 1}, []int64{100}, "+"},
		"many patches, and large ones": {
			[]catalog.Part{partOf(0, 2, 100, "abcdefgh", 1), partOf(1, 2, 100, "ijk", 26)}, series.Placement{Shards: 2}, []int64{101, 101}, "abcdefgh+,+",
		},
	} {
		tallies := make([]*stream.Tally, len(c.samples))
		for shard, samples := range c.samples {
			if samples != unconfirmed {
				tallies[shard] = new(tallyOf(samples))
			}
		}
		got, list := make([]string, len(tallies)), catalog.List{}
		for shard, p := range planDay(catalog.List{Parts: c.earlier}, c.cluster, tallies) {
			for _, f := range p.Files {
				got[shard] += f.Name
			}
			if list.Parts = append(list.Parts, p.Part); !p.isCurrent {
				got[shard] += "+"
			} else if p.Tally != *tallies[shard] {
				t.Errorf("%s: shard %d gets the tally %v", name, shard, p.Tally)
			}
		}
		if strings.Join(got, ",") != c.want || !list.IsWhole() {
			t.Errorf("%s: got %q for %+v, want %s", name, got, list.Parts, c.want)
		}
	}
}

func TestBothHalvesGiveUpTheirParentsFileTogether(t *testing.T) {
	earlier := catalog.List{Parts: []catalog.Part{partOf(0, 2, 100, "ap", 1), partOf(1, 2, 100, "b", 0)}}
	for childs, want := range map[string]string{"apc": "", "ac": "0:[1]", "c": "0:[0 1]", "": "0:[0 1]"} {
		parts, got := []catalog.Part{partOf(0, 4, 50, "ap", 1), partOf(1, 2, 100, "b", 0), partOf(2, 4, 49, childs, 1)}, ""
		for _, p := range orphans(parts, series.Placement{Shards: 3, First: 2}, earlier) {
			got += fmt.Sprintf("%d:%v", p.Remainder, p.stale)
		}
		if got != want {
			t.Errorf("if the new half has the files %q, the shards give up %q, want %q", childs, got, want)
		}
	}
}

// Three shards have taken over from two, and one of the three has split. Only its halves can go on with the files.
func TestAFileIsGivenUpIfAShardOfAnotherShapeHasSeriesInIt(t *testing.T) {
	earlier := catalog.List{Parts: []catalog.Part{partOf(0, 2, 100, "a", 0), partOf(1, 2, 100, "b", 0)}}
	parts := []catalog.Part{partOf(0, 6, 33, "a", 0), partOf(1, 3, 60, "c", 0), partOf(2, 3, 67, "d", 0), partOf(3, 6, 33, "b", 0)}
	if plans := orphans(parts, series.Placement{Shards: 4, First: 3}, earlier); len(plans) != 2 {
		t.Errorf("the plans are %+v", plans)
	}
}
