package wire

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/model/quorum"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A Greeting is what replicas tell each other, in both directions of a Hello.
// The receiver has the view on disk before it answers.
type Greeting struct {
	// Session changes whenever the sender may have forgotten something.
	Session uint64       `json:"session"`
	State   quorum.State `json:"state"`
	Voting  bool         `json:"voting,omitempty"`
	// Away says which peers the sender has not heard from for long enough to fence them.
	Away [quorum.Size]bool `json:"away"`
	// Horizon is the time before which retention has deleted the sender's samples.
	Horizon int64 `json:"horizon"`
	// Due is the cutoff that the sender's own clock and retention setting call for.
	Due int64 `json:"due"`
	// Digest describes all that it holds.
	Digest digest.Digest `json:"digest"`
}

// A Pin names the peer that a copy began with. The peer refuses to answer once it
// no longer fits, since what it says could not be put together with what it said.
type Pin struct {
	Session uint64 `json:"session"`
	// Horizon is where the copy begins. Days that expire later must not pass for empty.
	Horizon int64 `json:"horizon"`
	// View, if set, must be the peer's whole view, and the peer must be voting.
	View *quorum.View `json:"view,omitempty"`
}

// A Span is the times from Start to End, both inclusive.
type Span struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// A DigestsRequest asks for the cells of one width that start in a span. The
// answer holds the first MaxCells.
type DigestsRequest struct {
	Pin   Pin   `json:"pin"`
	Span  Span  `json:"span"`
	Width int64 `json:"width"`
}

// MaxCells is more than the minutes of a day.
const MaxCells = 2048

const cellBytes = 3 * 8

// AppendCells appends the answer to a DigestsRequest to dst.
func AppendCells(dst []byte, cells []digest.Cell) []byte {
	for _, c := range cells {
		dst = le.AppendUint64(le.AppendUint64(le.AppendUint64(dst, uint64(c.Start)), uint64(c.Count)), c.Sum)
	}
	return dst
}

// ParseCells reads what AppendCells wrote.
func ParseCells(src []byte) ([]digest.Cell, error) {
	if len(src)%cellBytes != 0 || len(src) > MaxCells*cellBytes {
		return nil, malformed("list of digests")
	}
	cells := make([]digest.Cell, 0, len(src)/cellBytes)
	for c := range slices.Chunk(src, cellBytes) {
		cells = append(cells, digest.Cell{Start: int64(le.Uint64(c)), Digest: digest.Digest{Count: int64(le.Uint64(c[8:])), Sum: le.Uint64(c[16:])}})
	}
	return cells, nil
}

// A ReadRequest asks for the next Page of a span.
type ReadRequest struct {
	Pin       Pin    `json:"pin"`
	Span      Span   `json:"span"`
	AfterKey  []byte `json:"after_key,omitempty"`
	AfterTime int64  `json:"after_time,omitempty"`
	// Buckets, if set, has a bit for each bucket, which says whether its series are wanted.
	Buckets []byte `json:"buckets,omitempty"`
	// Bytes is the size at which the page ends, after the record that passes it.
	Bytes int `json:"bytes"`
	// Sums asks, in place of the pieces, for the sums of their digests by bucket of
	// series. It fills Bytes with 8 for each bucket.
	Sums bool `json:"sums,omitempty"`
}

// After returns the request for the page that follows page.
func (r ReadRequest) After(page Page) ReadRequest {
	r.AfterKey, r.AfterTime = page.Next.Key, page.Next.Time
	return r
}

// A Page is a run of Piece records or of sums, and where the next page begins.
type Page struct {
	Records []byte
	Next    series.Cursor // zero after the last page
}

const pageTrailerBytes = 8 + 4

// Encode returns the page as a reply. It appends to Records, which are large.
func (p Page) Encode() []byte {
	return le.AppendUint32(le.AppendUint64(append(p.Records, p.Next.Key...), uint64(p.Next.Time)), uint32(len(p.Next.Key)))
}

// ParsePage reads what Page.Encode wrote. The result shares src's memory.
func ParsePage(src []byte) (Page, error) {
	end := len(src) - pageTrailerBytes
	if end < 0 || int64(le.Uint32(src[end+8:])) > int64(end) {
		return Page{}, malformed("page")
	}
	records := end - int(le.Uint32(src[end+8:]))
	return Page{src[:records], series.Cursor{Key: src[records:end], Time: int64(le.Uint64(src[end:]))}}, nil
}

// A PeekRequest asks for a replica's vote on one sample.
type PeekRequest struct {
	Key  series.Key `json:"key"`
	Time int64      `json:"time"`
}

// A SettleRequest casts, on an operator's word, the vote that a replica has lost.
// A replica whose vote is not contested keeps it.
type SettleRequest struct {
	PeekRequest
	Bits uint64 `json:"bits"`
	// View is what the replicas knew when the votes were read.
	View quorum.View `json:"view"`
}

// An OverrideReply says whether a replica was waiting, and so took the override.
type OverrideReply struct {
	Taken   bool   `json:"taken"`
	Waiting string `json:"waiting,omitempty"`
}
