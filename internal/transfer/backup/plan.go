package backup

import (
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

const (
	// maxFiles bounds what a reader of one part must merge. The next patch then replaces the earlier ones.
	maxFiles = 8
	// A part is written whole if it has grown by a wholeShare-th, or if its patches have reached two of those.
	wholeShare = 4
)

// A plan says how one shard's day gets into a backup.
type plan struct {
	// Part has the earlier files to keep. Without any, the day is written whole.
	catalog.Part
	// isCurrent says that they hold all that the shard does, so nothing need be written.
	isCurrent bool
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
		case !isConfirmed || part.Samples <= now.Samples && now.Samples <= part.Samples+part.Samples/wholeShare:
			p.Files = filesToPatch(part.Files)
		}
	}
	return plans
}

// filesToPatch returns those of a part's files that stay below its next patch.
func filesToPatch(files []catalog.File) []catalog.File {
	if len(files) == 0 {
		return nil
	}
	var patches int64
	for _, f := range files[1:] {
		patches += f.Bytes
	}
	switch {
	case patches > 2*files[0].Bytes/wholeShare:
		return nil
	case len(files) >= maxFiles:
		return files[:1]
	}
	return files
}

// orphans returns the shards whose parts still begin with a file from before a split, which another half has given up.
// They are written whole too, or that file would stay for their sake, with all that the other half has deleted.
func orphans(earlier catalog.List, cluster series.Placement, parts []catalog.Part) (shards []int) {
	base := func(p *catalog.Part) string {
		if p == nil || len(p.Files) == 0 {
			return ""
		}
		return p.Files[0].Name
	}
	givenUp := make(map[string]bool)
	for shard, was := range inherit(earlier, cluster) {
		if base(was) != "" && base(was) != base(&parts[shard]) {
			givenUp[base(was)] = true
		}
	}
	for shard := range parts {
		if givenUp[base(&parts[shard])] {
			shards = append(shards, shard)
		}
	}
	return shards
}
