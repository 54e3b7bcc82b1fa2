package wal

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// A countingFS counts the bytes that are read of segments.
type countingFS struct {
	vfs.FS
	read *int
}

func (fs countingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(name, category, opts...)
	return countingFile{f, fs.read}, err
}

type countingFile struct {
	vfs.File
	read *int
}

func (f countingFile) ReadAt(p []byte, offset int64) (n int, err error) {
	n, err = f.File.ReadAt(p, offset)
	*f.read += n
	return n, err
}

// keptLog saves a megabyte, of which the store holds all. Some entries begin a term, are no commands, or are replaced.
func keptLog(t *testing.T, opts Options) (m model, outline raft.Log) {
	l, m := create(t, opts)
	outline = raft.NewLog(m.state.Base)
	for n := range 1000 {
		previous := m.last()
		if n%50 == 49 {
			m.state.Term++
		}
		if n%250 == 249 {
			previous -= 25 // into the file before
		}
		e := raft.Entry{Position: raft.Position{Term: m.state.Term, Index: previous + 1}, Kind: raft.Fence}
		if n%70 != 69 {
			e.Kind, e.Data = raft.Command, bytes.Repeat([]byte{byte(n)}, 1000)
		}
		update := raft.Update{Entries: []raft.Entry{e}, PrevTerm: m.at(previous).Term, State: m.state}
		m.entries = append(m.entries[:previous], e)
		outline.Add(e)
		if n == 999 {
			update.Commit, update.Stored.Position = e.Position, e.Position
		}
		l.Reserve(RecordBytes(e))
		must(t, l.Save(update))
	}
	l.IndexKept(0)
	must(t, l.Close())
	return m, outline
}

func indexes(t *testing.T, opts Options) []string {
	names, err := opts.FS.List(opts.Dir)
	must(t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, indexSuffix) })
}

func TestAStartReadsLittleOfWhatTheStoreHolds(t *testing.T) {
	for name, meanwhile := range map[string]func(fs vfs.FS){
		"sound":                  func(vfs.FS) {},
		"an index is lost":       func(fs vfs.FS) { must(t, fs.Remove("/log/00000003.index")) },
		"an index is of another": func(fs vfs.FS) { must(t, fs.Rename("/log/00000004.index", "/log/00000003.index")) },
		"an index is cut short": func(fs vfs.FS) {
			must(t, vfs.LimitedCopy(fs, "/log/00000003.index", "/short", 20))
			must(t, fs.Rename("/short", "/log/00000003.index"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			var read int
			opts := smallLog(countingFS{vfs.NewMem(), &read})
			m, outline := keptLog(t, opts)
			meanwhile(opts.FS)
			read = 0
			l, found, err := Open(opts)
			must(t, err)
			if read > int(l.Bytes()/3) {
				t.Errorf("it has read %d bytes of %d", read, l.Bytes())
			}
			got := readAll(t, l, 1<<20)
			same := func(a, b raft.Entry) bool { return a.Position == b.Position && bytes.Equal(a.Data, b.Data) }
			if !reflect.DeepEqual(found.Log, outline) || !slices.EqualFunc(got, m.entries, same) {
				t.Errorf("it has %d entries of %d, and the outline %+v", len(got), len(m.entries), found.Log)
			}
		})
	}
}

func TestAnIndexGoesWithItsFile(t *testing.T) {
	opts := smallLog(vfs.NewMem())
	m, _ := keptLog(t, opts)
	l, _, err := Open(opts)
	must(t, err)
	before, last := len(indexes(t, opts)), m.at(m.last())
	m.state.Base.Position = last
	must(t, l.Save(raft.Update{State: m.state, Commit: last}))
	if left := indexes(t, opts); before == 0 || len(left) > 0 {
		t.Errorf("of %d indexes, a trim has left %v", before, left)
	}
}
