package override

import (
	"context"
	"fmt"
	"strings"
)

// Troubles describes those of the shards that do not serve, or need an override, as their replicas tell it. It needs no map.
// The text is only for comparing with an earlier one, and is empty if all are well.
func Troubles(ctx context.Context, cfg Config, shards []int) string {
	cfg.Network = &rollCall{Network: cfg.Network}
	troubles := make([]string, len(shards))
	cfg.each(shards, func(i, shard int) {
		s := cfg.survey(ctx, shard)
		if s.isWell() {
			return
		}
		for seat, survey := range s.surveys {
			troubles[i] += fmt.Sprintln(shard, s.need(), s.errs[seat] == nil, survey.History)
		}
	})
	return strings.Join(troubles, "")
}
