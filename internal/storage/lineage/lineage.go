// Package lineage records when a disk last went on without all that its cluster may have saved before:
// at `sluice init`, and at an upgrade, before which it may have been put back to a copy. Earlier releases also
// recorded their overrides here; a history now carries that time.
// A backup carries the latest such time of all disks, so that a restore
// can tell samples that were lost from samples that were deleted.
//
// It is a time and not an id, because each machine is formatted on its own, and they agree on nothing yet.
package lineage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/format/envelope"
)

const (
	fileName = "lineage.json"
	version  = 1
)

type content struct {
	Began int64 `json:"began_ms"`
	// Overridden is the time of the last override of an earlier release, if there was one.
	Overridden int64 `json:"overridden_ms,omitempty"`
}

// A Record is that of one data folder. It is kept in memory too, so that a disk which hangs delays no reader.
type Record struct {
	path              string
	began, overridden atomic.Int64
	changing          sync.Mutex
}

// In returns the record of a data folder, before Load or Begin.
func In(dataDir string) *Record { return &Record{path: filepath.Join(dataDir, fileName)} }

// Load reads the record. A blank disk has none, nor has one of an earlier release.
func (r *Record) Load() error {
	text, err := os.ReadFile(r.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var c content
	if err := envelope.Unmarshal(text, version, &c); err != nil {
		return fmt.Errorf("%s: %w", r.path, err)
	}
	r.set(c)
	return nil
}

func (r *Record) get() content { return content{r.Began(), r.Overridden()} }

func (r *Record) set(c content) {
	r.began.Store(c.Began)
	r.overridden.Store(c.Overridden)
}

// Begin starts a new lineage now, for a disk that is new or of an earlier release.
func (r *Record) Begin() error {
	r.changing.Lock()
	defer r.changing.Unlock()
	return r.save(content{time.Now().UnixMilli(), r.Overridden()})
}

// learn takes those of a peer's times that are later.
func (r *Record) learn(theirs content) error {
	r.changing.Lock()
	defer r.changing.Unlock()
	own := r.get()
	latest := content{max(own.Began, theirs.Began), max(own.Overridden, theirs.Overridden)}
	if latest == own {
		return nil
	}
	return r.save(latest)
}

func (r *Record) save(c content) error {
	r.set(c)
	return envelope.WriteFile(r.path, version, c)
}

// Overridden returns when the shard last had an override, in milliseconds, or 0 if the disk knows of none.
func (r *Record) Overridden() int64 { return r.overridden.Load() }

// Began returns when the lineage began, in milliseconds, or 0 if the disk does not know.
func (r *Record) Began() int64 { return r.began.Load() }
