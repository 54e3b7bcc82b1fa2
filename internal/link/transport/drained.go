package transport

import (
	"errors"
	"io"
)

// IsDrained reports whether Poll has returned the last frame of a stream that has ended whole.
func (in *Inbound) IsDrained() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.next >= in.last && errors.Is(in.outcome, io.EOF)
}
