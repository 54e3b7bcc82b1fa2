package dayfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

const testDay = -3 * chunk.Window

type piece struct {
	key string
	chunk.Summary
	encoded string
}

// A content has the pieces of each key.
type content map[string][]piece

func randomContent(r *rand.Rand, count, among int) content {
	c := content{}
	var encoder chunk.Encoder
	for range count {
		n := uint64(r.IntN(among))
		key, _ := series.KeyFromMap(map[string]string{"__name__": "kw", "device": fmt.Sprintf("%x%x", series.Mix(n), series.Mix(^n))})
		var samples chunk.Samples
		for i := range 1 + r.IntN(3) + 2000*(r.IntN(300)/299) {
			samples.Append(testDay+int64(i)*1000, [...]float64{float64(r.IntN(1000)), math.NaN()}[r.IntN(10)/9])
		}
		for c[string(key)] = nil; samples.Len() > 0; {
			var first chunk.Samples
			first, samples = samples.Cut()
			c[string(key)] = append(c[string(key)], piece{string(key), first.Summarize(), string(encoder.Append(nil, first))})
		}
	}
	return c
}

func (c content) pieces() (all []piece) {
	for _, key := range slices.Sorted(maps.Keys(c)) {
		all = append(all, c[key]...)
	}
	return all
}

func (c content) write(t testing.TB) ([]byte, File) {
	var out bytes.Buffer
	w := NewWriter(&out, testDay)
	for _, p := range c.pieces() {
		if err := w.Add(series.Key(p.key), p.Summary, []byte(p.encoded)); err != nil {
			t.Fatal(err)
		}
	}
	info, err := w.Finish()
	if err != nil || info.Bytes != int64(out.Len()) {
		t.Fatal(info, err)
	}
	return out.Bytes(), File{Name: "file", Info: info, ReaderAt: bytes.NewReader(out.Bytes())}
}

func readAll(keeps func(series.Key) bool, files ...File) (all []piece, _ error) {
	err := NewIndex(testDay, files, keeps).EachPiece(func(row *Row, encoded []byte) error {
		all = append(all, piece{string(row.Key), row.Summary, string(encoded)})
		return nil
	})
	return all, err
}

func TestEachSeriesComesFromTheLastFileThatHasIt(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for _, counts := range [][]int{{}, {0}, {1}, {300, 0, 40, 300}, {90_000, 500}} {
		want, files := content{}, []File(nil)
		for _, count := range counts {
			c := randomContent(r, count, 2*counts[0]+1)
			maps.Copy(want, c)
			_, file := c.write(t)
			files = append(files, file)
		}
		if got, err := readAll(nil, files...); err != nil || !reflect.DeepEqual(got, want.pieces()) {
			t.Fatalf("files of %v series: %d pieces, %v", counts, len(got), err)
		}
		maps.DeleteFunc(want, func(key string, _ []piece) bool { return series.Key(key).Shard(5) != 0 })
		got, err := readAll(func(key series.Key) bool { return key.Shard(5) == 0 }, files...)
		if err != nil || !reflect.DeepEqual(got, want.pieces()) {
			t.Fatalf("a fifth of files of %v series: %d pieces, %v", counts, len(got), err)
		}
	}
}

type countingReader struct {
	io.ReaderAt
	reads, bytes int
}

func (c *countingReader) ReadAt(p []byte, offset int64) (int, error) {
	c.reads, c.bytes = c.reads+1, c.bytes+len(p)
	return c.ReaderAt.ReadAt(p, offset)
}

func TestAnIndexTakesARequestForEachSectionAndReadsNoChunk(t *testing.T) {
	_, file := randomContent(rand.New(rand.NewPCG(2, 2)), 90_000, 1<<40).write(t)
	counter := &countingReader{ReaderAt: file.ReaderAt}
	file.ReaderAt = counter
	x, chunks := NewIndex(testDay, []File{file}, nil), 0
	for row, err := x.Next(); row != nil || err != nil; row, err = x.Next() {
		if err != nil {
			t.Fatal(err)
		}
		chunks += row.Size
	}
	if int64(counter.bytes+chunks) != file.Bytes || counter.reads < 2 || counter.reads > counter.bytes/sectionIndexBytes+1 {
		t.Errorf("%d reads of %d bytes, in a file of %d with %d of chunks", counter.reads, counter.bytes, file.Bytes, chunks)
	}
}

func TestEveryChangedByteIsNoticed(t *testing.T) {
	data, file := randomContent(rand.New(rand.NewPCG(3, 3)), 10, 100).write(t)
	for i := range data {
		data[i] ^= 0x10
		if _, err := readAll(nil, file); !errors.Is(err, ErrDamaged) {
			t.Fatalf("byte %d of %d: %v", i, len(data), err)
		}
		data[i] ^= 0x10
	}
	file.ReaderAt = bytes.NewReader(data[:len(data)-1])
	if _, err := readAll(nil, file); !errors.Is(err, ErrDamaged) {
		t.Errorf("a file that is cut short: %v", err)
	}
}

func TestAWriterRefusesDisorderAndOtherDays(t *testing.T) {
	at := func(t int64) chunk.Summary {
		return chunk.Summary{Count: 1, MinTime: testDay + t, MaxTime: testDay + t}
	}
	for _, second := range []piece{{"a", at(6), ""}, {"b", at(5), ""}, {"c", at(-1), ""}, {"c", at(chunk.Window), ""}} {
		w := NewWriter(io.Discard, testDay)
		if w.Add(series.Key("b"), at(5), nil) != nil || w.Add(series.Key(second.key), second.Summary, nil) == nil {
			t.Errorf("it takes %+v", second)
		}
	}
}
