package gate

import (
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/long"
)

func TestAProbeDoesNotWaitBehindAHerdOfWriters(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const senders, probes = 300, 10
	f := newFixture(t, 64<<20)
	rented := f.ledger.Charge(flow.Connections, f.ledger.Limit(flow.Connections))
	var herd sync.WaitGroup
	var answered atomic.Int64
	var isOver atomic.Bool
	for range senders {
		herd.Go(func() {
			client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
			for !isOver.Load() {
				if response, err := client.Post("http://"+f.Addr().String()+"/save", "", nil); err == nil {
					if response.Body.Close(); response.StatusCode == http.StatusOK {
						answered.Add(1)
					}
				}
			}
		})
	}
	await(t, "the herd has gone round", func() bool { return answered.Load() > 2*senders })
	before := f.running.Load()
	for range probes {
		f.post(t, "/probe", nil)
		f.client.CloseIdleConnections()
	}
	if passed := (f.running.Load() - before) / probes; passed > senders/3 {
		t.Errorf("a probe waits for %d writes of %d senders", passed, senders)
	}

	isOver.Store(true)
	herd.Wait()
	if answered.Load() != f.running.Load() {
		t.Errorf("%d writes were saved, and %d answered", f.running.Load(), answered.Load())
	}
	rented.Release()
	await(t, "all is given back", func() bool { return f.Open() == 0 && f.ledger.Reserved() == 0 })
}

// The herd has connected before any answer could be held.
func TestAProbeDoesNotWaitBehindASuddenHerd(t *testing.T) {
	const senders = 100
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{Gate: New(listener, Config{Ledger: flow.NewLedger(64 << 20)})}
	defer f.Close()
	for range senders {
		f.dial(t, "POST /save HTTP/1.1\r\nHost: x\r\n\r\n")
	}
	probe, err := net.Dial("tcp", f.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer probe.Close()
	if _, err := probe.Write([]byte("GET /probe HTTP/1.1\r\nHost: x\r\n\r\n")); err != nil {
		t.Fatal(err)
	}
	for range f.Slots() {
		c, err := f.Accept()
		if err != nil {
			t.Fatal(err)
		}
		if c.RemoteAddr().String() == probe.LocalAddr().String() {
			return
		}
	}
	t.Error("the probe waits behind the senders, which have taken every slot")
}
