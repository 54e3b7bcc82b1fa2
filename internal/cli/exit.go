package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// An exitStatus is an error that ends the process with that status and prints
// nothing. Commands return one when they have had the last word themselves.
type exitStatus int

const (
	exitFailed  exitStatus = 1
	exitUsage   exitStatus = 2
	exitPartial exitStatus = 3
	exitStale   exitStatus = 4
)

func (s exitStatus) Error() string { return fmt.Sprintf("exit status %d", int(s)) }

// A usageError is a mistake in the command line.
type usageError struct{ error }

func (e usageError) Unwrap() error { return e.error }

// usagef returns an error that is printed with a pointer to --help, and exits with exitUsage.
func usagef(format string, args ...any) error {
	return usageError{fmt.Errorf(format, args...)}
}

// A runError came from a command's work. Cobra's own errors have no type, and
// all of them are about usage, so it is the others that get marked.
type runError struct{ error }

func (e runError) Unwrap() error { return e.error }

func classifyErrors(cmd *cobra.Command) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			if err := run(cmd, args); err != nil {
				return runError{err}
			}
			return nil
		}
	}
	for _, child := range cmd.Commands() {
		classifyErrors(child)
	}
}

// report prints what cmd ended with, and returns the exit status.
func report(cmd *cobra.Command, err error) int {
	if err == nil {
		return 0
	}
	if status, ok := errors.AsType[exitStatus](err); ok {
		return int(status)
	}
	cmd.PrintErrf("%s: %s\n", cmd.CommandPath(), fault.Printable(err.Error()))
	if errors.As(err, new(runError)) && !errors.As(err, new(usageError)) {
		return int(exitFailed)
	}
	cmd.PrintErrf("Run '%s --help' for usage.\n", cmd.CommandPath())
	return int(exitUsage)
}
