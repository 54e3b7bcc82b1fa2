package version

import (
	"cmp"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A Stub is a segment of one day, most of whose chunks lie in the archive. Its pages are local, and have the chunks'
// summaries and checksums. So tombstones, replacements, digests, scrubs and snapshots treat it as any other segment.
//
// Whatever rewrites a stub keeps its rows as they are, and fetches only the chunks that it has to change. Those then
// stay in the new stub's own file. Only Archive mixes a stub with other segments, or gives it another source.
type Stub struct {
	// Source names the archive's version of the day. The objects of that must be kept for as long as the stub is.
	Source string
	// FirstSize is the size that it had before any purge or mend.
	FirstSize int64
}

// IsStub reports whether some of its chunks may lie in the archive.
func (f *SegmentFile) IsStub() bool { return f.Stub.Source != "" }

// IsLocal reports whether all its chunks are in its own file.
func (f *SegmentFile) IsLocal() bool { return !f.IsStub() }

// StubOf returns the record for what takes the place of some segments, all of which have one source or none.
func StubOf(inputs []*SegmentFile) (joined Stub) {
	for _, f := range inputs {
		joined = Stub{f.Stub.Source, joined.FirstSize + f.Stub.FirstSize}
	}
	return joined
}

// IsOfOneDay reports whether all samples of f lie in one day.
func IsOfOneDay(f *SegmentFile) bool { return PeriodOf(f.Times).Level == 0 }

// archivingBytes returns about the most that one step towards a stub writes. That is the stub, or the parts of a
// segment of several days, as far as the layout lets such a one grow.
func (c *Contents) archivingBytes() (most int64) {
	const stubRowBytes = 48
	local := Where(c.Segments, (*SegmentFile).IsLocal)
	longest := LongBytesOf(SizeOf(local))
	for _, f := range local {
		limit := longest
		if IsOfOneDay(f) {
			limit = stubRowBytes * min(f.Fragments, int64(f.LastNumber-f.FirstNumber+1)+f.Samples/chunk.MaxSamples)
		}
		most = max(most, min(f.Size, limit))
	}
	return most
}

// Of returns the stub record for a merge's output. If s has no FirstSize yet, the output's size becomes that.
func (s Stub) Of(output *SegmentFile) Stub {
	if s.Source != "" {
		s.FirstSize = cmp.Or(s.FirstSize, output.Size)
	}
	return s
}

// An AttachedStub has the rows of one command. It lies in memory until that command's memtable is sealed.
type AttachedStub struct {
	*SegmentFile
	Index uint64
}

// gatherSegments sets v.Segments, and forgets the attached stubs that have been sealed.
func (v *View) gatherSegments() {
	if v.Segments = slices.Clip(v.Contents.Segments); len(v.Attached) == 0 {
		return
	}
	v.Attached = Where(v.Attached, func(f *AttachedStub) bool { return f.Index > v.State.Index })
	for _, f := range v.Attached {
		v.Segments = append(v.Segments, f.SegmentFile)
	}
}

const (
	// A segment of several days stays below one in longShare of the store, which is then all the free space that it takes to rewrite.
	longShare = 24
	// SmallBytes is a size that costs next to nothing to write again.
	SmallBytes = 256 << 10
)

// LongBytesOf returns the most that a segment of several days should have, in a store of so many bytes.
func LongBytesOf(total int64) int64 { return max(total/longShare, SmallBytes) }

// Each seal cuts a day that is being attached, so a full shard's comes as dozens of stubs. Merging them row by row
// would take longer than attaching does. But their keys follow one another, so their pages are only put end to end.

// A KeyRange bounds the series of an attached stub. The manifest does not keep it.
type KeyRange struct{ First, Last series.Key }
