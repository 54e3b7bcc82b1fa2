package wal

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

const (
	stateName = "state"
	// The log's files carry the version that the shard uses, so that a release which does not know it refuses
	// the disk. Version 1 of a replica's disk had no such log.
	oldestVersion = 2
	// NewestVersion is the newest that this release knows.
	NewestVersion = 4
	// The state file is one slot, twice, so that damage to either is harmless. A slot holds the version,
	// the commit position, the length of the state, the state in JSON, zeros, and a checksum.
	slotBytes       = 1024
	slotHeaderBytes = 4 + 8 + 8 + 4
)

// The reasons why a log cannot be opened. Damage to the state file is a disk.ErrCorrupt.
var (
	ErrBlank       = errors.New("there is no log")
	ErrWrongOwner  = errors.New("the log belongs to another node")
	ErrNewerFormat = errors.New("the log was written by a newer version of Sluice")
)

type state struct {
	Owner string
	Raft  raft.State
	// Start is the place of the entry after Raft.Base.
	Start place
	Hold  Hold
	// StoreEra is the raft.Era that the store is known to have reached.
	StoreEra uint64 `json:",omitzero"`
	// Marked says that the store has been marked with each of its eras, which version 2 did not do.
	Marked bool `json:",omitzero"`
	// Stored is where the log could begin, if it did not keep entries for its peers.
	Stored checkpoint `json:",omitzero"`
}

// A checkpoint is a base, with the place of the entry after it.
type checkpoint struct {
	Base  raft.Base
	Start place
}

// A Hold is what a replica remembers in order to delay a step of the retention cutoff.
type Hold struct {
	// For is how long the replica has been running since the step to Cutoff.
	Cutoff int64
	For    time.Duration
	// Retreat is the last entry before that step which took the cutoff back. A later one ends the hold.
	Retreat uint64 `json:",omitzero"`
}

// NoHold is saved while no step is held.
var NoHold = Hold{Cutoff: series.MinTime}

// Hold returns what was last given to SetHold.
func (l *Log) Hold() Hold { return l.state.Hold }

// SetHold saves h.
func (l *Log) SetHold(h Hold) error {
	next := l.state
	next.Hold = h
	return l.saveState(next, l.commit)
}

// StoreEra returns what was last given to SetStoreEra.
func (l *Log) StoreEra() uint64 { return l.state.StoreEra }

// IsMarked reports whether this release has called SetStoreEra, since an older one last wrote to the log.
func (l *Log) IsMarked() bool { return l.state.Marked }

// SetStoreEra saves era.
func (l *Log) SetStoreEra(era uint64) error {
	next := l.state
	next.StoreEra, next.Marked = era, true
	return l.saveState(next, l.commit)
}

// Probe writes to the disk and syncs, and so returns only if the device takes writes.
func (l *Log) Probe() error { return l.saveState(l.state, l.commit) }

func (l *Log) saveState(next state, commit raft.Position) error {
	encoded, err := json.Marshal(next)
	if err != nil {
		return err
	}
	if len(encoded) > slotBytes-slotHeaderBytes-disk.ChecksumBytes {
		return fmt.Errorf("the log's state has %d bytes, which is too many", len(encoded))
	}
	l.state, l.encoded, l.commit = next, encoded, commit
	if err := l.writeState(); err != nil {
		return err
	}
	if err := l.stateFile.SyncData(); err != nil {
		return disk.WriteError(err)
	}
	return l.dropTrimmed()
}

// writeState does not sync. Alone it saves a later commit position, which may be lost without harm.
func (l *Log) writeState() error {
	slot := make([]byte, slotBytes-disk.ChecksumBytes, 2*slotBytes)
	le.PutUint32(slot, uint32(max(oldestVersion, l.state.Raft.Version)))
	le.PutUint64(slot[4:], l.commit.Term)
	le.PutUint64(slot[12:], l.commit.Index)
	le.PutUint32(slot[20:], uint32(len(l.encoded)))
	copy(slot[slotHeaderBytes:], l.encoded)
	slot = disk.Seal(slot)
	_, err := l.stateFile.WriteAt(append(slot, slot...), 0)
	return disk.WriteError(err)
}

func (l *Log) readState(path string) error {
	slots := make([]byte, 2*slotBytes)
	n, err := l.stateFile.ReadAt(slots, 0)
	if n < slotBytes {
		return disk.ReadError(path, err)
	}
	for sealed := range slices.Chunk(slots, slotBytes) {
		slot, ok := disk.Unseal(sealed)
		if !ok {
			continue
		}
		if le.Uint32(slot) > NewestVersion {
			return ErrNewerFormat
		}
		l.commit = raft.Position{Term: le.Uint64(slot[4:]), Index: le.Uint64(slot[12:])}
		encoded := slot[slotHeaderBytes:]
		if err := json.Unmarshal(encoded[:min(len(encoded), int(le.Uint32(slot[20:])))], &l.state); err != nil {
			return disk.Corrupt(path, "%v", err)
		}
		if l.state.Owner != l.opts.Owner {
			return fmt.Errorf("%w: %s, not %s", ErrWrongOwner, l.state.Owner, l.opts.Owner)
		}
		return nil
	}
	return disk.Corrupt(path, "wrong checksum")
}
