package query

import "time"

// A fetch costs about as much as sending fetchCost pieces twice. The witness
// turns into a data stream once fetches have cost discordLimit more than the
// agreeing pieces saved, and turns back only when that debt is paid off.
const (
	fetchCost    = 200
	discordLimit = 12 * fetchCost
	maxDebt      = 100 * fetchCost
)

// A discord decides whether two replicas differ so often that both should send data.
type discord struct {
	frequent bool
	debt     int
	// agreed counts the pieces since the disagreement at last.
	agreed int
	last   time.Time
}

func (d *discord) agree() {
	d.agreed++
	d.debt = max(0, d.debt-1)
}

// disagree counts a difference. On a long link its round trip costs more than its work.
func (d *discord) disagree(second *input, now time.Time) {
	cost := fetchCost
	if a := second.current; a != nil && now.After(d.last) {
		missed := float64(d.agreed) * float64(a.stream.Pulse().RoundTrip) / float64(now.Sub(d.last))
		cost = max(cost, min(int(4*missed), discordLimit/2))
	}
	d.debt, d.agreed, d.last = min(d.debt+cost, maxDebt), 0, now
}

// changed updates frequent, and reports whether that changed it.
func (d *discord) changed() bool {
	was := d.frequent
	d.frequent = d.debt > discordLimit || was && d.debt > 0
	return d.frequent != was
}
