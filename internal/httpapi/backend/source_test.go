package backend_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
)

// A nameSource has a frame for each of its strings, with a Name record for each letter.
type nameSource struct {
	backend.Source
	frames []string
	end    error
	lent   int
}

func (s *nameSource) Next(context.Context) (*flow.Buffer, error) {
	if len(s.frames) == 0 {
		return nil, s.end
	}
	frame := new(flow.Buffer)
	for _, letter := range []byte(s.frames[0]) {
		frame.Bytes = stream.AppendName(frame.Bytes, series.Key{letter})
	}
	s.frames = s.frames[1:]
	s.lent++
	return frame, nil
}

func (s *nameSource) Done(*flow.Buffer) { s.lent-- }

func TestRecordsEnds(t *testing.T) {
	cut := fmt.Errorf("reading: %w", io.EOF)
	for name, c := range map[string]struct {
		end               error
		cancelAt, breakAt string
		want              string
		wantErr           error
	}{
		"at the end":                      {end: io.EOF, want: "abcd"},
		"with an error that wraps io.EOF": {end: cut, want: "abcd", wantErr: cut},
		"with its context, after a frame": {cancelAt: "a", want: "ab", wantErr: context.Canceled},
		"when its caller does":            {breakAt: "abc", want: "abc"},
	} {
		source := &nameSource{frames: []string{"ab", "cd"}, end: c.end}
		ctx, cancel := context.WithCancel(t.Context())
		var got string
		var gotErr error
		for record, err := range backend.Records(ctx, source) {
			if err != nil {
				gotErr = err
				continue
			}
			got += string(record.Key())
			if got == c.cancelAt {
				cancel()
			}
			if got == c.breakAt {
				break
			}
		}
		cancel()
		if got != c.want || !errors.Is(gotErr, c.wantErr) || source.lent != 0 {
			t.Errorf("%s: got %q and %v, and %d frames were not given back", name, got, gotErr, source.lent)
		}
	}
}

func TestAQueryWithoutAScopeIsRefused(t *testing.T) {
	if _, err := backend.EngineOpener(nil)(t.Context(), stream.Query{}, query.Client{}); !fault.Is(err, fault.Internal) {
		t.Errorf("got %v", err)
	}
}
