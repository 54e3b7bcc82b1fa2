package cli

import (
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// serverFlags are the flags of every command that talks to a cluster.
type serverFlags struct {
	config fetch.Config
	// conn serves all of a command's requests, so that each begins with the server that answered the last.
	conn *fetch.Client
}

func (f *serverFlags) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringArrayVar(&f.config.Servers, "server", nil,
		"`URL` of a query server; repeat it to name spares (default $SLUICE_SERVER; the token is $SLUICE_TOKEN)")
	flags.StringVar(&f.config.CAFile, "ca-file", "",
		"PEM `file` of the authority to trust for https (default $SLUICE_CA_FILE, or the system's)")
	flags.DurationVar(&f.config.RetryFor, "retry-for", fetch.DefaultRetryFor,
		"how long to keep trying while no server answers")
}

// settings sends notices to cmd's standard error, unless the command has another place for them.
func (f *serverFlags) settings(cmd *cobra.Command) fetch.Config {
	config := f.config
	if len(config.Servers) == 0 {
		config.Servers = strings.Fields(strings.ReplaceAll(os.Getenv("SLUICE_SERVER"), ",", " "))
	}
	if config.Notify == nil {
		config.Notify = func(message string) { cmd.PrintErrln("sluice:", message) }
	}
	return config
}

func (f *serverFlags) isSecure(cmd *cobra.Command) bool {
	return slices.ContainsFunc(f.settings(cmd).Servers, func(url string) bool { return strings.HasPrefix(url, "https:") })
}

func (f *serverFlags) connect(cmd *cobra.Command) (_ *fetch.Client, err error) {
	if f.conn == nil {
		if f.conn, err = fetch.New(f.settings(cmd)); err != nil {
			return nil, usagef("--server: %v", err)
		}
	}
	return f.conn, nil
}

func (f *serverFlags) client(cmd *cobra.Command) (*client.Client, error) {
	c, err := client.New(client.Config(f.settings(cmd)))
	if err != nil {
		return nil, usagef("--server: %v", err)
	}
	return c, nil
}
