package teams_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// A proxy that has answered a first copy with 504 can deliver it after the command has sent the second.
func TestALateCopyOfARevocationOrALimitSparesWhatCameAfterIt(t *testing.T) {
	r := up(t)
	through := func(args ...string) (deliver func() int) {
		gateway, deliver := r.Gateway()
		r.as(r.admin, append(args, "--server", gateway)...).Succeeded()
		return deliver
	}
	r.add("sender", "write")
	revocation := through("token", "revoke", "sender")
	renewed := r.add("sender", "read,write")
	limit := through("token", "limit", "sender", "--max-new-series", "10")
	r.as(r.admin, "token", "limit", "sender", "--max-new-series", "none").Succeeded()

	if first, second := revocation(), limit(); first != http.StatusPreconditionRequired || second != first {
		t.Errorf("the late revocation gets %d, and the late limit %d", first, second)
	}
	r.await(renewed, r.URL+constant, http.StatusServiceUnavailable, http.StatusOK)
	body := manySeries("kw", 100, time.Now().UnixMilli())
	e2e.Eventually(t, func() error {
		reply := r.send(renewed, r.URL+writePath, body)
		if reply.Status == http.StatusServiceUnavailable {
			return fmt.Errorf("the new token's write still gets %v", reply)
		}
		if reply.Status != http.StatusNoContent {
			t.Errorf("the new token's write gets %v", reply)
		}
		return nil
	})
}
