package bucket

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/files"
)

// Earlier is what a new export would replace.
type Earlier struct {
	// Manifest is nil if there is none that can be read.
	Manifest *files.Manifest
	// Unreadable says why not, if there is one.
	Unreadable error
	// Bytes is the size of a single file.
	Bytes int64
	// Sizes has a folder's entries.
	Sizes map[string]int64
	// Unsettled says that some run has not ended, and may yet publish unless another takes the place.
	Unsettled bool
}

// Earlier fails if the place is taken by anything but a file or an earlier export's folder. It changes nothing.
func (p *Place) Earlier(ctx context.Context) (Earlier, error) {
	if p.config.Folder {
		return p.findFolder(ctx)
	}
	return p.findFile(ctx)
}

func (p *Place) findFile(ctx context.Context) (Earlier, error) {
	at := p.config.At
	r, _, err := readRecord(ctx, p.config.Store, p.recordAt)
	if err != nil {
		return Earlier{}, err
	}
	found, err := p.look(ctx)
	if err != nil {
		return Earlier{}, err
	}
	if len(found.Sizes) > 0 {
		return Earlier{}, fault.New(fault.BadRequest, "%v is a folder, and this format writes a file; name a file inside it", at)
	}
	object, err := p.head(ctx, at.Key)
	found.Bytes, found.Unsettled = object.Size, r.isUnsettled()
	return found, err
}

// findFolder believes in a stranger's file once it has seen it twice under the same record. A commit
// that ran meanwhile would have changed the record, and a damaged answer would not come twice.
func (p *Place) findFolder(ctx context.Context) (Earlier, error) {
	var suspect, suspectedAt string
	for try := 1; ; try++ {
		r, etag, err := readRecord(ctx, p.config.Store, p.recordAt)
		if err != nil {
			return Earlier{}, err
		}
		found, err := p.look(ctx)
		found.Unsettled = r.isUnsettled()
		stranger := p.firstStranger(slices.Sorted(maps.Keys(found.Sizes)), p.ownFiles(r, found.Manifest))
		switch {
		case err != nil || stranger == "":
			return found, err
		case stranger == suspect && etag == suspectedAt, try == tries:
			return Earlier{}, fault.New(fault.BadRequest,
				"%v holds %q, which is no part of an export; choose a new or an empty prefix", p.config.At, stranger)
		}
		suspect, suspectedAt = stranger, etag
	}
}

// look returns the manifest, and the entries below the place.
func (p *Place) look(ctx context.Context) (found Earlier, _ error) {
	var sizes map[string]int64
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		found, err = p.loadManifest(ctx)
		return err
	})
	group.Go(func() (err error) {
		sizes, err = p.config.Store.Sizes(ctx, p.config.At.Child(""))
		return err
	})
	err := group.Wait()
	found.Sizes = sizes
	return found, err
}

// ownFiles returns the sorted keys in a folder that r or m names. m may be nil, or an edit that points elsewhere.
func (p *Place) ownFiles(r record, m *files.Manifest) []string {
	keys := slices.Clone(r.files())
	if m != nil {
		for _, file := range m.Files {
			if strings.HasPrefix(file.Name, "part-") && !strings.ContainsAny(file.Name, `/\`) {
				keys = append(keys, p.config.At.Child(file.Name))
			}
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// firstStranger returns a name, if there is one, that is no part of an export and that readers might not pass over.
func (p *Place) firstStranger(names, own []string) string {
	for _, name := range names {
		_, isOwn := slices.BinarySearch(own, p.config.At.Child(name))
		switch bare, isFolder := strings.CutSuffix(name, "/"); {
		case isOwn, name == files.FolderManifest, name == files.FolderRecord, p.config.Incidental(bare):
		case isFolder && uploadName.MatchString(bare): // how MinIO lists an object whose completion was cut short
		default:
			return name
		}
	}
	return ""
}

// checkNoFile fails if an object has the folder's name. That lies outside the prefix, where a policy may end.
func (p *Place) checkNoFile(ctx context.Context) error {
	if !p.config.Folder || p.config.At.Key == "" {
		return nil
	}
	switch object, err := p.head(ctx, p.config.At.Key); {
	case fault.Is(err, fault.Unauthorized):
		return nil
	case err == nil && object.Size > 0:
		return fault.New(fault.BadRequest, "%v is a file, and this format writes a folder", p.config.At)
	default:
		return err
	}
}

// head returns the zero Object if there is none.
func (p *Place) head(ctx context.Context, key string) (s3.Object, error) {
	object, err := p.config.Store.Head(ctx, key)
	if errors.Is(err, fs.ErrNotExist) {
		return s3.Object{}, nil
	}
	return object, err
}
