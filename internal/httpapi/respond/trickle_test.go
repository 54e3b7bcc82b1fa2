package respond

import (
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheLeastRateHoldsAcrossSmallWrites(t *testing.T) {
	const piece, pieces = 16 << 10, 3 * stallBytes / (16 << 10)
	atLeastRate := StallLimit * piece / stallBytes
	for name, test := range map[string]struct {
		reader, server time.Duration // the pause before each piece
		dropped        bool
	}{
		"a reader below it": {reader: 4 * atLeastRate, dropped: true},
		"a reader above it": {reader: atLeastRate * 3 / 4},
		"a server below it": {server: 4 * atLeastRate},
	} {
		synctest.Test(t, func(t *testing.T) {
			client := func(conn net.Conn) {
				for err := error(nil); err == nil; _, err = io.CopyN(io.Discard, conn, piece) {
					time.Sleep(test.reader)
				}
			}
			converse(t, "GET / HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\n", client, func(w http.ResponseWriter, _ *http.Request) {
				out, began := NewWriter(w), time.Now()
				var err error
				for i := 0; i < pieces && err == nil; i++ {
					time.Sleep(test.server)
					if _, err = out.Write(make([]byte, piece)); err == nil {
						err = out.Flush()
					}
				}
				if out.Stalled(err) != test.dropped || test.dropped && time.Since(began) > StallLimit {
					t.Errorf("%s: after %v: %v", name, time.Since(began), err)
				}
			})
		})
	}
}
