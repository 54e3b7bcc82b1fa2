package importer

import (
	"context"
	"fmt"
	"io"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// shardPause lies between two reads of a shard that is away.
const shardPause = 200 * time.Millisecond

// readSaved shows visit those of a query's samples that have not expired. It waits for a shard as long as a write would.
func (j *importJob) readSaved(ctx context.Context, query fetch.Query, visit files.Visitor) error {
	saved := j.Cluster.Open(query, nil, 0)
	defer func() { saved.Close() }()
	var decoder result.Decoder
	for heard := time.Now(); ; {
		frame, err := saved.Next(ctx)
		if err == nil {
			err = decoder.Each(frame.Bytes, visit)
			if saved.Done(frame); err != nil {
				return err
			}
			heard = time.Now()
			continue
		}
		query = saved.Rest()
		switch cutoff := fault.From(err).EarliestStart; {
		case err == io.EOF, cutoff != nil && *cutoff > query.End: //nolint:errorlint // a broken connection may wrap it
			return nil
		case cutoff != nil && *cutoff > query.Start:
			query.Start = *cutoff
		case fault.Is(err, fault.ShardUnavailable) && time.Since(heard) < j.Cluster.RetryFor():
			time.Sleep(shardPause)
		default:
			return fmt.Errorf("comparing with the cluster: %w", err)
		}
		saved, decoder = j.Cluster.Open(query, nil, 0), result.Decoder{}
	}
}

// listSaved shows visit the series that have a sample in a query's range. A listing is cheap, but fails with any server
// that it goes through. Then it reads the samples instead, which goes on around a lost server.
func (j *importJob) listSaved(ctx context.Context, query fetch.Query, visit func(series.Key) error) error {
	listCtx, cancel := context.WithTimeout(ctx, j.Cluster.RetryFor())
	defer cancel()
	var visitErr error
	err := j.Cluster.ListSeries(listCtx, query, func(labels map[string]string) bool {
		var key series.Key
		if key, visitErr = series.KeyFromMap(labels); visitErr == nil && !key.Generated() {
			visitErr = visit(key)
		}
		return visitErr == nil
	})
	if err == nil || visitErr != nil {
		return visitErr
	}
	return j.readSaved(ctx, query, func(key series.Key, _ chunk.Samples) error { return visit(key) })
}
