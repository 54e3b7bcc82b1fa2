package topology

// A Tree is the query servers through which a query reads all shards. A cluster in one place has a single tree.
// A cluster with sites has one in each site, so that no result passes from tier to tier over a long link.
type Tree struct {
	shards int
	tiers  [][]*Node
}

// TreeOf returns the tree that a query server sends its queries down. A server in no site has that of all servers.
func (t *Topology) TreeOf(n *Node) Tree { return t.TreeIn(t.SiteOf(n)) }

// TreeIn returns the tree of a site. For "", or a site without a root, it is that of all servers.
func (t *Topology) TreeIn(site string) Tree {
	if tiers := t.siteTiers[site]; tiers != nil {
		return Tree{t.Shards, tiers}
	}
	return Tree{t.Shards, t.tiers}
}

// Tier returns the servers that do the job of a tier, from 1 to the topology's Height. There is always one.
func (t Tree) Tier(tier int) []*Node { return t.tiers[tier-1] }

// Owner returns the index, in Tier(tier), of the server that serves shard by
// default. Each server owns a run of the servers below it, so subtrees nest.
func (t Tree) Owner(tier, shard int) int {
	index, of := shard, t.shards
	for _, servers := range t.tiers[:tier] {
		index, of = index*len(servers)/of, len(servers)
	}
	return index
}

// indexSites divides the tiers among the sites. Any query server can do the job of any tier, so where a site has no
// server of a tier, those of its next higher tier stand in.
func (t *Topology) indexSites() {
	t.siteTiers = make(map[string][][]*Node, len(t.Sites))
	for _, site := range t.Sites {
		tiers := make([][]*Node, len(t.tiers))
		var servers []*Node
		for i := len(tiers) - 1; i >= 0; i-- {
			if own := InSite(site, t.tiers[i]); len(own) > 0 {
				servers = own
			}
			tiers[i] = servers
		}
		if len(tiers) > 0 && tiers[len(tiers)-1] != nil {
			t.siteTiers[site] = tiers
		}
	}
}
