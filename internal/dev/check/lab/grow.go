package lab

import (
	"context"
)

// AddSpares starts the three spares of the next shard. No others run, so a split must give it to them.
func (l *Lab) AddSpares(ctx context.Context) error {
	spares := l.spares[:3]
	l.nodes, l.spares = append(l.nodes, spares...), l.spares[3:]
	if err := each(spares, (*node).create); err != nil {
		return err
	}
	return l.awaitReady(ctx, spares...)
}
