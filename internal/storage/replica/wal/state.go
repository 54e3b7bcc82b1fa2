package wal

import (
	"encoding/json"
	"errors"
	"fmt"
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
	NewestVersion = 5
	// The state file is one slot, twice, so that damage to either is harmless. A slot holds the version,
	// the commit position, the length of the state, the state in JSON, zeros, and a checksum.
	// Version 4 has small slots. It finds a later version in a small one that comes first, and holds nothing else.
	smallSlotBytes, slotBytes = 1024, 2048
	slotHeaderBytes           = 4 + 8 + 8 + 4
	maxStateBytes             = smallSlotBytes + 2*slotBytes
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
	// StoreEra is the raft.Era that the store had reached under an earlier release.
	StoreEra uint64 `json:",omitzero"`
	// Stored is where the log could begin, if it did not keep entries for its peers.
	Stored checkpoint `json:",omitzero"`
	// Rosters shows which stretches of the log have none, even if their records are lost.
	Rosters raft.RosterIndexes `json:",omitzero"`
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

// StoreEra returns the raft.Era that the store had reached under an earlier release.
func (l *Log) StoreEra() uint64 { return l.state.StoreEra }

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
	if err := l.saveLeaps(next.Raft.Leaps); err != nil {
		return err
	}
	if l.state.Raft.Version < raft.NamesNodes && next.Raft.Version >= raft.NamesNodes {
		if err := l.growState(); err != nil {
			return err
		}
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

// growState makes room for the large slots. They overwrite both small ones, so a power cut must not lose the new size.
func (l *Log) growState() error {
	info, err := l.stateFile.Stat()
	if err != nil || info.Size() == 0 || info.Size() >= maxStateBytes {
		return err
	}
	if _, err := l.stateFile.WriteAt(make([]byte, maxStateBytes-info.Size()), info.Size()); err != nil {
		return disk.WriteError(err)
	}
	return disk.WriteError(l.stateFile.SyncData())
}

// writeState does not sync. Alone it saves a later commit position, which may be lost without harm.
func (l *Log) writeState() error {
	version := max(oldestVersion, l.state.Raft.Version)
	file, size := make([]byte, 0, maxStateBytes), smallSlotBytes
	if version >= raft.NamesNodes || len(l.encoded) > size-slotHeaderBytes-disk.ChecksumBytes {
		file, size = appendSlot(file, size, NewestVersion, raft.Position{}, nil), slotBytes
	}
	file = appendSlot(file, size, version, l.commit, l.encoded)
	_, err := l.stateFile.WriteAt(append(file, file[len(file)-size:]...), 0)
	return disk.WriteError(err)
}

func appendSlot(dst []byte, size int, version uint64, commit raft.Position, encoded []byte) []byte {
	slot := dst[len(dst):][:size-disk.ChecksumBytes]
	le.PutUint32(slot, uint32(version))
	le.PutUint64(slot[4:], commit.Term)
	le.PutUint64(slot[12:], commit.Index)
	le.PutUint32(slot[20:], uint32(len(encoded)))
	copy(slot[slotHeaderBytes:], encoded)
	return append(dst, disk.Seal(slot)...)
}

func (l *Log) readState(path string) error {
	file := make([]byte, maxStateBytes)
	n, err := l.stateFile.ReadAt(file, 0)
	if n < smallSlotBytes {
		return disk.ReadError(path, err)
	}
	large := file[smallSlotBytes:]
	for _, sealed := range [...][]byte{file[:smallSlotBytes], large[:smallSlotBytes], large[:slotBytes], large[slotBytes:]} {
		slot, ok := disk.Unseal(sealed)
		if !ok {
			continue
		}
		if le.Uint32(slot) > NewestVersion {
			return ErrNewerFormat
		}
		if le.Uint32(slot[20:]) == 0 {
			continue
		}
		l.commit = raft.Position{Term: le.Uint64(slot[4:]), Index: le.Uint64(slot[12:])}
		encoded := slot[slotHeaderBytes:]
		if err := json.Unmarshal(encoded[:min(len(encoded), int(le.Uint32(slot[20:])))], &l.state); err != nil {
			return disk.Corrupt(path, "%v", err)
		}
		if l.state.Owner != l.opts.Owner {
			return fmt.Errorf("%w: %s, not %s", ErrWrongOwner, l.state.Owner, l.opts.Owner)
		}
		l.readLeaps()
		return nil
	}
	return disk.Corrupt(path, "wrong checksum")
}
