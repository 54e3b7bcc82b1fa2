package teams_test

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/writeproto"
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

// Only a shard's leader knows which series are new, and only the second request reaches it.
func TestAReplacementBeyondTheLimitOnNewSeriesIsRefusedAfterItsTicket(t *testing.T) {
	r := up(t)
	secret, now := r.add("sender", "write,correct", "--max-new-series", "1"), time.Now().UnixMilli()
	e2e.Eventually(t, func() error {
		if reply := r.send(secret, r.URL+writePath, manySeries("kw", 2, now)); reply.Status != http.StatusBadRequest {
			return fmt.Errorf("a write beyond the limit gets %v", reply)
		}
		return nil
	})
	header, body := manySeries("amps", 1, now).RemoteWrite()
	header.Set("Authorization", "Bearer "+secret)
	for _, want := range []int{http.StatusPreconditionRequired, http.StatusBadRequest} {
		e2e.Eventually(t, func() error {
			request, err := http.NewRequest(http.MethodPost, r.URL+writeproto.ReplacePath, bytes.NewReader(body))
			r.must(err)
			request.Header, request.GetBody = header, nil // so it is sent only once
			response, err := r.HTTP.Do(request)
			r.must(err)
			r.must(response.Body.Close())
			header.Set(writeproto.TicketHeader, response.Header.Get(writeproto.TicketHeader))
			switch response.StatusCode {
			case want:
			case http.StatusServiceUnavailable, http.StatusPreconditionRequired: // a busy machine has held it up
				return fmt.Errorf("the replacement still gets %s", response.Status)
			default:
				t.Fatalf("the replacement gets %s, want %d", response.Status, want)
			}
			return nil
		})
	}
	r.requireIn(r.send(r.admin, r.URL+`/api/v1/count?start=0&end=4000000000&match[]=amps0`, nil).Text, `"series":0,`)
}
