package promql

import (
	"bytes"

	"kestrelgrid.example/sluice/internal/model/series"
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
