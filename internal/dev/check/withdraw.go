package check

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/lab"
	"kestrelgrid.example/sluice/internal/dev/check/record"
)

// statusWithdrawn answers a request whose attempt was withdrawn.
const statusWithdrawn = 499

// A withdrawer takes back requests, and keeps them to deliver later, as a frozen server or a proxy would.
type withdrawer struct {
	*checker
	epoch     int
	named     int
	withdrawn []request
}

// name returns a new attempt's ID.
func (w *withdrawer) name(r *rand.Rand) string {
	if w.named++; r.IntN(20) == 0 {
		return fmt.Sprint(w.run, "-", w.named)
	}
	return fmt.Sprintf("epoch:%d:%s-%d", max(w.epoch, 1), w.run, w.named)
}

// send may hang up early, or not send at all. It withdraws a request that has no final answer, and reports whether that has succeeded.
func (w *withdrawer) send(ctx context.Context, r *rand.Rand, server string, req request) (answer receipt, withdrawn bool) {
	id := w.name(r)
	req.header = maps.Clone(req.header)
	req.header.Set("X-Sluice-Attempt", id)
	short, hangUp := context.WithTimeout(ctx, pick(r, []time.Duration{0, time.Duration(r.IntN(20_000)) * time.Microsecond, time.Second}))
	defer hangUp()
	if answer = w.deliver(short, server, req); answer.status == http.StatusNoContent || answer.status == http.StatusBadRequest {
		return answer, false
	}
	answer.lacksEpoch = answer.status == statusWithdrawn && !strings.HasPrefix(id, "epoch:") && len(w.cfg.Servers) > 0 // its own cluster has none
	for !w.withdraw(ctx, pick(r, w.servers), id) {
		if lab.Sleep(ctx, 100*time.Millisecond); ctx.Err() != nil {
			return answer, false
		}
	}
	w.withdrawn = append(w.withdrawn, req)
	return answer, true
}

func (w *withdrawer) deliver(ctx context.Context, server string, req request) receipt {
	answer := w.api.postWrite(ctx, server+req.path, req.header, req.body)
	w.epoch = max(w.epoch, answer.epoch)
	return answer
}

func (w *withdrawer) withdraw(ctx context.Context, server, id string) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	header := http.Header{"Content-Type": {"application/json"}}
	answer := w.api.postWrite(ctx, server+"/api/v1/write/withdraw", header, fmt.Appendf(nil, `{"attempt":%q}`, id))
	w.history.Info("withdrawal", "attempt", id, "server", server, "status", answer.status, "text", answer.text)
	w.tally.Count(fmt.Sprint("withdrawals with status ", answer.status), 1)
	return answer.status == http.StatusNoContent
}

// deliverLate sends a withdrawn request to any server. The editor's next exports show whether it had an effect.
func (w *withdrawer) deliverLate(ctx context.Context, r *rand.Rand) {
	if len(w.withdrawn) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	req := pick(r, w.withdrawn[pick(r, []int{0, len(w.withdrawn) - 1}):])
	id, server := req.header.Get("X-Sluice-Attempt"), pick(r, w.servers)
	answer := w.deliver(ctx, server, req)
	w.history.Info("late delivery", "attempt", id, "server", server, "status", answer.status, "text", answer.text)
	w.tally.Count(fmt.Sprint("withdrawn requests delivered with status ", answer.status), 1)
	if answer.status != 0 {
		refused := answer.status == statusWithdrawn || answer.status == http.StatusServiceUnavailable || answer.status == http.StatusTooManyRequests
		w.tally.Require(record.Withdrawn, refused && answer.saved <= 0, "%s was withdrawn, but %s answered it at %s with %+v", id, server, req.path, answer)
	}
}

// crowd withdraws attempts that were never sent, so that the shards end epochs and forget earlier withdrawals.
func (w *withdrawer) crowd(ctx context.Context, r *rand.Rand) {
	for range 100 {
		if id := w.name(r); strings.HasPrefix(id, "epoch:") && !w.withdraw(ctx, pick(r, w.servers), id) {
			return
		}
	}
}
