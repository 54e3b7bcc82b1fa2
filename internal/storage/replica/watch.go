package replica

import "kestrelgrid.example/sluice/internal/model/stream"

// VersionOf returns the store's version of the days from start to end.
func (r *Replica) VersionOf(start, end int64) stream.Version {
	return r.session.Load().store.Load().Version(start, end)
}

// Watch returns a function that reports whether the samples from start to end are sure to be as they were at this call.
func (r *Replica) Watch(start, end int64) (isUnchanged func() bool) {
	mark := r.session.Load().store.Load().Mark()
	return func() bool { return r.session.Load().store.Load().IsUnchangedSince(mark, start, end) }
}
