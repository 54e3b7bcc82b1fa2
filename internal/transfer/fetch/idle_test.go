package fetch

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnIdleConnectionIsClosedBeforeAServerWouldAnswerIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New(Config{Servers: []string{"http://127.0.0.1:1"}})
		if err != nil {
			t.Fatal(err)
		}
		near, far := net.Pipe()
		c.transport.DialContext = func(context.Context, string, string) (net.Conn, error) { return near, nil }
		go func() {
			if response, err := (&http.Client{Transport: c.transport}).Get(c.config.Servers[0]); err == nil {
				_ = response.Body.Close()
			}
		}()
		_, _ = http.ReadRequest(bufio.NewReader(far))
		_, _ = io.WriteString(far, "HTTP/1.1 204 No Content\r\n\r\n")
		began := time.Now()
		if _, _ = io.ReadAll(far); time.Since(began) == 0 || time.Since(began) >= 10*time.Second {
			t.Errorf("it is closed after %v", time.Since(began))
		}
	})
}
