package notary

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// File is the name of a notary's records in its data folder. A node that has never been asked to be one has no such file.
//
// The file is an array of slots of 64 bytes, which are written in place. No slot spans two sectors, so a power cut leaves
// each one old or new. A slot holds, as little-endian numbers of 8 bytes, the replica's node id, the appointment's id, the
// sealed epoch, the promise's epoch, its term, and the term and index of its last entry. Then come 4 bytes that order a
// node's slots by age, and a CRC-32C. A slot with a wrong checksum is free, so damage can only cost a proof.
const File = "notary"

const (
	slotBytes = 64
	// slotsPerNode is how many of a replica's appointments are remembered. Only the latest is ever read, but a request of
	// an earlier one may still be on its way.
	slotsPerNode = 4
)

// The calls. Each takes a request.
const (
	noteCall  = "notary.note"  // returns nothing
	sealCall  = "notary.seal"  // returns the request that would have made the record
	probeCall = "notary.probe" // returns nothing; only release cb4f9845 calls it
)

// A request is five little-endian numbers of 8 bytes.
type request struct {
	Appointment, Epoch        uint64
	Term, LastTerm, LastIndex uint64
}

func (r request) encode() []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, r) // its size is fixed
	return encoded
}

func parseRequest(encoded []byte) (r request, _ error) {
	if n, err := binary.Decode(encoded, binary.LittleEndian, &r); err != nil || n != len(encoded) {
		return r, fault.New(fault.BadRequest, "a notary's message has %d bytes", len(encoded))
	}
	return r, nil
}

var errNoRecord = fault.New(fault.Unavailable, "it has no record of this replica")

// A slot is a Record with its place in the file.
type slot struct {
	Node, Appointment uint64
	Record
	Age uint32
}

// A Server is a storage node's service as a notary. All requests that arrive during one sync share the next.
type Server struct {
	fs  vfs.FS
	dir string

	mu      sync.Mutex
	waiting *batch

	// turn is held for the rest. The file is opened at the first request, and again after an error.
	turn     disk.Gate
	file     vfs.File
	isClosed bool
	slots    []slot
	// places lists each node's slots, and free those that were damaged.
	places map[uint64][]int
	free   []int
}

// A batch is the requests that share a sync. Each change returns the index of the slot that it has changed, or -1.
type batch struct {
	changes []func() int
	done    chan struct{}
	err     error
}

// Serve answers for the node whose data folder is dir.
func Serve(network wire.Network, fs vfs.FS, dir string) *Server {
	s := &Server{fs: fs, dir: dir, turn: disk.NewGate()}
	s.handle(network, noteCall, s.note)
	s.handle(network, sealCall, s.seal)
	s.handle(network, probeCall, func(uint64, request) (int, []byte, error) { return -1, nil, nil })
	return s
}

func (s *Server) handle(network wire.Network, method string, answer func(node uint64, req request) (changed int, _ []byte, _ error)) {
	network.Handle(method, func(_ context.Context, from *topology.Node, encoded []byte) (reply []byte, refusal error) {
		req, err := parseRequest(encoded)
		if err != nil {
			return nil, err
		}
		if from.Role != topology.Storage {
			return nil, fault.New(fault.BadRequest, "%s has no replica", from.Name)
		}
		err = s.commit(func() (changed int) {
			changed, reply, refusal = answer(from.ID(), req)
			return changed
		})
		if err != nil {
			return nil, fault.New(fault.Unavailable, "its disk fails: %v", err)
		}
		return reply, refusal
	})
}

func (s *Server) note(node uint64, req request) (changed int, _ []byte, _ error) {
	i := s.find(node, req.Appointment)
	if i < 0 {
		i = s.add(node, req.Appointment)
	}
	if err := s.slots[i].Note(req.Epoch, req.promise()); err != nil {
		return -1, nil, fault.New(fault.Unavailable, "%v", err)
	}
	return i, nil, nil
}

func (s *Server) seal(node uint64, req request) (changed int, _ []byte, _ error) {
	i := s.find(node, req.Appointment)
	if i < 0 {
		return -1, nil, errNoRecord
	}
	r := &s.slots[i]
	if err := r.Seal(req.Epoch); err != nil {
		return -1, nil, fault.New(fault.Unavailable, "%v", err)
	}
	return i, newRequest(r.Appointment, r.Epoch, r.Promise).encode(), nil
}

func (s *Server) find(node, appointment uint64) int {
	for _, i := range s.places[node] {
		if s.slots[i].Appointment == appointment {
			return i
		}
	}
	return -1
}

// add returns an empty slot for an appointment. It takes the node's oldest if the node has too many.
func (s *Server) add(node, appointment uint64) (i int) {
	places := s.places[node]
	slices.SortFunc(places, func(a, b int) int { return int(int32(s.slots[a].Age - s.slots[b].Age)) })
	var age uint32
	if len(places) > 0 {
		age = s.slots[places[len(places)-1]].Age + 1
	}
	switch {
	case len(places) >= slotsPerNode:
		i, places = places[0], places[1:]
	case len(s.free) > 0:
		i, s.free = s.free[0], s.free[1:]
	default:
		i, s.slots = len(s.slots), append(s.slots, slot{})
	}
	s.slots[i], s.places[node] = slot{Node: node, Appointment: appointment, Age: age}, append(places, i)
	return i
}

// commit runs a change, and returns once that is durable.
func (s *Server) commit(change func() int) error {
	s.mu.Lock()
	b, isFirst := s.waiting, s.waiting == nil
	if isFirst {
		b = &batch{done: make(chan struct{})}
		s.waiting = b
	}
	b.changes = append(b.changes, change)
	s.mu.Unlock()
	if isFirst {
		s.turn.Lock()
		s.mu.Lock()
		s.waiting = nil
		s.mu.Unlock()
		if b.err = s.save(b.changes); b.err != nil {
			s.closeFile() // nobody knows what the disk has now
		}
		s.turn.Unlock()
		close(b.done)
	}
	<-b.done
	return b.err
}

func (s *Server) save(changes []func() int) error {
	if err := s.open(); err != nil {
		return err
	}
	first, last := len(s.slots)+len(changes), -1
	for _, change := range changes {
		if i := change(); i >= 0 {
			first, last = min(first, i), max(last, i)
		}
	}
	if last >= 0 { // one write is cheaper than one for each slot, and a machine's replicas fill only a few pages
		var encoded []byte
		for _, r := range s.slots[first : last+1] {
			encoded = r.append(encoded)
		}
		if _, err := s.file.WriteAt(encoded, int64(first)*slotBytes); err != nil {
			return err
		}
	}
	return s.file.SyncData()
}

func (r *slot) append(dst []byte) []byte {
	start, p := len(dst), r.Promise
	for _, n := range [...]uint64{r.Node, r.Appointment, r.Sealed, r.Epoch, p.Term, p.Last.Term, p.Last.Index} {
		dst = binary.LittleEndian.AppendUint64(dst, n)
	}
	dst = binary.LittleEndian.AppendUint32(dst, r.Age)
	return binary.LittleEndian.AppendUint32(dst, disk.Checksum(dst[start:]))
}

// parseSlot returns the zero slot for one that is free or damaged.
func parseSlot(encoded []byte) (r slot) {
	if data, ok := disk.Unseal(encoded); ok && len(encoded) == slotBytes {
		_, _ = binary.Decode(data, binary.LittleEndian, &r) // its fields are in the order of append
	}
	return r
}

func (s *Server) open() (err error) {
	switch {
	case s.isClosed:
		return errors.New("the node is stopping")
	case s.file != nil:
		return nil
	}
	if s.file, err = disk.OpenInPlace(s.fs, s.fs.PathJoin(s.dir, File)); err != nil {
		s.file = nil
		return err
	}
	content, err := io.ReadAll(io.NewSectionReader(s.file, 0, 1<<40))
	s.slots, s.places, s.free = nil, map[uint64][]int{}, nil
	for encoded := range slices.Chunk(content, slotBytes) {
		r := parseSlot(encoded)
		if r.Node == 0 {
			s.free = append(s.free, len(s.slots))
		} else {
			s.places[r.Node] = append(s.places[r.Node], len(s.slots))
		}
		s.slots = append(s.slots, r)
	}
	return errors.Join(err, disk.SyncDir(s.fs, s.dir))
}

func (s *Server) closeFile() {
	if s.file != nil {
		_ = s.file.Close() // all that was acknowledged is synced
		s.file = nil
	}
}

// Close makes the notary refuse all requests.
func (s *Server) Close() {
	s.turn.Lock()
	defer s.turn.Unlock()
	s.isClosed = true
	s.closeFile()
}
