package hedge

import (
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// In a cluster with sites, bytes from another site are dear. So an input takes its data from there only while its own
// site cannot supply them: it leaves only for a node that is much faster, and it keeps trying to return.

const (
	// A node in another site replaces a slow one in this site only if it is farGain times as fast.
	farGain = 2
	// It gets a trial at once after a steep fall in the rate. A rate that was always low must last for farPeriods first,
	// since the slowest input of a merge is most often no slower than the others would be.
	farPeriods = 30
	// An input first tries to return after minAway. That doubles with each try, up to maxReturns times.
	minAway    = 2 * time.Second
	maxReturns = 5
	// handshakeTrips is how many round trips it takes to open a link with TLS.
	handshakeTrips = 4
)

// A Site is what a server has measured of a site other than its own.
type Site struct {
	// RoundTrip is zero until the site has answered.
	RoundTrip time.Duration
	// IsSilent makes all nodes of the site count as silent, so that none has to be waited for to find that out.
	IsSilent bool
	// Via is the third site, if this one is silent and the third hears it. Only the link to it is cut then.
	Via string
}

// SetSites records the latest measurements of the other sites, by name. Their nodes are far from then on.
func (h *Health) SetSites(sites map[string]Site) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.sites = sites
}

// HasHeard reports whether a storage node of another site has answered since some time.
func (h *Health) HasHeard(site string, since time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.siteHeard[site].After(since)
}

// Site returns the named site, if that is another than this server's. Without sites, none is.
func (h *Health) Site(name string) (_ Site, isFar bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	site, isFar := h.sites[name]
	return site, isFar
}

func (m *Machine) isFar(node *topology.Node) bool {
	_, isFar := m.Health.Site(node.Rack)
	return isFar
}

// leavesSite reports whether replacing one node by another would bring the input from another site.
func (m *Machine) leavesSite(from, to *topology.Node) bool { return m.isFar(to) && !m.isFar(from) }

// A fall is how far an input's rate has dropped. Unlike the rest of its pace, that needs no earlier trial to compare with.
type fall struct {
	peak float64
	// low sums the latest periods in a row whose rate was below a quarter of the peak.
	low measure
}

func (f *fall) add(period measure) {
	if f.peak = max(f.peak, period.rate()); period.rate() < f.peak/4 {
		f.low = f.low.plus(period)
	} else {
		f.low = measure{}
	}
}

// deservesFarTrial reports whether the primary has been slow enough to try a node in another site.
func (p *pace) deservesFarTrial() bool {
	lasts := func(m measure, length time.Duration) bool { return m.length >= length && m.ownShare() > 3./4 }
	low := p.fall.low.plus(p.overdue)
	return lasts(low, slowPeriods*period) && low.rate() < p.fall.peak/4 || lasts(p.lag.plus(p.overdue), farPeriods*period)
}

// observe is candidate.observe, with the server's Allowance, and one for the handshake with a far node.
func (m *Machine) observe(now time.Time, c *candidate, s Signs) (silences int) {
	if c.allowance = m.Health.AllowedTicks(now); c.allowance > 0 && c.node != nil && m.Health.IsSilent(now, c.node) {
		c.allowance = 0 // it has had that already
	}
	switch {
	case s.Heard:
		c.handshake = 0
	case c.node != nil && s.RoundTrip == 0:
		site, _ := m.Health.Site(c.node.Rack)
		c.handshake = int(handshakeTrips * site.RoundTrip / Tick)
	}
	return c.observe(s)
}

// An absence is the time in which an input's data comes from another site.
type absence struct {
	// returnAt is when it next tries to return. It is zero while the input is served in its own site.
	returnAt time.Time
	tries    int
}

// TryReturn is for an input that is between two frames, whether or not the next has come. If it is time to bring the
// input back to its own site, TryReturn takes the place of Dry: it begins a trial, and returns true.
//
// The node may be the one that confirms the input. The caller then finds both on one node, and moves the other.
func (m *Machine) TryReturn(now time.Time) bool {
	a := &m.absence
	if !m.StaysNear || m.primary.node == nil || !m.isFar(m.primary.node) {
		a.returnAt = time.Time{}
		return false
	}
	if a.returnAt.IsZero() {
		a.returnAt = now.Add(minAway << a.tries)
	}
	if now.Before(a.returnAt) {
		return false
	}
	for _, node := range m.Route.Nodes {
		if !m.isFar(node) && m.Health.rank(now, node) == healthy && m.Health.returnBudget.AllowN(now, 1) {
			a.returnAt, a.tries = time.Time{}, min(a.tries+1, maxReturns)
			m.beginWait(now)
			m.compete(Trying, node)
			m.spare.isReturn = true
			return true
		}
	}
	return false
}

// headStart returns for how many ticks only the spare may win. A return would never succeed with less than it takes to
// open a stream, since the primary may have its next frame at hand.
func (m *Machine) headStart() int {
	if m.spare.isReturn {
		return m.stuckAfter()
	}
	return headStartTicks
}
