package cli

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

func newCancelCommand() *cobra.Command {
	var server serverFlags
	cmd := &cobra.Command{
		Use:   "cancel --server URL ID",
		Short: "End a running or queued query, on whichever server has it",
		Long:  `Ends the query that "sluice status" lists under ID. Its client gets the error "cancelled".`,
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			request := fetch.Request{
				Method: http.MethodPost, Path: status.CancelPath + "?id=" + url.QueryEscape(args[0]),
			}
			done, err := askServer(cmd, &server, func(ctx context.Context, conn *fetch.Client) (done status.Cancelled, _ error) {
				err := conn.ReadJSON(ctx, request, &done)
				return done, err
			})
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Cancelled %s on %s.\n", done.ID, done.Server)
			return err
		},
	}
	server.registerForOperator(cmd)
	return cmd
}
