package catalog

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/dayfile"
	"kestrelgrid.example/sluice/internal/format/envelope"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// oneObject is a store that has the same object under every key.
type oneObject []byte

func (o oneObject) Get(context.Context, string) ([]byte, string, error) { return o, "tag", nil }

func (oneObject) ReadAt(context.Context, string, []byte, int64) error { return io.EOF }

func (o oneObject) getUpTo(ctx context.Context, key string, maxBytes int64) ([]byte, string, error) {
	if int64(len(o)) > maxBytes {
		return nil, "", fault.New(fault.BadRequest, "too large").Because(fault.TooLarge)
	}
	return o.Get(ctx, key)
}

// smallestLimit is that of a node of 64 MiB.
const smallestLimit = 4 << 20

func (o oneObject) reader() Reader {
	return Reader{Objects: o, Limit: NewLimit(o.getUpTo, smallestLimit)}
}

func TestTheSmallestNodeReadsAManifestOfFortyYears(t *testing.T) {
	var m Manifest
	for d := range int64(40 * 366) {
		start := 1e12 + d*86400e3
		m.Days = append(m.Days, Day{Start: start, List: NewListName(start, 1), Tally: stream.Tally{Samples: 1e9, Sum: 1 << 63}, Bytes: 1e9, ReadBack: true})
	}
	text, err := Encode(m)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := oneObject(text).reader().Manifest(t.Context(), NewManifestName(1)); err != nil || len(got.Days) != len(m.Days) {
		t.Errorf("of %d bytes, got %d days: %v", len(text), len(got.Days), err)
	}
}

func TestAnObjectThatWouldGrowInMemoryIsRefusedAndIsNotLost(t *testing.T) {
	for _, entry := range []string{"{}", "0", `"]"`, "[]", "null", "1e999"} {
		text, err := envelope.Marshal(Version, json.RawMessage(`{"backups":[`+strings.Repeat(entry+",", 100_000)+entry+"]}"))
		if err != nil || len(text) > smallestLimit {
			t.Fatal(len(text), err)
		}
		if _, _, err := oneObject(text).reader().Head(t.Context()); fault.ReasonOf(err) != fault.TooLarge || IsUnusable(err) {
			t.Errorf("entries like %s give %v", entry, err)
		}
	}
}

func TestLargeObjectsAreReadInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		large := oneObject(bytes.Repeat([]byte(" "), smallestLimit/2))
		var held atomic.Int64
		r := Reader{Limit: NewLimit(func(ctx context.Context, key string, maxBytes int64) ([]byte, string, error) {
			text, tag, err := large.getUpTo(ctx, key, maxBytes)
			if now := held.Add(int64(len(text))); now > smallestLimit {
				t.Errorf("%d bytes are read at once", now)
			}
			time.Sleep(time.Second)
			held.Add(-int64(len(text)))
			return text, tag, err
		}, smallestLimit)}
		var reads sync.WaitGroup
		for range 4 {
			reads.Go(func() { _, _, _ = r.Head(t.Context()) })
		}
		reads.Wait()
	})
}

// The content has the right checksum, so that all of the reader meets it.
func FuzzReader(f *testing.F) {
	file := File{Name: NewFileName(0, 1), Info: dayfile.Info{Bytes: 100, TailBytes: 50}}
	for _, seed := range []any{
		Head{Backups: []Backup{{Run: 1, Manifest: NewManifestName(1)}}, Holders: []Holder{{"a", 1}}},
		Manifest{Days: []Day{{List: NewListName(0, 1)}}},
		List{Parts: []Part{{Residue: series.Residue{Modulus: 1}, Files: []File{file, file}}}},
		List{Parts: []Part{{Files: []File{file}}}},
	} {
		content, _ := json.Marshal(seed)
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		text, err := envelope.Marshal(Version, json.RawMessage(content))
		if err != nil {
			text = content
		}
		ctx, r := t.Context(), oneObject(text).reader()
		if head, _, err := r.Head(ctx); err == nil {
			_ = r.CheckLatest(ctx, head, 0)
		}
		if m, err := r.Manifest(ctx, NewManifestName(1)); err == nil {
			_, _ = r.List(ctx, m.Day(0))
		}
		list, _ := r.ListNamed(ctx, 0, NewListName(0, 1))
		list.Day("")
		for _, p := range append(list.PartsOf(series.Residue{Modulus: 4}, ""), list.PartsOf(series.Residue{Remainder: 1, Modulus: 4}, "")...) {
			if !p.IsValid() || p.ReaderBytes() <= 0 {
				t.Fatalf("a list has the part %+v", p)
			}
			if row, _ := dayfile.NewIndex(0, r.Open(ctx, list.ShardBy, p), nil).Next(); row != nil {
				t.Fatal("an empty file has a row")
			}
		}
	})
}
