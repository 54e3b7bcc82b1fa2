package feed

import (
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A quickReader reads the CBOR of the commonest requests without reflection.
type quickReader struct {
	rest   []byte
	failed bool
}

// head returns an item's major type and its argument.
func (q *quickReader) head() (major byte, n uint64) {
	if len(q.rest) == 0 {
		q.failed = true
		return 0, 0
	}
	major, n, q.rest = q.rest[0]>>5, uint64(q.rest[0]&31), q.rest[1:]
	if n < 24 {
		return major, n
	}
	size := 1 << (n - 24)
	if size > min(8, len(q.rest)) {
		q.failed = true
		return 0, 0
	}
	n = 0
	for _, b := range q.rest[:size] {
		n = n<<8 | uint64(b)
	}
	q.rest = q.rest[size:]
	return major, n
}

func (q *quickReader) expect(major byte) uint64 {
	got, n := q.head()
	if got != major || major > 1 && n > uint64(len(q.rest)) {
		q.failed = true
		return 0
	}
	return n
}

func (q *quickReader) integer() int64 {
	major, n := q.head()
	q.failed = q.failed || major > 1 || int64(n) < 0
	if major == 1 {
		return -1 - int64(n)
	}
	return int64(n)
}

func (q *quickReader) text() (text []byte) {
	n := q.expect(3)
	text, q.rest = q.rest[:n], q.rest[n:]
	return text
}

func readList[T any](q *quickReader, read func() T) []T {
	list := make([]T, q.expect(4))
	for i := 0; i < len(list) && !q.failed; i++ {
		list[i] = read()
	}
	return list
}

func (q *quickReader) matcher() (m selector.Matcher) {
	for range q.expect(5) {
		switch string(q.text()) {
		case "Type":
			m.Type = labels.MatchType(q.integer())
		case "Name":
			m.Name = string(q.text())
		case "Value":
			m.Value = string(q.text())
		default:
			q.failed = true
		}
	}
	return m
}

// decodeQuickly reports whether encoded has only the fields of a plain small query.
func decodeQuickly(encoded []byte) (r OpenRequest, ok bool) {
	q := &quickReader{rest: encoded}
	for n := q.expect(5); n > 0 && !q.failed; n-- {
		switch q.integer() {
		case 1:
			r.Selectors = readList(q, func() selector.Selector { return readList(q, q.matcher) })
		case 2:
			r.Start = q.integer()
		case 3:
			r.End = q.integer()
		case 6:
			r.Content = stream.Content(q.integer())
		case 9:
			r.Shards = readList(q, func() int { return int(q.integer()) })
		case 13:
			r.ShardWait = time.Duration(q.integer())
		case 21:
			r.KnownEdit = q.expect(0)
		case -1:
			r.Tier = int(q.integer())
		case -2:
			r.Lineage = readList(q, func() uint64 { return q.expect(0) })
		default:
			q.failed = true
		}
	}
	return r, !q.failed && len(q.rest) == 0
}
