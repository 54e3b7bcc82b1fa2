package cli

import (
	"io"
	"testing"
	"testing/synctest"

	"github.com/spf13/cobra"
)

func TestANodesLogDoesNotHoldItUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unread, hung := io.Pipe()
		defer unread.Close()
		cmd := new(cobra.Command)
		cmd.SetErr(hung)
		log, err := newLogger(cmd, "info", "text")
		if err != nil {
			t.Fatal(err)
		}
		log.Info("if this blocks, synctest reports a deadlock")
	})
}
