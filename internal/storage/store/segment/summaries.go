package segment

import (
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// samplesFromOrigin is Samples for a file with an Origin.
func (c *Cursor) samplesFromOrigin(codec *piece.Codec) (chunk.Samples, error) {
	if err := c.loadPage(); err != nil {
		return chunk.Samples{}, err
	}
	wanted := c.page.summary(c.picked)
	if c.origin == nil {
		c.origin = c.pool.Cursor(c.file.Origin, 0)
	}
	c.origin.Focus(c.key, c.number)
	whole, err := c.origin.At(wanted.MinTime)
	if err != nil {
		return chunk.Samples{}, err
	}
	if whole.Count == 0 || whole.MinTime > wanted.MinTime || whole.MaxTime < wanted.MaxTime {
		return chunk.Samples{}, c.malformed("summary")
	}
	samples, err := c.origin.Samples(codec)
	return samples.Between(wanted.MinTime, wanted.MaxTime), err
}
