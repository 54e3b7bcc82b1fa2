package teams_test

import (
	"net/http"
	"testing"
	"time"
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
	renewed := r.add("sender", "write")
	limit := through("token", "limit", "sender", "--max-new-series", "10")
	r.as(r.admin, "token", "limit", "sender", "--max-new-series", "none").Succeeded()

	if first, second := revocation(), limit(); first != http.StatusPreconditionRequired || second != first {
		t.Errorf("the late revocation gets %d, and the late limit %d", first, second)
	}
	reply := r.send(renewed, r.URL+writePath, manySeries("kw", 100, time.Now().UnixMilli()))
	if reply.Status != http.StatusNoContent && reply.Status != http.StatusServiceUnavailable {
		t.Errorf("the new token's write gets %v", reply)
	}
}
