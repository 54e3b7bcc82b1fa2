package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/base/varint"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// The chunk of a row may lie in the archive. Its size in the row's word is then 0, and its details end with a uint64:
//
//	offset in the object<<28 | size<<12 | offset of the object in the page's list
//
// That list follows the details, with each object's uvarint size, and its name after a uvarint length.
// So a page needs no other part of the file, and the manifest does not grow with the number of objects.
const (
	addressBytes    = 8
	maxRemoteOffset = 1<<36 - 1
	maxObjectName   = 256
)

// An UnfetchedError is a remote.ErrNotYet for the fragment that ends at a position.
type UnfetchedError struct {
	End   series.Cursor
	Block remote.Block
}

func (*UnfetchedError) Error() string { return remote.ErrNotYet.Error() }
func (*UnfetchedError) Unwrap() error { return remote.ErrNotYet }

func (p *page) isRemote(at rowPosition) bool { return len(p.objects) > 0 && p.chunk(at).Size == 0 }

// Remote says where the chunk of the picked fragment lies, if that is in the archive.
func (c *Cursor) Remote() (_ remote.Block, isRemote bool, _ error) {
	if err := c.loadPage(); err != nil || !c.page.isRemote(c.picked) {
		return remote.Block{}, false, err
	}
	address := le.Uint64(c.page.data[c.page.next(c.picked).details-addressBytes:])
	list := varint.Reader{Rest: c.page.objects[min(int(address&0xFFF), len(c.page.objects)):]}
	size, name := list.Uvarint(), list.Bytes(list.Uvarint())
	if list.Failed {
		return remote.Block{}, false, c.malformed("page")
	}
	return remote.Block{
		Object: remote.Object{Name: string(name), Size: int64(size)},
		Offset: int64(address >> 28), Size: uint32(uint16(address >> 12)), Checksum: c.page.chunk(c.picked).Checksum,
	}, true, nil
}

func (c *Cursor) appendRemote(dst []byte) ([]byte, error) {
	block, _, err := c.Remote()
	if err != nil {
		return dst, err
	}
	if c.pool.Archive == nil {
		c.pool.Archive = c.file.OpenArchive()
	}
	data, err := c.pool.Archive.Read(block)
	if errors.Is(err, remote.ErrNotYet) {
		return dst, &UnfetchedError{series.Cursor{Key: bytes.Clone(c.key), Time: c.page.maxTime(c.picked)}, block}
	}
	return append(dst, data...), err
}

// CheckRemote fails if no row can hold a block.
func CheckRemote(b remote.Block) error {
	if b.Offset > maxRemoteOffset || b.Size == 0 || b.Size >= 1<<16 || len(b.Object.Name) > maxObjectName {
		return fmt.Errorf("no stub can point to %d bytes at %d in %.300q", b.Size, b.Offset, b.Object.Name)
	}
	return nil
}

// AddRemote is Add for a fragment whose chunk stays in the archive.
func (w *Writer) AddRemote(key series.Key, number uint64, f piece.Remote) error {
	if err := CheckRemote(f.Block); err != nil {
		return err
	}
	var room [maxObjectName + 2*binary.MaxVarintLen64]byte
	object := binary.AppendUvarint(room[:0], uint64(f.Object.Size))
	object = append(binary.AppendUvarint(object, uint64(len(f.Object.Name))), f.Object.Name...)
	d := &w.draft
	if d.size()+maxRowBytes+addressBytes+len(object) > pageBytes {
		w.endPage()
	}
	at := bytes.Index(d.objects, object)
	if at < 0 {
		at, d.objects = len(d.objects), append(d.objects, object...)
	}
	d.add(number, f.Summary, tree.Block{Offset: w.out.Size(), Checksum: f.Checksum}, chunk.Window, uint64(f.Offset)<<28|uint64(f.Size)<<12|uint64(at))
	w.info.RemoteBytes += int64(f.Size)
	return w.endRow(key, number, f.Summary)
}

// AddPages appends all rows of a file that has no chunk of its own. They must come after those so far.
func (w *Writer) AddPages(f *File) error {
	c := f.Cursor(0)
	for i := range f.Directory.Entries {
		if err := c.enter(c.directory.Goto(i)); err != nil {
			return err
		}
		w.held = append(append(w.held, c.bound...), c.page.data...)
		w.holdPage(len(c.bound), len(c.page.data))
	}
	info := &w.info
	info.Times, info.LongestKey = info.Times.Hull(f.Times), max(info.LongestKey, f.LongestKey)
	info.FirstNumber, info.LastNumber = min(info.FirstNumber, f.FirstNumber), max(info.LastNumber, f.LastNumber)
	info.Samples, info.Fragments = info.Samples+f.Samples, info.Fragments+f.Fragments
	info.Sum, info.RemoteBytes = info.Sum+f.Sum, info.RemoteBytes+f.RemoteBytes
	return w.out.Err()
}
