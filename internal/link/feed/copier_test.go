package feed

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A collector is an outlet that keeps all records, and is sometimes late with its credit.
type collector struct {
	counter
	frame   int
	records []byte
}

func (c *collector) Send(frame *flow.Buffer, _ time.Duration) {
	c.records = append(c.records, frame.Bytes...)
	grant := flow.Grant{Bytes: flow.BufferSize(len(frame.Bytes)), Frame: c.frame}
	time.AfterFunc(rand.N(200*time.Microsecond), func() { c.credit.Add(grant) })
	c.credit.Sent(frame)
	frame.Release()
}

// Buffers are overwritten when they are released, so a copy that comes too late shows.
func TestDeferredCopiesAreMadeBeforeTheirBuffersGo(t *testing.T) {
	// The smaller ledger has Elastic memory for the pump's own frames, and for few of the source's.
	for _, capacity := range []int64{1 << 30, 4400 << 10} {
		ledger := flow.NewLedger(capacity)
		account := flow.NewAccount(ledger.Empty(flow.Large))
		out := &collector{frame: minDeferredFrame}
		out.credit = flow.NewCredit(flow.Grant{Bytes: 4 * out.frame, Frame: out.frame})
		pump := NewPump(t.Context(), out, account, Parking{})
		pump.defers = true // also on one core

		var want []byte
		var inputs [8]*flow.Buffer
		n := 0
		source := sourceFunc(func() (stream.Record, error) {
			n++
			if n == 10_000 {
				return nil, io.EOF
			}
			record := stream.AppendPiece(nil, fmt.Appendf(nil, "%05d", n), chunk.Summary{},
				bytes.Repeat([]byte{byte(n)}, rand.N(4000)))
			want = append(want, record...)
			input := &inputs[rand.N(len(inputs))]
			if *input != nil && len((*input).Bytes)+len(record) > cap((*input).Bytes) {
				pump.Release(*input)
				*input = nil
			}
			if *input == nil {
				*input = flow.NewBuffer(16 << 10)
			}
			(*input).Bytes = append((*input).Bytes, record...)
			return (*input).Bytes[len((*input).Bytes)-len(record):], nil
		})
		err := pump.Run(stream.Request{}, func(stream.Request) (stream.Source, error) { return source, nil })
		if err != nil || !bytes.Equal(out.records, want) {
			t.Errorf("with %d bytes: got %d bytes of records, want %d others; %v", capacity, len(out.records), len(want), err)
		}
		if pump.copier.begun == 0 || account.Borrowed() != int64(pump.borrowed) {
			t.Errorf("with %d bytes: %d frames were deferred, and the copier still holds %d bytes",
				capacity, pump.copier.begun, account.Borrowed()-int64(pump.borrowed))
		}
	}
}
