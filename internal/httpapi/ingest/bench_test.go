package ingest

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/httpapi/route"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/write"
)

// idleLeaders know every series, and confirm each call after a delay.
type idleLeaders struct{ delay time.Duration }

func (idleLeaders) Handle(string, transport.CallHandler) {}
func (idleLeaders) LastReceipt(*topology.Node) time.Time { return time.Time{} }

func (l idleLeaders) Call(_ context.Context, _ *topology.Node, _ string, request []byte) ([]byte, error) {
	if wire.KindOf(request) == wire.Locate {
		return wire.WriteReply{Outcome: wire.Leading, Term: 1}.Append(nil), nil
	}
	time.Sleep(l.delay)
	return wire.WriteReply{Outcome: wire.Saved, Term: 1}.Append(nil), nil
}

// liveBody returns a request with one sample for each of count series, whose labels take about 150 bytes.
func liveBody(random *rand.Rand, count int) []byte {
	var encoder writeproto.Encoder
	for range count {
		n := random.IntN(30_000_000)
		key, _ := series.KeyFromMap(map[string]string{
			"__name__": []string{"grid_voltage_volts", "grid_power_watts", "grid_current_amperes"}[n%3],
			"device":   fmt.Sprint("meter-", n/20), "feeder": fmt.Sprint("f", n/2000), "phase": fmt.Sprint("L", n%3),
			"plan": fmt.Sprintf("p%02d", n%50), "region": fmt.Sprint("r", n%7), "source": "control-room-prometheus-main",
			"substation": fmt.Sprint("s", n/20_000),
		})
		encoder.Add(key, chunk.Samples{Times: []int64{1767225600000 + int64(n%60_000)}, Values: []float64{float64(n%3000) / 10}})
	}
	return encoder.AppendBody(nil)
}

// BenchmarkLiveWrites times a root of 2 GiB before 800 shards, from the body to the calls. It leaves out sockets and TLS.
func BenchmarkLiveWrites(b *testing.B) {
	const senders, requestSeries = 800, 2000
	top, ledger := topology.New(topology.Shape{Shards: 800, Tiers: []int{1}}), flow.NewLedger(flow.Capacity(2<<30))
	log := slog.New(slog.DiscardHandler)
	coordinator := write.New(write.Config{Topology: topology.Hold(top), Network: idleLeaders{delay: 150 * time.Millisecond}, Ledger: ledger, Log: log})
	defer coordinator.Close()
	mux := route.NewMux()
	Register(mux, Config{Coordinator: coordinator, Ledger: ledger, Log: log, Outcomes: respond.NewOutcomes(log, prometheus.NewRegistry())})
	random := rand.New(rand.NewPCG(1, 2))
	bodies := make([][]byte, 100)
	for i := range bodies {
		bodies[i] = liveBody(random, requestSeries)
	}

	send := func(requests int) (meanReserved float64) {
		var sent, reserved atomic.Int64
		var group sync.WaitGroup
		for sender := range senders {
			group.Go(func() {
				time.Sleep(time.Duration(sender) * 600 * time.Millisecond / senders)
				for n := sent.Add(1); n <= int64(requests); n = sent.Add(1) {
					reserved.Add(ledger.Reserved())
					answer := httptest.NewRecorder()
					mux.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, writeproto.Path, bytes.NewReader(bodies[n%100])))
					if answer.Code != http.StatusNoContent {
						b.Errorf("%d %s", answer.Code, answer.Body)
					}
				}
			})
		}
		group.Wait()
		return float64(reserved.Load()) / float64(requests)
	}
	send(2 * senders)
	before := cpuTime(b)
	b.ResetTimer()
	reserved := send(b.N)
	b.ReportMetric(float64(cpuTime(b)-before)/float64(b.N*requestSeries), "cpu-ns/sample")
	b.ReportMetric(reserved/1e6, "MB-reserved")
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
