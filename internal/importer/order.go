package importer

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/continuity"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A successor is a backup as an earlier one sees it.
type successor struct {
	*backup
	// doubt says why a difference between the two need not come from an edit, if it need not.
	doubt string
	// isForeign says that the two are not known to show one cluster.
	isForeign bool
	// cannotDecide says that it must supersede nothing, whatever Config.Lost says.
	cannotDecide bool
}

// orderBackups gives each backup its successors.
func (j *importJob) orderBackups(ctx context.Context) error {
	j.dropCopies()
	if !j.InOrder {
		slices.SortStableFunc(j.backups, (*backup).compareAge)
	}
	traceLosses(j.backups)
	clusters := clusterSeries{job: j, hashes: make(map[string]map[uint64]struct{}), related: make(map[[2]string]bool)}
	for i, b := range j.backups {
		for k, other := range j.backups {
			if some, _ := other.sharesShards(b); !some || !other.overlaps(b) {
				continue
			}
			s, err := j.relate(ctx, b, other, k > i, &clusters)
			if err != nil {
				return err
			} else if s == nil {
				continue
			}
			if j.Mapping.NamesColumns() {
				s.doubt, s.cannotDecide = "the flags for columns make plain tables of both", true
			}
			b.successors = append(b.successors, s)
		}
		if err := j.addUndated(ctx, b, &clusters); err != nil {
			return err
		}
	}
	return nil
}

// dropCopies keeps only the last of the backups that have one manifest, whose checksum each has been verified against.
func (j *importJob) dropCopies() {
	if j.Mapping.NamesColumns() { // they are tables then, and their folders may give them labels
		return
	}
	isCopy := make(map[*input]bool)
	for i, b := range j.backups {
		isCopy[b.input] = b.isDated() && slices.ContainsFunc(j.backups[i+1:], func(other *backup) bool {
			return b.began() == other.began() && reflect.DeepEqual(b.manifest, other.manifest)
		})
	}
	j.backups = slices.DeleteFunc(j.backups, func(b *backup) bool { return isCopy[b.input] })
	j.inputs = slices.DeleteFunc(j.inputs, func(in *input) bool { return isCopy[in] })
}

// relate returns other as b sees it, or nil if it has no say over b. follows says that it comes after b in the list.
func (j *importJob) relate(ctx context.Context, b, other *backup, follows bool, clusters *clusterSeries) (*successor, error) {
	s := &successor{backup: other, isForeign: b.manifest.Cluster != other.manifest.Cluster || !b.isDated()}
	if s.isForeign {
		if related, err := clusters.shareSeries(ctx, b.manifest.Cluster, other.manifest.Cluster); err != nil || !related {
			return nil, err
		}
	}
	isRecorded := isOrdered(b, other)
	switch {
	case j.InOrder && isRecorded && !s.isForeign && follows && b.compareAge(other) > 0:
		return nil, fmt.Errorf("--in-order: %s is named before %s, but their manifests show it to be the later", b.Name, other.Name)
	case !j.InOrder && !isRecorded && b.isDated():
		s.doubt, s.cannotDecide = "nothing shows which of the two is the later", true
	case !follows:
		return nil, nil
	case !b.isDated():
		s.doubt = "no manifest says which cluster the first one shows, and when"
	case s.isForeign:
		s.doubt = "they are of two clusters, as after a move or a restore"
	case !isRecorded:
		s.doubt = "their manifests do not show whether the cluster lost data between the two"
	default:
		s.doubt = signOfLoss(b, other)
	}
	return s, nil
}

// addUndated gives a backup as its last successors the exports without a manifest that have some of its series and time.
func (j *importJob) addUndated(ctx context.Context, b *backup, clusters *clusterSeries) error {
	for _, other := range j.backups {
		if other.hasManifest || !b.overlaps(other) || other.newest < b.oldest {
			continue
		}
		if related, err := clusters.shareSeries(ctx, b.manifest.Cluster, other.manifest.Cluster); err != nil {
			return err
		} else if related {
			const doubt = "it has no manifest, so it may be the later one, and show a deletion"
			b.successors = append(b.successors, &successor{backup: other, doubt: doubt, isForeign: true, cannotDecide: true})
		}
	}
	return nil
}

// began is by a server's clock. It is 0 for a backup without a history, and -1 for one that is not even dated.
func (b *backup) began() int64 {
	switch h := b.manifest.History; {
	case !b.isDated():
		return -1
	case h != nil:
		return h.Began
	}
	return 0
}

// compareAge goes by the shards' logs. A server's clock orders only what those do not.
func (b *backup) compareAge(other *backup) int {
	return cmp.Or(b.compareLogs(other), cmp.Compare(b.began(), other.began()))
}

// compareLogs returns 0 if the logs are unknown, the same, or of two histories, or if the backups began together.
func (b *backup) compareLogs(other *backup) (order int) {
	own, others := b.shardsBeside(other)
	for i, shard := range own {
		if shard.Holds(others[i].Log) == continuity.Diverged {
			return 0
		}
		if shard.From == 0 || others[i].From == 0 {
			continue
		}
		next := cmp.Compare(shard.From, others[i].From)
		if next*order < 0 {
			return 0
		}
		order = cmp.Or(order, next)
	}
	return order
}

// shardsBeside returns nothing unless both backups describe one cluster, in one lineage. A shard that is split keeps
// its number and its log, so they are compared in those that both have.
func (b *backup) shardsBeside(other *backup) (own, others []files.ShardHistory) {
	m, n := b.manifest, other.manifest
	if m.Cluster != n.Cluster || m.History == nil || n.History == nil {
		return nil, nil
	}
	if m.Lineage > other.began() || n.Lineage > b.began() { // a new lineage's log may be the old one cut short
		return nil, nil
	}
	both := min(len(m.History.Shards), len(n.History.Shards))
	return m.History.Shards[:both], n.History.Shards[:both]
}

// isOrdered reports whether compareAge can be trusted. A client's clock is no evidence, so both need a history.
func isOrdered(a, b *backup) bool {
	if a.manifest.History == nil || b.manifest.History == nil || a.compareAge(b) == 0 {
		return false
	}
	if a.began() > b.began() {
		a, b = b, a
	}
	// If b ended with a shorter log than a began with, either a server's clock is wrong or a shard went back in time.
	first, second := a.shardsBeside(b)
	for i, shard := range second {
		if 0 < shard.End() && shard.End() < first[i].From && shard.Holds(first[i].Log) != continuity.Diverged {
			return false
		}
	}
	return true
}

// traceLosses hands each sign of a loss on to the cluster's later backups, as the disks forget them in time.
func traceLosses(ordered []*backup) {
	type trace struct {
		lineage int64
		forks   int
		longest []result.Log // by shard, since the last fork
	}
	traces := make(map[string]*trace)
	for _, b := range ordered {
		t := cmp.Or(traces[b.manifest.Cluster], new(trace))
		traces[b.manifest.Cluster] = t
		forked := false
		history := cmp.Or(b.manifest.History, &files.History{})
		if known := history.Placement(len(t.longest)); len(t.longest) > 0 && known.Shards > 0 {
			for i := known.Shards; i < len(history.Shards); i++ { // a new shard continues its parent's log
				t.longest = append(t.longest, t.longest[known.ShardOfHash(uint64(i))])
			}
		}
		t.longest = append(t.longest, make([]result.Log, max(len(history.Shards)-len(t.longest), 0))...)
		for i, shard := range history.Shards {
			diverges := shard.Holds(t.longest[i]).MayBeLost()
			if diverges || shard.End() > t.longest[i].End() {
				t.longest[i] = shard.Log
			}
			forked = forked || diverges
		}
		if forked {
			t.forks++
		}
		t.lineage = max(t.lineage, b.manifest.Lineage)
		b.lineage, b.forks = t.lineage, t.forks
		if history.Forked {
			t.forks++
		}
	}
}

// hidesLosses reports whether b may have samples of a shard whose log it does not record.
func (b *backup) hidesLosses() bool {
	m := b.manifest
	asked := askedResidues(m.History, m.Query)
	for i, shard := range m.History.Shards {
		held := residueOf(m.History, i, len(m.History.Shards))
		isMissing := slices.ContainsFunc(m.Trailer.Missing, func(gap result.MissingShard) bool {
			return residueOf(m.History, gap.Shard, gap.ShardCount).Contains(held) && len(gap.After.Key) == 0 && len(gap.Through) == 0
		})
		if shard.End() == 0 && !isMissing && (len(asked) == 0 || slices.ContainsFunc(asked, held.Overlaps)) {
			return true
		}
	}
	return false
}

// signOfLoss says why a cluster may have lost data between two of its backups, unless their manifests rule it out.
func signOfLoss(earlier, later *backup) string {
	switch {
	case later.lineage > earlier.began():
		return mayHaveLost + "sluice init or an override, or else an upgrade, was run at " + result.FormatTime(later.lineage)
	case later.forks > earlier.forks:
		return mayHaveLost + "a shard's log has another history, as after sluice init or an override, " +
			"or on disks that were rolled back, or else the whole shard has restarted too often to rule that out"
	case later.manifest.LineageUnknown:
		return mayHaveLost + "the later one could not learn whether sluice init or an override was run"
	case earlier.hidesLosses() || later.hidesLosses():
		return "one of the two does not record every shard's log, so a loss looks like an edit"
	}
	return ""
}

const mayHaveLost = "the cluster may have lost data between the two: "

// clusterSeries tells a cluster that has taken another's place from one that has nothing to do with it.
type clusterSeries struct {
	job     *importJob
	hashes  map[string]map[uint64]struct{} // of the series in each cluster's backups
	related map[[2]string]bool
}

func (c *clusterSeries) shareSeries(ctx context.Context, a, b string) (bool, error) {
	if related, known := c.related[[2]string{a, b}]; known {
		return related, nil
	}
	if err := cmp.Or(c.read(ctx, a), c.read(ctx, b)); err != nil {
		return false, err
	}
	related := false
	for hash := range c.hashes[a] {
		if _, related = c.hashes[b][hash]; related {
			break
		}
	}
	c.related[[2]string{a, b}] = related
	return related, nil
}

func (c *clusterSeries) read(ctx context.Context, cluster string) error {
	if c.hashes[cluster] != nil {
		return nil
	}
	hashes := make(map[uint64]struct{})
	c.hashes[cluster] = hashes
	for _, b := range c.job.backups {
		if b.manifest.Cluster != cluster {
			continue
		}
		if err := c.job.readExport(ctx, b.input, func(key series.Key, _ chunk.Samples) error {
			hashes[xxhash.Sum64(key)] = struct{}{}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}
