package segment

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

func check(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func TestPostingsAgreeWithTheFilter(t *testing.T) {
	count := 3 * groupSpan / 2
	if testing.Short() {
		count = 4000
	}
	keys := make([]series.Key, count)
	for i := range keys {
		noise := series.Mix(uint64(i))
		key, err := series.KeyFromMap(map[string]string{
			"a": fmt.Sprintf("%06d", i), "run": fmt.Sprint(i / 1000), "b": []string{"", "x", "xy", "X", "\x00", "\x01y"}[noise%6],
		})
		check(t, err)
		keys[i] = key
	}
	for _, memory := range []int64{1 << 16, 1 << 30} { // many groups, and full ones
		fs := vfs.NewMem()
		w, err := Create(fs, "s", int64(count), memory)
		check(t, err)
		for i, key := range keys {
			for at := range int64(1 + i%500/499*3*maxFragments) {
				check(t, w.Add(key, chunk.Summary{Count: 1, MinTime: at, MaxTime: at}, []byte{1}))
			}
		}
		info, err := w.Finish()
		check(t, err)
		s, err := Open(fs, "s", info)
		check(t, err)
		for _, op := range []labels.MatchType{labels.MatchEqual, labels.MatchNotEqual, labels.MatchRegexp, labels.MatchNotRegexp} {
			for _, value := range []string{"", "x", "\x00", "x|xy", "x|", "x.*", "x.+", "(?i)x.*", "\x01.*", ".*", ".+", "none"} {
				m := matcher(op, "b", value)
				selects(t, s, keys, selector.Filter{{m}})
				selects(t, s, keys, selector.Filter{
					{m, matcher(labels.MatchRegexp, "run", "3.*")}, {matcher(labels.MatchEqual, "a", "049151")},
				})
			}
		}
		s.Close()
	}
}

func selects(t *testing.T, s *Segment, keys []series.Key, filter selector.Filter) {
	c := s.Cursor(NewSelection(filter, nil, false), 0)
	check(t, c.Seek(nil))
	for _, key := range keys {
		here := string(c.Key()) == string(key)
		if (here && c.Selected()) != filter.Matches(key) {
			t.Fatalf("%v is wrong about %v", filter, key)
		}
		if here {
			check(t, c.Next())
		}
	}
	if c.Key() != nil {
		t.Fatalf("%v ends at %v", filter, c.Key())
	}
}

// FuzzEntries reads trees whose checksums are right, whatever their entries hold.
func FuzzEntries(f *testing.F) {
	whole := entry{firstOfSeries | lastOfSeries}.appendFragment(chunk.Summary{Count: 1}, tree.Block{})
	f.Add([]byte("a\x00b\x00"+lastSuffix), []byte(whole), []byte{3, 2, 4})
	f.Fuzz(func(t *testing.T, key, value, list []byte) {
		new(bitmap).addList(list)
		fs := vfs.NewMem()
		w, err := Create(fs, "s", 1, 1<<10)
		check(t, err)
		key = key[:min(len(key), series.MaxKeyBytes)]
		for _, tree := range []*tree.Writer{w.index, w.postings.tree, w.digests} {
			tree.Add(key, value)
		}
		w.info.MinTime, w.info.MaxTime = 0, 0
		info, err := w.Finish()
		check(t, err)
		s, err := Open(fs, "s", info)
		check(t, err)
		defer s.Close()

		_, cellsErr := s.Cells().AppendCells(nil, digest.Minute, 0, 0)
		groupErr := NewSelection(selector.Filter{{matcher(labels.MatchEqual, "a", "b")}}, nil, true).evaluate(s, 0, new(group))
		c := s.Cursor(nil, 1<<10)
		if err = c.Seek(nil); err == nil {
			var picked chunk.Summary
			if picked, err = c.At(0); picked.Count > 0 {
				_, err = c.Samples(new(piece.Codec))
			}
		}
		for _, err := range []error{cellsErr, groupErr, err} {
			if err != nil && !errors.Is(err, disk.ErrCorrupt) {
				t.Fatal(err)
			}
		}
	})
}

// A slowDisk takes its time over every read, and notes those that were not announced.
type slowDisk struct {
	vfs.File
	announced []bool // by byte
	waits     int
}

func (d *slowDisk) Prefetch(offset, length int64) error {
	for i := range length {
		d.announced[offset+i] = true
	}
	return nil
}

func (d *slowDisk) ReadAt(p []byte, offset int64) (int, error) {
	if !d.announced[offset] {
		d.waits++
	}
	time.Sleep(100 * time.Microsecond)
	return d.File.ReadAt(p, offset)
}

func TestAColdScatteredScanAnnouncesItsReads(t *testing.T) {
	const count, share, days = 10_000, 20, 3
	content := func(i, day int) []byte { return fmt.Appendf(nil, "%0500d", i*days+day) }
	fs := vfs.NewMem()
	w, err := Create(fs, "s", count, 16<<20)
	check(t, err)
	for i := range count {
		key, err := series.KeyFromMap(map[string]string{"a": fmt.Sprintf("%06d", i), "b": fmt.Sprint(i % share)})
		check(t, err)
		for day := range days {
			check(t, w.Add(key, chunk.Summary{Count: 1, MinTime: int64(day), MaxTime: int64(day)}, content(i, day)))
		}
	}
	info, err := w.Finish()
	check(t, err)
	s, err := Open(fs, "s", info)
	check(t, err)
	defer s.Close()
	slow := &slowDisk{File: s.file.File, announced: make([]bool, info.Size)}
	s.file.File = slow

	c := s.Cursor(NewSelection(selector.Filter{{matcher(labels.MatchEqual, "b", "0")}}, nil, false), 0)
	check(t, c.Seek(nil))
	for i := 0; i < count; i += share {
		_, err := c.At(1)
		check(t, err)
		got, err := c.AppendEncoded(nil, nil)
		if check(t, err); !bytes.Equal(got, content(i, 1)) {
			t.Fatalf("series %d has the chunk %s", i, bytes.TrimLeft(got, "0"))
		}
		check(t, c.Next())
	}
	if slow.waits > count/share/10 {
		t.Errorf("%d series took %d reads that were not announced", count/share, slow.waits)
	}
}

func matcher(op labels.MatchType, name, value string) *selector.Compiled {
	filter, err := selector.Compile([]selector.Selector{{{Type: op, Name: name, Value: value}}})
	if err != nil {
		panic(err)
	}
	return filter[0][0]
}
