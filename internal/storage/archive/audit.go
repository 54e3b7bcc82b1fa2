package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
	"kestrelgrid.example/sluice/internal/storage/store/stub"
)

const (
	// An Auditor looks at its store every unreadyPause while readiness waits for it, and otherwise every readyPause.
	unreadyPause, readyPause = 100 * time.Millisecond, time.Second
	// peersTimeout bounds the question what the peers read.
	peersTimeout = 2 * time.Second
	// findsAtOnce days are looked for side by side, since readiness may wait for years of them.
	findsAtOnce = 32
)

// An Auditor sees to it that a replica which is ready has no stub whose files are gone.
//
// A backup spares what the replicas say that they read. It cannot ask a copy of a disk, nor a replica that has yet to
// replay an attachment. So each replica asks in turn whether the archive has its files, and mends the stubs that dangle.
// It runs without an archive too, since a cluster may have left that. Every stub dangles then, unless a peer has one.
type Auditor struct {
	Config

	store *store.Store
	// hasPassed says that the replica has been let become ready with that store.
	hasPassed bool
	// isThere says of each source that the archive has answered for whether it has the files. All are asked for again at due.
	isThere map[string]bool
	due     time.Time
	// silence is why the archive has not answered since they last were.
	silence error
	latest  latestLists
}

// NewAuditor returns an Auditor, and registers its call.
func NewAuditor(cfg Config) *Auditor {
	cfg.Network.Handle(markCall, cfg.answerMark)
	return &Auditor{Config: cfg}
}

// Run works until ctx ends.
func (a *Auditor) Run(ctx context.Context) {
	for pause := unreadyPause; timing.Sleep(ctx, pause); {
		s, err := a.Replica.ReadyStore()
		if s != a.store { // also when it has fallen behind, since it may then catch up on old attachments
			*a = Auditor{Config: a.Config, store: s, latest: a.latest}
		}
		if err == nil {
			err = a.audit(ctx)
		}
		a.Replica.SetAudited(s, err)
		if pause = unreadyPause; err == nil {
			a.hasPassed, pause = true, readyPause
		}
	}
}

// audit returns why the replica must not be ready, if so.
func (a *Auditor) audit(ctx context.Context) error {
	sources := a.store.Offload.Archived().Sources
	a.askArchive(ctx, sources)
	var dangling, unknown []string
	for _, source := range slices.Sorted(maps.Keys(sources)) {
		if isThere, isKnown := a.isThere[source]; !isKnown {
			unknown = append(unknown, source)
		} else if !isThere {
			dangling = append(dangling, source)
		}
	}
	switch err := a.store.Repair.SetDangling(ctx, repair.Dangling{Sources: dangling, OpenLatest: a.openLatest(a.store)}); {
	case len(dangling) > 0:
		return errors.Join(fmt.Errorf("cannot read %s, since the archive does not have its files", catalog.Date(sources[dangling[0]])), err)
	case errors.Is(a.silence, ErrNoArchive) && len(sources) > 0:
		return a.silence
	case len(unknown) > 0 && !a.hasPassed && !a.peersRead(ctx, unknown):
		return fmt.Errorf("cannot tell whether the archive has files that only this replica reads: %w", a.silence)
	default:
		return err
	}
}

// askArchive brings isThere up to date, as far as the archive answers.
func (a *Auditor) askArchive(ctx context.Context, sources map[string]int64) {
	began, asked := time.Now(), maps.Clone(sources)
	isDue := !began.Before(a.due)
	if !isDue {
		maps.DeleteFunc(asked, func(source string, _ int64) bool { _, isKnown := a.isThere[source]; return isKnown })
	}
	if len(asked) == 0 || !isDue && a.silence != nil {
		return
	}
	known := make(map[string]bool)
	for source, isThere := range a.isThere {
		if _, isRead := sources[source]; isRead {
			known[source] = isThere
		}
	}
	a.isThere = known
	if a.silence = a.findAll(ctx, asked); isDue {
		a.due = time.Now().Add(pollEvery + min(4*time.Since(began), reviewEvery))
	}
}

func (a *Auditor) findAll(ctx context.Context, sources map[string]int64) error {
	if !a.Topology.Archive.IsOn() {
		return a.findNone(ctx, sources)
	}
	if err := a.latest.update(ctx, a.Catalog); err != nil {
		return err
	}
	firstLocal := a.firstLocal(time.Now())
	var mu sync.Mutex
	finds, ctx := errgroup.WithContext(ctx)
	finds.SetLimit(findsAtOnce)
	for source, start := range sources {
		finds.Go(func() (err error) {
			if start >= firstLocal || !slices.Contains(a.latest.lists, source) { // otherwise it is what the peers read too
				err = a.find(ctx, source, start)
			}
			if err != nil && !isGone(err) {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			a.isThere[source] = err == nil
			return nil
		})
	}
	return finds.Wait()
}

// isGone is for a read that follows one of the catalog. A denial is then what a store says of a missing file to one who may not list.
func isGone(err error) bool { return catalog.IsUnusable(err) || s3.ClassOf(err) == s3.Denied }

// ErrNoArchive is the failure of a replica that has stubs, on a node without an archive.
var ErrNoArchive = errors.New(`it has archived days, and cannot read them, since its topology file has no "archive"`)

// findNone is findAll without an archive. If the node's file is merely stale, a mend would copy the whole archive to its disk.
func (a *Auditor) findNone(ctx context.Context, sources map[string]int64) error {
	ctx, cancel := context.WithTimeout(ctx, peersTimeout)
	defer cancel()
	clear(a.isThere)
	for range a.Replica.AskPeers(ctx, heldCall, []byte("{}")) {
		return ErrNoArchive
	}
	for source := range sources {
		a.isThere[source] = false
	}
	return nil
}

// find reads a list, and the last byte of each of its files that the shard may need.
func (a *Auditor) find(ctx context.Context, source string, start int64) error {
	list, err := a.Catalog.ListNamed(ctx, start, source)
	if err != nil {
		return err
	}
	own := a.shareOf(a.store)
	list.Parts = list.PartsOf(own.Residue, own.by)
	for _, f := range list.Files() {
		if err := a.Catalog.Objects.ReadAt(ctx, path.Join(a.Catalog.Prefix, f.Name), make([]byte, 1), f.Bytes-1); err != nil {
			return err
		}
	}
	return nil
}

// peersRead reports whether some peer reads each of the sources too. The replica is then as good as its peers,
// so restarts, healing and growth need not wait for a bucket that is down. The parent shard's replicas count too:
// an heir that has copied one of them may have stubs where the others, which replayed the log, have the samples.
func (a *Auditor) peersRead(ctx context.Context, sources []string) bool {
	sources = unreadBy(ctx, a.Replica.AskPeers, sources)
	return len(sources) == 0 || len(unreadBy(ctx, a.Replica.AskParents, sources)) == 0
}

// unreadBy removes the sources that some replica reads.
func unreadBy(ctx context.Context, ask func(context.Context, string, []byte) iter.Seq[[]byte], sources []string) []string {
	ctx, cancel := context.WithTimeout(ctx, peersTimeout)
	defer cancel()
	for answer := range ask(ctx, heldCall, []byte("{}")) {
		var lists []string
		if json.Unmarshal(answer, &lists) != nil {
			continue
		}
		if sources = slices.DeleteFunc(sources, func(source string) bool { return slices.Contains(lists, source) }); len(sources) == 0 {
			break
		}
	}
	return sources
}

// latestLists has the lists of the latest backup, whose files no backup removes.
type latestLists struct {
	manifest string
	lists    []string
}

func (l *latestLists) update(ctx context.Context, backups catalog.Reader) error {
	latest, err := latestBackup(ctx, backups)
	if err != nil || latest.Manifest == l.manifest {
		return err
	}
	manifest, err := backups.Manifest(ctx, latest.Manifest)
	if err != nil {
		return err
	}
	*l = latestLists{manifest: latest.Manifest}
	for _, day := range manifest.Days {
		l.lists = append(l.lists, day.List)
	}
	return nil
}

// latestBackup fails for a place without backups. That is more likely a wrong URL than the loss of every file.
func latestBackup(ctx context.Context, backups catalog.Reader) (catalog.Backup, error) {
	head, err := readHead(ctx, backups)
	latest, found := head.Latest()
	if err == nil && !found {
		err = errNotHeld
	}
	return latest, err
}

// openLatest returns the OpenLatest of a repair.Dangling. The files need not be held, since the mend copies what it takes.
func (cfg Config) openLatest(s *store.Store) func(context.Context, int64) (stub.DayFiles, func(), error) {
	return func(ctx context.Context, start int64) (stub.DayFiles, func(), error) {
		if !cfg.Topology.Archive.IsOn() {
			return stub.DayFiles{}, nil, errors.New("the cluster has no archive")
		}
		latest, err := latestBackup(ctx, cfg.Catalog)
		if err != nil {
			return stub.DayFiles{}, nil, err
		}
		manifest, err := cfg.Catalog.Manifest(ctx, latest.Manifest)
		if err != nil {
			return stub.DayFiles{}, nil, err
		}
		// The mend holds memory of the same pool, and so must not wait for more.
		return cfg.openDay(ctx, s, manifest.Day(start), func(bytes int64) (*flow.Reservation, error) { return cfg.Ledger.Reserve(flow.Background, bytes) })
	}
}
