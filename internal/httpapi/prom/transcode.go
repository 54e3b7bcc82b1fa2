package prom

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"runtime"
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/protofield"
	"kestrelgrid.example/sluice/internal/format/readproto"
	"kestrelgrid.example/sluice/internal/httpapi/api"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

const (
	// maxJobs bounds the cores that one read keeps busy.
	maxJobs = 8
	// jobOutputBytes bounds one job's output, which may be a hundred times its input.
	jobOutputBytes = 512 << 10
	// jobBytes is the memory of one job: its output and its decoder.
	jobBytes = jobOutputBytes + 64<<10
)

// A job re-encodes a run of records in the response's form.
type job struct {
	decoder chunk.Decoder
	records []byte
	frame   *flow.Buffer // set if records are the last of this frame

	// output holds each piece's labels and data, each after its length in four bytes.
	output *flow.Buffer
	err    error
	done   chan struct{}
}

// A transcoder turns a result into a response on several cores. One goroutine
// deals out the result's frames as jobs, and another collects them in order.
type transcoder struct {
	result api.Source
	form   readproto.ResponseType
	idle   chan *job
	queue  chan *job // started jobs, in the result's order
}

// transcode adds all of result to response. The caller has reserved one job.
func transcode(ctx context.Context, result api.Source, response *response, ledger *flow.Ledger) error {
	t := &transcoder{result, response.form, make(chan *job, maxJobs), make(chan *job, maxJobs)}
	t.idle <- newJob()
	extraJobs := ledger.Empty(flow.Elastic)
	defer extraJobs.Release()

	ctx, cancel := context.WithCancel(ctx)
	var dealer sync.WaitGroup
	var readErr, writeErr error
	defer dealer.Wait()
	defer cancel()
	dealer.Go(func() {
		defer close(t.queue)
		readErr = fault.Contain(func() error { return t.deal(ctx) })
	})

	jobs, collected := 1, 0
	for j := range t.queue {
		select {
		case <-j.done:
		default:
			// Encoding sets the pace, and not the reader, so one more core would help.
			if collected >= jobs && jobs < min(maxJobs, 2*runtime.GOMAXPROCS(0)) && extraJobs.Resize(int64(jobs)*jobBytes) == nil {
				jobs++
				t.idle <- newJob()
			}
			<-j.done
		}
		// After a failure, the jobs that were started are still awaited, and their frames returned.
		if writeErr == nil {
			if writeErr = j.collect(response); writeErr != nil {
				cancel()
			}
		}
		j.output.Release()
		if j.frame != nil {
			result.Done(j.frame)
		}
		collected++
		t.idle <- j
	}
	if writeErr != nil {
		return writeErr
	}
	return readErr
}

func newJob() *job { return &job{done: make(chan struct{}, 1)} }

// deal starts jobs until the result ends.
func (t *transcoder) deal(ctx context.Context) error {
	for {
		frame, err := t.result.Next(ctx)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for rest, last := frame.Bytes, false; !last; {
			j := <-t.idle
			var outputBytes int
			j.records, rest, outputBytes, j.err = cutJob(rest)
			j.output, j.frame = flow.NewBuffer(outputBytes), nil
			if last = len(rest) == 0 || ctx.Err() != nil; last {
				j.frame = frame
			}
			t.queue <- j
			go j.run(t.form)
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
}

// cutJob splits off as many records as are sure to fit one job's output.
func cutJob(records []byte) (first, rest []byte, outputBytes int, err error) {
	for rest = records; len(rest) > 0; {
		record, after, err := stream.Cut(rest)
		if err != nil {
			return nil, nil, 0, err
		}
		// A label takes two bytes more than its texts in a key, and at most twelve more in a message.
		key := len(record.Key())
		size := 8 + key + 10*min(key/4, series.MaxLabels) + readproto.MaxDataBytes(min(record.Summary().Count, chunk.MaxSamples))
		if outputBytes+size > jobOutputBytes {
			break
		}
		rest, outputBytes = after, outputBytes+size
	}
	return records[:len(records)-len(rest)], rest, outputBytes, nil
}

func (j *job) run(form readproto.ResponseType) {
	if j.err == nil {
		j.err = fault.Contain(func() error { return j.encode(form) })
	}
	j.done <- struct{}{}
}

func (j *job) encode(form readproto.ResponseType) error {
	out := j.output.Bytes
	for rest := j.records; len(rest) > 0; {
		var record stream.Record
		record, rest, _ = stream.Cut(rest) // cutJob has checked it
		if record.Kind() != stream.Piece {
			continue // progress; there are no gaps, since a read never allows them
		}
		// The protocol has no checksum for its client to check, so the check from disk ends here.
		samples, err := record.Samples(&j.decoder)
		if err != nil {
			return err
		}
		start := len(out)
		out = protofield.AppendLabels(append(out, 0, 0, 0, 0), record.Key())
		binary.LittleEndian.PutUint32(out[start:], uint32(len(out)-start-4))
		start = len(out)
		out = form.AppendData(append(out, 0, 0, 0, 0), samples)
		binary.LittleEndian.PutUint32(out[start:], uint32(len(out)-start-4))
	}
	j.output.Bytes = out
	return nil
}

// collect passes a finished job's pieces to response.
func (j *job) collect(response *response) error {
	if j.err != nil {
		return j.err
	}
	for rest := j.output.Bytes; len(rest) > 0; {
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
