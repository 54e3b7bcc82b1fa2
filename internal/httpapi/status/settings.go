package status

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// A Variant is one value of a setting of the topology file, and the nodes that run with it.
type Variant struct {
	Value string `json:"value"`
	// Nodes counts them, and Example names one.
	Nodes   int    `json:"nodes"`
	Example string `json:"example"`
}

// Settings has the variants of each setting, the most common first. They should have one each, except during a rolling restart.
type Settings map[string][]Variant

func settingsOf(reports []Report) Settings {
	all := Settings{}
	for _, r := range reports {
		for name := range r.Settings {
			all[name] = nil
		}
	}
	for _, r := range reports {
		if r.Settings == nil {
			continue
		}
		for name := range all {
			value := cmp.Or(r.Settings[name], topology.NotSet) // a node need not know every setting
			if i := slices.IndexFunc(all[name], func(v Variant) bool { return v.Value == value }); i >= 0 {
				all[name][i].Nodes++
			} else {
				all[name] = append(all[name], Variant{value, 1, r.Node.Name})
			}
		}
	}
	for _, variants := range all {
		slices.SortStableFunc(variants, func(a, b Variant) int { return cmp.Compare(b.Nodes, a.Nodes) })
	}
	return all
}

// Differences has a line for each setting in which nodes differ.
func (s Settings) Differences() (lines []string) {
	for _, name := range slices.Sorted(maps.Keys(s)) {
		var each []string
		for _, v := range s[name] {
			each = append(each, fmt.Sprintf("%s on %s, such as %s", clip(v.Value, maxTextRunes), english.Plural(v.Nodes, "node", ""), v.Example))
		}
		if len(each) > 1 {
			lines = append(lines, fmt.Sprintf("%q is %s", name, strings.Join(each, ", and ")))
		}
	}
	return lines
}

// CheckSettings fails if nodes differ in their settings, or if no replica has told its own.
func (c *Cluster) CheckSettings() error {
	if differences := c.Settings.Differences(); len(differences) > 0 {
		return fmt.Errorf("%s; restart the nodes that have yet to read the current topology file", strings.Join(differences, "; "))
	}
	if !slices.ContainsFunc(c.Nodes, func(n Node) bool { return n.Shard != nil && n.hasToldSettings }) {
		return errors.New("no replica has told its retention and archive; they may all be down")
	}
	return nil
}
