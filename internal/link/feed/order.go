package feed

import (
	"encoding/binary"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// An Order is what a parent sends to open a stream on a child.
type Order struct {
	stream.Request
	// Tier is the height of the subtree to serve: 0 for storage, 1 for a leaf's job,
	// and so on. Any query server can do any tier's job.
	Tier int
	// Lineage has a random id for each stream on the path from the root to this
	// one, so that an ancestor can cancel past a frozen server.
	Lineage []uint64
}

// Encode returns o's wire form.
func (o *Order) Encode() []byte {
	c := codec{encoding: true}
	c.order(o)
	return c.bytes
}

// DecodeOrder reads what Encode writes.
func DecodeOrder(encoded []byte) (Order, error) {
	var o Order
	c := codec{bytes: encoded}
	c.order(&o)
	if c.malformed || len(c.bytes) > 0 {
		return Order{}, fault.New(fault.Internal, "malformed order")
	}
	return o, nil
}

// A codec writes or reads, so that the layout is stated once.
type codec struct {
	encoding  bool
	bytes     []byte
	malformed bool
}

func (c *codec) order(o *Order) {
	number(c, &o.Tier)
	list(c, &o.Lineage, number)
	list(c, &o.Selectors, func(c *codec, s *selector.Selector) { list(c, s, (*codec).matcher) })
	number(c, &o.Start)
	number(c, &o.End)
	text(c, &o.After.Key)
	number(c, &o.After.Time)
	text(c, &o.Through)
	number(c, &o.Content)
	text(c, &o.Label)
	number(c, &o.Thin)
	list(c, &o.Shards, number)
	number(c, &o.Step)
	text(c, &o.Agg)
	flag(c, &o.AllowPartial)
	number[time.Duration](c, &o.ShardWait)
}

func (c *codec) matcher(m *selector.Matcher) {
	number(c, &m.Type)
	text(c, &m.Name)
	text(c, &m.Value)
	if m.Type < labels.MatchEqual || m.Type > labels.MatchNotRegexp {
		c.malformed = true
	}
}

func number[T ~int | ~int64 | ~uint8 | ~uint64](c *codec, n *T) {
	if c.encoding {
		c.bytes = binary.AppendVarint(c.bytes, int64(*n))
		return
	}
	value, size := binary.Varint(c.bytes)
	if size <= 0 {
		c.malformed = true
		return
	}
	*n, c.bytes = T(value), c.bytes[size:]
}

func flag(c *codec, b *bool) {
	n := 0
	if *b {
		n = 1
	}
	if number(c, &n); !c.encoding {
		*b = n != 0
	}
}

// length handles the length of something whose elements take a byte or more.
func length(c *codec, n int) int {
	if number(c, &n); !c.encoding && (n < 0 || n > len(c.bytes)) {
		c.malformed = true
		return 0
	}
	return n
}

func text[T ~string | ~[]byte](c *codec, s *T) {
	switch n := length(c, len(*s)); {
	case c.encoding:
		c.bytes = append(c.bytes, *s...)
	case n > 0:
		*s, c.bytes = T(c.bytes[:n:n]), c.bytes[n:]
	}
}

func list[S ~[]E, E any](c *codec, s *S, element func(*codec, *E)) {
	if n := length(c, len(*s)); !c.encoding && n > 0 {
		*s = make(S, n)
	}
	for i := range *s {
		element(c, &(*s)[i])
	}
}
