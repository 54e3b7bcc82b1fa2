package status

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// maxRows keeps the text of a large cluster readable.
const maxRows = 40

// WriteText prints c for a terminal. Unless all is set, it cuts long tables and
// leaves out the healthy nodes of a large cluster.
func (c *Cluster) WriteText(w io.Writer, all bool) error {
	var text bytes.Buffer
	section := func(title, columns string, rows [][]string) {
		if len(rows) == 0 {
			fmt.Fprintf(&text, "\n%s: none\n", title)
			return
		}
		fmt.Fprintf(&text, "\n%s: %d\n", title, len(rows))
		table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "  "+columns)
		for i, row := range rows {
			if i == maxRows && !all {
				fmt.Fprintf(table, "  and %d more, which --all shows\n", len(rows)-i)
				break
			}
			for _, cell := range row[:len(row)-1] {
				fmt.Fprintf(table, "  %s\t", printable(cell))
			}
			fmt.Fprintf(table, "  %s\n", printable(row[len(row)-1]))
		}
		_ = table.Flush() // a buffer takes everything
	}

	fmt.Fprintf(&text, "Cluster %s, as %s sees it\n%s\n", printable(c.Cluster), printable(c.Server), c.headline())
	fmt.Fprintf(&text, "%s\n%s\n%s", printable(c.versions()), printable(c.holdings()), c.placement())
	if c.Map != nil {
		fmt.Fprintln(&text, printable(c.Map.describe()))
	}
	if c.Archive != nil {
		text.WriteString(c.Archive.describe())
	}
	for _, difference := range c.Settings.Differences() {
		fmt.Fprintf(&text, "The nodes' settings differ: %s.\n", printable(difference))
	}
	if len(c.Sites) > 0 {
		section("Sites", columns("NAME", "READY NODES", "READY REPLICAS", "PLACERS", "SPARES", "STATE"), c.siteRows())
	}
	for _, advice := range c.siteAdvice() {
		fmt.Fprintln(&text, "  "+printable(advice))
	}
	section("Shards without a quorum", columns("SHARD", "WAITS FOR"), c.shardRows())
	if c.Remedy != "" {
		fmt.Fprintf(&text, "\n%s\n", printable(c.Remedy))
	}
	if c.GrowsTo > 0 {
		fmt.Fprintf(&text, "\nGrowing: %d of %d shards.\n", c.Shards, c.GrowsTo)
	}
	if len(c.Copies) > 0 {
		section("Copies", columns("SHARD", "REPLACES", "LEARNER", "PROGRESS"), c.copyRows())
	}
	if rows := c.machineRows(); len(rows) > 0 {
		section("Machines that are not simply up", columns("HOST", "RACK", "REPLICAS", "SPARES", "STATE"), rows)
	}
	if len(c.Losses) > 0 {
		section("Losses that queries warn of", columns("SHARD", "OVERRIDDEN AT"), c.lossRows())
		fmt.Fprintln(&text, "  Once they are restored or accepted: sluice override --server URL --all --acknowledge")
	}
	if len(c.Moves) > 0 {
		section("Replicas that share a rack with a peer", columns("NODE", "MOVE IT TO ONE OF"), c.moveRows())
		fmt.Fprintln(&text, `  See SluiceReplicasShareARack in the runbooks.`)
	}
	if hosts := c.UnknownRacks; len(hosts) > 0 {
		fmt.Fprintf(&text, "\nMachines with racks unknown: %d, such as %s\n", len(hosts), printable(hosts[0]))
		fmt.Fprintln(&text, `  Replicas may share a rack. In the topology, give each machine's nodes one "rack", or set "no_racks".`)
	}
	if len(c.DailyJobs) > 0 {
		section("Daily jobs", columns("ZONE", "DAYS", "EXPIRES", "SERIES"), c.dailyJobRows())
		fmt.Fprintln(&text, "  "+c.describeExcerpts())
	}
	if rows := c.tokenRows(); len(rows) > 0 {
		section("Tokens in use", columns("NAME", "EXPORTS", "EDITS", "NEW SERIES", "IN THE LAST HOUR", "LIMITS"), rows)
	}
	section("Running queries", columns("ID", "WAITS FOR", "AGE", "SERIES", "SAMPLES", "MERGED", "MEMORY", "SERVER",
		"CLIENT", "QUERY"), c.queryRows())
	if c.MoreQueries > 0 {
		fmt.Fprintf(&text, "  and %d younger ones\n", c.MoreQueries)
	}
	section("Suspects", columns("NODE", "SUSPECTED BY", "REASON"), c.suspectRows())
	title, nodes := "Nodes", c.Nodes
	if len(nodes) > maxRows && !all {
		title = "Nodes that need attention"
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.State == Ready && n.Reason == "" || c.isOnSilentMachine(n) })
	}
	section(title,
		columns("NAME", "VERSION", "STREAMS", "RESERVED", "BUDGET", "SERIES", "OLDEST", "CUTOFF", "FREE DISK",
			"CHECKED", "STATE"), nodeRows(nodes))
	_, err := text.WriteTo(w)
	return err
}

func columns(names ...string) string { return strings.Join(names, "\t  ") }

func (c *Cluster) headline() string {
	ready, total := map[topology.Role]int{}, map[topology.Role]int{}
	for _, n := range c.Nodes {
		total[n.Role]++
		if n.State == Ready {
			ready[n.Role]++
		}
	}
	var parts []string
	for _, role := range []topology.Role{topology.Root, topology.Mid, topology.Leaf, topology.Storage, topology.Worker} {
		if total[role] > 0 {
			parts = append(parts, fmt.Sprintf("%s %d/%d", role, ready[role], total[role]))
		}
	}
	return fmt.Sprintf("Ready: %s. Shards with a quorum: %d/%d.", strings.Join(parts, ", "),
		c.Shards-len(c.shardRows()), c.Shards)
}

// versions shows how far a rolling upgrade has come.
func (c *Cluster) versions() string {
	counts := make(map[string]int)
	for _, n := range c.Nodes {
		if n.State != Unreachable {
			counts[cmp.Or(n.Version, "unknown")]++
		}
	}
	var parts []string
	for _, version := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s on %s", version, english.Plural(counts[version], "node", "")))
	}
	return "Version: " + strings.Join(parts, ", ") + "."
}

// holdings sums up the disks, which the text of a large cluster does not list.
func (c *Cluster) holdings() string {
	var fullest *Node
	for _, n := range c.Nodes {
		if n.Disk == nil || n.Shard == nil {
			continue
		}
		if fullest == nil || n.Disk.FreeBytes < fullest.Disk.FreeBytes {
			fullest = &n
		}
	}
	if fullest == nil {
		return "No storage node has reported its disk."
	}
	var series int64
	for _, count := range c.seriesByShard() {
		series += count
	}
	return fmt.Sprintf("Written series: %s. Least free disk: %s, on %s.",
		humanize.Comma(series), size(fullest.Disk.FreeBytes), fullest.Name)
}

func (c *Cluster) shardRows() (rows [][]string) {
	for _, s := range c.Degraded {
		if !s.Quorum {
			rows = append(rows, []string{fmt.Sprint(s.Shard), strings.Join(s.WaitsFor, "; ")})
		}
	}
	return rows
}

func (c *Cluster) lossRows() (rows [][]string) {
	for _, loss := range c.Losses {
		rows = append(rows, []string{fmt.Sprint(loss.Shard), loss.When()})
	}
	return rows
}

func (c *Cluster) moveRows() (rows [][]string) {
	for _, m := range c.Moves {
		rows = append(rows, []string{m.Node, strings.Join(m.To, ", ")})
	}
	return rows
}

func (c *Cluster) queryRows() (rows [][]string) {
	for _, q := range c.Queries {
		rows = append(rows, []string{
			q.ID, cmp.Or(q.WaitsFor, "-"), c.Time.Sub(q.Started).Round(time.Second).String(),
			humanize.Comma(q.Series), humanize.Comma(q.Samples), size(q.Bytes), size(q.MemoryBytes),
			q.Server, strings.TrimSpace(q.Token + " " + q.Client), q.Purpose + " " + clip(q.Selectors, 80),
		})
	}
	return rows
}

// suspectRows has one for each node that answers. Any other is suspected by every server, and listed anyway.
func (c *Cluster) suspectRows() (rows [][]string) {
	byNode := map[string][]Suspect{}
	for _, s := range c.Suspects {
		byNode[s.Node] = append(byNode[s.Node], s)
	}
	for _, n := range c.Nodes {
		switch all := byNode[n.Name]; {
		case len(all) == 0 || n.State == Unreachable:
		case len(all) == 1:
			rows = append(rows, []string{n.Name, all[0].By, all[0].Reason})
		default:
			rows = append(rows, []string{n.Name, fmt.Sprintf("%s and %d more", all[0].By, len(all)-1), all[0].Reason})
		}
	}
	return rows
}

func nodeRows(nodes []Node) (rows [][]string) {
	for _, n := range nodes {
		row := []string{n.Name, cmp.Or(n.Version, "-"), fmt.Sprint(n.Streams), size(n.ReservedBytes),
			size(n.BudgetBytes)}
		if d := n.Disk; d != nil {
			row = append(row, humanize.Comma(d.Series), date(d.OldestSample), date(d.RetentionCutoff),
				size(d.FreeBytes), minute(d.Checked))
		} else {
			row = append(row, "-", "-", "-", "-", "-")
		}
		state := []string{n.Describe()}
		if n.Disk != nil {
			state = append(state, n.Disk.AffectedSeries...)
		}
		rows = append(rows, append(row, strings.Join(state, "; ")))
	}
	return rows
}

func minute(t *time.Time) string {
	if t == nil {
		return "-"
	}
	return t.UTC().Format("2006-01-02T15:04Z")
}

func date(t *time.Time) string {
	if t == nil {
		return "-"
	}
	return t.Format(time.DateOnly)
}

func size(bytes int64) string { return humanize.IBytes(uint64(bytes)) }

// printable keeps users' text from steering the terminal or breaking a table.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) {
			return unicode.ReplacementChar
		}
		return r
	}, text)
}
