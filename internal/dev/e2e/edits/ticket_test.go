package edits_test

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestATicketCountsOnlyForItsOwnRequest(t *testing.T) {
	c := oneShard(t)
	c.Save(reading(8))
	_, empty := e2e.Samples{}.RemoteWrite()
	ticket := ""
	for _, edit := range []unnamedEdit{
		{replacePath, empty}, unnamedReplacement(6), unnamedReplacement(7), {path: deletePath + "?match[]=other"}, unnamedDeletion,
	} {
		ticket, _ = edit.refused(t, c.URL, ticket)
	}
	c.RequireHolds(0, reading(8))
}

func TestOtherRefusalsComeBeforeATicket(t *testing.T) {
	c := oneShard(t, "--retention", "2d")
	now := time.Now()
	c.Save(e2e.Samples{{Name: "meter", Time: now.UnixMilli()}: 1})
	for _, at := range []int64{now.UnixNano(), now.AddDate(0, -1, 0).UnixMilli()} {
		e2e.Eventually(t, func() error { // the shard may have yet to log its cutoff
			header, body := e2e.Samples{{Name: "meter", Time: at}: 1}.RemoteWrite()
			request, err := http.NewRequest(http.MethodPost, c.URL+replacePath, bytes.NewReader(body))
			must(t, err)
			request.Header = header
			response, err := e2e.AsOperator.Do(request)
			must(t, err)
			must(t, response.Body.Close())
			if response.StatusCode != http.StatusBadRequest {
				return fmt.Errorf("a replacement at %d gets %d", at, response.StatusCode)
			}
			return nil
		})
	}
}
