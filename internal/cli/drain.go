package cli

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/httpapi/admin"
)

// A command that waits for the cluster asks at first every minAskPause, and at last every maxAskPause.
const minAskPause, maxAskPause = 250 * time.Millisecond, 10 * time.Second

func newDrainCommand() *cobra.Command {
	var (
		servers serverFlags
		undo    bool
	)
	cmd := &cobra.Command{
		Use:   "drain NAME...",
		Short: "Move every replica off some storage nodes or machines",
		Long: `Copies each replica of these nodes or hosts to a spare, and returns when they may be
switched off. They get no further shard. It refuses if there are too few spares.
The cluster goes on with the work if you interrupt the command.`,
		Example: "  sluice drain db7 storage-3-a --server http://127.0.0.1:40100",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, names []string) error {
			done := strings.Join(names, ", ") + " may be switched off."
			if undo {
				done = strings.Join(names, ", ") + " may hold replicas again."
			}
			return await(cmd, &servers, admin.DrainPath, admin.Drain{Names: names, Undo: undo}, done)
		},
	}
	servers.register(cmd)
	cmd.Flags().BoolVar(&undo, "undo", false, "let them hold replicas again; those that have moved stay where they are")
	return cmd
}

// await gives an order, asks until nothing is awaited, and shows each change. Once the request has been taken, it outlasts faults.
func await(cmd *cobra.Command, servers *serverFlags, path string, request any, done string) error {
	shown, header := "", http.Header{}
	for pause := minAskPause; ; pause = min(pause*5/4, maxAskPause) {
		awaited, err := postAdminWith[admin.Awaited](cmd, servers, path, header, request)
		header.Set(admin.GivenHeader, "true")
		progress := strings.Join(awaited.WaitsFor, "\n")
		switch {
		case err != nil && (shown == "" || fault.Is(err, fault.BadRequest)):
			return err
		case err != nil:
			progress = err.Error()
		case progress == "":
			_, err := fmt.Fprintln(cmd.OutOrStdout(), done)
			return err
		}
		if progress != shown {
			cmd.PrintErrln(progress)
		}
		if shown = progress; !timing.Sleep(cmd.Context(), pause) {
			return cmd.Context().Err()
		}
	}
}
