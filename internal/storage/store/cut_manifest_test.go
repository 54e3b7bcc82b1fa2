package store

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

func TestACutManifestIsReadFromItsFirstCopy(t *testing.T) {
	for _, format := range []uint32{version.OldestFormat, version.FormatVersion} {
		data := must((&version.Manifest{Identity: testID, Contents: version.Contents{Version: format}}).Encode())
		first, _ := version.ManifestHalves(data)
		for size := range len(data) + 1 {
			m, err := version.DecodeManifest("", data[:size])
			if size < len(first) && !errors.Is(err, ErrCorrupt) || size >= len(first) && (err != nil || m.Identity != testID) {
				t.Errorf("%d of %d bytes of format %d gave %v", size, len(data), format, err)
			}
		}
	}
}

func TestAManifestOfAWrongSizeIsWrittenAgain(t *testing.T) {
	for name, spoil := range map[string]func([]byte) []byte{
		"cut":                func(data []byte) []byte { return data[:len(data)-1] },
		"cut to just a copy": func(data []byte) []byte { first, _ := version.ManifestHalves(data); return first },
		"grown":              func(data []byte) []byte { return append(data, make([]byte, 100)...) },
		"grown, with damage": func(data []byte) []byte { data[20]++; return append(data, make([]byte, 100)...) },
	} {
		t.Run(name, func(t *testing.T) {
			opts, want := Options{FS: vfs.NewMem()}, model{}
			s := newStore(t, opts)
			saveMinute(t, s, want, 0, 10, 0)
			flush(t, s)
			check(t, s.Close())
			whole := must(s.versions.ReadManifest())
			check(t, disk.Replace(opts.FS, testDir, version.ManifestName, spoil(slices.Clone(whole))))
			s = openStore(t, opts)
			holds(t, s, want)
			if scrubAll(t, s); !slices.Equal(must(s.versions.ReadManifest()), whole) {
				t.Error("the scrub has not restored it")
			}
		})
	}
}

func TestAManifestIsReadAroundABadBlock(t *testing.T) {
	mem, id := vfs.NewMem(), version.Identity{Cluster: strings.Repeat("long", 3000)}
	check(t, Format(mem, testDir, id))
	fs := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Offset == 0 {
			return syscall.EIO
		}
		return nil
	}))
	if got, err := ReadIdentity(fs, testDir); got != id {
		t.Error(err)
	}
}
