package catalog

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"path"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/format/dayfile"
	"kestrelgrid.example/sluice/internal/model/series"
)

// Objects is what a Reader needs of an s3.Bucket.
type Objects interface {
	// Get returns a small object, and a tag that changes with its content. The tag is empty if there is no object.
	Get(ctx context.Context, key string) (content []byte, tag string, _ error)
	ReadAt(ctx context.Context, key string, p []byte, offset int64) error
}

// A Reader reads the backups below Prefix. It needs no right to list or to write.
// The error for a manifest or a list that has been removed wraps fs.ErrNotExist.
type Reader struct {
	Objects Objects
	Prefix  string
}

// A sealed object has its content beside a checksum of just those bytes.
type sealed struct {
	Checksum string          `json:"xxh64"`
	Content  json.RawMessage `json:"content"`
}

func checksum(content []byte) string { return fmt.Sprintf("%016x", xxhash.Sum64(content)) }

// Encode returns the bytes of an object. Its Version must be set.
func Encode[T Head | Manifest | List](object T) ([]byte, error) {
	content, err := json.Marshal(object)
	if err != nil {
		return nil, err
	}
	return json.Marshal(sealed{checksum(content), content})
}

func (r Reader) read(ctx context.Context, name string, object any) (tag string, _ error) {
	text, tag, err := r.Objects.Get(ctx, path.Join(r.Prefix, name))
	if err != nil || tag == "" {
		return "", err
	}
	var (
		s      sealed
		stated struct{ Version int }
	)
	switch {
	case json.Unmarshal(text, &s) != nil || s.Checksum != checksum(s.Content) || json.Unmarshal(s.Content, &stated) != nil:
		return "", fmt.Errorf("%s is damaged, or is no part of a backup", name)
	case stated.Version != Version:
		return "", fmt.Errorf("%s has version %d, and this release reads only %d", name, stated.Version, Version)
	}
	return tag, json.Unmarshal(s.Content, object)
}

// readIn reads an object that must exist.
func (r Reader) readIn(ctx context.Context, folder, name string, object any) error {
	if !isIn(folder, name) {
		return fmt.Errorf("the catalog names %.200q, which is no part of a backup", name)
	}
	tag, err := r.read(ctx, name, object)
	if err == nil && tag == "" {
		return fmt.Errorf("%s: %w", name, fs.ErrNotExist)
	}
	return err
}

// Head returns the head and its tag. If there is none, both are zero.
func (r Reader) Head(ctx context.Context) (head Head, tag string, err error) {
	tag, err = r.read(ctx, HeadName, &head)
	return head, tag, err
}

// Manifest returns the one with that name.
func (r Reader) Manifest(ctx context.Context, name string) (m Manifest, err error) {
	err = r.readIn(ctx, ManifestsFolder, name, &m)
	return m, err
}

// List returns that of a day.
func (r Reader) List(ctx context.Context, day Day) (l List, _ error) {
	folder := FolderOf(day.Start)
	if err := r.readIn(ctx, folder, day.List, &l); err != nil {
		return List{}, err
	}
	if l.Day(day.List) != day {
		return List{}, fmt.Errorf("%s is not as its manifest says", day.List)
	}
	for _, f := range l.Files() {
		if !isIn(folder, f.Name) {
			return List{}, fmt.Errorf("%s names %.200q, which is no day file", day.List, f.Name)
		}
	}
	return l, nil
}

// Open returns the files of some of a list's parts, for one dayfile.Index. Their reads end with ctx.
func (r Reader) Open(ctx context.Context, shardBy string, parts ...Part) (files []dayfile.File) {
	placement := series.Placement{By: shardBy}
	for _, p := range parts {
		keeps := func(key series.Key) bool { return p.Holds(placement.Hash(key)) }
		for _, f := range p.Files {
			files = append(files, dayfile.File{Name: f.Name, Info: f.Info, ReaderAt: object{ctx, r.Objects, path.Join(r.Prefix, f.Name)}, Keeps: keeps})
		}
	}
	return files
}

type object struct {
	ctx     context.Context
	objects Objects
	key     string
}

func (o object) ReadAt(p []byte, offset int64) (int, error) {
	if err := o.objects.ReadAt(o.ctx, o.key, p, offset); err != nil {
		return 0, err
	}
	return len(p), nil
}
