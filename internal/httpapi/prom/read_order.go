package prom

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/readproto"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// externalLabelsParameter, in the URL of a read, lists the labels that its client removes from the answer.
const externalLabelsParameter = "external_labels"

// mayBePrometheus also goes by the hints that Prometheus adds to each of its queries, since a proxy may replace the header.
func mayBePrometheus(userAgent string, request readproto.Request) bool {
	return strings.HasPrefix(userAgent, "Prometheus/") ||
		slices.ContainsFunc(request.Queries, func(q readproto.Query) bool { return q.HasHints })
}

// A readClient is the sender of a remote read.
type readClient struct {
	address         string
	scope           selector.Scope
	mayBePrometheus bool
	// externalLabels is nil unless the URL lists them.
	externalLabels []string
}

// mayRemove returns the labels that the client may remove from the answer to a selector.
// Prometheus appends its external labels as equality matchers, after the query's own, of which a metric's name is the last.
func (c readClient) mayRemove(matchers selector.Selector) (names []string) {
	if c.externalLabels == nil && !c.mayBePrometheus {
		return nil
	}
	for _, m := range slices.Backward(matchers) {
		if m.Type != labels.MatchEqual || m.Name == model.MetricNameLabel {
			break
		}
		if c.externalLabels == nil || slices.Contains(c.externalLabels, m.Name) {
			names = append(names, m.Name)
		}
	}
	return names
}

// A sortedWithout is a result that fails where its series would be out of order without some labels.
//
// Prometheus removes its external labels, and does not sort again. {meter, phase, replica} comes before
// {meter, replica}, but {meter} before {meter, phase}, so its merge with its own series would yield one twice.
type sortedWithout struct {
	backend.Source
	names []string
	// last is the latest series, and shown is that without the names. spare is room for the next.
	last, shown, spare series.Key
}

// sortedWithoutBytes covers its keys.
const sortedWithoutBytes = 3 * series.MaxKeyBytes

func (s *sortedWithout) Next(ctx context.Context) (*flow.Buffer, error) {
	frame, err := s.Source.Next(ctx)
	if err != nil {
		return nil, err
	}
	for record, err := range stream.All(frame.Bytes) {
		if err == nil && record.Kind() == stream.Piece && !bytes.Equal(record.Key(), s.last) {
			err = s.follow(record.Key())
		}
		if err != nil {
			s.Done(frame)
			return nil, err
		}
	}
	return frame, nil
}

func (s *sortedWithout) follow(key series.Key) error {
	shown := s.spare[:0]
	for rest := key; len(rest) > 0; {
		var label series.Key
		label, rest = rest.CutLabel()
		if name, _ := label.CutField(); !slices.Contains(s.names, string(name)) {
			shown = append(shown, label...)
		}
	}
	if bytes.Compare(shown, s.shown) < 0 {
		return fault.New(fault.BadRequest, "without the labels %.200q, Prometheus would get %.300v and %.300v out of order, "+
			"and count one twice; start the names of its external labels with _, and list them in the URL, as in ?%s=_replica",
			s.names, s.last, key, externalLabelsParameter)
	}
	s.last, s.shown, s.spare = append(s.last[:0], key...), shown, s.shown
	return nil
}
