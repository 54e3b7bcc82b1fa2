package topology

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Sites names the three racks that are data centres, in the order in which they should lead. It is empty in a cluster
// that runs in one place.
//
// A site is a rack that is far away and may fail as a whole. Nodes therefore have no label for it other than their
// Rack. What sites add is a strict rule in place of a preference: each shard has one replica in each site, so that any
// two replicas, and with them every saved write, are in two sites. Validate enforces that for the seats in the topology
// file, and package heal for every later change.
//
// A spare or a query server may be in no site, as when its machine was added before the cluster had sites. Such a
// spare is never given a seat. A replica that the map has seated outside its site is Misplaced, and healing moves it.
type Sites []string

// Of returns the site of a node, or "" if it is in none.
func (s Sites) Of(n *Node) string {
	if slices.Contains(s, n.Rack) {
		return n.Rack
	}
	return ""
}

// SiteOf is Sites.Of for a node that may be from an earlier snapshot, which need not have known its machine's rack.
func (t *Topology) SiteOf(n *Node) string {
	if len(t.Sites) == 0 {
		return ""
	}
	return t.Sites.Of(cmp.Or(t.Node(n.Name), n))
}

// Without returns the sites in which none of the nodes is, in the order of s.
func (s Sites) Without(nodes []*Node) Sites {
	return slices.DeleteFunc(slices.Clone(s), func(site string) bool {
		return slices.ContainsFunc(nodes, func(n *Node) bool { return n.Rack == site })
	})
}

// Allow reports whether a node may be a replica of the same shard as its peers: it must be in a site that has none of
// them. Without sites, any node may.
func (s Sites) Allow(n *Node, peers []*Node) bool {
	sharesRack := func(peer *Node) bool { return peer.Rack == n.Rack }
	return len(s) == 0 || s.Of(n) != "" && !slices.ContainsFunc(peers, sharesRack)
}

// Validate checks the names alone.
func (s Sites) Validate() error {
	if len(s) != 0 && len(s) != Replicas {
		return fmt.Errorf(`"sites" has %d names, but needs %d, one for each replica of a shard`, len(s), Replicas)
	}
	for i, site := range s {
		if site == "" || site != strings.TrimSpace(site) {
			return fmt.Errorf(`"sites" has the name %q, but a name cannot be empty, or begin or end with a space`, site)
		}
		if slices.Contains(s[:i], site) {
			return fmt.Errorf(`"sites" names %q twice`, site)
		}
	}
	return nil
}

// InSite returns those of some nodes that are in a site.
func InSite(site string, nodes []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return n.Rack != site })
}

// Misplaced returns the shards that do not have one replica in each site. A cluster can have such shards from the
// time before it had sites, when healing took a spare from any rack.
func (t *Topology) Misplaced() (shards []int) {
	for shard, replicas := range t.replicas {
		if len(t.Sites.Without(replicas[:])) > 0 {
			shards = append(shards, shard)
		}
	}
	return shards
}

// validateSites checks the nodes against the sites. The nodes are valid otherwise.
func (t *Topology) validateSites() error {
	if len(t.Sites) == 0 {
		return nil
	}
	if t.NoRacks {
		return errors.New(`"sites" names racks, so it cannot go with "no_racks"`)
	}
	stated, isLocal := statedRacks(t.Nodes), isLocal(t.Nodes)
	roots, replicas := []*Node(nil), make([][]*Node, t.Shards)
	for _, filed := range t.Nodes {
		racks := stated[filed.Host()]
		if len(racks) > 1 && !isLocal {
			return fmt.Errorf(`the nodes on %s name the racks %q and %q, but a machine is in one site`, filed.Host(), racks[0], racks[1])
		}
		n := *filed
		n.Rack = cmp.Or(n.Rack, soleRack(racks))
		switch {
		case n.Role == Root:
			roots = append(roots, &n)
		case n.Role != Storage || n.IsSpare():
		case t.Sites.Of(&n) == "":
			return fmt.Errorf(`node %s: "rack" is %q, but a replica must be in one of the sites %q`, n.Name, n.Rack, t.Sites)
		case !t.Sites.Allow(&n, replicas[n.Shard]):
			return fmt.Errorf(`%s and %s are both in site %q, but shard %d needs one replica in each site; `+
				`give one of them an address in the site that the shard lacks (see docs/sites.md)`, InSite(n.Rack, replicas[n.Shard])[0].Name, n.Name, n.Rack, n.Shard)
		default:
			replicas[n.Shard] = append(replicas[n.Shard], &n)
		}
	}
	if lacking := t.Sites.Without(roots); len(lacking) > 0 {
		return fmt.Errorf(`site %q has no root, so its clients would be cut off with it; list one in the file, `+
			`on a machine with that "rack"`, lacking[0])
	}
	return nil
}
