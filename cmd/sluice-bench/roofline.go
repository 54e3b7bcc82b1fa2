package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/dev/bench"
	"kestrelgrid.example/sluice/internal/dev/sink"
)

// serverCommand returns a command that serves handler until it is interrupted.
func serverCommand(name, short string, handler http.Handler) *cobra.Command {
	server := &http.Server{Handler: handler}
	cmd := &cobra.Command{
		Use: name, Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			defer context.AfterFunc(cmd.Context(), func() { _ = server.Close() })()
			if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
				return err
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&server.Addr, "listen", "", "the `address` to listen on")
	cmd.MarkFlagsOneRequired("listen")
	return cmd
}

func sinkCommand() *cobra.Command {
	return serverCommand("sink", "Be an object store with the bucket "+sink.Bucket+", which drops the parts of uploads", sink.New())
}

func (r *runner) watch() *cobra.Command {
	var w bench.Watch
	cmd := serverCommand("watch", "Tell `roofline` what this machine's cores, link and disks have done", &w)
	cmd.Flags().StringVar(&w.Interface, "interface", "eth0", "the network `interface` that leads to the other machines")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		w.Dir = r.config.Dir
		_, err := net.InterfaceByName(w.Interface)
		return err
	}
	return cmd
}

func evictCommand() *cobra.Command {
	return &cobra.Command{
		Use: "evict FOLDER", Short: "Drop a folder's files from the page cache", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			_, err := os.Stat(args[0])
			return cmp.Or(err, bench.Evict(args[0]))
		},
	}
}

func (r *runner) waits() *cobra.Command {
	var from, to int64
	cmd := &cobra.Command{
		Use: "waits", Short: "Sum up some seconds of what `send` or `ask` wrote to --log, from standard input", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if from >= to {
				return errors.New("--from must be below --to")
			}
			return r.printRun(cmd)(bench.SumWaits(cmd.InOrStdin(), from, to))
		},
	}
	cmd.Flags().Int64Var(&from, "from", 0, "the first `second`, in Unix time")
	cmd.Flags().Int64Var(&to, "to", 0, "the `second` after the last")
	return cmd
}

func (r *runner) links() *cobra.Command {
	var (
		address   string
		senders   int
		gigabytes float64
	)
	cmd := &cobra.Command{
		Use: "links PEER...", Short: "Time plain TCP between machines that all run this at once",
		RunE: func(cmd *cobra.Command, peers []string) error {
			if !cmd.Flags().Changed("senders") {
				senders = len(peers)
			}
			if len(peers) == 0 && senders <= 0 {
				return errors.New("give peers or --senders")
			}
			listener, err := new(net.ListenConfig).Listen(cmd.Context(), "tcp", address)
			if err != nil {
				return err
			}
			defer listener.Close()
			links := bench.Links{Peers: peers, Senders: senders, Bytes: int64(gigabytes * 1e9)}
			return r.printRun(cmd)(links.Run(cmd.Context(), listener))
		},
	}
	cmd.Flags().StringVar(&address, "listen", "", "the `address` to listen on")
	cmd.Flags().IntVar(&senders, "senders", 0, "number of machines that send to this one (default: as many as it sends to)")
	cmd.Flags().Float64Var(&gigabytes, "gb", 3, "gigabytes that this machine sends")
	cmd.MarkFlagsOneRequired("listen")
	return cmd
}

func (r *runner) disk() *cobra.Command {
	var gigabytes float64
	cmd := &cobra.Command{
		Use: "disk FOLDER", Short: "Time cold reads of the disk that holds a folder", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return r.printRun(cmd)(bench.Disk{Dir: args[0], Bytes: int64(gigabytes * 1e9)}.Run())
		},
	}
	cmd.Flags().Float64Var(&gigabytes, "gb", 2, "gigabytes of the file that it writes, reads and removes")
	return cmd
}

func (r *runner) roofline() *cobra.Command {
	var (
		s              bench.Roofline
		want, timeline string
		megabytes      float64
	)
	cmd := &cobra.Command{
		Use:   "roofline [flags] -- sluice export --stats ...",
		Short: "Time one export on machines that run `watch`, with each stage beside its floor",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, command []string) error {
			if _, err := fmt.Sscanf(want, totalsForm, &s.Want.Series, &s.Want.Samples, &s.Want.Checksum); err != nil {
				return fmt.Errorf("--totals is not what the command totals prints: %w", err)
			}
			s.Command, s.LinkRate = command, megabytes*1e6
			if timeline != "" {
				file, err := os.Create(timeline)
				if err != nil {
					return err
				}
				defer file.Close()
				s.Timeline = file
			}
			return r.printRun(cmd)(s.Run(cmd.Context()))
		},
	}
	cmd.Flags().StringSliceVar(&s.Machines, "machine", nil, "`URL` of a machine's watch; may repeat")
	cmd.Flags().StringVar(&want, "totals", "", "the `line` that the command totals prints, which the export must match")
	cmd.Flags().Float64Var(&megabytes, "links-mb", 0, "`megabytes` a second that links has sent, summed over the machines")
	cmd.Flags().StringVar(&timeline, "timeline", "", "write each machine's link and cores, four times a second, to this CSV `file`")
	cmd.MarkFlagsOneRequired("machine")
	cmd.MarkFlagsOneRequired("totals")
	return cmd
}
