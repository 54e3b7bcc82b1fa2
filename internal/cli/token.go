package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/httpapi/admin"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/storage/keyring"
)

const maxNewSeriesFlag, maxExportsFlag = "max-new-series", "max-exports"

func newTokenCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "token", Short: "Add, list, limit and revoke the named tokens of a running cluster"}
	cmd.AddCommand(newTokenAddCommand(), newTokenListCommand(), newTokenLimitCommand(), newTokenRevokeCommand())
	return cmd
}

// A limitFlag is a positive number, or none. It refuses 0, which could mean either all or nothing.
type limitFlag int64

func (*limitFlag) Type() string { return "N" }

func (f *limitFlag) String() string {
	if *f == 0 {
		return "none"
	}
	return strconv.FormatInt(int64(*f), 10)
}

func (f *limitFlag) Set(text string) error {
	n, err := strconv.ParseInt(text, 10, 64)
	if text != "none" && (err != nil || n < 1) {
		return errors.New("want a whole number of 1 or more, or none")
	}
	*f = limitFlag(n)
	return nil
}

func registerLimits(cmd *cobra.Command, limits *token.Limits) {
	cmd.Flags().Var((*limitFlag)(&limits.MaxNewSeries), maxNewSeriesFlag, "the most series that it may begin in an hour, through each root")
	cmd.Flags().Var((*limitFlag)(&limits.MaxExports), maxExportsFlag, "the most large queries that it may run at once, through each root")
}

func newTokenAddCommand() *cobra.Command {
	var (
		servers       serverFlags
		t             token.Token
		rights, match []string
	)
	cmd := &cobra.Command{
		Use:   "add NAME --can RIGHTS",
		Short: "Print a new token",
		Long:  "Prints a new token, which every server takes at once. The cluster keeps only its hash,\nso it cannot be shown again.",
		Example: "  sluice token add metering --can write,correct --max-new-series 100000 > metering.token\n" +
			`  sluice token add north --can read --match '{region="north"}' > north.token`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			secret := token.NewSecret()
			t.Name, t.Hash = args[0], token.HashOf(secret)
			for _, right := range rights {
				t.Rights = append(t.Rights, token.Right(strings.TrimSpace(right)))
			}
			t.Rights = t.Rights.LimitedTo(match)
			if err := t.Validate(); err != nil {
				return usageError{err}
			}
			if _, err := postAdmin[struct{}](cmd, &servers, admin.AddTokenPath, t); err != nil {
				return err
			}
			_, err := fmt.Fprintln(cmd.OutOrStdout(), secret)
			return err
		},
	}
	servers.register(cmd)
	registerLimits(cmd, &t.Limits)
	cmd.Flags().StringSliceVar(&rights, "can", nil, "its `rights`, with commas: read, write, correct (replace, but not delete) and admin (all)")
	cmd.Flags().StringArrayVar(&match, "match", nil, "limit it to the series that this `selector` picks; repeat it for any of several")
	cobra.CheckErr(cmd.MarkFlagRequired("can"))
	return cmd
}

func newTokenListCommand() *cobra.Command {
	var (
		servers serverFlags
		asJSON  bool
	)
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the named tokens that are not revoked",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			tokens, err := postAdmin[[]admin.ListedToken](cmd, &servers, admin.ListTokensPath, struct{}{})
			if err != nil {
				return err
			}
			if asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(tokens)
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "NAME\tCAN\tMAX NEW SERIES\tMAX EXPORTS\tADDED\tID\tMATCH")
			for _, t := range tokens {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", t.Name, t.Rights,
					(*limitFlag)(&t.MaxNewSeries), (*limitFlag)(&t.MaxExports), t.Added.Format(time.RFC3339), t.ID, fault.Printable(strings.Join(t.Match, " or ")))
			}
			return table.Flush()
		},
	}
	servers.register(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func newTokenLimitCommand() *cobra.Command {
	var (
		servers serverFlags
		limits  token.Limits
	)
	cmd := &cobra.Command{
		Use:     "limit NAME",
		Short:   "Change a token's limits",
		Long:    "Changes the limits that you name. The token keeps its secret and its other limit.",
		Example: "  sluice token limit metering --max-new-series 500000 --max-exports none",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			change := admin.TokenLimits{Name: args[0]}
			if cmd.Flags().Changed(maxNewSeriesFlag) {
				change.MaxNewSeries = &limits.MaxNewSeries
			}
			if cmd.Flags().Changed(maxExportsFlag) {
				change.MaxExports = &limits.MaxExports
			}
			_, err := postAdmin[struct{}](cmd, &servers, admin.LimitTokenPath, change)
			return err
		},
	}
	servers.register(cmd)
	registerLimits(cmd, &limits)
	cmd.MarkFlagsOneRequired(maxNewSeriesFlag, maxExportsFlag)
	return cmd
}

func newTokenRevokeCommand() *cobra.Command {
	var servers serverFlags
	cmd := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Have every server refuse a token",
		Long: `Revokes a token for good, and ends its running queries. It returns once every running server
refuses the token, or else names those that may not, and exits with 3.
While a server is down, that takes half a minute.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			unconfirmed, err := postAdmin[admin.Unconfirmed](cmd, &servers, admin.RevokeTokenPath, admin.Revocation{Name: args[0]})
			if err != nil {
				return err
			}
			if len(unconfirmed.Nodes) == 0 {
				_, err := fmt.Fprintf(cmd.OutOrStdout(), "%s is revoked.\n", args[0])
				return err
			}
			cmd.PrintErrf("%s is revoked, but these have not confirmed that it does nothing more there. "+
				"If they are cut off, they may take it for up to %v:\n", args[0], keyring.Lease)
			for _, node := range unconfirmed.Nodes {
				cmd.PrintErrln(" ", fault.Printable(node))
			}
			return exitPartial
		},
	}
	servers.register(cmd)
	return cmd
}
