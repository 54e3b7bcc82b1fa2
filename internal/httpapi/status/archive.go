package status

import (
	"cmp"
	"fmt"

	"github.com/dustin/go-humanize/english"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// Archived is what a replica reads from the archive.
type Archived struct {
	Days  int   `json:"days"`
	Bytes int64 `json:"bytes"`
	// DaysDue wait to leave the disk or to return.
	DaysDue int64 `json:"days_due,omitempty"`
	// Failure says why it cannot rely on the archive.
	Failure string `json:"failure,omitempty"`
}

// An Archive sums up the replicas'. It has the most days of any, the bytes of one for each shard, and the first failure.
type Archive struct {
	URL string `json:"url"`
	Archived
	// Failing names the replicas that have a failure.
	Failing []string `json:"failing,omitempty"`
}

func archiveOf(t *topology.Topology, nodes []Node) *Archive {
	a, bytes := &Archive{URL: t.Archive.URL}, make(map[int]int64)
	for _, n := range nodes {
		if n.Disk == nil || n.Shard == nil {
			continue
		}
		own := n.Disk.Archived
		a.Days, a.DaysDue, bytes[*n.Shard] = max(a.Days, own.Days), max(a.DaysDue, own.DaysDue), max(bytes[*n.Shard], own.Bytes)
		if own.Failure != "" {
			a.Failure, a.Failing = cmp.Or(a.Failure, own.Failure), append(a.Failing, n.Name)
		}
	}
	if !t.Archive.IsOn() && a.Days == 0 {
		return nil
	}
	for _, ofShard := range bytes {
		a.Bytes += ofShard
	}
	return a
}

func (a *Archive) describe() string {
	place := cmp.Or(printable(a.URL), "a place that this server's topology lacks")
	text := fmt.Sprintf("Archive: %s, %s, in %s. Days due to move: %d.\n", english.Plural(a.Days, "day", ""), size(a.Bytes), place, a.DaysDue)
	if len(a.Failing) > 0 {
		text += fmt.Sprintf("The archive fails for %s, such as %s: %s\n",
			english.Plural(len(a.Failing), "replica", ""), printable(a.Failing[0]), printable(a.Failure))
	}
	return text
}
