// Package output writes new tables and segments for seals, merges, mends and excerpts.
//
// Series must come in the order of their keys, and each one's fragments in the order of time. The files that a call
// returns are finished and synced, but are no part of the store until the caller commits them. After a failure no
// file is left. The buffers of one call stay within the budget of one job.
//
//	merged, err := output.WriteSegments(set, nil, func(w *output.SegmentWriter) error {
//		return w.Copy(contents.Tables, nil, reader, version.AllTimes)
//	})
package output
