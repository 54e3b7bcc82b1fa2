package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/confirmed"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
	"kestrelgrid.example/sluice/internal/storage/store"
)

const (
	attachCall = "archive.attach.gated" // attachRequest → attachReply, or null from a replica that does not lead

	// entryBytes of keys and fragments go into one entry of the log, which a live write may have to wait behind.
	entryBytes = 512 << 10
	// entryCopies is how many copies of an entry are in memory while it is judged.
	entryCopies = 3

	// A shard is asked attachRounds times, attachPause apart, which outlasts an election.
	attachRounds, attachPause = 5, time.Second
	// learnWithin is how soon a server must have learned each shard's last edit.
	learnWithin = attachRounds * attachPause
)

// An attachment adds every series that has nothing in the day, so a late copy of it would undo a deletion.
// It therefore passes a write's gate: its attempt must not be withdrawn, and no deletion may follow its LastEdit.
type attachRequest struct {
	catalog.Attachment
	Shard, Modulus int
	Attempt        withdrawal.Attempt
	// LastEdit is the shard's when the server got the request. Without it, the leader only says which that is.
	LastEdit *wire.Edit
}

// gate returns the write whose conditions the attachment has.
func (r attachRequest) gate() *wire.WriteRequest {
	return &wire.WriteRequest{
		Shard: r.Shard, Modulus: r.Modulus, Kind: wire.Samples, LastEdit: *r.LastEdit, NamesAttempts: true, Attempts: []withdrawal.Attempt{r.Attempt},
	}
}

type attachReply struct {
	Counts   catalog.Attached
	LastEdit wire.Edit
	// Saved is the last entry of the attachment, if it has any.
	Saved wire.Receipt
}

// A WithdrawnError refuses an attachment for its attempt. Epoch is the earliest that the shard has not ended.
type WithdrawnError struct{ Epoch uint64 }

func (*WithdrawnError) Error() string {
	return "the client has withdrawn this request, or its epoch has ended"
}

// errUnserved says that a shard's leader may be a replica that takes no attachments.
var errUnserved = errors.New("its leader has no archive")

// Attach gives a cluster a day of its archive. Each shard's leader reads its own part of the index.
// It fails if a deletion comes meanwhile, since only a client that still waits may decide to repeat it then.
// The samples of a shard that takes no attachments count as left, which the client then writes.
func Attach(
	ctx context.Context, t *topology.Topology, network wire.Network, floors *confirmed.Keeper, attempt withdrawal.Attempt, day catalog.Attachment,
) (total catalog.Attached, _ error) {
	var (
		mu          sync.Mutex
		hasUnserved bool
	)
	learnBy := time.Now().Add(learnWithin)
	shards, shardsCtx := errgroup.WithContext(ctx)
	for shard := range t.Shards {
		shards.Go(func() error {
			request := attachRequest{Attachment: day, Shard: shard, Modulus: t.Modulus(shard), Attempt: attempt}
			counts, err := attachShard(shardsCtx, t, network, floors, request, learnBy)
			mu.Lock()
			defer mu.Unlock()
			if total = total.Plus(counts); errors.Is(err, errUnserved) {
				hasUnserved, err = true, nil
			}
			return err
		})
	}
	err := cmp.Or(shards.Wait(), floors.Record(ctx))
	if hasUnserved {
		total.Left = max(total.Left, day.Day.Samples-total.Added-total.Present)
	}
	if found := total.Added + total.Present + total.Left; err == nil && total.Epoch == 0 && found != day.Day.Samples {
		err = fault.New(fault.Unavailable, "the shards have found %d of the day's %d samples, as when one is split meanwhile", found, day.Day.Samples)
	}
	return total, err
}

func attachShard(
	ctx context.Context, t *topology.Topology, network wire.Network, floors *confirmed.Keeper, request attachRequest, learnBy time.Time,
) (catalog.Attached, error) {
	replicas := t.Replicas(request.Shard)
	before, err := askLeader(ctx, replicas[:], network, request)
	if err == nil {
		err = floors.Show(ctx, replicas[0], request.Shard)
	}
	if err != nil {
		return catalog.Attached{}, err
	}
	if time.Now().After(learnBy) { // the client may be gone, and the edit may be its next step
		return catalog.Attached{}, fault.New(fault.Unavailable, "shard %d has not answered within %v", request.Shard, learnWithin)
	}
	request.LastEdit = &before.LastEdit
	reply, err := askLeader(ctx, replicas[:], network, request)
	if err != nil || reply.Saved.Position == (wire.Position{}) {
		return reply.Counts, err
	}
	if err := floors.Check(ctx, replicas[0], request.Shard, reply.Saved.Position.Term); err != nil {
		return catalog.Attached{}, err
	}
	floors.Raise(t.Placement().Residue(request.Shard), reply.Saved.Position)
	return reply.Counts, nil
}

// askLeader tries the replicas in turn, and moves the one that leads to the front.
func askLeader(ctx context.Context, replicas []*topology.Node, network wire.Network, request attachRequest) (attachReply, error) {
	failure := error(fault.New(fault.ShardUnavailable, "shard %d has no leader", request.Shard))
	for range attachRounds {
		hasUnserved := false
		for i, node := range replicas {
			switch reply, err := askReplica(ctx, network, node, request); {
			case fault.ReasonOf(err) == fault.Unserved:
				hasUnserved, failure = true, fault.New(fault.Unavailable, "%s has no archive", node.Name)
			case err != nil:
				failure = fmt.Errorf("%s: %w", node.Name, err)
			case reply != nil:
				replicas[0], replicas[i] = node, replicas[0]
				return *reply, nil
			}
			if fault.Is(failure, fault.BadRequest) || catalog.IsUnusable(failure) || fault.ReasonOf(failure) == fault.DeletedSince {
				return attachReply{}, failure
			}
		}
		if hasUnserved && request.LastEdit == nil { // so nothing can be under way
			return attachReply{}, errUnserved
		}
		if !timing.Sleep(ctx, attachPause) {
			break
		}
	}
	return attachReply{}, failure
}

func askReplica(ctx context.Context, network wire.Network, node *topology.Node, request attachRequest) (*attachReply, error) {
	if request.LastEdit != nil {
		return wire.CallJSON[*attachReply](ctx, network, node, attachCall, request)
	}
	brief, cancel := context.WithTimeout(ctx, attachPause) // or one frozen follower would use up learnWithin
	defer cancel()
	reply, err := wire.CallJSON[*attachReply](brief, network, node, attachCall, request)
	if err != nil && brief.Err() != nil {
		err = fault.New(fault.Unavailable, "no answer")
	}
	return reply, err
}

func (a *Archiver) answerAttach(ctx context.Context, _ *topology.Node, encoded []byte) ([]byte, error) {
	var request attachRequest
	if err := json.Unmarshal(encoded, &request); err != nil {
		return nil, fault.New(fault.BadRequest, "%s: %v", attachCall, err)
	}
	lastEdit, leads := a.Replica.Leads(request.Shard)
	switch {
	case !leads:
		return json.Marshal(nil)
	case request.LastEdit == nil:
		return json.Marshal(attachReply{LastEdit: lastEdit})
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { // or a disk that hangs meanwhile would hold the restore up
		defer cancel()
		for leads := true; leads && timing.Sleep(ctx, attachPause); {
			_, leads = a.Replica.Leads(request.Shard)
		}
	}()
	reply, err := a.attach(ctx, request)
	switch withdrawn, is := errors.AsType[*WithdrawnError](err); {
	case is && request.Attempt.IsBefore(withdrawn.Epoch):
		reply.Counts = catalog.Attached{Epoch: withdrawn.Epoch}
	case is:
		return nil, fault.New(fault.BadRequest, "%v", err)
	case err != nil && ctx.Err() != nil:
		return json.Marshal(nil)
	case err != nil:
		return nil, catalog.MarkLost(err)
	}
	return json.Marshal(reply)
}

func (a *Archiver) attach(ctx context.Context, request attachRequest) (total attachReply, _ error) {
	defer a.underWay.hold(request.Day)()
	defer a.hasAttached.Store(true)
	s, err := a.Replica.ReadyStore()
	if err != nil {
		return total, err
	}
	list, err := a.heldList(ctx, request.Attachment)
	own := a.shareOf(s)
	for parts := list.PartsOf(own.Residue, own.by); len(parts) > 0 && err == nil; {
		n := 1 // a backup of many more shards has too many parts to read side by side
		for n < len(parts) && indexBytes(parts[:n+1]) <= a.Ledger.Limit(flow.Background)/4 {
			n++
		}
		err = a.attachIndex(ctx, request, a.openIndex(ctx, list, parts[:n], own), indexBytes(parts[:n]), &total)
		parts = parts[n:]
	}
	return total, err
}

// heldList returns the day's list, if its files will stay for as long as the cluster names it.
func (a *Archiver) heldList(ctx context.Context, request catalog.Attachment) (catalog.List, error) {
	head, _, err := a.Catalog.Head(ctx)
	if err != nil {
		return catalog.List{}, err
	}
	isKept := slices.ContainsFunc(head.Backups, func(b catalog.Backup) bool { return b.Run == request.Run })
	if !isKept || !head.Holds(a.Topology.ArchiveHolder(), request.Run) {
		return catalog.List{}, fault.New(fault.BadRequest, "the archive does not keep backup %d for this cluster", request.Run)
	}
	return a.Catalog.List(ctx, request.Day)
}

func (a *Archiver) attachIndex(ctx context.Context, request attachRequest, x *index, indexBytes int64, total *attachReply) error {
	memory, err := a.awaitMemory(ctx, indexBytes+store.ScanBytes+entryCopies*entryBytes)
	if err != nil {
		return err
	}
	defer memory.Release()
	for {
		offered, err := x.take(entryBytes)
		if err != nil || len(offered) == 0 {
			total.Counts = total.Counts.Plus(catalog.Attached{Left: x.skipped})
			return err
		}
		counts, saved, err := a.Replica.Attach(ctx, request.gate(), inStore(request.Day), offered)
		if err != nil {
			return err
		}
		total.Counts, total.Saved = total.Counts.Plus(counts), saved
	}
}
