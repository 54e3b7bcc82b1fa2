package operations_test

import (
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestAScraperThatNeverReadsLosesItsPlace(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0")
	socket, err := net.Dial("tcp", strings.TrimPrefix(c.URL, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	for err = socket.SetDeadline(time.Now().Add(3 * time.Minute)); err == nil; time.Sleep(10 * time.Millisecond) { // other brief answers get five
		_, err = io.WriteString(socket, "GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n")
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the server has not hung up")
	}
}
