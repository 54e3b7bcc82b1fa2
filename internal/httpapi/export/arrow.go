package export

import (
	"encoding/json"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/arrow"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

const (
	// batchRows keeps a slow reader's memory small, and the cost that readers pay for each batch below that of its rows.
	batchRows = 16 << 10
	// batchWait is how long the rows of a sparse result wait for more.
	batchWait = time.Second
)

// An arrowExport sends an Arrow stream.
//
// Readers take a stream that ends between two messages for whole, and a file or a proxy may not pass on that the
// response was cut. So the last byte of each batch waits for the next: wherever the server stops, it is inside a message.
type arrowExport struct {
	*export
	columns table.Columns
	encoder *arrow.Encoder
	// unsent is the schema at first, so that an early failure still gets its status, and then that last byte.
	unsent   []byte
	lastSent time.Time
}

// newArrowExport returns the memory that it will hold too.
func (e *export) newArrowExport(form *params.Form) (_ *arrowExport, bytes int64, _ error) {
	var labels []string
	for _, list := range form.All("label_columns") {
		labels = append(labels, strings.Split(list, ",")...)
	}
	columns, err := table.NewColumns(labels)
	if err != nil {
		return nil, 0, fault.New(fault.BadRequest, "label_columns: %.400v", err)
	}
	return &arrowExport{export: e, columns: columns}, decoderBytes + int64(arrow.EncoderBytes(columns, batchRows)), nil
}

func (a *arrowExport) send() error {
	a.setHeaders(a.response, arrow.ContentType)
	a.encoder, a.unsent, a.lastSent = arrow.NewEncoder(a.columns), arrow.Header(a.columns, a.computed()), time.Now()
	a.encoder.Limit(batchRows)
	end := fault.Contain(a.sendBatches)
	if backend.IsWhole(end) {
		trailer, _ := json.Marshal(a.trailer()) // a trailer always marshals
		return a.write(a.out, a.encoder.Flush(a.unsent), arrow.Footer(a.columns, trailer))
	}
	line, err := a.ending(end)
	if a.out.Written() > 0 && len(a.unsent) == 1 {
		_ = a.write(a.out, a.unsent, arrow.Broken(line)) // err is the cause
	}
	return err
}

func (a *arrowExport) sendBatches() error {
	var decoder result.Decoder
	for {
		frame, err := a.Next(a.ctx)
		if err != nil {
			return err
		}
		err = decoder.Each(frame.Bytes, func(key series.Key, samples chunk.Samples) error {
			if a.encoder.Add(key, samples); a.encoder.Full() {
				return a.sendBatch()
			}
			return nil
		})
		a.Done(frame)
		if err == nil && !a.encoder.IsEmpty() && time.Since(a.lastSent) >= batchWait {
			err = a.sendBatch()
		}
		if err != nil {
			return err
		}
	}
}

// sendBatch leaves nothing unsent if it fails, since the stream then ends at an unknown byte.
func (a *arrowExport) sendBatch() error {
	block := a.encoder.Flush(a.unsent)
	last := len(block) - 1
	a.unsent = nil
	if err := a.write(a.out, block[:last]); err != nil {
		return err
	}
	block[0] = block[last]
	a.unsent, a.lastSent = block[:1], time.Now()
	return nil
}
