package override

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// A Choice says which founding to keep, of a shard that has had several. Nothing else can tell which has the data.
type Choice string

// The choices. Without one, such a shard is left alone.
const (
	KeepFirst Choice = "first"
	KeepLast  Choice = "last"
)

// foundings holds those of one shard, each with the nodes whose disks have it, in their seats.
// One that only the map names has no nodes.
type foundings map[raft.Founding][]*topology.Node

func (fs foundings) add(f raft.Founding, nodes ...*topology.Node) {
	if f != 0 {
		fs[f] = append(fs[f], nodes...)
	}
}

func (fs foundings) addSurvey(s *shardSurvey) {
	for seat, node := range s.nodes {
		if f := s.surveys[seat].Founding; !slices.ContainsFunc(fs[f], node.Is) {
			fs.add(f, node.In(s.seat(seat)))
		}
	}
}

// chooseFounding is choose for the operator's Choice. It gives up no founding that has split the shard, since a
// cluster cannot shrink, and the children would go on with that one's series.
func (cfg Config) chooseFounding(s *shardSurvey) (kept raft.Founding, others []raft.Founding, err error) {
	kept, others, err = s.foundings.choose(cfg.Keep)
	t := cfg.Topology
	for child := t.FirstShards(); child < t.Shards && len(others) > 0; child++ {
		if f := raft.Founding(t.Layout().SeatedAt[child].Founding); t.Parent(child) == s.shard && slices.Contains(others, f) {
			return 0, nil, fmt.Errorf("the data that was initialized at %s has since been split to make shard %d, and cannot be given up; "+
				"keep that data, and the other disks are set aside", f, child)
		}
	}
	return kept, others, err
}

// choose returns the founding to keep, which is 0 if none is known, and those to give up.
func (fs foundings) choose(keep Choice) (kept raft.Founding, others []raft.Founding, _ error) {
	switch all := slices.Sorted(maps.Keys(fs)); {
	case len(all) == 0:
		return 0, nil, nil
	case len(all) == 1, keep == KeepFirst:
		return all[0], all[1:], nil
	case keep == KeepLast:
		return all[len(all)-1], all[:len(all)-1], nil
	default:
		return 0, nil, fmt.Errorf("it was initialized more than once, as when `sluice init` is run again: %s; "+
			"choose the data to keep with --keep-founding first or last, and the other disks are set aside", fs)
	}
}

func (fs foundings) String() string {
	var each []string
	for _, f := range slices.Sorted(maps.Keys(fs)) {
		var names []string
		for _, node := range fs[f] {
			names = append(names, node.Name)
		}
		if names == nil {
			names = []string{"no node that answers"}
		}
		each = append(each, fmt.Sprintf("at %s (%s)", f, strings.Join(names, ", ")))
	}
	return strings.Join(each, ", and ")
}
