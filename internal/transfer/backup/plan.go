package backup

import (
	"cmp"
	"slices"

	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A part is written whole if it has grown by a wholeShare-th, or if its patches have reached two of those.
const wholeShare = 4

// A plan says how one shard's day gets into a backup.
type plan struct {
	// Part has the earlier files to keep. Without any, the day is written whole.
	catalog.Part
	// isCurrent says that they hold all that the shard does, so nothing need be written.
	isCurrent bool
	// stale lists those that must go all the same.
	stale []int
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

// orphans returns plans for the parts that still have a file from before a split, which another half has given up.
// Otherwise that file would stay for their sake, with all that the other half has deleted.
func orphans(parts []catalog.Part, cluster series.Placement, earlier ...catalog.List) (plans []plan) {
	givenUp := make(map[string]bool)
	for _, list := range earlier {
		for shard, was := range inherit(list, cluster) {
			for _, old := range cmp.Or(was, new(catalog.Part)).Files {
				if !slices.ContainsFunc(parts[shard].Files, func(f catalog.File) bool { return f.Name == old.Name }) {
					givenUp[old.Name] = true
				}
			}
		}
	}
	for _, part := range parts {
		p := plan{Part: part}
		for i, f := range part.Files {
			if givenUp[f.Name] {
				p.stale = append(p.stale, i)
			}
		}
		if len(p.stale) > 0 {
			plans = append(plans, p)
		}
	}
	return plans
}
