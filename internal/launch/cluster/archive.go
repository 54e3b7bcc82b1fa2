package cluster

import (
	"crypto/rand"
	"strings"

	"kestrelgrid.example/sluice/internal/model/topology"
)

func randomName() string { return strings.ToLower(rand.Text()[:8]) }

// drawArchiveHolder is for a cluster that may have been copied under release fd531f7c, which did not record that.
// Neither one's backups must remove the files that the other reads.
func drawArchiveHolder(t *topology.Topology) {
	if t.Archive.IsOn() {
		t.Archive.Holder = t.Cluster + "-" + randomName()
	}
}
