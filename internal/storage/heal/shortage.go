package heal

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
)

// Shortages returns how many more spares each site needs, for the seats that only a spare of that site may take: those
// of replicas that are fenced and silent, drained or misplaced, and those of the shards that a growth has yet to begin.
// works reports whether a node answers, and for a spare also whether it can take a seat. Without sites it returns nil.
func Shortages(t *topology.Topology, m *clustermap.Map, works func(*topology.Node) bool) map[string]int {
	if len(t.Sites) == 0 {
		return nil
	}
	s, lacking := Scene{Topology: t, Map: m}, map[string]int{}
	for _, site := range t.Sites {
		isFree := func(n *topology.Node) bool { return works(n) && !s.isDrained(n) }
		lacking[site] = max(0, unappointed(t, t.Layout().Goal)) - count(topology.InSite(site, t.Spares()), isFree)
	}
	for shard := range t.Shards {
		replicas := t.Replicas(shard)
		staying := slices.DeleteFunc(replicas[:], func(n *topology.Node) bool {
			return s.isDrained(n) || m.Out(shard) == n.Replica && !works(n)
		})
		if learner := t.Learner(shard); learner != nil {
			staying = append(staying, learner)
		}
		for _, site := range t.Sites.Without(staying) {
			lacking[site]++
		}
	}
	for site := range lacking {
		lacking[site] = max(0, lacking[site])
	}
	return lacking
}

func count(nodes []*topology.Node, passes func(*topology.Node) bool) int {
	return len(nodes) - len(slices.DeleteFunc(slices.Clone(nodes), passes))
}

var shortageGauge = prometheus.NewDesc("sluice_site_spares_needed",
	"How many more spares a site needs for the seats that wait for one. Only the first placer reports it.", []string{"site"}, nil)

// Describe implements prometheus.Collector.
func (*Scheduler) Describe(ch chan<- *prometheus.Desc) { ch <- shortageGauge }

// Collect implements prometheus.Collector. It reports what the last tick has found.
func (s *Scheduler) Collect(ch chan<- prometheus.Metric) {
	if shortages := s.shortages.Load(); shortages != nil && s.Placer.Leads() {
		for site, spares := range *shortages {
			ch <- prometheus.MustNewConstMetric(shortageGauge, prometheus.GaugeValue, float64(spares), site)
		}
	}
}
