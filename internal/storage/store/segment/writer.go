package segment

import (
	"math"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// A Writer writes a new segment in one pass. It holds pages back and writes them in clusters,
// so that a scan that needs no chunks reads many pages at once, and nothing else with them.
type Writer struct {
	out       *tree.Output
	info      Info
	directory *tree.Writer
	draft     draft
	decoder   chunk.Decoder
	last      bound // of the draft's last row

	clusterBytes int
	cluster      []heldPage
	held         []byte // the bound and the bytes of each page in cluster
}

type heldPage struct{ boundBytes, pageBytes int }

// NewWriter starts a segment in out. The writer holds about clusterBytes.
func NewWriter(out *tree.Output, clusterBytes int) *Writer {
	return &Writer{
		out:          out,
		info:         Info{Times: piece.Range{Start: math.MaxInt64, End: math.MinInt64}, FirstNumber: math.MaxUint64},
		directory:    tree.NewWriter(out, 0),
		clusterBytes: clusterBytes,
	}
}

// Add appends a fragment. Fragments must come in order of key and time.
// It may change the bytes of encoded.
func (w *Writer) Add(key series.Key, number uint64, s chunk.Summary, encoded []byte) error {
	gap, isKnown := w.decoder.LongestGap(encoded, s.Count)
	if !isKnown {
		gap = chunk.Window
	}
	w.draft.add(number, s, w.out.Append(encoded), gap, 0)
	return w.endRow(key, number, s)
}

func (w *Writer) endRow(key series.Key, number uint64, s chunk.Summary) error {
	w.last = appendBound(w.last[:0], key, s.MaxTime)
	if w.draft.full() {
		w.endPage()
	}
	info := &w.info
	info.Times = piece.Range{Start: min(info.Times.Start, s.MinTime), End: max(info.Times.End, s.MaxTime)}
	info.FirstNumber, info.LastNumber = min(info.FirstNumber, number), max(info.LastNumber, number)
	info.Samples += int64(s.Count)
	info.Fragments++
	info.Sum += s.Sum + s.NaNSum
	info.LongestKey = max(info.LongestKey, len(key))
	return w.out.Err()
}

func (w *Writer) endPage() {
	w.held = append(w.held, w.last...)
	start := len(w.held)
	w.held = w.draft.drain(w.held)
	w.holdPage(len(w.last), len(w.held)-start)
}

// holdPage adds the bound and the page at the end of w.held to the cluster.
func (w *Writer) holdPage(boundBytes, size int) {
	w.cluster = append(w.cluster, heldPage{boundBytes, size})
	if len(w.held)+pageBytes+boundBytes > w.clusterBytes {
		w.endCluster()
	}
}

func (w *Writer) endCluster() {
	rest := w.held
	for _, p := range w.cluster {
		var room [tree.BlockBytes]byte
		block := w.out.Append(rest[p.boundBytes:][:p.pageBytes])
		w.directory.Add(rest[:p.boundBytes], block.Append(room[:0]))
		rest = rest[p.boundBytes+p.pageBytes:]
	}
	w.cluster, w.held = w.cluster[:0], w.held[:0]
}

// Finish makes the file's contents durable, and closes it.
func (w *Writer) Finish() (info Info, err error) {
	if !w.draft.empty() {
		w.endPage()
	}
	w.endCluster()
	w.info.Directory = w.directory.Finish()
	w.info.Extent, err = w.out.Finish()
	return w.info, err
}
