package archive

import (
	"context"
	"slices"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/stub"
)

const (
	// filesAtOnce is a slice and all its patches, between which the series alternate.
	filesAtOnce = 8
	// Together they read ahead by one in aheadShare of the memory for background work, and each by maxAheadBytes at most.
	aheadShare, maxAheadBytes = 8, 8 << 20
)

func (cfg Config) shareOf(s *store.Store) share { return share{s.Residue(), cfg.Topology.ShardBy} }

// openDay opens a store's part of a day, with memory from reserve. A day without a list has no series.
func (cfg Config) openDay(
	ctx context.Context, s *store.Store, day catalog.Day, reserve func(bytes int64) (*flow.Reservation, error),
) (_ stub.DayFiles, release func(), err error) {
	var list catalog.List
	if day.List != "" {
		if list, err = cfg.Catalog.List(ctx, day); err != nil {
			return stub.DayFiles{}, nil, err
		}
	}
	own := cfg.shareOf(s)
	list.Parts = list.PartsOf(own.Residue, own.by)
	chunks := &chunkReader{ctx: ctx, client: cfg.Checks, aheadBytes: min(cfg.Ledger.Limit(flow.Background)/aheadShare/filesAtOnce, maxAheadBytes)}
	memory, err := reserve(indexBytes(list.Parts) + int64(min(len(list.Files()), filesAtOnce))*chunks.aheadBytes)
	if err != nil {
		return stub.DayFiles{}, nil, err
	}
	return stub.DayFiles{Index: cfg.openIndex(ctx, list, list.Parts, own).next, Chunks: chunks}, memory.Release, nil
}

// A chunkReader is a remote.Reader that reads ahead in several files.
type chunkReader struct {
	ctx        context.Context
	client     *remote.Client
	aheadBytes int64
	// open has the file that was read last at its end.
	open []openFile
}

type openFile struct {
	name string
	*remote.Sequence
}

func (r *chunkReader) Read(b remote.Block) ([]byte, error) {
	i := slices.IndexFunc(r.open, func(f openFile) bool { return f.name == b.Object.Name })
	if i < 0 {
		r.open = slices.Delete(r.open, 0, max(len(r.open)+1-filesAtOnce, 0))
		i, r.open = len(r.open), append(r.open, openFile{b.Object.Name, r.client.Sequence(r.ctx, r.aheadBytes)})
	}
	f := r.open[i]
	r.open = append(slices.Delete(r.open, i, i+1), f)
	return f.Read(b)
}
