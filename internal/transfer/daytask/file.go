package daytask

import (
	"bytes"
	"cmp"

	"kestrelgrid.example/sluice/internal/format/dayfile"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A fileWriter gives pieces the form that they have in a finished day's segment, since the file may be kept for years, and
// take that segment's place. A scan has them so unless the day is still in several segments, or the replicas differ.
type fileWriter struct {
	job  *Job
	file *dayfile.Writer
	// held is the last piece, which the next may fill up. It is empty before the first.
	held stream.Record

	decoders [2]chunk.Decoder
	encoder  chunk.Encoder
	joined   chunk.Samples
	encoded  []byte
}

// add takes no chunk that differs from what two replicas have confirmed.
func (w *fileWriter) add(piece stream.Record) error {
	w.job.Progress(0, len(piece.Chunk()))
	if len(w.held) > 0 && w.held.Summary().Count < chunk.MaxSamples && bytes.Equal(w.held.Key(), piece.Key()) {
		return w.fillUp(piece)
	}
	err := cmp.Or(piece.Verify(&w.decoders[0]), w.writeHeld())
	w.held = append(w.held[:0], piece...)
	return err
}

func (w *fileWriter) fillUp(piece stream.Record) error {
	held, heldErr := w.held.Samples(&w.decoders[0])
	next, nextErr := piece.Samples(&w.decoders[1])
	if err := cmp.Or(heldErr, nextErr); err != nil {
		return err
	}
	w.joined.Reset()
	w.joined.AppendUnion(held, next)
	w.held = w.held[:0]
	for rest := w.joined; rest.Len() > 0; {
		if err := w.writeHeld(); err != nil {
			return err
		}
		held, rest = rest.Cut()
		w.encoded = w.encoder.Append(w.encoded[:0], held)
		w.held = stream.AppendPiece(w.held[:0], piece.Key(), held.Summarize(), w.encoded)
	}
	return nil
}

func (w *fileWriter) writeHeld() (err error) {
	if len(w.held) == 0 {
		return nil
	}
	summary, encoded := w.held.Summary(), w.held.Chunk()
	if !chunk.IsSingle(encoded, summary.Count) {
		if w.encoded, err = w.encoder.AppendCompact(w.encoded[:0], encoded, &w.decoders[0]); err != nil {
			return err
		}
		encoded = w.encoded
	}
	return w.file.Add(w.held.Key(), summary, encoded)
}

// finish returns zero if no piece was added. Nothing has been written then.
func (w *fileWriter) finish() (dayfile.Info, error) {
	if err := w.writeHeld(); err != nil || len(w.held) == 0 {
		return dayfile.Info{}, err
	}
	return w.file.Finish()
}
