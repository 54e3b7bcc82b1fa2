package cli

import (
	"context"
	"io"
	"os"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/apitest"
)

func TestAnInterruptEndsAnExportWhoseReaderHasStalled(t *testing.T) {
	server := apitest.Serve(t, apitest.Options{Data: apitest.Generate(200, 500)})
	from, to, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer from.Close()
	defer to.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	go func() {
		defer interrupt()
		if _, err := from.Read(make([]byte, 1)); err != nil { // the first block is larger than a pipe holds
			t.Error(err)
		}
	}()
	if status := Run(ctx, []string{"export", "--server", server.URL, "--match", "*", "--all-time"}, to, io.Discard); status != 1 {
		t.Errorf("the exit status is %d", status)
	}
}

// A stalledInput interrupts its reader, and then gives nothing until the test is over.
type stalledInput struct {
	interrupt func()
	over      <-chan struct{}
}

func (s stalledInput) Read([]byte) (int, error) {
	s.interrupt()
	<-s.over
	return 0, io.EOF
}

func TestAnInterruptEndsTheWaitForStandardInput(t *testing.T) {
	for _, args := range [][]string{{"verify", "-"}, {"import", "--dry-run", "-"}} {
		ctx, interrupt := context.WithCancel(t.Context())
		root := newRootCommand()
		root.SetArgs(args)
		root.SetIn(stalledInput{interrupt, t.Context().Done()})
		root.SetErr(io.Discard)
		if err := root.ExecuteContext(ctx); err == nil {
			t.Errorf("%s succeeded", args[0])
		}
	}
}
