package tree

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

type buffer []byte

func (b *buffer) Append(data []byte) Block {
	block := Block{int64(len(*b)), uint32(len(data)), disk.Checksum(data)}
	*b = append(*b, data...)
	return block
}

func (b *buffer) cursor(root Root) *Cursor {
	c := new(Cursor)
	c.Reset(&disk.File{File: vfs.NewMemFile(*b), Path: "tree", Size: int64(len(*b))}, root, 32<<10)
	return c
}

func TestFindsByKeyAndOrdinal(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, shape := range []struct{ count, prefix, suffix int }{
		{0, 0, 0}, {1, 0, 0}, {100_000, 20, 0}, {300, 60_000, 0}, {300, 0, 60_000}, {300, 30_000, 30_000},
	} {
		keyOf := func(i int) []byte {
			return fmt.Appendf(nil, "%03d%s%07d%s",
				i/20%1000, strings.Repeat("p", shape.prefix), i, strings.Repeat("s", shape.suffix))
		}
		keys := make([][]byte, shape.count)
		for i := range keys {
			keys[i] = keyOf(2 * i)
		}
		slices.SortFunc(keys, bytes.Compare)
		var file buffer
		w := NewWriter(&file, 100<<10)
		for i, key := range keys {
			w.Add(key, fmt.Append(nil, i))
		}
		c := file.cursor(w.Finish())
		at := func(err error, want int) {
			t.Helper()
			if err != nil || c.Valid() != (want < len(keys)) ||
				c.Valid() && (!bytes.Equal(c.AppendKey(nil), keys[want]) || string(c.Value()) != fmt.Sprint(want)) {
				t.Fatalf("%v: at entry %d, want %d: %v", shape, c.Ordinal(), want, err)
			}
		}
		for range 500 {
			key := keyOf(rng.IntN(2*shape.count + 2))
			if rng.IntN(4) == 0 {
				key = key[:rng.IntN(len(key))]
			}
			i, _ := slices.BinarySearchFunc(keys, key, bytes.Compare)
			at(c.Seek(key), i)
			at(c.Next(), i+1)
			i = rng.IntN(shape.count + 1)
			if i < shape.count {
				before := c.Ordinal()
				leaf, err := c.Locate(int64(i))
				at(err, int(before))
				if at(c.Goto(int64(i)), i); leaf != c.path[0].block {
					t.Fatalf("%v: entry %d is in %v, not %v", shape, i, c.path[0].block, leaf)
				}
			}
			at(c.Goto(int64(i)), i)
		}
	}
}

// FuzzPage reads pages whose checksum is right, whatever they hold.
func FuzzPage(f *testing.F) {
	var file buffer
	w := NewWriter(&file, 0)
	w.Add([]byte("ka"), make([]byte, childBytes))
	w.Add([]byte("kb"), make([]byte, childBytes))
	w.Finish()
	f.Add([]byte(file), uint8(2), uint8(1))
	f.Add([]byte(file), uint8(2), uint8(2))
	f.Fuzz(func(t *testing.T, page []byte, entries, height uint8) {
		var file buffer
		root := Root{Block: file.Append(page), Entries: int64(entries), Height: uint32(height)}
		c := file.cursor(root)
		err := c.Seek([]byte("k"))
		for ; err == nil && c.Valid(); err = c.Next() {
			c.AppendKey(c.Value())
		}
		if err != nil && !errors.Is(err, disk.ErrCorrupt) {
			t.Fatal(err)
		}
	})
}
