package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

func newStatusCommand() *cobra.Command {
	var (
		server             serverFlags
		asJSON, all, check bool
	)
	cmd := &cobra.Command{
		Use:   "status --server URL",
		Short: "Show nodes, shards without a quorum, and what each query waits for",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cluster, err := clusterStatus(cmd, &server, check)
			if err != nil {
				return err
			}
			if asJSON {
				out := json.NewEncoder(cmd.OutOrStdout())
				out.SetIndent("", "  ")
				err = out.Encode(cluster)
			} else {
				err = cluster.WriteText(cmd.OutOrStdout(), all)
			}
			if err == nil && check {
				return cluster.Check()
			}
			return err
		},
	}
	server.registerForOperator(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print everything as JSON")
	cmd.Flags().BoolVar(&all, "all", false, "list every node and query, however many")
	cmd.Flags().BoolVar(&check, "check", false,
		"also try an empty write on every shard; exit with 1 if one fails, or a shard lacks its quorum")
	return cmd
}

// registerForOperator is register for commands that somebody is waiting for.
// They report a dead server quickly, where an export would outwait its restart.
func (f *serverFlags) registerForOperator(cmd *cobra.Command) {
	f.register(cmd)
	f.config.RetryFor = time.Second
	cmd.Flag("retry-for").DefValue = f.config.RetryFor.String()
}

// askServer limits the wait for one answer.
func askServer[Answer any](
	cmd *cobra.Command, server *serverFlags, ask func(context.Context, *fetch.Client) (Answer, error),
) (answer Answer, _ error) {
	conn, err := server.connect(cmd)
	if err != nil {
		return answer, err
	}
	defer conn.Close()
	limit := server.config.RetryFor + 20*time.Second
	ctx, cancel := context.WithTimeoutCause(cmd.Context(), limit,
		fmt.Errorf("no answer within %v; try another query server", limit))
	defer cancel()
	if answer, err = ask(ctx, conn); err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return answer, err
}

func clusterStatus(cmd *cobra.Command, server *serverFlags, checksWrites bool) (status.Checked, error) {
	return askServer(cmd, server, func(ctx context.Context, conn *fetch.Client) (status.Checked, error) {
		return askStatus(ctx, conn, checksWrites)
	})
}

// askStatus returns the state of the cluster. If a server says that something has stopped, the one that reaches most has the word.
func askStatus(ctx context.Context, conn *fetch.Client, checksWrites bool) (status.Checked, error) {
	request := fetch.Request{Method: http.MethodGet, Path: status.Path}
	if checksWrites {
		request.Path += "?" + status.CheckParameter + "=true"
	}
	c, err := fetch.Fullest(ctx, conn, request, func(c status.Checked) (lacks int) {
		if c.Cluster == nil {
			return math.MaxInt
		}
		if c.Check() == nil && (c.Map == nil || c.Map.Quorum) {
			return 0
		}
		for _, n := range c.Nodes {
			if n.State == status.Unreachable {
				lacks++
			}
		}
		return lacks + 1
	})
	c.Cluster = cmp.Or(c.Cluster, new(status.Cluster))
	return c, err
}
