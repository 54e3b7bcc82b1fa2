package client

import (
	"context"
	"iter"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// A Search picks the series to list, or whose labels to list.
//
// Lists are streamed, sorted and free of repeats. One goes on by itself when its server
// dies, freezes or restarts, or else ends with an error. Breaking out of the loop cancels it.
type Search struct {
	// Match holds PromQL selectors. Label lists may leave it empty, for all series.
	Match []string
	// Start and End, both inclusive, leave out the series with no sample between
	// them. Label lists may hold more than that. A zero time is no bound.
	Start, End time.Time
}

// FindSeries lists the label sets of the series that search picks.
func (c *Client) FindSeries(ctx context.Context, search Search) iter.Seq2[map[string]string, error] {
	return list[map[string]string](ctx, c, fetch.SeriesPath, search)
}

// LabelNames lists the label names of the series that search picks.
func (c *Client) LabelNames(ctx context.Context, search Search) iter.Seq2[string, error] {
	return list[string](ctx, c, "/api/v1/labels", search)
}

// LabelValues lists the values that a label has in the series that search picks.
func (c *Client) LabelValues(ctx context.Context, label string, search Search) iter.Seq2[string, error] {
	escaped := model.EscapeName(label, model.ValueEncodingEscaping)
	if escaped == label && (label == "" || strings.HasPrefix(label, "U__")) { // it would not survive the path as it is
		escaped = "U__" + strings.ReplaceAll(label, "_", "__")
	}
	return list[string](ctx, c, "/api/v1/label/"+escaped+"/values", search)
}

func list[T fetch.Item](ctx context.Context, c *Client, path string, search Search) iter.Seq2[T, error] {
	form := url.Values{"match[]": search.Match}
	for name, t := range map[string]time.Time{"start": search.Start, "end": search.End} {
		if !t.IsZero() {
			form.Set(name, t.UTC().Format(time.RFC3339Nano))
		}
	}
	return func(yield func(T, error) bool) {
		err := fetch.List(ctx, c.conn, fetch.Form(path, form), func(item T) bool { return yield(item, nil) })
		if err != nil {
			var none T
			yield(none, publicError(err))
		}
	}
}
