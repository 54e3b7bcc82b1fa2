package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/link/auth"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func newCertsCommand() *cobra.Command {
	var (
		file, out string
		aliases   []string
		renew     bool
	)
	cmd := &cobra.Command{
		Use:   "certs --topology FILE --out DIR",
		Short: "Make a cluster's certificates and tokens",
		Long: `Makes a certificate authority, a certificate for each node, and a token each for
reading, writing and administering. What the folder already has is kept, so run it
again after adding nodes or aliases.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			t, err := topology.Load(file)
			if err != nil {
				return err
			}
			if err := auth.Issue(out, t, renew, aliases...); err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), `%s has the credentials of %d nodes.
  Each machine needs %s, %s and %s of its nodes; start them with --credentials.
  Each user needs %s (SLUICE_CA_FILE) and one *.token (SLUICE_TOKEN).
  Keep the rest off the cluster.
`, out, len(t.Nodes), auth.CAFile, auth.GrantsFile, auth.NodeFile("NAME"), auth.CAFile)
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&file, "topology", "", "the cluster's topology `file`")
	flags.StringVar(&out, "out", "", "the `folder` to fill")
	flags.StringSliceVar(&aliases, "alias", nil,
		"another `host` name or address by which clients reach the query servers")
	flags.BoolVar(&renew, "renew", false, "replace the nodes' certificates, which last two years")
	_ = cmd.MarkFlagRequired("topology")
	_ = cmd.MarkFlagRequired("out")
	return cmd
}
