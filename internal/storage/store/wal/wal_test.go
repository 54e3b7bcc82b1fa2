package wal

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// extend opens a log with the given bytes, and adds records. It returns the
// records that it found, and the log's new bytes.
func extend(t testing.TB, data []byte, records ...string) (found []string, _ []byte, _ error) {
	fs := vfs.NewMem()
	check(t, disk.Replace(fs, "", "log", data))
	l, err := Open(fs, "log", func(record []byte) error {
		found = append(found, string(record))
		return nil
	})
	if data == nil {
		l, err = Create(fs, "log")
	}
	if err != nil {
		return nil, nil, err
	}
	for _, record := range records {
		l.Append([]byte(record))
	}
	check(t, errors.Join(l.Sync(t.Context(), l.Status().Size), l.Close()))
	data, err = fs.UnsafeGetFileDataBuffer("log")
	return found, data, err
}

func TestTellsDamageFromATornEnd(t *testing.T) {
	_, one, _ := extend(t, nil, "first")
	_, three, _ := extend(t, one, "second", "third")
	for at := range three {
		damaged := slices.Clone(three)
		damaged[at] ^= 1
		for _, data := range [][]byte{damaged, three[:at]} {
			if _, _, err := extend(t, data); !errors.Is(err, disk.ErrCorrupt) {
				t.Fatalf("damage at %d gave %v", at, err)
			}
		}
	}

	// The power failed before the sync, and only the last record reached the disk.
	torn := slices.Concat(one, three[len(one):])
	torn[len(one)+frameBytes] ^= 1
	_, resumed, err := extend(t, torn, "latest")
	check(t, err)
	if found, _, err := extend(t, resumed); err != nil || !slices.Equal(found, []string{"first", "latest"}) {
		t.Errorf("found %q: %v", found, err)
	}
}

// A forgetful file system is Linux after a failed sync. Reads show what that sync
// dropped, but it reaches the disk only if it is written again.
type forgetful struct {
	vfs.FS
	disk []byte
}

type forgetfulFile struct {
	vfs.File
	disk []byte
}

func (fs forgetful) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return forgetfulFile{file, fs.disk}, err
}

func (f forgetfulFile) WriteAt(p []byte, at int64) (int, error) {
	copy(f.disk[at:], p)
	return f.File.WriteAt(p, at)
}

func TestWhatIsReplayedIsDurableAfterAFailedSync(t *testing.T) {
	_, one, _ := extend(t, nil, "first")
	_, two, _ := extend(t, one, "second")
	fs := forgetful{vfs.NewMem(), slices.Concat(one, make([]byte, len(two)-len(one)))}
	check(t, disk.Replace(fs, "", "log", slices.Concat(one, two[len(one):])))
	l, err := Open(fs, "log", func([]byte) error { return nil })
	check(t, err)
	check(t, l.Close())
	if found, _, err := extend(t, fs.disk); err != nil || !slices.Equal(found, []string{"first", "second"}) {
		t.Errorf("after a power loss, found %q: %v", found, err)
	}
}

func FuzzOpen(f *testing.F) {
	_, data, _ := extend(f, nil, "first", "second")
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		before, data, err := extend(t, data, "more")
		if errors.Is(err, disk.ErrCorrupt) {
			return
		}
		check(t, err)
		if after, _, err := extend(t, data); err != nil || !slices.Equal(after, append(before, "more")) {
			t.Fatalf("found %q, then %q: %v", before, after, err)
		}
	})
}
