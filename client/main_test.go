package client_test

import (
	"context"
	"errors"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/launch/cluster"
)

// serverURL is the root of the real cluster that the examples use.
var serverURL string

func TestMain(m *testing.M) {
	if err := withCluster(m); err != nil {
		log.Fatal(err)
	}
}

func withCluster(m *testing.M) (err error) {
	dir, err := os.MkdirTemp("", "sluice-client-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	program, nodes := filepath.Join(dir, "sluice"), filepath.Join(dir, "cluster")
	if err := run("go", "build", "-o", program, "../cmd/sluice"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, run(program, "down", "--dir", nodes)) }()
	if err := run(program, "up", "--dir", nodes, "--shards", "1", "--leaves", "1", "--mids", "1"); err != nil {
		return err
	}
	state, err := cluster.ReadState(nodes)
	if err != nil {
		return err
	}
	serverURL = state.URL

	c, err := client.New(client.Config{Servers: []string{serverURL}})
	if err != nil {
		return err
	}
	defer c.Close()
	times := []int64{1798934400000, 1798934460000}
	err = c.Write(context.Background(),
		client.Series{Labels: map[string]string{"__name__": "grid_volts", "feeder": "f1"}, Timestamps: times, Values: []float64{230.41, 231.2}},
		client.Series{Labels: map[string]string{"__name__": "grid_volts", "feeder": "f2"}, Timestamps: times, Values: []float64{229.9, 228}})
	if err == nil {
		m.Run()
	}
	return err
}

func run(program string, args ...string) error {
	if output, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		return errors.Join(err, errors.New(string(output)))
	}
	return nil
}
