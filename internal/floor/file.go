package floor

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/ospath"
	"kestrelgrid.example/sluice/internal/format/envelope"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	fileVersion = 1
	// maxSaveWait is how long one save can hold up writes.
	maxSaveWait = time.Second
)

// A file lets floors outlast their server. It is needed only once two disks of a shard have gone bad.
// So if it is lost or damaged, or its own disk is full or hangs, the server goes on without it.
type file struct {
	path string
	log  *slog.Logger

	// These belong to the save that runs.
	written   stream.Floors
	hasFailed bool

	mu     sync.Mutex
	floors stream.Floors
	// next is closed once the changes since the last save began are on disk. It is nil if there are none.
	next chan struct{}
	// overdueAt is that of the save that runs, or zero.
	overdueAt time.Time
}

type fileContent struct {
	Floors stream.Floors `json:"floors"`
}

// FileName returns that of a server's Config.File. Clusters may share a folder, also with their copies.
func FileName(t *topology.Topology, server string) string {
	return strings.TrimSuffix(server+"@"+t.Cluster+"@"+t.Copy, "@") + ".confirmed.json"
}

func openFile(path string, log *slog.Logger) *file {
	f := &file{path: path, log: log}
	var content fileContent
	text, err := os.ReadFile(path)
	if err == nil {
		err = envelope.Unmarshal(text, fileVersion, &content)
	}
	if err == nil {
		f.floors, f.written = content.Floors, content.Floors.Clone()
	} else if !errors.Is(err, fs.ErrNotExist) {
		log.Warn("the server goes on without its record of confirmed writes", "error", err)
	}
	return f
}

func (f *file) clone() stream.Floors {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.floors.Clone()
}

// update returns once a change is on disk, or the disk has failed or is overdue.
func (f *file) update(change func(*stream.Floors)) {
	f.mu.Lock()
	change(&f.floors)
	if f.next == nil {
		f.next = make(chan struct{})
	}
	if f.overdueAt.IsZero() {
		f.overdueAt = time.Now().Add(maxSaveWait)
		go f.saveChanges()
	}
	saved, overdueAt := f.next, f.overdueAt
	f.mu.Unlock()
	select {
	case <-saved:
	case <-time.After(time.Until(overdueAt)):
	}
}

func (f *file) saveChanges() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.next != nil {
		saved, floors := f.next, f.floors.Clone()
		f.next, f.overdueAt = nil, time.Now().Add(maxSaveWait)
		f.mu.Unlock()
		overdue := time.AfterFunc(maxSaveWait, func() {
			f.log.Warn("the server confirms writes without recording them, since its disk is slow; see --state-dir")
		})
		f.save(floors)
		overdue.Stop()
		close(saved)
		f.mu.Lock()
	}
	f.overdueAt = time.Time{}
}

func (f *file) save(floors stream.Floors) {
	var err error
	switch {
	case maps.EqualFunc(floors, f.written, maps.Equal):
		return
	case len(floors) == 0:
		err = os.RemoveAll(f.path)
	default:
		if err = os.MkdirAll(filepath.Dir(f.path), 0o750); err == nil {
			err = envelope.WriteFile(f.path, fileVersion, fileContent{floors})
		}
	}
	if err == nil {
		err = ospath.SyncDir(filepath.Dir(f.path))
	}
	if err == nil {
		f.written = floors
	} else if !f.hasFailed {
		f.log.Warn("the server cannot record which writes it has confirmed; see --state-dir", "error", err)
	}
	f.hasFailed = err != nil
}
