package cli

import (
	"encoding/json"
	"net/http"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// postAdmin makes one request to a route of package admin.
func postAdmin[Reply any](cmd *cobra.Command, servers *serverFlags, path string, request any) (reply Reply, _ error) {
	body, err := json.Marshal(request)
	if err != nil {
		return reply, err
	}
	header := http.Header{"Content-Type": {"application/json"}}
	return exchangeJSON[Reply](cmd, servers, fetch.Request{Method: http.MethodPost, Path: path, Header: header, Body: body})
}

func getJSON[Reply any](cmd *cobra.Command, servers *serverFlags, path string) (Reply, error) {
	return exchangeJSON[Reply](cmd, servers, fetch.Request{Method: http.MethodGet, Path: path})
}

func exchangeJSON[Reply any](cmd *cobra.Command, servers *serverFlags, request fetch.Request) (reply Reply, _ error) {
	conn, err := servers.connect(cmd)
	if err != nil {
		return reply, err
	}
	defer conn.Close()
	response, err := conn.Do(cmd.Context(), request)
	if err != nil {
		return reply, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&reply)
	return reply, err
}
