package fetch

import (
	"context"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
)

// Tally asks what query would be made from now. The request begins at the lane-th server.
// The answer has no Input if the cluster cannot tell that quickly, as one with servers of fd531f7c cannot.
func (c *Client) Tally(ctx context.Context, query Query, lane int) (answer result.TallyAnswer, _ error) {
	query.AllowPartial, query.Cutoff = false, nil
	err := c.ask(ctx, lane, query.form(result.TallyPath, query.values()), &answer)
	if isOldServer(err) {
		return result.TallyAnswer{}, nil
	}
	return answer, err
}

// DailyInput asks what query would read of each day from its Cutoff on. That is nil if the cluster
// cannot tell: if a shard is missing from a partial result, or beside servers of cbf88cf3.
func (c *Client) DailyInput(ctx context.Context, query Query) (result.DailyInput, error) {
	var answer result.DailyAnswer
	err := c.ask(ctx, 0, query.form(result.DailyInputPath, query.values()), &answer)
	if isOldServer(err) || fault.ReasonOf(err) == fault.TooNew || query.AllowPartial && fault.Is(err, fault.ShardUnavailable) {
		return nil, nil
	}
	return answer.Days, err
}
