package write

import (
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/token"
)

// A Source gives a write its series, one at a time, so that they need never lie in memory together.
// A Coordinator calls one of its methods at a time, and none after the write has returned.
type Source interface {
	// Read passes series to add until there are no more, or add has had enough. The keys must be valid.
	// Samples may come in any order and repeat. add keeps neither.
	Read(add func(series.Key, *chunk.Samples) (more bool))
	// Shrink says that the write now needs only so many of its prepaid bytes, and whether it may call Reread.
	Shrink(bytes int64, mayReread bool)
	// CanReread reports whether the next Read can be repeated. The write then need not keep its keys.
	CanReread() bool
	// Reread passes add the keys of the last Read again. It may be called from any goroutine.
	Reread(add func(series.Key)) error
	// Quota returns the sender's, or nil if its new series are not counted.
	Quota() *token.SeriesQuota
}

// Series is samples to write to one series. They may come in any order and repeat.
type Series struct {
	Key series.Key // must be valid
	chunk.Samples
}

// A sliceSource is series that lie in memory.
type sliceSource []Series

func (s sliceSource) Read(add func(series.Key, *chunk.Samples) bool) {
	for _, one := range s {
		add(one.Key, &one.Samples) // a write that is not prepaid never has enough
	}
}

func (sliceSource) Shrink(int64, bool)        {}
func (sliceSource) Quota() *token.SeriesQuota { return nil }
func (sliceSource) CanReread() bool           { return true }

func (s sliceSource) Reread(add func(series.Key)) error {
	for _, one := range s {
		add(one.Key)
	}
	return nil
}
