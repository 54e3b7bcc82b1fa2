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
	post := fetch.Request{Method: http.MethodPost, Path: path, Header: header, Body: body}
	return exchangeJSON[Reply](cmd, servers, func(conn *fetch.Client) (*http.Response, error) {
		return conn.DoWithTicket(cmd.Context(), admin.TicketURL(path, request), post)
	})
}

func getJSON[Reply any](cmd *cobra.Command, servers *serverFlags, path string) (Reply, error) {
	return exchangeJSON[Reply](cmd, servers, func(conn *fetch.Client) (*http.Response, error) {
		return conn.Do(cmd.Context(), fetch.Request{Method: http.MethodGet, Path: path})
	})
}

func exchangeJSON[Reply any](cmd *cobra.Command, servers *serverFlags, send func(*fetch.Client) (*http.Response, error)) (reply Reply, _ error) {
	conn, err := servers.connect(cmd)
	if err != nil {
		return reply, err
	}
	defer conn.Close()
	response, err := send(conn)
	if err != nil {
		return reply, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&reply)
	return reply, err
}
