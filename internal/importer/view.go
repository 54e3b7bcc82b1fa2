package importer

import (
	"bytes"
	"context"
	"fmt"
	"maps"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/importer/mapping"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A clusterView is what a token or a proxy makes of an import's requests. The checks against the cluster must allow for it.
type clusterView struct {
	// scope narrows each selector, and so multiplies its size.
	scope selector.Scope
	// extraLabels are set on every series that is written.
	extraLabels map[string]string
}

// learnView sets j.view, unless the token may not read. Each check then meets that refusal itself, and does not pass.
func (j *importJob) learnView(ctx context.Context) error {
	view, err := j.Cluster.View(ctx)
	if err != nil && !fault.Is(err, fault.Unauthorized) {
		return fmt.Errorf("comparing with the cluster: %w", err)
	}
	j.view.extraLabels = view.ExtraLabels
	j.view.scope, err = selector.ScopeFromString(view.Scope)
	return err
}

// savedKey returns the key under which the cluster would save a series. The caller may keep it.
func (v clusterView) savedKey(key series.Key) (series.Key, error) {
	if len(v.extraLabels) == 0 {
		return bytes.Clone(key), nil
	}
	for name, value := range v.extraLabels {
		if !writeproto.RelabelIfAbsent.Allows(key.Get(name), value) {
			return nil, fmt.Errorf("a proxy's extra_label would save %.300v with %s=%q; if that is meant, add --label %s",
				key, name, value, mapping.ShellLine(name+"="+value))
		}
	}
	labels := key.Map()
	maps.Copy(labels, v.extraLabels)
	return series.KeyFromMap(labels)
}

// fillsQuery reports whether selectors of the given size are as much as one query should have.
// The bounds lie well within a server's, which apply once the scope has narrowed the selectors.
func (v clusterView) fillsQuery(size selector.Size) bool {
	const maxSelectors, maxMatchers, maxBytes = 500, 2000, 128 << 10
	size = v.scope.NarrowedSize(size)
	return size.Selectors >= maxSelectors || size.Matchers >= maxMatchers || size.Bytes >= maxBytes
}
