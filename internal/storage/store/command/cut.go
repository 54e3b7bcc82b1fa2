package command

import (
	"encoding/binary"

	"kestrelgrid.example/sluice/internal/model/series"
)

// A Division is the content of a Cut.
type Division struct {
	// Kept is the series that stay, and By the label that places them, if any does.
	Kept series.Residue
	By   string
	// Note means nothing to the store, which keeps that of the last Cut.
	Note []byte
}

// Drops reports whether the cut deletes a series.
func (d *Division) Drops(key series.Key) bool {
	return !d.Kept.Holds(series.Placement{By: d.By}.Hash(key))
}

// Encode returns the command.
func (d *Division) Encode() []byte {
	dst := binary.AppendUvarint([]byte{byte(Cut)}, uint64(d.Kept.Remainder))
	dst = binary.AppendUvarint(dst, uint64(d.Kept.Modulus))
	return append(appendText(dst, d.By), d.Note...)
}

// DecodeDivision undoes Division.Encode. The Note shares the command's memory.
func DecodeDivision(command []byte) (*Division, error) {
	r := readBody(command)
	d := &Division{Kept: series.Residue{Remainder: int(r.Uvarint()), Modulus: int(r.Uvarint())}, By: string(r.text())}
	if d.Note = r.Rest; !d.Kept.IsValid() {
		r.Fail()
	}
	return d, r.err()
}
