package prom

import (
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/ordered"
	"kestrelgrid.example/sluice/internal/format/protofield"
	"kestrelgrid.example/sluice/internal/format/readproto"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

const (
	// maxWorkers bounds the cores that one read keeps busy.
	maxWorkers = 8
	// jobOutputBytes bounds one job's output, which may be a hundred times its input.
	jobOutputBytes = 512 << 10
	// jobBytes is the memory of one worker: its job's output, and its decoder.
	jobBytes = jobOutputBytes + 64<<10
)

// An encodeJob is a run of records to encode in the response's form.
type encodeJob struct {
	records     []byte
	outputBytes int
	last        bool // of its frame
	turn        *ordered.Turn
	err         error // ends the result, in place of records
}

// A transcoder turns a result into a response. Its workers encode jobs side by side, and write them in order.
type transcoder struct {
	ctx     context.Context
	result  backend.Source
	workers *errgroup.Group
	frames  chan *flow.Buffer // taken from result and not given back, oldest first

	// These belong to whoever has the turn.
	response *response
	extra    *flow.Reservation // for all workers but the first

	mu     sync.Mutex
	line   ordered.Line
	unread []byte // of the newest frame
	end    error
}

// transcode adds all of result to response. The caller has reserved one worker.
func transcode(ctx context.Context, result backend.Source, response *response, ledger *flow.Ledger) error {
	t := &transcoder{result: result, response: response, extra: ledger.Empty(flow.Elastic)}
	t.frames = make(chan *flow.Buffer, maxWorkers)
	defer t.extra.Release()
	t.workers, t.ctx = errgroup.WithContext(ctx)
	t.startWorker()
	err := t.workers.Wait()
	for len(t.frames) > 0 {
		result.Done(<-t.frames)
	}
	if err == io.EOF { //nolint:errorlint // an error that merely wraps io.EOF is a failure
		return nil
	}
	return err
}

func (t *transcoder) startWorker() {
	t.workers.Go(func() (err error) {
		for decoder := new(chunk.Decoder); err == nil; {
			err = fault.Contain(func() error { return t.run(t.take(), decoder) })
		}
		return err
	})
}

func (t *transcoder) take() encodeJob {
	t.mu.Lock()
	defer t.mu.Unlock()
	j := encodeJob{turn: t.line.Take()}
	if t.end == nil && len(t.unread) == 0 {
		var frame *flow.Buffer
		frame, t.end = t.result.Next(t.ctx)
		if t.end == nil {
			t.unread = frame.Bytes
			t.frames <- frame
		}
	}
	if t.end == nil {
		j.records, t.unread, j.outputBytes, t.end = cutJob(t.unread)
	}
	j.last, j.err = len(t.unread) == 0, t.end
	return j
}

// run encodes j, and adds it to the response in its turn. A failure waits for its turn too.
func (t *transcoder) run(j encodeJob, decoder *chunk.Decoder) error {
	began := time.Now()
	buffer := flow.NewBuffer(j.outputBytes)
	defer buffer.Release()
	output, err := encode(buffer.Bytes, j.records, t.response.form, decoder)
	encoded := time.Now()
	return j.turn.Finish(t.ctx, func() error {
		if err := cmp.Or(j.err, err); err != nil {
			return err
		}
		if j.last {
			t.result.Done(<-t.frames)
		}
		if err := collect(output, t.response); err != nil {
			return err
		}
		// If encoding sets the pace, and not the reader, one more core helps.
		workers := 1 + t.extra.Bytes()/jobBytes
		helps := time.Since(encoded) < encoded.Sub(began) && workers < int64(min(maxWorkers, 2*runtime.GOMAXPROCS(0)))
		if helps && t.extra.Resize(workers*jobBytes) == nil {
			t.startWorker()
		}
		return nil
	})
}

// cutJob splits off as many records as are sure to fit one job's output.
func cutJob(records []byte) (first, rest []byte, outputBytes int, err error) {
	for rest = records; len(rest) > 0; {
		record, after, err := stream.Cut(rest)
		if err != nil {
			return nil, nil, 0, err
		}
		// A label takes two bytes more than its texts in a key, and at most twelve more in a message.
		key, samples := len(record.Key()), min(record.Summary().Count, chunk.MaxSamples)
		size := 8 + key + 10*min(key/4, series.MaxLabels) + readproto.MaxDataBytes(samples)
		if outputBytes+size > jobOutputBytes {
			break
		}
		rest, outputBytes = after, outputBytes+size
	}
	return records[:len(records)-len(rest)], rest, outputBytes, nil
}

// encode appends each piece's labels and data to out, each after its length in four bytes.
func encode(out, records []byte, form readproto.ResponseType, decoder *chunk.Decoder) ([]byte, error) {
	for rest := records; len(rest) > 0; {
		var record stream.Record
		record, rest, _ = stream.Cut(rest) // cutJob has checked it
		if record.Kind() != stream.Piece {
			continue // progress; there are no gaps, since a read never allows them
		}
		// The protocol has no checksum for its client to check, so the check from disk ends here.
		samples, err := record.Samples(decoder)
		if err != nil {
			return nil, err
		}
		start := len(out)
		out = protofield.AppendLabels(append(out, 0, 0, 0, 0), record.Key())
		binary.LittleEndian.PutUint32(out[start:], uint32(len(out)-start-4))
		start = len(out)
		out = form.AppendData(append(out, 0, 0, 0, 0), samples)
		binary.LittleEndian.PutUint32(out[start:], uint32(len(out)-start-4))
	}
	return out, nil
}

// collect passes what encode wrote to response.
func collect(output []byte, response *response) error {
	for rest := output; len(rest) > 0; {
		var labels, data []byte
		labels, rest = cutPart(rest)
		data, rest = cutPart(rest)
		if err := response.add(labels, data); err != nil {
			return err
		}
	}
	return nil
}

func cutPart(output []byte) (part, rest []byte) {
	end := 4 + binary.LittleEndian.Uint32(output)
	return output[4:end], output[end:]
}
