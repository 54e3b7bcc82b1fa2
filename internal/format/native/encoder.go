package native

import (
	"slices"

	"kestrelgrid.example/sluice/internal/format/result"
)

// An Encoder verifies records, and turns them into the frames of a file.
type Encoder struct {
	version int
	emit    func(frame []byte) error

	decoder        result.Decoder
	downgrader     Downgrader
	payload, frame []byte
}

// NewEncoder returns an Encoder of a version. Where one frame's records need several, all but the last go to emit.
func NewEncoder(version int, emit func(frame []byte) error) *Encoder {
	return &Encoder{version: version, emit: emit}
}

// Encode takes the records of one frame. Its result is valid until the next call.
func (e *Encoder) Encode(records []byte) (last []byte, err error) {
	if err := e.decoder.Verify(records); err != nil {
		return nil, err
	}
	switch {
	case e.version > 1:
		e.payload = append(e.payload[:0], records...)
		return e.wrap(Pack(e.payload)), nil
	case e.downgrader.Needed(records):
		return e.downgrade(records)
	default:
		return e.wrap(Records, records), nil
	}
}

func (e *Encoder) downgrade(records []byte) (last []byte, err error) {
	e.payload = slices.Grow(e.payload[:0], maxRecordsBytes)
	for {
		e.payload, records, err = e.downgrader.Append(e.payload[:0:maxRecordsBytes], records)
		if err != nil {
			return nil, err
		}
		frame := e.wrap(Records, e.payload)
		if len(records) == 0 {
			return frame, nil
		}
		if err := e.emit(frame); err != nil {
			return nil, err
		}
	}
}

func (e *Encoder) wrap(kind Kind, payload []byte) []byte {
	e.frame = AppendFrame(e.frame[:0], kind, 0, payload)
	return e.frame
}
