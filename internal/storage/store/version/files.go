package version

import (
	"slices"

	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// Available reports whether a job may take the file. It needs the scheduler's lock.
func (h *Handle) Available() bool { return !h.Busy && !h.Damaged.Load() }

// SizeOf adds up the bytes of some segments.
func SizeOf(segments []*SegmentFile) (bytes int64) {
	for _, f := range segments {
		bytes += f.Size
	}
	return bytes
}

// SamplesOf adds up the samples of some segments.
func SamplesOf(segments []*SegmentFile) (samples int64) {
	for _, f := range segments {
		samples += f.Samples
	}
	return samples
}

// TimesOf bounds the times of some segments.
func TimesOf(segments []*SegmentFile) piece.Range {
	times := NoTimes
	for _, f := range segments {
		times = times.Hull(f.Times)
	}
	return times
}

// ReplaceFiles puts outputs in the place of the last of inputs, and removes the others.
func ReplaceFiles[F comparable](all, inputs, outputs []F) []F {
	last := 0
	for _, f := range inputs {
		last = max(last, slices.Index(all, f))
	}
	all = slices.Insert(all, last, outputs...)
	return slices.DeleteFunc(all, func(f F) bool { return slices.Contains(inputs, f) })
}

// What the segments of one scan or job may read ahead together, and its tables.
const (
	ReadAheadBytes      = 384 << 10
	TableReadAheadBytes = 128 << 10
)

// FilesOf returns some tables or segments as files.
func FilesOf[F interface{ File() File }](some []F) (files []File) {
	for _, f := range some {
		files = append(files, f.File())
	}
	return files
}
