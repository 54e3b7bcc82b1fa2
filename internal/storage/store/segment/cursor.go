package segment

import (
	"bytes"
	"math"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// A Cursor is a piece.Layer for one series of a segment at a time.
//
// Rows are ordered by key and end time, and a page's bound is that of its last row. So the first
// fragment of a series that ends at t or later, if there is one, lies in the first page whose
// bound is no less than (key, t). The cursor stays on a page for as long as that is the one.
type Cursor struct {
	file          *File
	pages, chunks tree.Reader
	pool          *Pool
	origin        *Cursor // of the file's Origin, once that is needed
	rewinds       uint64  // those of the pool that it has followed
	*buffers              // nil while the pool has given them to another

	// The cursor is on a page, past the last one, or nowhere.
	onPage, past bool
	block        tree.Block
	bound        bound
	asked        bool  // it is nowhere, and bound is that of the page which PrefetchPage has asked for
	announced    int64 // the ordinal of the page at the last PrefetchDirectory

	key     series.Key
	number  uint64
	floor   int64 // no earlier page has a fragment of the series that ends at or after this time
	ends    bool  // the page ends with this series
	located bool  // the following fields are set for this series and page
	present bool
	first   rowPosition // the series' first row in the page, or that of an earlier series
	picked  rowPosition
	summary chunk.Summary // of picked, unless its Count is 0
	passed  int64         // the series' rows before picked end before this time
}

// Cursor returns a cursor that holds Info.CursorBytes, and readAhead bytes of pages and chunks.
func (f *File) Cursor(readAhead int64) *Cursor {
	c := NewPool(0).Cursor(f, readAhead)
	c.hold()
	return c
}

// hold makes sure that c has buffers. They may be without its page.
func (c *Cursor) hold() {
	if c.buffers == nil {
		c.pool.lend(c)
	}
}

// Focus turns to a series, whose key must stay valid. It reads nothing.
// Keys must rise from call to call, unless Rewind is called between.
func (c *Cursor) Focus(key series.Key, number uint64) {
	if c.rewinds != c.pool.rewinds {
		c.rewinds = c.pool.rewinds
		c.Rewind()
	}
	c.key, c.number, c.floor, c.located = key, number, math.MinInt64, false
}

// Rewind lets the next Focus go anywhere.
func (c *Cursor) Rewind() { c.onPage, c.past, c.asked = false, false, false }

// Cold reports whether reads are waiting for the disk.
func (c *Cursor) Cold() bool { return c.pages.Cold() || c.chunks.Cold() }

// At implements piece.Layer.
func (c *Cursor) At(t int64) (chunk.Summary, error) {
	if t > c.file.Times.End {
		return chunk.Summary{}, nil
	}
	if c.onPage && c.located && c.summary.Count > 0 && c.passed <= t && t <= c.summary.MaxTime {
		return c.summary, nil
	}
	if err := c.reach(t); err != nil || c.past || !c.present {
		return chunk.Summary{}, err
	}
	if t < c.passed {
		c.picked = c.first
	} else if c.summary.Count > 0 {
		c.picked = c.page.next(c.picked)
	}
	c.passed = t
	for c.picked.row < c.page.rows && c.page.number(c.picked) == c.number {
		if c.page.readSummary(c.picked, &c.summary); c.summary.MaxTime >= t {
			return c.summary, nil
		}
		c.picked = c.page.skip(c.number, c.page.next(c.picked), t)
	}
	c.summary.Count = 0
	return chunk.Summary{}, nil
}

// reach moves to the page for time t, and finds the series in it.
func (c *Cursor) reach(t int64) error {
	if t < c.floor || !c.past && !c.isOnPageFor(t) {
		if err := c.enter(c.seek(t)); err != nil {
			return err
		}
		c.floor = t
	}
	if c.past {
		return nil
	}
	if err := c.loadPage(); err != nil {
		return err
	}
	c.locate()
	return nil
}

// isOnPageFor reports whether c is on a page that does not end before the series' time t.
func (c *Cursor) isOnPageFor(t int64) bool {
	if !c.onPage {
		return false
	}
	if !c.located {
		order := bytes.Compare(c.key, c.bound.key())
		if order > 0 {
			return false
		}
		c.ends = order == 0
	}
	return !c.ends || t <= c.bound.time()
}

// seek moves the directory to the page for the series' time t.
func (c *Cursor) seek(t int64) error {
	c.hold()
	c.pool.probe = c.file.Moved.after(appendBound(c.pool.probe[:0], c.key, t))
	return c.directory.Seek(c.pool.probe)
}

// locate looks for the series in the page.
func (c *Cursor) locate() {
	if c.located {
		return
	}
	c.located, c.passed, c.summary.Count = true, math.MinInt64, 0
	c.picked, c.present = c.page.find(c.number, c.first)
	if c.present {
		c.first = c.picked
	}
}

// enter takes the outcome of a move of the directory, and reads the page there.
func (c *Cursor) enter(moved error) error {
	c.Rewind()
	c.located = false
	if moved != nil {
		return moved
	}
	if !c.directory.Valid() {
		c.past = true
		return nil
	}
	c.bound = c.directory.AppendKey(c.bound[:0])
	if len(c.bound) < boundSuffixBytes || len(c.directory.Value()) != tree.BlockBytes {
		c.bound = appendBound(nil, nil, 0)
		return c.malformed("directory")
	}
	if block := tree.ReadBlock(c.directory.Value()); block != c.block {
		c.block, c.page.rows = block, 0
	}
	if err := c.loadPage(); err != nil {
		return err
	}
	c.onPage, c.first, c.ends = true, c.page.start(), bytes.Equal(c.key, c.bound.key())
	return nil
}

// loadPage reads the page of c.block, unless c has it.
func (c *Cursor) loadPage() error {
	c.hold()
	if c.page.rows > 0 {
		return nil
	}
	id, shared := tree.PageID{File: c.file.Disk, Block: c.block}, c.pool.Shared.ForContents()
	if cached, found := shared.Get(id).(*page); found {
		c.page = *cached
		return nil
	}
	data, err := c.pages.Read(c.block, c.pageBuffer)
	c.page, c.pageBuffer = page{data: data}, data
	if err == nil && !c.page.parse() {
		err = c.malformed("page")
	}
	if err == nil && shared.Admits() {
		c.pageBuffer = nil
		shared.Cache.Put(id, new(c.page), cap(data))
	}
	return err
}

// MaxGap implements piece.SpacedLayer.
func (c *Cursor) MaxGap() (int64, error) {
	if err := c.loadPage(); err != nil {
		return 0, err
	}
	return c.page.maxGap(c.picked), nil
}

// AppendEncoded implements piece.Layer.
func (c *Cursor) AppendEncoded(dst []byte, _ *piece.Codec) ([]byte, error) {
	if err := c.loadPage(); err != nil {
		return dst, err
	}
	if c.page.isRemote(c.picked) {
		return c.appendRemote(dst)
	}
	return c.AppendChunk(dst, c.page.chunk(c.picked))
}

// AppendTrimmed implements piece.Trimmer.
func (c *Cursor) AppendTrimmed(dst []byte, span piece.Range, form piece.Form, codec *piece.Codec) (_ []byte, s chunk.Summary, err error) {
	if c.file.Origin != nil {
		return codec.AppendDecoded(dst, c, span, form)
	}
	if codec.Buffer, err = c.AppendEncoded(codec.Buffer[:0], codec); err != nil {
		return dst, s, err
	}
	if dst, s, err = codec.AppendTrimmed(dst, codec.Buffer, span, form); err != nil {
		return dst, s, c.malformed("chunk")
	}
	return dst, s, nil
}

// Samples implements piece.Layer.
func (c *Cursor) Samples(codec *piece.Codec) (s chunk.Samples, err error) {
	if c.file.Origin != nil {
		return c.samplesFromOrigin(codec)
	}
	codec.Buffer, err = c.AppendEncoded(codec.Buffer[:0], codec)
	if err != nil {
		return s, err
	}
	s, err = codec.Decode(codec.Buffer)
	if err != nil {
		return s, c.malformed("chunk")
	}
	return s, nil
}

// PrefetchPage asks for the page that At(t) would read, unless it has just done so. It leaves c on no page.
func (c *Cursor) PrefetchPage(p *tree.Prefetcher, t int64) error {
	if c.asked && bytes.Compare(c.key, c.bound.key()) < 0 {
		return nil
	}
	c.Rewind()
	if err := c.seek(t); err != nil || !c.directory.Valid() || len(c.directory.Value()) != tree.BlockBytes {
		return err
	}
	c.pages.Announce(p, tree.ReadBlock(c.directory.Value()))
	c.bound = c.directory.AppendKey(c.bound[:0])
	c.asked = len(c.bound) >= boundSuffixBytes
	return nil
}

// maxDirectoryAhead is in leaves. It keeps a scan of few series, far apart, from fetching the whole directory.
const maxDirectoryAhead = 32

// PrefetchDirectory follows a batch of calls of PrefetchPage. It asks for the part
// of the directory that the next two will need, if they go as far as this one did.
func (c *Cursor) PrefetchDirectory(p *tree.Prefetcher) error {
	if c.buffers == nil || !c.directory.Valid() {
		return nil
	}
	at := c.directory.Ordinal()
	stride := at - c.announced
	c.announced = at
	return c.directory.PrefetchLeaves(p, at, at+2*stride, maxDirectoryAhead)
}

// PrefetchChunks asks for the series' chunks in span, up to about so many bytes.
func (c *Cursor) PrefetchChunks(p *tree.Prefetcher, span piece.Range, limit int64) error {
	for t := span.Start; t <= span.End && limit >= 0; {
		s, err := c.At(t)
		if err != nil || s.Count == 0 || s.MinTime > span.End {
			return err
		}
		block := c.page.chunk(c.picked)
		c.chunks.Announce(p, block)
		limit -= int64(block.Size)
		t = s.MaxTime + 1
	}
	return nil
}

// PrefetchCuts asks for the series' chunks that lie partly in span. Their summaries do not tell what it has there.
func (c *Cursor) PrefetchCuts(p *tree.Prefetcher, span piece.Range) error {
	for _, border := range [...]int64{span.Start, span.End + 1} { // the first time after the cut
		if !c.file.IsCutAt(border) {
			continue
		}
		s, err := c.At(border)
		if err != nil {
			return err
		}
		if s.Count > 0 && s.MinTime < border {
			c.chunks.Announce(p, c.page.chunk(c.picked))
		}
	}
	return nil
}

func (c *Cursor) malformed(part string) error {
	return disk.Corrupt(c.file.Disk.Path, "malformed %s", part)
}
