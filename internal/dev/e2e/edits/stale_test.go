package edits_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/operator"
	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// The connection stays open, as behind a proxy that does not pass a hang-up on.
func TestAFrozenServerRefusesAnUnnamedDeletionThatItHeldUp(t *testing.T) {
	c := oneShard(t, "--roots", "2")
	const form = "match[]=meter"
	for i, test := range []struct {
		hasBegun, isRepeated bool
		pause                time.Duration
	}{
		{false, true, 200 * time.Millisecond}, {true, true, 200 * time.Millisecond},
		{false, false, 1200 * time.Millisecond}, {true, false, 1200 * time.Millisecond},
	} {
		c.Save(e2e.Samples{{Name: "meter", Time: newYear + int64(i)}: 8})
		url := c.Node("root-1").URL
		conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		request, err := http.NewRequest(http.MethodPost, url+deletePath, strings.NewReader(form))
		must(t, err)
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		ticket, _ := unnamedDeletion.refused(t, url, "")
		request.Header.Set("X-Sluice-Ticket", ticket)
		must(t, operator.Prove(request, http.DefaultTransport))
		answers := bufio.NewReader(conn)
		expect := func(status int) {
			t.Helper()
			answer, err := http.ReadResponse(answers, request)
			must(t, err)
			answer.Body.Close()
			if answer.StatusCode != status {
				t.Errorf("%+v: the deletion gets %d, not %d", test, answer.StatusCode, status)
			}
		}

		if !test.hasBegun {
			freeze(t, c, "root-1")
		}
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: localhost\r\n%s: %s\r\nX-Sluice-Ticket: %s\r\nExpect: 100-continue\r\n"+
			"Content-Type: application/x-www-form-urlencoded\r\nContent-Length: %d\r\n\r\n",
			deletePath, operator.SignatureHeader, request.Header.Get(operator.SignatureHeader), ticket, len(form))
		if test.hasBegun {
			expect(http.StatusContinue)
			freeze(t, c, "root-1")
		}
		fmt.Fprint(conn, form)
		if test.isRepeated {
			c.Sluice("delete", "--match", "meter", "--all-time", "--yes").Succeeded()
		}
		correction := e2e.Samples{{Name: "meter", Time: newYear + int64(i)}: 8}
		c.Save(correction)
		time.Sleep(test.pause)
		c.Resume("root-1")
		if !test.hasBegun {
			expect(http.StatusContinue)
		}
		expect(http.StatusPreconditionRequired)
		c.RequireHolds(0, correction)
		c.Sluice("delete", "--server", url, "--match", "meter", "--all-time", "--yes").Succeeded()
	}
}
