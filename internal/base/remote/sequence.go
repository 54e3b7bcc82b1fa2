package remote

import "context"

// A Sequence is a Reader that waits for each request, and reads ahead for as long as its blocks follow one another.
// It fails at once during an outage.
type Sequence struct {
	ctx      context.Context
	client   *Client
	maxBytes int64

	// These are of the last request.
	object string
	offset int64
	data   []byte
}

// Sequence returns a Sequence that holds at most maxBytes, or one block if that is larger. The caller reserves the memory.
func (c *Client) Sequence(ctx context.Context, maxBytes int64) *Sequence {
	return &Sequence{ctx: ctx, client: c, maxBytes: maxBytes}
}

// Read implements Reader.
func (s *Sequence) Read(b Block) (_ []byte, err error) {
	size := int64(len(s.data))
	follows := b.Object.Name == s.object && b.Offset >= s.offset && b.Offset <= s.offset+2*size
	if follows && b.end() <= s.offset+size {
		return s.client.cut(b, s.data, s.offset)
	}
	if s.client == nil {
		return nil, errNoClient
	}
	if err := s.client.refuseInOutage(b); err != nil {
		return nil, err
	}
	end := b.end()
	if follows {
		end = max(end, min(b.Offset+min(4*size, s.maxBytes), b.Object.Size))
	}
	s.object, s.offset, s.data = b.Object.Name, b.Offset, nil
	if s.data, err = s.client.fetch(s.ctx, s.object, b.Offset, end); err != nil {
		return nil, err
	}
	return s.client.cut(b, s.data, s.offset)
}
