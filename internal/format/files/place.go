package files

import (
	"context"
	"io"
	"io/fs"
	"path"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/table"
)

// A place is a file or a folder, on a disk or in a bucket.
type place struct {
	fsys fs.FS
	path string
}

// locate takes a local path or s3://BUCKET/KEY. Requests to a bucket end with ctx.
func locate(ctx context.Context, name string) (place, error) {
	if !s3.IsURL(name) {
		return place{table.Disk{}, name}, nil
	}
	at, err := s3.Parse(name)
	if err != nil {
		return place{}, err
	}
	bucket, err := s3.Open(ctx, at.Bucket, s3.Link{})
	if err != nil {
		return place{}, err
	}
	return place{bucket.FS(ctx), path.Clean(at.Key)}, nil
}

func (p place) child(name string) place { return place{p.fsys, path.Join(p.path, name)} }

func (p place) base() string { return path.Base(p.path) }

// An openFile is what both file systems open.
type openFile interface {
	fs.File
	io.ReaderAt
}

func (p place) open() (openFile, fs.FileInfo, error) {
	file, err := p.fsys.Open(p.path)
	if err != nil {
		return nil, nil, err
	}
	info, err := file.Stat()
	if err != nil {
		file.Close()
		return nil, nil, err
	}
	return file.(openFile), info, nil
}
