package prom

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/prompb"

	"kestrelgrid.example/sluice/internal/dev/promtest"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
)

// A promtest.Reply has no HTTP trailers, so these tests see what a client behind a proxy sees.

func TestALongAnswerNamesItsShardsWithoutTrailers(t *testing.T) {
	for _, path := range []string{"/api/v1/query?query=volts", "/api/v1/series?match[]=volts"} {
		f := newFixture(t)
		f.records = append(f.records, stream.AppendUnconfirmed(nil, 3))
		for i := range 5000 {
			f.hold(promtest.Key(i), promtest.Minutes(1, i))
			f.records = append(f.records, stream.AppendName(nil, promtest.Key(i)))
		}
		f.records = append(f.records, stream.AppendUnconfirmed(nil, 1))

		reply := f.do(http.MethodGet, path+"&allow_unconfirmed=true", nil)
		var body outcome
		if err := json.Unmarshal(reply.Body, &body); err != nil {
			t.Fatal(err)
		}
		if at := slices.IndexFunc(body.Warnings, result.SaysPartial); at < 0 || !strings.Contains(body.Warnings[at], "shards 1, 3 ") {
			t.Errorf("%s has the warnings %q", path, body.Warnings)
		}
		if got := reply.Header.Get(result.UnconfirmedShardsHeader); got != "3" {
			t.Errorf("%s has %q in its header, and not the shard that was known at its start", path, got)
		}
	}
}

func TestTheWarningOfALaterQueryOfAReadIsNotLost(t *testing.T) {
	// The second query is opened twice: before the answer begins, and in its turn.
	for overriddenFrom, isInHeader := range map[int]bool{1: true, 2: false} {
		f := newFixture(t)
		for i := range 200 {
			f.hold(promtest.Key(i), promtest.Minutes(1440, i))
		}
		openings := 0
		f.open = func(ctx context.Context, req stream.Query, who query.Client) (backend.Source, error) {
			if req.End == 2000 {
				if openings++; openings >= overriddenFrom {
					who.Overrides.Add(stream.Overrides{Shards: []int{7}})
				}
			}
			return f.openScripted(ctx, req, who)
		}
		volts := []*prompb.LabelMatcher{{Name: "__name__", Value: "volts"}}
		reply := f.do(http.MethodPost, "/api/v1/read", bytes.NewReader(promtest.Pack(t, &prompb.ReadRequest{
			Queries:               []*prompb.Query{{EndTimestampMs: 1000, Matchers: volts}, {EndTimestampMs: 2000, Matchers: volts}},
			AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{streamed},
		})))
		if result.NamesLoss(reply.Header.Get(warningHeader)) != isInHeader || (reply.Cut == nil) != isInHeader {
			t.Errorf("from opening %d on: the header is %q, and the answer ends with %v", overriddenFrom, reply.Header.Get(warningHeader), reply.Cut)
		}
	}
}
