package wal

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// A model is what a log should hold.
type model struct {
	state   raft.State
	entries []raft.Entry
	commit  uint64
}

func (m model) at(index uint64) raft.Position {
	if index == m.state.Base.Index {
		return m.state.Base.Position
	}
	return m.entries[index-m.state.Base.Index-1].Position
}

func (m model) last() uint64 { return m.state.Base.Index + uint64(len(m.entries)) }

// next returns a random update, and the model after it.
func (m model) next(random *rand.Rand) (raft.Update, model) {
	var update raft.Update
	base := m.state.Base.Index
	switch move := random.IntN(10); move {
	case 0:
		m.state.Base.Position = m.at(base + random.Uint64N(m.commit-base+1))
		m.entries = m.entries[m.state.Base.Index-base:]
	case 1:
		m.state.Term++
		m.commit += 1 + random.Uint64N(5)
		m.state.Base.Position, m.entries, update.Reset = raft.Position{Term: m.state.Term, Index: m.commit}, nil, true
	default:
		previous := m.last()
		if move == 2 {
			previous = m.commit + random.Uint64N(m.last()-m.commit+1)
			m.state.Term++
		}
		update.PrevTerm = m.at(previous).Term
		for i := range 1 + random.Uint64N(3) {
			e := raft.Entry{Position: raft.Position{Term: m.state.Term, Index: previous + 1 + i}, Kind: raft.Command}
			e.Data = bytes.Repeat([]byte{byte(1 + random.IntN(255))}, 1<<random.IntN(14))
			update.Entries = append(update.Entries, e)
		}
		m.entries = slices.Concat(m.entries[:previous-base], update.Entries)
		m.commit += random.Uint64N(m.last() - m.commit + 1)
	}
	update.State, update.Commit = m.state, m.at(m.commit)
	return update, m
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func smallLog(fs vfs.FS) Options {
	return Options{FS: fs, Dir: "/log", Owner: "me", SegmentBytes: 20 << 10, HeldBackBytes: 8 << 10}
}

func create(t *testing.T, opts Options) (*Log, model) {
	t.Helper()
	m := model{state: raft.NewState(false)}
	m.state.Term = 1
	must(t, Create(opts, m.state))
	l, _, err := Open(opts)
	must(t, err)
	return l, m
}

func readAll(t *testing.T, l *Log, maxBytes int) (entries []raft.Entry) {
	t.Helper()
	base := l.state.Raft.Base.Index
	for len(entries) < l.Len() {
		more, err := l.Entries(base+1+uint64(len(entries)), base+uint64(l.Len()), maxBytes)
		must(t, err)
		entries = append(entries, more...)
	}
	return entries
}

func equal(a, b []raft.Entry) bool {
	return slices.EqualFunc(a, b, func(a, b raft.Entry) bool { return reflect.DeepEqual(a, b) })
}

// The power is cut before a random sync, and any part of what was not synced survives.
func TestACrashKeepsEverySavedUpdateAndInventsNothing(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var fs, remains *vfs.MemFS = vfs.NewCrashableMem(), nil
		syncsLeft := -1
		options := func() Options {
			return smallLog(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
					if syncsLeft--; syncsLeft == 0 {
						remains = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
					}
				}
				return nil
			})))
		}
		l, m := create(t, options())
		for range 10 {
			var before model
			for syncsLeft, remains = 1+random.IntN(20), nil; remains == nil; {
				var update raft.Update
				before = m
				update, m = m.next(random)
				update.Stored.Position = update.Commit
				l.Reserve(1)
				must(t, l.Save(update))
				l.IndexKept(0)
				if got := readAll(t, l, 1<<random.IntN(16)); !equal(got, m.entries) {
					t.Fatalf("seed %d: read %d entries, which are not the %d saved", seed, len(got), len(m.entries))
				}
			}
			fs = remains
			var found Contents
			var err error
			l, found, err = Open(options())
			must(t, err)
			got := model{found.State, readAll(t, l, 1<<20), found.Commit}
			asBefore := got.state.Base == before.state.Base && equal(got.entries, before.entries)
			partlyNew := got.state.Base == m.state.Base && got.last() >= before.commit && got.last() <= m.last() &&
				equal(got.entries, m.entries[:len(got.entries)]) &&
				(got.last() == m.last() || got.last() > commonEnd(before, m))
			term := max(found.State.Term, found.Log.Last().Term) // entries are saved before their term
			if found.Damaged || !asBefore && !partlyNew ||
				term < before.at(before.last()).Term || got.commit > m.commit {
				t.Fatalf("seed %d: found %+v with %d entries, between %+v and %+v",
					seed, found, l.Len(), before.state, m.state)
			}
			got.state.Term = m.state.Term + 1
			m = got
		}
	}
}

// commonEnd returns the last index up to which two logs with one base are equal.
func commonEnd(a, b model) uint64 {
	index := max(a.state.Base.Index, b.state.Base.Index)
	for index < min(a.last(), b.last()) && a.at(index+1) == b.at(index+1) {
		index++
	}
	return index
}

func threeEntries(t *testing.T, opts Options) []raft.Entry {
	t.Helper()
	l, m := create(t, opts)
	var entries []raft.Entry
	for i, data := range []string{"first", "second", "third"} {
		position := raft.Position{Term: 1, Index: uint64(i + 1)}
		entries = append(entries, raft.Entry{Position: position, Kind: raft.Command, Data: []byte(data)})
	}
	must(t, l.Save(raft.Update{Entries: entries, State: m.state, Commit: entries[2].Position}))
	must(t, l.Close())
	return entries
}

func rewrite(t *testing.T, fs vfs.FS, path string, change func(data []byte)) {
	t.Helper()
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	data, err := io.ReadAll(f)
	must(t, err)
	change(data)
	_, err = f.WriteAt(data, 0)
	must(t, errors.Join(err, f.Close()))
}

func TestAFlippedBitCostsAtMostOneEntry(t *testing.T) {
	for path, size := range map[string]int{"/log/00000001.log": 3*2*headerBytes + 16, "/log/state": 2 * smallSlotBytes} {
		damaged := 0
		for offset := range size {
			opts := smallLog(vfs.NewMem())
			entries := threeEntries(t, opts)
			rewrite(t, opts.FS, path, func(data []byte) { data[offset] ^= 1 << (offset % 8) })
			l, found, err := Open(opts)
			if err != nil || found.Damaged || found.Commit != 3 {
				t.Fatalf("%s at %d: %+v, %v", path, offset, found, err)
			}
			for _, e := range entries {
				got, err := l.Entries(e.Index, e.Index, 1)
				if damage, ok := errors.AsType[*DamageError](err); ok && damage.Index == e.Index {
					damaged++
				} else if !equal(got, []raft.Entry{e}) {
					t.Fatalf("%s at %d: read %v, %v; want %v", path, offset, got, err, e)
				}
			}
		}
		if want := map[bool]int{true: len("firstsecondthird")}[path != "/log/state"]; damaged != want {
			t.Errorf("%s: %d flips cost an entry, want %d", path, damaged, want)
		}
	}
}

func TestALogThatLacksCommittedEntriesIsLostUntilToldOtherwise(t *testing.T) {
	opts := smallLog(vfs.NewMem())
	entries := threeEntries(t, opts)
	rewrite(t, opts.FS, "/log/00000001.log", func(data []byte) {
		clear(data[RecordBytes(entries[0]):][:2*headerBytes])
	})
	if _, _, err := Open(opts); !errors.Is(err, disk.ErrCorrupt) {
		t.Fatalf("without leave to salvage: %v", err)
	}
	opts.SalvageDir = "/damaged"
	for _, wantDamaged := range []bool{true, false} {
		l, found, err := Open(opts)
		must(t, err)
		if found.Damaged != wantDamaged || !found.State.Lost || !equal(readAll(t, l, 100), entries[:1]) {
			t.Errorf("found %+v", found)
		}
		must(t, l.Close())
	}
}

func TestAFullDiskHasRoomHeldBack(t *testing.T) {
	full := false
	opts := smallLog(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full && op.Kind == errorfs.OpFilePreallocate {
			return syscall.ENOSPC
		}
		return nil
	})))
	l, _ := create(t, opts)
	full = true
	if small, large := l.Reserve(4<<10), l.Reserve(8<<10); !small || large || !l.Full() {
		t.Errorf("on a full disk, half of what is held back fits: %t, all: %t; Full: %t", small, large, l.Full())
	}
	full = false
	if !l.Reserve(1<<20) || l.Full() {
		t.Error("the disk is still full when it has room")
	}
}

func TestOpenRefusesWhatIsNotItsOwn(t *testing.T) {
	opts := smallLog(vfs.NewMem())
	if _, _, err := Open(opts); !errors.Is(err, ErrBlank) {
		t.Errorf("a blank disk: %v", err)
	}
	threeEntries(t, opts)
	other := opts
	other.Owner = "you"
	if _, _, err := Open(other); !errors.Is(err, ErrWrongOwner) {
		t.Errorf("another's log: %v", err)
	}
	rewrite(t, opts.FS, "/log/state", func(data []byte) {
		le.PutUint32(data, NewestVersion+1)
		disk.Seal(data[:smallSlotBytes-disk.ChecksumBytes])
	})
	if _, _, err := Open(opts); !errors.Is(err, ErrNewerFormat) {
		t.Errorf("a newer log: %v", err)
	}
}

// The state is JSON of Go's field names, so renaming a field would change the format.
func TestTheStateKeepsItsFormat(t *testing.T) {
	l, _ := create(t, smallLog(vfs.NewMem()))
	const want = `{"Owner":"me","Raft":{"Term":1,"Vote":-1,` +
		`"Base":{"Term":0,"Index":0,"LastFence":{"Index":0,"Replica":0,"Lifts":false}},` +
		`"Lost":false,"Joined":[0,0,0],"Override":{"Term":0,"Absent":0}},"Start":{"Segment":1,"Offset":0},` +
		`"Hold":{"Cutoff":-62135596800000,"For":0}}`
	if string(l.encoded) != want {
		t.Errorf("the state is\n%s, want\n%s", l.encoded, want)
	}
}

func TestTrimmingToTheEndOfAFileFreesIt(t *testing.T) {
	l, m := create(t, smallLog(vfs.NewMem()))
	random := rand.New(rand.NewPCG(1, 0))
	for range 500 {
		var update raft.Update
		update, m = m.next(random)
		must(t, l.Save(update))
		if random.IntN(4) == 0 {
			must(t, l.Roll()) // which may leave a first file without entries
		}
		for index := m.state.Base.Index + 1; index <= m.last(); index++ {
			end := l.EndOfFile(index)
			if end < index || end < m.last() && l.FreedBy(end) <= l.FreedBy(end-1) {
				t.Fatalf("the file of entry %d ends at %d, which frees %d bytes", index, end, l.FreedBy(end))
			}
		}
	}
	must(t, l.Close())
}
