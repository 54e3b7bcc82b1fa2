package promql

import (
	"bytes"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql/aggregate"
)

// eachGroup walks columns whose keys are positions. It calls add with each member
// under its own labels, and end after the last member of each group's block.
func eachGroup(members columns, add func(column) error, end func(group series.Key, first int) error) error {
	var block []byte // the position of the open one
	endBlock := func() error {
		if len(block) == 0 {
			return nil
		}
		group, first, _ := splitPosition(block)
		return end(group, first)
	}
	err := members(func(c column) error {
		_, _, member := splitPosition(c.key)
		if position := c.key[:len(c.key)-len(member)]; !bytes.Equal(position, block) {
			if err := endBlock(); err != nil {
				return err
			}
			block = append(block[:0], position...)
		}
		c.key = member
		return add(c)
	})
	if err != nil {
		return err
	}
	return endBlock()
}

// combineMembers is regroup for the members of l's groups, which come in order and so need no table.
func combineMembers(env *Env, l *layout, s span, members columns) records {
	return func(send func(stream.Record) error) error {
		codec := &codec{grid: l.Grid, span: s}
		if l.Members {
			return members(func(c column) error { return codec.writeColumn(c.key, c.first, c.values, send) })
		}
		memory := env.hold("one group's sums")
		defer memory.release()
		var sums aggregate.Partial
		add := func(c column) error {
			if isBlank(c.values) {
				return nil
			}
			if sums.IsEmpty() {
				sums.Reset(len(c.values))
			}
			if err := sums.Add(l.Reducer, c.values); err != nil {
				return err
			}
			return memory.resize(max(memory.bytes, int64(sums.Bytes())))
		}
		return eachGroup(members, add, func(group series.Key, first int) error {
			if sums.IsEmpty() {
				return nil
			}
			defer sums.Reset(0)
			return codec.writePartial(resultKey(group), first, &sums, send)
		})
	}
}
