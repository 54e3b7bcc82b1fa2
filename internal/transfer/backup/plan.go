package backup

import (
	"slices"

	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A part is written whole if its samples have grown by over 1/wholeShare, or its patches exceed 2/wholeShare of its slices' size.
const wholeShare = 4

// A plan says how one shard's day gets into a backup.
type plan struct {
	// Part has the earlier files to keep. Without any, the day is written whole.
	catalog.Part
	// isCurrent says that the files hold all that the shard does, so nothing need be written.
	isCurrent bool
	// stale has the indexes of the files that must be replaced even so.
	stale []int
}

// without returns a plan that also replaces those of p's files whose names are given.
func (p plan) without(names map[string]bool) plan {
	for i, f := range p.Files {
		if names[f.Name] {
			p.stale, p.isCurrent = append(p.stale, i), false
		}
	}
	return p
}

// inherit returns, for each of a cluster's shards, the part of an earlier list that has all its hashes, or nil.
func inherit(list catalog.List, cluster series.Placement) []*catalog.Part {
	parts := make([]*catalog.Part, cluster.Shards)
	for i, p := range list.Parts {
		for shard := p.Remainder; list.ShardBy == cluster.By && shard < cluster.Shards; shard += p.Modulus {
			if p.Contains(cluster.Residue(shard)) {
				parts[shard] = &list.Parts[i]
			}
		}
	}
	return parts
}

// planDay decides for each shard by its tally, which is nil if it is unconfirmed.
// The halves of a shard that was split both go on with its files, each for its own hashes.
func planDay(earlier catalog.List, cluster series.Placement, tallies []*stream.Tally) []plan {
	parts, heirs := inherit(earlier, cluster), make(map[*catalog.Part][]*stream.Tally)
	for shard, part := range parts {
		heirs[part] = append(heirs[part], tallies[shard])
	}
	plans := make([]plan, cluster.Shards)
	for shard, part := range parts {
		p := &plans[shard]
		p.Residue, p.isCurrent = cluster.Residue(shard), tallies[shard] != nil && tallies[shard].Samples == 0
		if p.isCurrent || part == nil {
			continue
		}
		switch now, isConfirmed := stream.SumTallies(heirs[part]); {
		case isConfirmed && now == part.Tally:
			p.Tally, p.Files, p.isCurrent = *tallies[shard], part.Files, true
		case (!isConfirmed || now.Samples <= part.Samples+part.Samples/wholeShare) && hasSmallPatches(*part):
			p.Files = part.Files
		}
	}
	return plans
}

func hasSmallPatches(p catalog.Part) bool {
	return sizeOf(p.Files[p.Slices():]) <= 2*sizeOf(p.Files[:p.Slices()])/wholeShare
}

func sizeOf(files []catalog.File) (bytes int64) {
	for _, f := range files {
		bytes += f.Bytes
	}
	return bytes
}

// orphans returns plans to rewrite the files that several shards have series in, as after a split, and that one has dropped.
// Otherwise another would keep such a file in the backup, with all the samples that the first has deleted.
func orphans(parts []catalog.Part, cluster series.Placement, earlier ...catalog.List) (plans []plan) {
	givenUp := make(map[string]bool)
	for _, list := range earlier {
		for _, was := range list.Parts {
			for _, heir := range parts {
				if list.ShardBy == cluster.By && heir.Overlaps(was.Residue) {
					noteDropped(givenUp, was.Files, heir.Files)
				}
			}
		}
	}
	for _, part := range parts {
		if p := (plan{Part: part}).without(givenUp); len(p.stale) > 0 {
			plans = append(plans, p)
		}
	}
	return plans
}

func noteDropped(names map[string]bool, before, now []catalog.File) {
	for _, old := range before {
		if !slices.ContainsFunc(now, func(f catalog.File) bool { return f.Name == old.Name }) {
			names[old.Name] = true
		}
	}
}
