package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/dayfile"
	"kestrelgrid.example/sluice/internal/format/envelope"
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
	// Limit, if set, takes the place of Objects.Get.
	Limit *Limit
}

// IsLost reports whether err says that one object of the backups is missing or damaged.
func IsLost(err error) bool { return s3.ClassOf(err) == s3.Lost || errors.Is(err, dayfile.ErrDamaged) }

// IsUnusable reports whether err says that one object of the backups is lost, or cannot be read as it is. Others may be sound.
func IsUnusable(err error) bool { return IsLost(err) || s3.ClassOf(err) == s3.Unreadable }

// MarkLost converts err so that IsLost and IsUnusable still recognize it after it has crossed the network.
func MarkLost(err error) error {
	switch {
	case IsLost(err):
		return Lost("%v", err)
	case IsUnusable(err):
		return fault.New(fault.Internal, "%v", err).Because(fault.ReasonOf(err))
	}
	return err
}

// Lost returns the error for an object that is missing, or is not what was written.
func Lost(format string, args ...any) error {
	return fault.New(fault.Internal, format, args...).Because(fault.ObjectLost)
}

// Encode returns the bytes of an object.
func Encode[T Head | HoldRecord | Manifest | List](object T) ([]byte, error) {
	return envelope.Marshal(Version, object)
}

func (r Reader) get(ctx context.Context, key string) (text []byte, tag string, done func(), err error) {
	if r.Limit != nil {
		return r.Limit.get(ctx, key)
	}
	text, tag, err = r.Objects.Get(ctx, key)
	return text, tag, func() {}, err
}

func (r Reader) read(ctx context.Context, name string, object any) (tag string, _ error) {
	text, tag, done, err := r.get(ctx, path.Join(r.Prefix, name))
	defer done()
	if err != nil || tag == "" {
		return "", err
	}
	if err := envelope.Unmarshal(text, Version, object); err != nil {
		return "", Lost("%s: %v", name, err)
	}
	return tag, nil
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

// Manifest reads a manifest by its name.
func (r Reader) Manifest(ctx context.Context, name string) (m Manifest, err error) {
	err = r.readIn(ctx, ManifestsFolder, name, &m)
	return m, err
}

// HoldRecord reads one by its name.
func (r Reader) HoldRecord(ctx context.Context, name string) (record HoldRecord, err error) {
	err = r.readIn(ctx, HoldsFolder, name, &record)
	return record, err
}

// CheckLatest fails if a later backup than that of a run can be restored.
func (r Reader) CheckLatest(ctx context.Context, head Head, run int) error {
	for _, b := range head.Backups {
		if b.Run <= run {
			continue
		}
		if _, err := r.Manifest(ctx, b.Manifest); !IsLost(err) {
			return cmp.Or(err, fmt.Errorf("backup %d is a later one", b.Run))
		}
	}
	return nil
}

// List reads a day's list, and checks it against the manifest's entry.
func (r Reader) List(ctx context.Context, day Day) (List, error) {
	l, err := r.ListNamed(ctx, day.Start, day.List)
	if err == nil && l.Day(day.List) != day {
		return List{}, Lost("%s is not as its manifest says", day.List)
	}
	return l, err
}

// ListNamed reads a list by its name alone, since the manifests that named it may have been removed.
func (r Reader) ListNamed(ctx context.Context, day int64, name string) (l List, _ error) {
	folder := FolderOf(day)
	if err := r.readIn(ctx, folder, name, &l); err != nil {
		return List{}, err
	}
	if slices.ContainsFunc(l.Parts, func(p Part) bool { return !p.IsValid() }) {
		return List{}, Lost("%s has a part of no shard", name)
	}
	for _, f := range l.Files() {
		if !isIn(folder, f.Name) {
			return List{}, Lost("%s names %.200q, which is no day file", name, f.Name)
		}
	}
	return l, nil
}

// Open returns the files of some of a list's parts, for one dayfile.Index. Their reads end with ctx.
func (r Reader) Open(ctx context.Context, shardBy string, parts ...Part) (files []dayfile.File) {
	for _, p := range parts {
		files = append(files, p.Open(shardBy, func(i int) io.ReaderAt { return object{ctx, r.Objects, path.Join(r.Prefix, p.Files[i].Name)} })...)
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
