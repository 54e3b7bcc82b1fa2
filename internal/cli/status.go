package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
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
			cluster := status.Checked{Cluster: new(status.Cluster)}
			request := fetch.Request{Method: http.MethodGet, Path: status.Path}
			if check {
				request.Path += "?" + status.CheckParameter + "=true"
			}
			if err := askServer(cmd, &server, request, &cluster); err != nil {
				return err
			}
			var err error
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

// askServer sends one request, and decodes its JSON answer.
func askServer(cmd *cobra.Command, server *serverFlags, request fetch.Request, answer any) error {
	conn, err := server.connect(cmd)
	if err != nil {
		return err
	}
	defer conn.Close()
	limit := server.config.RetryFor + 20*time.Second
	ctx, cancel := context.WithTimeoutCause(cmd.Context(), limit,
		fmt.Errorf("no answer within %v; try another query server", limit))
	defer cancel()
	return ask(ctx, conn, request, answer)
}

func ask(ctx context.Context, conn *fetch.Client, request fetch.Request, answer any) error {
	response, err := conn.Do(ctx, request)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(answer); err != nil {
		return fmt.Errorf("read the server's answer: %w", err)
	}
	return nil
}
