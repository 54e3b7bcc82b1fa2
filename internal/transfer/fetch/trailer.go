package fetch

import (
	"context"
	"strconv"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
)

const trailerPath = "/api/v1/export/trailer"

// Trailer asks for the trailer that query has now, without the shards in skip. Unless last is zero, the result
// ends there. The request begins at the lane-th server.
func (c *Client) Trailer(ctx context.Context, query Query, last series.Cursor, skip []int, lane int) (result.Trailer, error) {
	if !last.IsZero() {
		query.Through = last.Key
	}
	for cutoff := series.MinTime; ; {
		unexpired := query
		unexpired.Start = query.StartFrom(cutoff)
		values := unexpired.values()
		if !last.IsZero() {
			values.Set("through_time", strconv.FormatInt(last.Time, 10))
		}
		if query.Remember {
			values.Set("remember", "true")
		}
		if len(skip) > 0 {
			values.Set("skip_shards", list(skip))
		}
		var trailer result.Trailer
		err := c.ask(ctx, lane, query.form(trailerPath, values), &trailer)
		var moved bool
		if err != nil {
			cutoff, moved = c.FollowCutoff(query, cutoff, err)
		}
		if !moved {
			return trailer, err
		}
	}
}
