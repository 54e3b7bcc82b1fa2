package export

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
)

// CountPath counts the written samples that match[], start and end select, which are those
// that a deletion would remove. A long count sends a line each second, to show that it lives.
const CountPath = "/api/v1/count"

// A Count is a line of the answer at CountPath. The last one is complete, or has an error.
type Count struct {
	Series   int64        `json:"series"`
	Samples  int64        `json:"samples"`
	Complete bool         `json:"complete,omitempty"`
	Error    *fault.Error `json:"error,omitempty"`
}

func (s *server) serveCount(w http.ResponseWriter, r *http.Request) error {
	var c counter
	source, err := s.openCount(w, r)
	if err != nil {
		return orCut(r, err)
	}
	defer source.Close()
	w.Header().Set("Content-Type", "application/x-ndjson")
	out := respond.NewWriter(w)
	send := func(line Count) error { return errors.Join(json.NewEncoder(out).Encode(line), out.Flush()) }

	for !c.Complete && err == nil {
		second, cancel := context.WithTimeout(r.Context(), time.Second)
		err = c.read(second, source)
		cancel()
		c.Complete = err == nil
		if errors.Is(err, context.DeadlineExceeded) {
			err = send(c.Count)
		}
	}
	if err != nil {
		c.Error = fault.From(orCut(r, err))
	}
	if send(c.Count) != nil || !c.Complete {
		out.Abort()
	}
	return nil
}

func (s *server) openCount(w http.ResponseWriter, r *http.Request) (backend.Source, error) {
	form, err := params.Read(w, r, s.Ledger)
	if err != nil {
		return nil, err
	}
	selectors, err := form.Selectors()
	scope, badScope := form.Scope()
	req := stream.Query{Request: stream.Request{Selectors: selectors}}
	err = cmp.Or(err, badScope, form.CheckCluster(s.Topology.Snapshot()), form.ReadRange(&req), form.ReadShardWait(&req), form.RefuseUnread())
	if err := cmp.Or(err, params.CheckExport(req)); err != nil {
		return nil, err
	}
	req.Selectors = selector.Written(selectors)
	who := query.Client{Address: r.RemoteAddr, Scope: scope, Purpose: "count"}
	return s.open.Stored(r.Context(), req, who)
}

// A counter adds up the summaries of pieces, and decodes none.
type counter struct {
	Count
	last series.Key
}

// read counts the rest of source, unless ctx ends first.
func (c *counter) read(ctx context.Context, source backend.Source) error {
	for record, err := range backend.Records(ctx, source) {
		if err != nil {
			return err
		}
		if record.Kind() != stream.Piece {
			continue
		}
		c.Samples += int64(record.Summary().Count)
		if !bytes.Equal(record.Key(), c.last) {
			c.Series++
			c.last = append(c.last[:0], record.Key()...)
		}
	}
	return nil
}
