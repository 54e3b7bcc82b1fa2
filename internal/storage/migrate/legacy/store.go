package legacy

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

var le = binary.LittleEndian

// ErrAbsent means that a folder has no intact manifest of version 1.
var ErrAbsent = errors.New("no store of format 1")

const manifestHeader = "sluice store\n\x01\x00\x00\x00"

type manifest struct {
	Identity store.Identity
	Meta     []byte // a State in JSON
	Horizon  int64
	// Segments and logs are oldest first, and every log is newer than every segment.
	Segments []segmentRecord
	Logs     []int64
}

type segmentRecord struct {
	Number int64
	Info   struct {
		Size  int64
		Index tree.Root
	}
}

// An Epoch names one start of a replica. Later ones are greater, and the lowest bit says that it is fenced.
type Epoch uint64

// Fenced reports whether the replica's peers had stopped counting its votes.
func (e Epoch) Fenced() bool { return e&1 == 1 }

// State is what a replica recorded about itself and its peers.
type State struct {
	// View is the latest epoch known of each replica, and Joined the latest in which it may have voted.
	View   [topology.Replicas]Epoch `json:"view"`
	Joined [topology.Replicas]Epoch `json:"joined"`
	// Own lists the epoch in which this disk was last caught up, and then those begun since.
	Own []Epoch `json:"own"`
	// Lost says that the disk was empty or old, and had not been refilled.
	Lost bool `json:"lost"`
	// Clean says that the replica stopped in good order, with all its votes on this disk.
	Clean bool `json:"clean"`
	// Covers is a peer's fenced epoch, if this disk holds every value that was saved with that peer's votes.
	Covers Epoch `json:"covers"`
}

// Forgets reports whether the disk is older than an epoch in which its replica may have voted.
func (s *State) Forgets(joined Epoch) bool {
	return joined > s.Own[0] && !slices.Contains(s.Own, joined)
}

// A Store is an open folder. One goroutine may use it at a time.
type Store struct {
	State State
	// Cutoff is the time before which retention may have deleted samples.
	Cutoff int64

	fs       vfs.FS
	dir      string
	manifest manifest
	lock     io.Closer
	sorted   []string // the files into which the logs are sorted, once that is done
}

// Open locks the store of replica id in dir.
func Open(fs vfs.FS, dir string, id store.Identity) (*Store, error) {
	s := &Store{fs: fs, dir: dir}
	if err := s.readManifest(); err != nil {
		return nil, err
	}
	if s.manifest.Identity != id {
		return nil, fmt.Errorf("%w: %s holds %+v, but this node is %+v",
			store.ErrWrongDisk, dir, s.manifest.Identity, id)
	}
	lock, err := fs.Lock(fs.PathJoin(dir, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", store.ErrLocked, dir, err)
	}
	s.lock, s.Cutoff = lock, s.manifest.Horizon
	return s, nil
}

func (s *Store) readManifest() error {
	file, err := disk.Open(s.fs, s.fs.PathJoin(s.dir, "MANIFEST"))
	var data []byte
	if err == nil {
		data, err = file.Fetch(nil, 0, int(file.Size))
		err = errors.Join(err, file.Close())
	}
	if err != nil && !errors.Is(err, disk.ErrCorrupt) {
		return err
	}
	data, _ = disk.Unseal(data)
	text, ok := bytes.CutPrefix(data, []byte(manifestHeader))
	if !ok {
		return ErrAbsent
	}
	if err := json.Unmarshal(text, &s.manifest); err != nil {
		return fmt.Errorf("the manifest in %s: %w", s.dir, err)
	}
	if err := json.Unmarshal(s.manifest.Meta, &s.State); err != nil || len(s.State.Own) == 0 {
		return fmt.Errorf("the replica's record in %s is unreadable: %q", s.dir, s.manifest.Meta)
	}
	return nil
}

// StoredBytes returns the size of the store's segments and logs.
func (s *Store) StoredBytes() (total int64) {
	for _, record := range s.manifest.Segments {
		total += record.Info.Size
	}
	for _, number := range s.manifest.Logs {
		if info, err := s.fs.Stat(s.path(number, "log")); err == nil { // reading it will tell of a failure
			total += info.Size()
		}
	}
	return total
}

// Close unlocks the store.
func (s *Store) Close() error { return s.lock.Close() }

// Layers opens the store's samples as sorted streams of pieces, oldest first. Where two hold
// a sample, the later one wins. Damage gives disk.ErrCorrupt, now or from a stream.
//
// The first call sorts the logs into files in the folder scratch, with about so much memory.
func (s *Store) Layers(scratch string, memory int64) (layers []stream.Source, err error) {
	if s.sorted == nil {
		if s.sorted, err = s.sortLogs(scratch, memory); err != nil {
			return nil, err
		}
	}
	defer func() {
		if err != nil {
			for _, layer := range layers {
				layer.Close()
			}
		}
	}()
	for _, record := range s.manifest.Segments {
		layer, err := openSegment(s.fs, s.path(record.Number, "segment"), record)
		if err != nil {
			return layers, err
		}
		layers = append(layers, layer)
	}
	for _, path := range s.sorted {
		layer, err := openSorted(s.fs, path)
		if err != nil {
			return layers, err
		}
		layers = append(layers, layer)
	}
	return layers, nil
}

func (s *Store) path(number int64, kind string) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf("%08d.%s", number, kind))
}
