package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"
	"github.com/spf13/pflag"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/heal"
)

// maxTierServers catches a slip of the finger before it fills memory.
const maxTierServers = 1 << 16

const sparesFlag, workersFlag = "spares", "workers"

// DefaultWorkers lets a machine begin a task while its last one ends, and go on when one of its workers dies.
const DefaultWorkers = 2

// The flags that a restart may change.
const (
	lookbackFlag  = "lookback"
	healAfterFlag = "heal-after"
	colocateFlag  = "colocate"
	exportToFlag  = "export-to"
	archiveFlag   = "archive"
	keepLocalFlag = "keep-local"
)

// A Spec is what a user chooses about a cluster.
type Spec struct {
	Shards, Spares int
	// The query servers of each tier. A tier below the roots may be left out.
	Leaves, Mids, UpperMids, Roots int
	// Workers is how many run on each machine.
	Workers int
	// The budget of each query server, and of each storage node.
	Memory, StorageMemory int64
	Synthetic             topology.Synthetic
	Retention             time.Duration
	ShardBy               string
	Sites                 topology.Sites
	Notaries              bool
	// These may change at any restart. A zero value keeps what the cluster has.
	Lookback, HealAfter time.Duration
	Colocate, ExportTo  []string
	Archive, KeepLocal  string
}

// DefaultSpec returns a small cluster with three tiers.
func DefaultSpec() Spec {
	return Spec{
		Shards: 4, Leaves: 4, Mids: 2, Roots: 1, Workers: DefaultWorkers,
		Memory: 2 << 30, StorageMemory: 2 << 30,
		Synthetic: topology.Synthetic{Seed: 1},
	}
}

// Flags returns the flags that set s, with its present values as their defaults.
func (s *Spec) Flags() *pflag.FlagSet {
	f := pflag.NewFlagSet("cluster", pflag.ContinueOnError)
	f.SortFlags = false
	f.IntVar(&s.Shards, "shards", s.Shards, "number of shards, each on 3 storage nodes")
	f.IntVar(&s.Spares, sparesFlag, s.Spares, "number of storage nodes that wait to replace a replica")
	f.IntVar(&s.Leaves, "leaves", s.Leaves, "number of leaf servers")
	f.IntVar(&s.Mids, "mids", s.Mids, "number of mid-tier servers")
	f.IntVar(&s.UpperMids, "upper-mids", s.UpperMids,
		"number of servers in a fourth tier, between the mids and the roots")
	f.IntVar(&s.Roots, "roots", s.Roots, "number of root servers")
	f.IntVar(&s.Workers, workersFlag, s.Workers, "number of workers on each machine, which do in-cluster exports and backups at low priority")
	f.StringSliceVar((*[]string)(&s.Sites), "sites", s.Sites,
		"the `names` of three data centres, in the order in which they should lead; each gets a replica of every shard, and a root")
	f.BoolVar(&s.Notaries, "notaries", s.Notaries,
		"with --sites, go on without an operator after a blackout that leaves a site dead; each write takes two more syncs")
	f.Var((*sizeValue)(&s.Memory), "memory", "each query server's budget and cap, 64MiB or more")
	f.Var((*sizeValue)(&s.StorageMemory), "storage-memory", "each storage node's budget and cap, 64MiB or more")
	f.Int64Var(&s.Synthetic.Series, "synthetic-series", s.Synthetic.Series,
		"number of generated series to serve beside the written ones")
	f.Var((*noiseValue)(&s.Synthetic.Noise), "synthetic-values",
		"generated values: mix, or noise, which does not compress")
	f.Uint64Var(&s.Synthetic.Seed, "seed", s.Synthetic.Seed, "seed of the generated series")
	f.Var((*timing.Keep)(&s.Retention), "retention", "delete samples older than this, such as 90d; 0 keeps all")
	f.StringVar(&s.ShardBy, "shard-by", s.ShardBy,
		"series with the same value of this `label` share a shard; fixed for the cluster's life")
	f.Var((*model.Duration)(&s.Lookback), lookbackFlag,
		"how long a sample counts in queries that set no look-back; a little above the slowest meter's interval")
	f.Lookup(lookbackFlag).DefValue = "5m" // which zero stands for
	f.Var((*model.Duration)(&s.HealAfter), healAfterFlag, "how long a replica is away before a spare replaces it")
	f.Lookup(healAfterFlag).DefValue = model.Duration(heal.DefaultAfter).String()
	f.StringArrayVar(&s.Colocate, colocateFlag, s.Colocate,
		"keep excerpts of this `selector` from the start, so that its first nightly export is quick too; repeat it, or give '' for none")
	f.StringArrayVar(&s.ExportTo, exportToFlag, s.ExportTo,
		"let the servers write exports below this `URL` of an S3 store; repeat it, or give '' for none")
	f.StringVar(&s.Archive, archiveFlag, s.Archive,
		"keep old days only in the backups at this `s3://BUCKET/PREFIX`, which is then their one copy")
	f.StringVar(&s.KeepLocal, keepLocalFlag, s.KeepLocal,
		"with --archive, a day stays on the disks for this `duration` after its end (default "+topology.DefaultKeepLocal+")")
	return f
}

// FitDefaultsToSites gives each site equally many query servers, in the tiers whose flags were not given.
func (s *Spec) FitDefaultsToSites(given *pflag.FlagSet) {
	for name, servers := range map[string]*int{"leaves": &s.Leaves, "mids": &s.Mids, "roots": &s.Roots} {
		if sites := len(s.Sites); sites > 0 && !given.Changed(name) {
			*servers = (*servers + sites - 1) / sites * sites
		}
	}
}

// FitWorkersToOneMachine gives a machine that runs the whole cluster more workers, unless their number was given.
// Each site needs one. And a task has a window for each shard, so with many shards the tasks that fill the cores need more memory.
func (s *Spec) FitWorkersToOneMachine(given *pflag.FlagSet) {
	const shardsPerWorker, most = 100, 8
	if !given.Changed(workersFlag) {
		s.Workers = max(s.Workers, len(s.Sites), min(s.Shards/shardsPerWorker, most))
	}
}

// Agreeing returns a check that an existing cluster contradicts none of the flags that were given.
func Agreeing(given *pflag.FlagSet) func(existing Spec) error {
	return func(existing Spec) error {
		var errs []error
		existing.Flags().VisitAll(func(has *pflag.Flag) {
			if url, _ := given.GetString(archiveFlag); has.Name == archiveFlag && given.Changed(archiveFlag) && url == "" && existing.Archive != "" {
				errs = append(errs, SpecError{errors.New(`old days may lie only in the archive; to leave it, raise --keep-local ` +
					`until sluice_archive_days is 0 everywhere, and then remove "archive" from the topology file`)})
			}
			if slices.Contains([]string{lookbackFlag, healAfterFlag, colocateFlag, exportToFlag, archiveFlag, keepLocalFlag}, has.Name) {
				return // These amend the cluster, so they contradict nothing.
			}
			present, mayGrow := map[string]int{sparesFlag: existing.Spares, workersFlag: existing.Workers}[has.Name]
			if count, _ := given.GetInt(has.Name); mayGrow && count < present {
				return // The others have been added since.
			}
			if f := given.Lookup(has.Name); f.Changed && f.Value.String() != has.Value.String() {
				errs = append(errs, SpecError{fmt.Errorf("--%s %v contradicts the existing cluster, which has %s",
					f.Name, f.Value, cmp.Or(has.Value.String(), "none"))})
			}
		})
		return errors.Join(errs...)
	}
}

// A SpecError says what is wrong with a Spec, in terms of its flags.
type SpecError struct{ error }

// Validate returns nil or a SpecError.
func (s *Spec) Validate() error {
	if err := s.firstMistake(); err != nil {
		return SpecError{err}
	}
	return nil
}

func (s *Spec) firstMistake() error {
	if _, err := timing.ParseKeep(cmp.Or(s.KeepLocal, topology.DefaultKeepLocal)); err != nil {
		return fmt.Errorf("--keep-local: %w", err)
	}
	tiers := s.tiers()
	switch {
	case s.Shards < 1 || s.Shards > topology.MaxShards:
		return fmt.Errorf("--shards must be from 1 to %d", topology.MaxShards)
	case s.Spares < 0 || s.Spares > topology.MaxShards:
		return fmt.Errorf("--spares must be from 0 to %d", topology.MaxShards)
	case slices.Min(tiers) < 0 || slices.Max(tiers) > maxTierServers:
		return fmt.Errorf("--leaves, --mids, --upper-mids and --roots must be from 0 to %d", maxTierServers)
	case s.Workers < 0 || s.Workers > math.MaxUint8:
		return fmt.Errorf("--workers must be from 0 to %d", math.MaxUint8)
	case s.Roots == 0:
		return errors.New("--roots must be 1 or more")
	case s.Mids > 0 && s.Leaves == 0:
		return errors.New("mids need leaves below them; for roots alone, add --mids 0")
	case s.UpperMids > 0 && s.Mids == 0:
		return errors.New("--upper-mids needs --mids below them")
	case s.Memory < topology.MinMemory:
		return fmt.Errorf("--memory must be %v or more", sizeValue(topology.MinMemory))
	case s.StorageMemory < topology.MinMemory:
		return fmt.Errorf("--storage-memory must be %v or more", sizeValue(topology.MinMemory))
	case s.Synthetic.Series < 0 || s.Synthetic.Series > topology.MaxSyntheticSeries:
		return fmt.Errorf("--synthetic-series must be from 0 to %d", topology.MaxSyntheticSeries)
	}
	settings := &topology.Topology{Synthetic: s.Synthetic, ShardBy: s.ShardBy, Sites: s.Sites, Notaries: s.Notaries}
	s.amend(settings)
	if err := settings.ValidateSettings(); err != nil {
		return err
	}
	if s.Roots < len(s.Sites) {
		return fmt.Errorf("each site needs a root, so --roots must be %d or more", len(s.Sites))
	}
	return nil
}

// amend gives t those of s's settings that a restart may change, and reports whether that changed it.
func (s *Spec) amend(t *topology.Topology) (changed bool) {
	replace := func(list *[]string, given []string) {
		if given != nil {
			given = slices.DeleteFunc(slices.Clone(given), func(entry string) bool { return entry == "" })
			changed = changed || !slices.Equal(*list, given)
			*list = given
		}
	}
	if s.Lookback != 0 {
		changed, t.Lookback = t.Lookback != s.Lookback, s.Lookback
	}
	if s.HealAfter != 0 {
		changed, t.HealAfter = changed || t.HealAfter != s.HealAfter, s.HealAfter
	}
	before := t.Archive
	t.Archive.URL, t.Archive.KeepLocal = cmp.Or(s.Archive, before.URL), cmp.Or(s.KeepLocal, before.KeepLocal)
	changed = changed || t.Archive != before
	replace(&t.Colocate, s.Colocate)
	replace(&t.ExportTo, s.ExportTo)
	return changed
}

func (s *Spec) tiers() []int { return []int{s.Leaves, s.Mids, s.UpperMids, s.Roots} }

// newTopology returns the topology of a cluster on so many machines, still without addresses and folders.
func (s *Spec) newTopology(machines int) *topology.Topology {
	tiers := slices.DeleteFunc(s.tiers(), func(servers int) bool { return servers == 0 })
	t := topology.New(topology.Shape{Shards: s.Shards, Spares: s.Spares, Tiers: tiers, Workers: s.Workers * machines})
	t.Synthetic, t.Retention, t.ShardBy, t.Sites = s.Synthetic, s.Retention, s.ShardBy, s.Sites
	t.Notaries = s.Notaries
	s.amend(t)
	for _, n := range t.Nodes {
		n.Memory = s.Memory
		if n.Role == topology.Storage {
			n.Memory = s.StorageMemory
		}
	}
	return t
}

// SpecOf returns the choices that t was made from.
func SpecOf(t *topology.Topology) Spec {
	roots := t.Tier(t.Height())
	s := Spec{
		Shards: t.Shards, Spares: len(t.Spares()), Roots: len(roots),
		Memory: roots[0].Memory, StorageMemory: t.Replicas(0)[0].Memory, Sites: t.Sites, Notaries: t.Notaries,
		Synthetic: t.Synthetic, Retention: t.Retention, Lookback: t.Lookback, HealAfter: t.HealAfter,
		ShardBy: t.ShardBy, Colocate: t.Colocate, ExportTo: t.ExportTo, Archive: t.Archive.URL, KeepLocal: t.Archive.KeepLocal,
	}
	for _, w := range t.Workers() {
		if w.Host() == t.Workers()[0].Host() {
			s.Workers++
		}
	}
	for i, servers := range []*int{&s.Leaves, &s.Mids, &s.UpperMids} {
		if tier := i + 1; tier < t.Height() {
			*servers = len(t.Tier(tier))
		}
	}
	return s
}

// SizeFlag returns a flag that sets a number of bytes.
func SizeFlag(bytes *int64) pflag.Value { return (*sizeValue)(bytes) }

// A sizeValue is a flag that holds a number of bytes.
type sizeValue int64

func (sizeValue) Type() string { return "size" }

// String is exact, so that two sizes are equal if their texts are.
func (v sizeValue) String() string {
	switch {
	case v != 0 && v%humanize.GiByte == 0:
		return fmt.Sprintf("%dGiB", v/humanize.GiByte)
	case v != 0 && v%humanize.MiByte == 0:
		return fmt.Sprintf("%dMiB", v/humanize.MiByte)
	default:
		return strconv.FormatInt(int64(v), 10)
	}
}

func (v *sizeValue) Set(text string) error {
	bytes, err := humanize.ParseBytes(text)
	if err != nil || bytes > math.MaxInt64 {
		return errors.New("want a size such as 512MiB or 2GiB")
	}
	*v = sizeValue(bytes)
	return nil
}

// A noiseValue is a flag that names the kind of generated values.
type noiseValue bool

func (noiseValue) Type() string { return "kind" }

func (v noiseValue) String() string {
	if v {
		return "noise"
	}
	return "mix"
}

func (v *noiseValue) Set(text string) error {
	if text != "mix" && text != "noise" {
		return errors.New("want mix or noise")
	}
	*v = text == "noise"
	return nil
}
