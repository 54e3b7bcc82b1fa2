package cli

import (
	"encoding/json"
	"net/http"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/httpapi/admin"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// postAdmin makes one request to a route of package admin.
func postAdmin[Reply any](cmd *cobra.Command, servers *serverFlags, path string, request any) (Reply, error) {
	return postAdminWith[Reply](cmd, servers, path, http.Header{}, request)
}

func postAdminWith[Reply any](cmd *cobra.Command, servers *serverFlags, path string, header http.Header, request any) (reply Reply, _ error) {
	body, err := json.Marshal(request)
	if err != nil {
		return reply, err
	}
	header.Set("Content-Type", "application/json")
	conn, err := servers.connect(cmd)
	if err != nil {
		return reply, err
	}
	defer conn.Close()
	post := fetch.Request{Method: http.MethodPost, Path: path, Header: header, Body: body}
	err = conn.Order(cmd.Context(), admin.TicketURL(path, request), post, &reply)
	return reply, err
}
