package main

import (
	"bytes"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/dev/bench"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/sink"
)

func TestTheRooflineOfAnExportToASink(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("a watch reads /proc")
	}
	store, watch := httptest.NewServer(sink.New()), httptest.NewServer(&bench.Watch{Interface: "lo"})
	defer store.Close()
	defer watch.Close()
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": store.URL, "AWS_ACCESS_KEY_ID": "made", "AWS_SECRET_ACCESS_KEY": "up", "AWS_EC2_METADATA_DISABLED": "true",
	} {
		t.Setenv(name, value)
	}
	c := e2e.Up(t, "--shards", "2", "--leaves", "1", "--mids", "0", "--export-to", store.URL+"/lake/")
	const traffic = " --series 5000 --minutes 100 --churn 0"
	if _, err := run(t, "send --backfill --stride 30 --senders 2 --server "+c.URL+traffic); err != nil {
		t.Fatal(err)
	}
	if figures, err := run(t, "ask --pause 1ms --duration 2s --server "+c.URL+traffic); err != nil || figures["queries"] == 0 {
		t.Errorf("asking for devices gave %v, %v", figures, err)
	}

	timeline := filepath.Join(t.TempDir(), "timeline.csv")
	roofline := func(traffic string) (map[string]float64, error) {
		var totals bytes.Buffer
		root := newRootCommand()
		root.SetArgs(strings.Fields("totals" + traffic))
		root.SetOut(&totals)
		if err := root.ExecuteContext(t.Context()); err != nil {
			t.Fatal(err)
		}
		return run(t, fmt.Sprintf("roofline --machine %s --totals %s --links-mb 100 --timeline %s -- %s export --stats "+
			"--server %s --match * --day 2026-01-05 --in-cluster --out s3://lake/night", watch.URL, &totals, timeline, e2e.Program(t), c.URL))
	}
	figures, err := roofline(traffic)
	if err != nil || figures["links_gb"] <= 0 || figures["links_floor_seconds"] <= 0 {
		t.Errorf("got %v, %v", figures, err)
	}
	if rows, err := os.ReadFile(timeline); err != nil || !bytes.Contains(rows, []byte("\n"+watch.URL+",")) {
		t.Errorf("the timeline is %q, %v", rows, err)
	}
	if _, err := roofline(traffic + " --seed 2"); err == nil || !strings.Contains(err.Error(), "WRONG ANSWER") {
		t.Errorf("the totals of other data gave %v", err)
	}

	figures, err = run(t, "night --shards 1 --leaves 1 --mids 0 --series 500 --parts later --tasks 2 --export-to "+store.URL+"/lake/")
	if err != nil || figures["first_wall_seconds"] <= 0 {
		t.Errorf("a night in tasks gave %v, %v", figures, err)
	}
}

func TestLinksAndDisks(t *testing.T) {
	t.Parallel()
	listeners := make([]net.Listener, 3)
	for i := range listeners {
		var err error
		if listeners[i], err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
			t.Fatal(err)
		}
		defer listeners[i].Close()
	}
	var machines errgroup.Group
	for i, listener := range listeners {
		machines.Go(func() error {
			peers := []string{listeners[(i+1)%3].Addr().String(), listeners[(i+2)%3].Addr().String()}
			_, err := bench.Links{Peers: peers, Senders: 2, Bytes: 10e6}.Run(t.Context(), listener)
			return err
		})
	}
	if err := machines.Wait(); err != nil {
		t.Error(err)
	}
	if figures, err := run(t, "disk --gb 0.01 "+t.TempDir()); err != nil || figures["sequential_mb_per_second"] <= 0 {
		t.Errorf("got %v, %v", figures, err)
	}
}
