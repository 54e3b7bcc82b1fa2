package upload

import (
	"context"
	"fmt"
	"io"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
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
