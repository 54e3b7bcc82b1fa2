package bench

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net/url"
	"runtime"
	"slices"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/tsdb/encoding"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	"kestrelgrid.example/sluice/internal/model/vector"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// exportNative fetches raw samples from VictoriaMetrics in its fastest format, decodes them on all cores, and counts them.
func exportNative(ctx context.Context, client *fetch.Client, q fetch.Query) (int64, error) {
	response, err := client.Do(ctx, fetch.Form("/api/v1/export/native", url.Values{"match[]": q.Match, "start": {moment(q.Start)}, "end": {moment(q.End)}}))
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	var group errgroup.Group
	idle := make(chan *blockBatch, runtime.GOMAXPROCS(0)+1)
	for range cap(idle) - 1 {
		idle <- new(blockBatch)
	}
	filling := new(blockBatch)
	start := func(b *blockBatch) {
		group.Go(func() error { defer func() { idle <- b }(); return b.decode(q.End) })
	}
	_, err = eachNativeBlock(response.Body, func(block []byte) (int64, error) {
		filling.data = append(filling.data, block...)
		filling.blocks = append(filling.blocks, filling.data[len(filling.data)-len(block):])
		if len(filling.data) > 128<<10 {
			start(filling)
			filling = <-idle
		}
		return 0, nil
	})
	start(filling)
	err = errors.Join(err, group.Wait())
	var samples int64
	for range cap(idle) {
		samples += (<-idle).samples
	}
	return samples, err
}

// eachNativeBlock reads a time range, and then names and blocks by turns. It adds up what count returns for the blocks.
func eachNativeBlock(body io.Reader, count func([]byte) (int64, error)) (int64, error) {
	if _, err := io.CopyN(io.Discard, body, 16); err != nil {
		return 0, err
	}
	split := prefixed(func(data []byte) (int, uint64) {
		if len(data) < 4 {
			return 0, 0
		}
		return 4, uint64(binary.BigEndian.Uint32(data))
	})
	isName := false
	return countMessages(body, split, func(block []byte) (int64, error) {
		if isName = !isName; isName {
			return 0, nil
		}
		return count(block)
	})
}

func countNativeBlocks(body io.Reader) (int64, error) {
	return eachNativeBlock(body, func(data []byte) (int64, error) {
		block, err := parseNativeBlock(data)
		return int64(block.count), err
	})
}

// A nativeBlock is some samples of one series. A value is its integer times ten to the scale.
type nativeBlock struct {
	count         uint16
	scale         int
	times, values nativeColumn
}

type nativeColumn struct {
	first int64
	kind  byte
	data  []byte
}

// The kinds of a column.
const (
	packedSecondDeltas = 1 + iota
	evenSteps
	constant
	packedDeltas
	secondDeltas
	deltas
)

// parseNativeBlock takes both forms. That of version 1.79 lacks the last time and the precision.
// The lengths alone can fit the wrong form.
func parseNativeBlock(data []byte) (b nativeBlock, _ error) {
	const maxPrecisionBits = 64
	for _, hasLastTime := range []bool{true, false} {
		d := encoding.Decbuf{B: data}
		if b.times.first = d.Varint64(); hasLastTime && d.Varint64() < b.times.first {
			continue
		}
		b.values.first, b.count, b.scale = d.Varint64(), uint16(d.Uvarint64()), int(d.Varint64())
		if b.times.kind, b.values.kind = d.Byte(), d.Byte(); hasLastTime && d.Byte() > maxPrecisionBits {
			continue
		}
		var timeBytes, valueBytes int
		b.times.data, timeBytes = protowire.ConsumeBytes(d.B)
		b.values.data, valueBytes = protowire.ConsumeBytes(d.B[max(timeBytes, 0):])
		if d.Err() == nil && valueBytes > 0 && timeBytes+valueBytes == d.Len() && max(b.times.kind, b.values.kind) <= deltas {
			return b, nil
		}
	}
	return nativeBlock{}, errPeerFormat
}

// A blockBatch is one core's work at a time.
type blockBatch struct {
	blocks  [][]byte
	data    []byte // holds them
	samples int64  // in all blocks so far

	unpacked []byte
	integers []int64
	values   []float64
}

var unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0)) // its options are valid

// decode counts the samples up to end, and empties b.
func (b *blockBatch) decode(end int64) error {
	for _, data := range b.blocks {
		block, err := parseNativeBlock(data)
		if err != nil || block.count == 0 {
			return errPeerFormat
		}
		n := int(block.count)
		b.integers, b.values = slices.Grow(b.integers[:0], n)[:n], slices.Grow(b.values[:0], n)[:n]
		if err := b.decodeColumn(block.times); err != nil {
			return err
		}
		inRange, _ := slices.BinarySearch(b.integers, end+1)
		b.samples += int64(inRange)
		if err := b.decodeColumn(block.values); err != nil {
			return err
		}
		vector.Multiply(b.values, b.integers, math.Pow10(block.scale))
	}
	b.blocks, b.data = b.blocks[:0], b.data[:0]
	return nil
}

// decodeColumn fills b.integers.
func (b *blockBatch) decodeColumn(c nativeColumn) (err error) {
	switch c.kind {
	case constant, evenSteps:
		step, _ := binary.Varint(c.data)
		vector.FillLine(b.integers, c.first-step, step)
		return nil
	case packedDeltas, packedSecondDeltas:
		if b.unpacked, err = unpacker.DecodeAll(c.data, b.unpacked[:0]); err != nil {
			return err
		}
		c.data = b.unpacked
	}
	var step, kept int64 // kept masks what a step keeps of the one before
	if c.kind == secondDeltas || c.kind == packedSecondDeltas {
		kept = -1
	}
	x, data := c.first, c.data
	b.integers[0] = x
	for i := 1; i < len(b.integers); i++ {
		code, size := binary.Uvarint(data)
		if size <= 0 {
			return errPeerFormat
		}
		step = step&kept + (int64(code>>1) ^ -int64(code&1))
		x, data = x+step, data[size:]
		b.integers[i] = x
	}
	if len(data) > 0 {
		return errPeerFormat
	}
	return nil
}
