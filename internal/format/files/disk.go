package files

import (
	"context"
	"io"
	"io/fs"
	"os"

	"kestrelgrid.example/sluice/internal/base/cancelio"
	"kestrelgrid.example/sluice/internal/format/table"
)

// A disk is the local file system, on which the waits at a FIFO end with ctx.
type disk struct {
	table.Disk
	ctx context.Context
}

func (d disk) Open(path string) (fs.File, error) {
	if info, err := d.Stat(path); err != nil || info.Mode().Type() != fs.ModeNamedPipe {
		return d.Disk.Open(path)
	}
	file, err := cancelio.Call(d.ctx, func() (*os.File, error) { return os.Open(path) })
	if err != nil {
		return nil, err
	}
	return fifo{file, cancelio.Reader(d.ctx, file)}, nil
}

type fifo struct {
	openFile
	reader io.Reader
}

func (f fifo) Read(p []byte) (int, error) { return f.reader.Read(p) }
