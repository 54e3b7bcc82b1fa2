// Package cli is the sluice command line, a file for each command.
//
// A command parses its flags, calls the package that does the work, and prints the result. Results go to standard
// output, and progress and errors to standard error. The exit status is 0 only if all that was asked for is done, 1 for
// a failure, 2 for wrong usage, and 3 for a partial result.
//
// [Run] takes its arguments and outputs as parameters, so tests can call it:
//
//	status := cli.Run(ctx, []string{"verify", "night"}, &stdout, &stderr)
package cli

import (
	"context"
	"crypto/rand"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/model/token"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "sluice",
		Short: "Stream huge metric exports through a tree of query servers",
		Long: `Sluice stores metrics on three replicas and streams results of any size through
a tree of query servers, none of which holds a whole result.

Exit status: 0 complete, 1 failed, 2 wrong usage, 3 partial.`,
		Version:       version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(
		// Clusters.
		newDemoCommand(),
		newUpCommand(),
		newStartCommand(),
		newDownCommand(),
		newTopologyCommand(),
		newInitCommand(),

		// Nodes and their operation.
		newStorageCommand(),
		newQueryCommand(),
		newCertsCommand(),
		newTokenCommand(),
		newStatusCommand(),
		newCancelCommand(),
		newMachineCommand(),
		newDrainCommand(),
		newGrowCommand(),

		// Data.
		newEvalCommand(),
		newExportCommand(),
		newImportCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newDeleteCommand(),
		newSeriesCommand(),
		newLabelsCommand(),

		// Checks.
		newReferenceCommand(),
		newVerifyCommand(),

		// Repair.
		newOverrideCommand(),

		// The program itself.
		newVersionCommand(),
	)
	return root
}

// Main runs the process's command line and returns its exit status.
// SIGINT or SIGTERM ends the command's context, and a second one the process.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	return Run(ctx, os.Args[1:], os.Stdout, os.Stderr)
}

// Run runs one command line and returns its exit status.
func Run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	classifyErrors(root)
	// However many streams a command opens, it is one large query for its token's limit.
	cmd, err := root.ExecuteContextC(token.WithSender(ctx, token.Sender{Job: rand.Text()}))
	return report(cmd, err)
}
