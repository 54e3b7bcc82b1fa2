package cluster

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/heal"
)

// peerPatience is how long a peer may take to say what it holds. In a new cluster, most do not run yet.
const peerPatience = 3 * time.Second

// RequireNewShards fails if a running peer of one of the storage nodes has data. A disk that is
// formatted beside that peer would count as an old copy of the shard, where a blank one counts as none.
func RequireNewShards(ctx context.Context, t *topology.Topology, nodes []*topology.Node) error {
	ctx, cancel := context.WithTimeout(ctx, peerPatience)
	defer cancel()
	// Metrics are public, and `sluice init` has no credentials. A forged answer can only cause a refusal.
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	group, ctx := errgroup.WithContext(ctx)
	refuseIf := func(n, peer *topology.Node, metric, meaning string) {
		for _, scheme := range []string{"http://", "https://"} {
			group.Go(func() error {
				metrics, _ := Node{Name: peer.Name, URL: scheme + peer.Address}.Metrics(ctx, client) // none without an answer
				if metrics[metric] == 0 {
					return nil
				}
				return fmt.Errorf("refusing to format the disk of %s, since its peer %s, at %s, %s; "+
					"start %[1]s on an empty folder, and it copies what it is to hold", n.Name, peer.Name, peer.Address, meaning)
			})
		}
	}
	for _, n := range slices.DeleteFunc(slices.Clone(nodes), (*topology.Node).IsSpare) {
		replicas := t.Replicas(n.Shard)
		for _, peer := range slices.DeleteFunc(replicas[:], n.Is) {
			refuseIf(n, peer, "sluice_stored_series", "has data")
		}
		if n.Shard == 0 { // whose new disks found a map, even if other nodes have their seats by now
			for _, peer := range heal.Informed(t) {
				refuseIf(n, peer, "sluice_moved_shards", "shows that the cluster is not new")
			}
		}
	}
	return group.Wait()
}
