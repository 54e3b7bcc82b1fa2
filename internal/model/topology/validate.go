package topology

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Limits on a topology.
const (
	MaxShards = 1 << 16
	MaxTiers  = 8
	// MaxSyntheticSeries keeps the generator's arithmetic within 64 bits.
	MaxSyntheticSeries int64 = 1e15
	// MinMemory is the smallest budget of a node.
	MinMemory = 64 << 20

	// MinRetention is the shortest retention period. Whole days are deleted, so a shorter one is a typing error.
	MinRetention = 24 * time.Hour

	maxNameBytes = 63
)

// Validate returns the first thing that is wrong with t, or nil.
func (t *Topology) Validate() error {
	switch {
	case !isName(t.Cluster):
		return fmt.Errorf(`"cluster" is %q, but must be an id of %s`, t.Cluster, nameRule)
	case t.Shards < 1 || t.Shards > MaxShards:
		return fmt.Errorf(`"shards" is %d, but must be from 1 to %d`, t.Shards, MaxShards)
	case t.Synthetic.Series < 0 || t.Synthetic.Series > MaxSyntheticSeries:
		return fmt.Errorf("the number of synthetic series is %d, but must be from 0 to %d",
			t.Synthetic.Series, MaxSyntheticSeries)
	case t.HealAfter < 0:
		return errors.New(`"heal_after" is negative`)
	case t.Retention != 0 && t.Retention < MinRetention:
		return fmt.Errorf(`"retention" is %v, but must be at least 1d, or 0 to keep all; "m" is minutes, so write `+
			`months as days, such as 180d`, t.Retention)
	}
	if err := t.ValidateSettings(); err != nil {
		return err
	}
	for i, n := range t.Nodes {
		if n == nil || !isName(n.Name) {
			return fmt.Errorf(`node number %d needs a "name" of %s`, i+1, nameRule)
		}
		if err := n.validate(t.Shards); err != nil {
			return fmt.Errorf("node %s: %w", n.Name, err)
		}
	}
	if err := t.validateClaims(); err != nil {
		return err
	}
	if err := t.validateTiers(); err != nil {
		return err
	}
	return t.validateSites()
}

const nameRule = "1 to 63 letters, digits and hyphens, with no hyphen first"

// isName reports whether s is safe as a file name, a flag's value and a name in a certificate.
func isName(s string) bool {
	return s != "" && len(s) <= maxNameBytes && s[0] != '-' && !strings.ContainsFunc(s, func(r rune) bool {
		return r != '-' && (r < '0' || r > '9') && (r < 'a' || r > 'z') && (r < 'A' || r > 'Z')
	})
}

func (n *Node) validate(shards int) error {
	host, port, err := net.SplitHostPort(n.Address)
	if number, _ := strconv.Atoi(port); err != nil || host == "" || number < 1 || number > 65535 {
		return fmt.Errorf(`"address" is %q, but must be host:port, with a port from 1 to 65535`, n.Address)
	}
	if n.Memory < MinMemory {
		return fmt.Errorf(`"memory" is %d bytes, but must be %s or more`, n.Memory, humanize.IBytes(MinMemory))
	}
	switch n.Role {
	case Root, Mid, Leaf, Worker:
		if n.Role == Worker && n.Tier != WorkerTier {
			return fmt.Errorf(`"tier" is %d, but must be %d for a worker`, n.Tier, WorkerTier)
		}
		if n.Tier < 1 || n.Tier > MaxTiers {
			return fmt.Errorf(`"tier" is %d, but must be from 1 to %d`, n.Tier, MaxTiers)
		}
		if n.Shard != 0 || n.Replica != 0 || n.DataDir != "" {
			return errors.New(`only storage nodes have "shard", "replica" and "data_dir"`)
		}
	case Storage:
		switch {
		case n.Tier != 0:
			return errors.New(`storage nodes have no "tier"`)
		case n.Shard < NoShard || n.Shard >= shards:
			return fmt.Errorf(`"shard" is %d, but the cluster has shards 0 to %d, and a spare has -1`, n.Shard, shards-1)
		case n.Replica < 0 || n.Replica >= Replicas:
			return fmt.Errorf(`"replica" is %d, but must be 0, 1 or 2`, n.Replica)
		case !filepath.IsAbs(n.DataDir):
			return fmt.Errorf(`"data_dir" is %q, but must be an absolute path`, n.DataDir)
		}
	default:
		return fmt.Errorf(`"role" is %q, but must be root, mid, leaf, worker or storage`, n.Role)
	}
	return nil
}

// validateClaims checks that no two nodes claim the same thing, and that every replica is claimed.
func (t *Topology) validateClaims() error {
	type folder struct{ host, path string }
	var (
		names     = make(map[string]bool, len(t.Nodes))
		addresses = make(map[string]*Node, len(t.Nodes))
		folders   = make(map[folder]*Node, len(t.Nodes))
		replicas  = make([][Replicas]*Node, t.Shards)
	)
	for _, n := range t.Nodes {
		if names[n.Name] {
			return fmt.Errorf("two nodes are named %s", n.Name)
		}
		if other := addresses[n.Address]; other != nil {
			return fmt.Errorf("%s and %s have the same address, %s", other.Name, n.Name, n.Address)
		}
		names[n.Name], addresses[n.Address] = true, n
		if n.Role != Storage {
			continue
		}
		disk := folder{n.Host(), filepath.Clean(n.DataDir)}
		if other := folders[disk]; other != nil {
			return fmt.Errorf("%s and %s have the same data_dir, %s on %s", other.Name, n.Name, disk.path, disk.host)
		}
		if folders[disk] = n; n.IsSpare() {
			continue
		}
		if other := replicas[n.Shard][n.Replica]; other != nil {
			return fmt.Errorf("%s and %s are both replica %d of shard %d", other.Name, n.Name, n.Replica, n.Shard)
		}
		replicas[n.Shard][n.Replica] = n
	}
	for shard, nodes := range replicas {
		for replica, n := range nodes {
			if n == nil {
				return fmt.Errorf("shard %d has no replica %d; each shard needs %d storage nodes",
					shard, replica, Replicas)
			}
		}
	}
	return nil
}

func (t *Topology) validateTiers() error {
	var servers [MaxTiers + 1]int
	height := 0
	tree := slices.DeleteFunc(slices.Clone(t.Nodes), func(n *Node) bool { return n.Role == Storage || n.Role == Worker })
	for _, n := range tree {
		servers[n.Tier]++
		height = max(height, n.Tier)
	}
	if height == 0 {
		return errors.New("there is no query server")
	}
	for tier := 1; tier < height; tier++ {
		if servers[tier] == 0 {
			return fmt.Errorf("tier %d has no query server, though tier %d has", tier, height)
		}
	}
	for _, n := range tree {
		if want := roleAt(n.Tier, height); n.Role != want {
			return fmt.Errorf(`node %s: "role" is %s, but tier %d of %d holds the role %s`,
				n.Name, n.Role, n.Tier, height, want)
		}
	}
	return nil
}

func roleAt(tier, height int) Role {
	switch tier {
	case height:
		return Root
	case 1:
		return Leaf
	default:
		return Mid
	}
}
