package table

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

var hasher = series.NewHasher("test")

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// testRows returns series in key order, numbered in another. Some keys are so long that their blocks end early.
func testRows(count int) (rows []Row, fresh *Fresh) {
	fresh = NewFresh(1)
	for n := range count {
		i := n * 7919 % count
		noise := series.Mix(uint64(i))
		key := must(series.KeyFromMap(map[string]string{
			"a": fmt.Sprintf("%06d", i), "run": fmt.Sprint(i / 1000),
			"b":    []string{"", "x", "xy", "X", "\x00", "\x01y"}[noise%6],
			"long": strings.Repeat("z", i%500/499*20_000),
		}))
		rows = append(rows, Row{Key: key, Number: fresh.Add(hasher.ID(key), key), Selected: true})
	}
	slices.SortFunc(rows, func(a, b Row) int { return bytes.Compare(a.Key, b.Key) })
	return rows, fresh
}

func writeFile(t *testing.T, rows []Row, memory int64) *File {
	fs := vfs.NewMem()
	w := NewWriter(must(tree.Create(fs, "table", 4<<10)), fs, "table", hasher, memory)
	for _, row := range rows {
		must(0, w.Add(row.Key, row.Number))
	}
	info := must(w.Finish())
	w.Close()
	if names := must(fs.List("")); len(names) != 1 {
		t.Errorf("the writer has left %v", names)
	}
	return &File{Info: info, Disk: must(disk.Open(fs, "table"))}
}

func TestCursorsAgreeWithTheFilter(t *testing.T) {
	long.Only(t)
	t.Parallel()
	rows, fresh := testRows(groupSpan * 9 / 8)
	manyGroups, fullGroups := writeFile(t, rows, 1<<16), writeFile(t, rows, 1<<30)
	for op := labels.MatchEqual; op <= labels.MatchNotRegexp; op++ {
		for _, value := range []string{"", "x", "\x00", "x|xy", "x|", "x.*", "(?i)x.+", "\x01.*", ".+", "none"} {
			m := selector.Matcher{Type: op, Name: "b", Value: value}
			for _, selectors := range [][]selector.Selector{
				{{m}},
				{{m, {Type: labels.MatchRegexp, Name: "run", Value: "3.*"}}, {{Name: "a", Value: "032767"}}},
			} {
				filter := must(selector.Compile(selectors))
				from := rows[len(value)*499:]
				want := slices.DeleteFunc(slices.Clone(from), func(row Row) bool { return !filter.Matches(row.Key) })
				selection := NewSelection(filter, nil, false)
				for i, c := range []Cursor{
					manyGroups.Cursor(selection, 0), fullGroups.Cursor(selection, 1<<16), fresh.Cursor(selection),
				} {
					if !selects(c, from[0].Key, want) {
						t.Errorf("cursor %d disagrees on %q", i, selectors)
					}
				}
			}
		}
	}
}

func selects(c Cursor, from series.Key, want []Row) bool {
	for must(0, c.Seek(from, nil)); c.Row().Key != nil; must(0, c.Next()) {
		if row := c.Row(); row.Selected {
			if len(want) == 0 || !bytes.Equal(row.Key, want[0].Key) || row.Number != want[0].Number {
				return false
			}
			want = want[1:]
		}
	}
	return len(want) == 0
}

func TestEverySeriesIsFoundByItsIDAndByItsNumber(t *testing.T) {
	t.Parallel()
	rows, _ := testRows(5000)
	absent := rows[2500]
	rows = slices.Delete(rows, 2500, 2501)
	file := writeFile(t, rows, 1<<16) // which sorts on disk
	finder, filter := file.Finder(), must(file.ReadFilter())
	for _, row := range rows {
		id := hasher.ID(row.Key)
		if !filter.MayContain(id) || must(finder.Number(id)) != row.Number ||
			!bytes.Equal(must(finder.Key(row.Number)), row.Key) {
			t.Fatalf("series %d is not found", row.Number)
		}
	}
	if must(finder.Number(hasher.ID(absent.Key))) != 0 || must(finder.Key(absent.Number)) != nil {
		t.Error("an absent series is found")
	}
}

func FuzzEdits(f *testing.F) {
	f.Add([]byte("a\x001\x00b\x0022\x00"), []byte("a\x001\x00b\x002\x00c\x003\x00"))
	f.Add([]byte("a\x00long\x00b\x001\x00"), []byte("a\x00l\x00"))
	f.Fuzz(func(t *testing.T, base, key []byte) {
		if got := applyEdits(nil, base, appendEdits(nil, base, key)); !bytes.Equal(got, key) {
			t.Fatalf("got %q", got)
		}
		applyEdits(nil, base, key) // malformed edits must not panic
	})
}
