package notary

import (
	"cmp"
	"errors"
	"slices"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// This file has a notary's rules. They need no disk or network, so the random walks of package raft run them too.

// A Record is what a notary keeps for one appointment.
type Record struct {
	// Sealed is the highest epoch that the notary has seen. It refuses lower ones.
	Sealed uint64
	// Epoch is that of the process which has made the Promise.
	Epoch   uint64
	Promise raft.Promise
}

// ErrSealed refuses a process whose successor has read the record.
var ErrSealed = errors.New("a later process of the replica has sealed its record")

// Note adds a promise. A process promises only once it has recovered, so its first promise covers all of its predecessors'.
func (r *Record) Note(epoch uint64, p raft.Promise) error {
	if err := r.Seal(epoch); err != nil {
		return err
	}
	if epoch == r.Epoch { // requests may overtake each other
		p = p.With(r.Promise)
	}
	r.Epoch, r.Promise = epoch, p
	return nil
}

// Seal makes the record refuse all epochs before this one.
func (r *Record) Seal(epoch uint64) error {
	if epoch < r.Sealed {
		return ErrSealed
	}
	r.Sealed = epoch
	return nil
}

// Latest returns the last promise of a replica, given the records of all its notaries. There must be at least one.
func Latest(records []Record) (p raft.Promise) {
	last := slices.MaxFunc(records, func(a, b Record) int { return cmp.Compare(a.Epoch, b.Epoch) }).Epoch
	for _, r := range records {
		if r.Epoch == last {
			p = p.With(r.Promise)
		}
	}
	return p
}
