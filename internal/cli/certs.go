package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/link/auth"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func newCertsCommand() *cobra.Command {
	var (
		file, out                      string
		aliases                        []string
		renew, renewAuthority, dropOld bool
	)
	cmd := &cobra.Command{
		Use:   "certs --topology FILE --out DIR",
		Short: "Make a cluster's certificates and tokens",
		Long: `Makes a certificate authority, a certificate for each node, and a token each for
reading, writing and administering. What the folder already has is kept, so run it
again after adding nodes or aliases. Running nodes read their files again on SIGHUP.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			t, err := topology.Load(file)
			if err != nil {
				return err
			}
			switch {
			case renewAuthority:
				return reportAuthority(cmd, "a new authority beside the old", " Only then go on with --renew.", auth.RenewAuthority(out))
			case dropOld:
				return reportAuthority(cmd, "only the new authority", "", auth.DropOldAuthority(out, t))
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
	flags.BoolVar(&renewAuthority, "renew-authority", false, "add a new authority to ca.pem, to sign from now on")
	flags.BoolVar(&dropOld, "drop-old-authority", false, "take the old one out again, once every node has been renewed")
	cmd.MarkFlagsMutuallyExclusive("renew", "renew-authority", "drop-old-authority")
	cmd.MarkFlagsMutuallyExclusive("alias", "renew-authority", "drop-old-authority")
	_ = cmd.MarkFlagRequired("topology")
	_ = cmd.MarkFlagRequired("out")
	return cmd
}

// reportAuthority says what to do with a changed authority file, unless the change has failed.
func reportAuthority(cmd *cobra.Command, content, next string, err error) error {
	if err == nil {
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s has %s. Give it to every node and client, and send the nodes SIGHUP.%s\n",
			auth.CAFile, content, next)
	}
	return err
}
