package teams_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/httpapi/admin"
	"kestrelgrid.example/sluice/internal/link/auth"
	"kestrelgrid.example/sluice/internal/model/token"
)

// begin sends a request's head, and waits until the server has admitted it and asks for the body.
// finish sends that, and returns the status, or 0 if the connection is cut.
func (r *rig) begin(secret, path string, header http.Header, body []byte) (finish func() int) {
	trust, err := auth.ClientTLS(r.path(auth.CAFile))
	r.must(err)
	conn, err := tls.Dial("tcp", strings.TrimPrefix(r.URL, "https://"), trust)
	r.must(err)
	r.t.Cleanup(func() { conn.Close() })
	head := bytes.NewBuffer(fmt.Appendf(nil,
		"POST %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\nExpect: 100-continue\r\n", path, secret, len(body)))
	r.must(header.Write(head))
	_, err = io.WriteString(conn, head.String()+"\r\n")
	r.must(err)
	answers := bufio.NewReader(conn)
	status := func() int {
		response, err := http.ReadResponse(answers, nil)
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	if got := status(); got != http.StatusContinue {
		r.t.Fatalf("%s begins with %d", path, got)
	}
	return func() int {
		_, _ = conn.Write(body) // the answer may have come already
		return status()
	}
}

func TestARequestThatWasBegunBeforeARevocationChangesNothing(t *testing.T) {
	r := up(t)
	const heir = "sluice_MADEUP"
	leaver := r.add("leaver", "admin")
	header, write := e2e.Samples{{Name: "late", Time: time.Now().UnixMilli()}: 1}.RemoteWrite()
	addition := fmt.Appendf(nil, `{"name":"heir","rights":["admin"],"sha256":%q}`, token.HashOf(heir))
	orderHeader := http.Header{"Content-Type": {"application/json"}}
	orderHeader.Set(writeproto.AdminTicketHeader, strings.Trim(r.send(leaver, r.URL+admin.TicketPath, nil).Text, "\"\n"))
	begun := map[string]func() int{
		"a write":     r.begin(leaver, writePath, header, write),
		"a new token": r.begin(leaver, admin.AddTokenPath, orderHeader, addition),
	}
	r.as(leaver, "token", "revoke", "leaver").Succeeded() // which must not wait for itself
	for what, finish := range begun {
		if status := finish(); status/100 == 2 {
			t.Errorf("%s gets %d", what, status)
		}
	}
	r.expect(http.StatusUnauthorized, heir, "root-0")
	if names := r.send(r.admin, r.URL+"/api/v1/label/__name__/values", nil); names.Status != http.StatusOK || strings.Contains(names.Text, "late") {
		t.Errorf("the cluster has %v", names)
	}
}

func TestARevocationNamesAShardWithAnUndecidedWrite(t *testing.T) {
	r := up(t, "--shards", "2")
	leaver := r.add("leaver", "write")
	for _, name := range []string{"storage-1-a", "storage-1-b"} {
		r.Pause(name)
		defer r.Resume(name)
	}
	if reply := r.send(leaver, r.URL+writePath, manySeries("late", 50, time.Now().UnixMilli())); reply.Status != http.StatusServiceUnavailable {
		t.Fatalf("the write gets %v", reply)
	}
	if revoked := r.revoke("leaver"); revoked.Status != 3 || !strings.Contains(revoked.Stderr, "shard 1") {
		t.Errorf("revoke exits with %d, and does not say that a write may yet be saved: %s", revoked.Status, revoked.Stderr)
	}
}
