package command

import (
	"encoding/binary"
	"slices"

	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// An Attachment is the content of an Attach.
type Attachment struct {
	Day int64
	// Source names the archive's version of that day.
	Source string
	// Series are in the order of their keys.
	Series []*piece.RemoteSeries
}

// Encode returns the command.
func (a Attachment) Encode() []byte {
	dst := appendText(WithInteger(Attach, a.Day), a.Source)
	var last []byte
	objects := make(map[remote.Object]int)
	for _, s := range a.Series {
		shared := 0
		for shared < min(len(last), len(s.Key)) && last[shared] == s.Key[shared] {
			shared++
		}
		dst, last = appendText(binary.AppendUvarint(dst, uint64(shared)), s.Key[shared:]), s.Key
		dst = binary.AppendUvarint(dst, uint64(len(s.Fragments)))
		for _, f := range s.Fragments {
			if dst = binary.AppendUvarint(dst, uint64(objects[f.Object])); objects[f.Object] == 0 {
				objects[f.Object] = len(objects) + 1
				dst = binary.AppendUvarint(appendText(dst, f.Object.Name), uint64(f.Object.Size))
			}
			dst = a.appendFragment(dst, f)
		}
	}
	return dst
}

func (a Attachment) appendFragment(dst []byte, f piece.Remote) []byte {
	count := uint64(f.Count) << 1
	if f.Contested {
		count |= 1
	}
	for _, n := range [...]uint64{
		uint64(f.Offset), uint64(f.Size), uint64(f.Checksum), uint64(f.MinTime - a.Day), uint64(f.MaxTime - f.MinTime), count, f.Sum, f.NaNSum,
	} {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

// DecodeAttachment undoes Attachment.Encode.
func DecodeAttachment(command []byte) (Attachment, error) {
	r := readBody(command)
	a := Attachment{Day: r.Varint(), Source: string(r.text())}
	var (
		last    []byte
		objects []remote.Object
	)
	for len(r.Rest) > 0 {
		shared := r.Uvarint()
		if shared > uint64(len(last)) {
			return Attachment{}, ErrMalformed
		}
		s := &piece.RemoteSeries{Key: slices.Concat(last[:shared], r.text())}
		for n := r.Uvarint(); n > 0 && !r.Failed; n-- {
			ordinal := r.Uvarint()
			if ordinal == 0 {
				objects = append(objects, remote.Object{Name: string(r.text()), Size: int64(r.Uvarint())})
				ordinal = uint64(len(objects))
			} else if ordinal > uint64(len(objects)) {
				return Attachment{}, ErrMalformed
			}
			s.Fragments = append(s.Fragments, r.fragment(a.Day, objects[ordinal-1]))
		}
		a.Series, last = append(a.Series, s), s.Key
	}
	return a, r.err()
}

func (r *reader) fragment(day int64, object remote.Object) piece.Remote {
	block := remote.Block{Object: object, Offset: int64(r.Uvarint()), Size: uint32(r.Uvarint()), Checksum: uint32(r.Uvarint())}
	start, duration, count := day+int64(r.Uvarint()), int64(r.Uvarint()), r.Uvarint()
	return piece.Remote{Block: block, Summary: chunk.Summary{
		Count: int(count >> 1), Contested: count&1 != 0, MinTime: start, MaxTime: start + duration, Sum: r.Uvarint(), NaNSum: r.Uvarint(),
	}}
}
