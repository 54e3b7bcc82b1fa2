package files

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/crc"
	"kestrelgrid.example/sluice/internal/base/direct"
	"kestrelgrid.example/sluice/internal/base/ordered"
	"kestrelgrid.example/sluice/internal/format/table"
)

// buffers has one for each row group that may be in memory, among all exports that are being verified.
type buffers chan *direct.Buffer

// newBuffers makes more than there are cores, since some wait for the disk.
func newBuffers() buffers {
	const most = 48
	b := make(buffers, min(2*runtime.GOMAXPROCS(0), most))
	for range cap(b) {
		b <- new(direct.Buffer)
	}
	return b
}

// A partScan sums up Parquet files. It reads each byte once, for the samples and for the
// file's CRC. Row groups are read side by side, and joined in order.
type partScan struct {
	buffers buffers
	listed  []table.File
	whole   *content
	line    ordered.Line
	workers *errgroup.Group
	opened  []io.Closer
}

func sumUpParts(ctx context.Context, buffers buffers, places []fileOrFolder, listed []table.File, whole *content) error {
	s := &partScan{buffers: buffers, listed: listed, whole: whole}
	s.workers, ctx = errgroup.WithContext(ctx)
	s.workers.SetLimit(2 * cap(buffers))
	var err error
	for i := 0; i < len(places) && err == nil && ctx.Err() == nil; i++ {
		err = s.startPart(ctx, places[i])
	}
	stopped := context.Cause(ctx)
	if failure := s.workers.Wait(); failure != nil {
		err = failure
	} else if err == nil {
		err = stopped
	}
	for _, file := range s.opened {
		_ = file.Close() // a part that was read to its end is closed already
	}
	return err
}

func (s *partScan) startPart(ctx context.Context, at fileOrFolder) error {
	written := s.listed[slices.IndexFunc(s.listed, func(f table.File) bool { return f.Name == at.base() })]
	part, err := openPart(at)
	if err != nil {
		return err
	}
	s.opened = append(s.opened, part.file)
	borders, err := part.Borders()
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", written.Name, err)
	case part.RowGroups() == 0 && written.CRC32C != 0:
		return written.CheckContent(at.fsys, filepath.Dir(at.path))
	case part.RowGroups() == 0:
		return nil
	}
	if local, ok := part.file.(*os.File); ok {
		direct.BypassCache(local)
	}

	var checksum uint32 // belongs to whoever has the turn
	for i := range part.RowGroups() {
		turn, group := s.line.Take(), &rowGroup{part: part, index: i, start: borders[i], end: borders[i+1]}
		s.workers.Go(func() error {
			buffer := <-s.buffers
			err := group.read(ctx, buffer)
			s.buffers <- buffer
			return turn.Finish(ctx, func() error {
				if err == nil {
					err = s.whole.append(&group.span)
				}
				if err != nil {
					return part.errorIn(i, err)
				}
				checksum = crc.Join(checksum, group.crc, group.end-group.start)
				if i < part.RowGroups()-1 {
					return nil
				}
				return errors.Join(part.file.Close(), checkCRC(written, checksum))
			})
		})
	}
	return nil
}

func checkCRC(written table.File, checksum uint32) error {
	if written.CRC32C != 0 && checksum != written.CRC32C {
		return fmt.Errorf("%s has changed since it was written", written.Name)
	}
	return nil
}

// A rowGroup is the stretch of a part that holds one row group.
type rowGroup struct {
	part       *part
	index      int
	start, end int64

	bytes []byte // only during read
	span  span
	crc   uint32
}

func (g *rowGroup) read(ctx context.Context, buffer *direct.Buffer) (err error) {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	g.bytes, err = buffer.Read(g.part.file, g.start, g.end)
	if err != nil {
		return err
	}
	g.crc = crc32.Checksum(g.bytes, crc32.MakeTable(crc32.Castagnoli))
	rows := g.part.RowGroup(g.index, g)
	defer rows.Close()
	return g.span.read(ctx, rows, nil)
}

// ReadAt takes offsets in the part.
func (g *rowGroup) ReadAt(dst []byte, offset int64) (int, error) {
	if offset < g.start || offset > g.end-int64(len(dst)) {
		return 0, errors.New("a column lies outside its row group")
	}
	return copy(dst, g.bytes[offset-g.start:]), nil
}
