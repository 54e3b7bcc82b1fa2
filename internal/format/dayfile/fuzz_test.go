package dayfile

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// checkRows reads a file as a node does that attaches it, and as a restore does.
func checkRows(t *testing.T, data []byte, info Info) {
	file := File{Info: info, ReaderAt: bytes.NewReader(data)}
	placed := func(key series.Key) bool { return series.Placement{By: "device"}.Hash(key) != 0 }
	for x := NewIndex(testDay, []File{file}, placed); ; {
		row, _ := x.Next()
		if row == nil {
			break
		}
		if len(row.Key) > series.MaxKeyBytes || row.Offset+int64(row.Size) > info.Bytes || row.MinTime < testDay || row.MaxTime >= testDay+chunk.Window {
			t.Fatalf("it yields a key of %d bytes, at %d, with %+v", len(row.Key), row.Offset, row.Summary)
		}
	}
	if _, err := readAll(placed, file); err != nil && !errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	}
}

func FuzzFile(f *testing.F) {
	data, file := randomContent(rand.New(rand.NewPCG(1, 1)), 3, 10).write(f)
	f.Add(data, file.TailBytes, file.Checksum)
	f.Fuzz(func(t *testing.T, data []byte, tailBytes int, sum uint32) {
		checkRows(t, data, Info{int64(len(data)), tailBytes, sum})
	})
}

// FuzzRows gives any rows the right checksums.
func FuzzRows(f *testing.F) {
	var chunks bytes.Buffer
	w := NewWriter(&chunks, testDay)
	for _, p := range randomContent(rand.New(rand.NewPCG(1, 1)), 3, 10).pieces() {
		if err := w.Add(series.Key(p.key), p.Summary, []byte(p.encoded)); err != nil {
			f.Fatal(err)
		}
	}
	f.Add(chunks.Bytes(), w.block)
	f.Add(chunks.Bytes(), append(bytes.Clone(w.block[:len(w.block)-2]), "no"...))
	w.addRow(bytes.Repeat([]byte("z"), series.MaxKeyBytes+1), chunk.Summary{Count: 1, MinTime: testDay, MaxTime: testDay}, nil)
	f.Add(chunks.Bytes(), w.block)
	f.Fuzz(func(t *testing.T, chunks, rows []byte) {
		var out bytes.Buffer
		w := NewWriter(&out, testDay)
		w.block = rows
		_ = w.write(chunks) // a buffer does not fail
		info, _ := w.Finish()
		checkRows(t, out.Bytes(), info)
	})
}
