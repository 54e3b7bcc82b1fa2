package merge_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/merge"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A script is a source written as words: a is a piece of series a, =a its name,
// <a progress through a, ? a gap, and ! a failure.
type script []string

func (s *script) Next() (stream.Record, error) {
	if len(*s) == 0 {
		return nil, io.EOF
	}
	word := (*s)[0]
	*s = (*s)[1:]
	switch word[0] {
	case '=':
		return stream.AppendName(nil, series.Key(word[1:])), nil
	case '<':
		return stream.AppendProgress(nil, series.Key(word[1:])), nil
	case '?':
		return stream.AppendGap(nil, 0, series.Cursor{}), nil
	case '!':
		return nil, errors.New("failed")
	default:
		return stream.AppendPiece(nil, series.Key(word), chunk.Summary{Count: 1}, nil), nil
	}
}

func (s *script) Close() {}

func TestMerge(t *testing.T) {
	marks := map[stream.Kind]string{stream.Name: "=", stream.Progress: "<", stream.Gap: "?"}
	for inputs, want := range map[string]string{
		"a d g | b e | c f h |": "a b c d e f g h",
		"=a =c | =a =b =c":      "=a =b =c",
		"<b =c | =b":            "=b <b =c",
		"<b | a b c":            "a b <b c",
		"a ? d | ? b c":         "? a ? b c d",
		"a ! | b c":             "a !",
		"a b | !":               "!",
	} {
		var sources []stream.Source
		for input := range strings.SplitSeq(inputs, "|") {
			sources = append(sources, new(script(strings.Fields(input))))
		}
		var got []string
		tree := merge.New(sources...)
		record, err := tree.Next()
		for ; err == nil; record, err = tree.Next() {
			got = append(got, marks[record.Kind()]+string(record.Key()))
		}
		if !errors.Is(err, io.EOF) {
			got = append(got, "!")
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s gave %v, want %s", inputs, got, want)
		}
	}
}

// A cycle repeats its records for ever.
type cycle struct {
	records []stream.Record
	at      int
}

func (c *cycle) Next() (stream.Record, error) {
	c.at++
	return c.records[c.at%len(c.records)], nil
}

func (c *cycle) Close() {}

func TestMergingAllocatesNothing(t *testing.T) {
	var sources []stream.Source
	for input := range 40 {
		c := new(cycle)
		for n := range 100 {
			c.records = append(c.records, stream.AppendPiece(nil, fmt.Appendf(nil, "%06d", n*40+input), chunk.Summary{}, nil))
		}
		sources = append(sources, c)
	}
	tree := merge.New(sources...)
	if allocations := testing.AllocsPerRun(1000, func() { _, _ = tree.Next() }); allocations > 0 {
		t.Errorf("%v allocations a record", allocations)
	}
}

// The keys differ at any depth, also beyond what the codes cover, and some are prefixes of others.
// Progress may lie anywhere behind its input's last record.
func TestRandomKeysComeOutSorted(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		keys := []string{strings.Repeat("m", 1+r.IntN(150))}
		for range r.IntN(200) {
			from := keys[r.IntN(len(keys))]
			at := r.IntN(len(from))
			keys = append(keys, from[:at]+string("\x00mz"[r.IntN(3)])+from[at+r.IntN(2)*(len(from)-at):])
		}
		slices.Sort(keys)
		scripts := make([]script, 2+r.IntN(20))
		for i, key := range keys {
			s := &scripts[r.IntN(len(scripts))]
			if *s = append(*s, key); r.IntN(8) == 0 {
				*s = append(*s, "<"+keys[r.IntN(i+1)])
			}
		}
		var (
			sources []stream.Source
			got     []string
		)
		for i := range scripts {
			sources = append(sources, &scripts[i])
		}
		tree := merge.New(sources...)
		for record, err := tree.Next(); err == nil; record, err = tree.Next() {
			if record.Kind() == stream.Piece {
				got = append(got, string(record.Key()))
			}
		}
		if !slices.Equal(got, keys) {
			t.Fatalf("got %q\nwant %q", got, keys)
		}
	}
}
