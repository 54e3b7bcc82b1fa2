package archive

import (
	"bytes"
	"context"

	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/dayfile"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

const (
	// maxFragments bounds the pieces of one series and day, at a sample each 7 ms. One with more stays local.
	maxFragments = 8192
	// fragmentBytes is what each takes in memory, and more than it takes in a command.
	fragmentBytes = 96
)

// An index yields one shard's series of a day's files.
type index struct {
	files []dayfile.File
	rows  *dayfile.Index
	ahead *dayfile.Row // the first of the next series, once that has been read
	ended bool
	// skipped counts the samples of the series that have too many pieces.
	skipped int64
}

// indexBytes returns the most that an index of some parts holds.
func indexBytes(parts []catalog.Part) int64 {
	held := int64(dayfile.IndexBytes + maxFragments*fragmentBytes)
	for _, p := range parts {
		held += p.ReaderBytes()
	}
	return held
}

// A share is the series of one shard.
type share struct {
	series.Residue
	by string
}

func (s share) holds(key series.Key) bool { return s.Holds(series.Placement{By: s.by}.Hash(key)) }

func (b Bucket) openIndex(ctx context.Context, list catalog.List, parts []catalog.Part, own share) *index {
	files := b.Catalog.Open(ctx, list.ShardBy, parts...)
	return &index{files: files, rows: dayfile.NewIndex(list.Start, files, own.holds)}
}

// next is a stub.DayIndex.
func (x *index) next() (*piece.RemoteSeries, error) {
	for {
		one, samples, err := x.read()
		if one == nil || len(one.Fragments) <= maxFragments {
			return one, err
		}
		x.skipped += samples
	}
}

// read returns the next series, cut off after maxFragments+1 fragments, and the count of all its samples.
func (x *index) read() (one *piece.RemoteSeries, samples int64, err error) {
	for !x.ended {
		if row := x.ahead; row != nil {
			if one == nil {
				one = &piece.RemoteSeries{Key: bytes.Clone(row.Key)}
			} else if !bytes.Equal(row.Key, one.Key) {
				break
			}
			if samples += int64(row.Count); len(one.Fragments) <= maxFragments {
				one.Fragments = append(one.Fragments, x.fragment(row))
			}
		}
		if x.ahead, err = x.rows.Next(); err != nil {
			return nil, 0, err
		}
		x.ended = x.ahead == nil
	}
	return one, samples, nil
}

func (x *index) fragment(row *dayfile.Row) piece.Remote {
	file := &x.files[row.File]
	return piece.Remote{Summary: row.Summary, Block: remote.Block{
		Object: remote.Object{Name: file.Name, Size: file.Bytes}, Offset: row.Offset, Size: uint32(row.Size), Checksum: row.Checksum,
	}}
}

// take returns the next series, until they have so many bytes.
func (x *index) take(bytes int) (taken []*piece.RemoteSeries, _ error) {
	for bytes > 0 {
		one, err := x.next()
		if one == nil {
			return taken, err
		}
		taken, bytes = append(taken, one), bytes-len(one.Key)-len(one.Fragments)*fragmentBytes
	}
	return taken, nil
}
