package fetch

import (
	"context"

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
