package fetch

import (
	"context"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
)

// Tally asks what query would be made from now. The request begins at the lane-th server.
// The answer has no Input if the cluster cannot tell that quickly.
func (c *Client) Tally(ctx context.Context, query Query, lane int) (answer result.TallyAnswer, _ error) {
	query.AllowPartial, query.Cutoff = false, nil
	err := c.ask(ctx, lane, query.form(result.TallyPath, query.values()), &answer)
	return answer, err
}

// DailyInput asks what query would read of each day from its Cutoff on. That is nil if a shard
// is missing from a partial result.
func (c *Client) DailyInput(ctx context.Context, query Query) (result.DailyInput, error) {
	var answer result.DailyAnswer
	err := c.ask(ctx, 0, query.form(result.DailyInputPath, query.values()), &answer)
	if query.AllowPartial && fault.Is(err, fault.ShardUnavailable) {
		return nil, nil
	}
	return answer.Days, err
}
