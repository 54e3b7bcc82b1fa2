package offload

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/compact"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// StubScanBytes returns what a scan of all time holds beyond ScanBytes, since stubs are not held to MaxSegments.
func (o *Offloader) StubScanBytes() int64 {
	const readerBytes = 256
	return int64(max(len(o.versions.Current().Segments)-compact.MaxSegments, 0)) * (segment.IdleCursorBytes + readerBytes)
}

// Archived describes a store's stubs.
type Archived struct {
	// Sources maps each stub's source to the start of its day.
	Sources map[string]int64
	// Bytes is the size of their chunks in the archive.
	Bytes int64
}

// Archived returns what the store reads from the archive.
func (o *Offloader) Archived() Archived { return archivedOf(o.versions.Current().Segments) }

// ReadArchived is Archived for a folder that is not open. One that has no store which could be opened reads nothing.
func ReadArchived(fs vfs.FS, dir string) (Archived, error) {
	f := version.Folder{FS: fs, Dir: dir}
	if _, err := fs.Stat(f.Path(version.ManifestName)); errors.Is(err, os.ErrNotExist) {
		return Archived{}, nil
	}
	data, err := f.ReadManifest()
	if m, err := version.DecodeManifest(f.Path(version.ManifestName), data); err == nil {
		return archivedOf(m.Segments), nil
	}
	return Archived{}, err
}

func archivedOf(segments []*version.SegmentFile) Archived {
	a := Archived{Sources: make(map[string]int64)}
	for _, f := range version.Where(segments, (*version.SegmentFile).IsStub) {
		a.Sources[f.Stub.Source], a.Bytes = chunk.WindowStart(f.Times.Start), a.Bytes+f.RemoteBytes
	}
	return a
}
