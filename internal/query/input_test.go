package query

import (
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

func TestAMovedInputAsksForWhatFollowsItsFrame(t *testing.T) {
	in := &input{rest: stream.Request{Shards: []int{3, 4, 5}}}
	in.unread = stream.AppendName(in.unread, series.Key("a"))
	in.unread = stream.AppendName(in.unread, series.Key("b"))
	in.unread = stream.AppendGap(in.unread, 4, series.Cursor{Key: series.Key("c")})
	in.unread = stream.AppendEdit(in.unread, 7)
	rest := in.afterFrame()
	if string(rest.After.Key) != "b" || !slices.Equal(rest.Shards, []int{3, 5}) {
		t.Errorf("it asks for shards %v after %q", rest.Shards, []byte(rest.After.Key))
	}
	if !in.rest.After.IsZero() || !slices.Equal(in.rest.Shards, []int{3, 4, 5}) {
		t.Errorf("its own request has become %+v", in.rest)
	}
}
