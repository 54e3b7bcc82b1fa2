package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/base/cancelio"
	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/httpapi/export"
	"kestrelgrid.example/sluice/internal/httpapi/prom"
	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

type deleteFlags struct {
	servers     serverFlags
	period      rangeFlags
	match       []string
	yes, dryRun bool
}

func newDeleteCommand() *cobra.Command {
	var f deleteFlags
	cmd := &cobra.Command{
		Use:   "delete --server URL --match SELECTOR (--day DATE | --start T --end T | --all-time)",
		Short: "Delete the samples of some series in a range of time",
		Long: `Delete says how many series and samples would go, and asks. Once it has succeeded,
no query shows them, and the range takes writes again. It cannot be undone.
If it fails, it names the shards that it may have missed; run it again.
It needs the admin token. Generated series cannot be deleted.`,
		Example: `  sluice delete --server http://127.0.0.1:40100 --match 'grid_volts{feeder="f1"}' --day 2027-01-03`,
		Args:    cobra.NoArgs,
		RunE:    f.run,
	}
	f.servers.register(cmd)
	f.period.register(cmd)
	flags := cmd.Flags()
	flags.StringArrayVar(&f.match, "match", nil, "PromQL `selector`; repeat it for the union of several")
	flags.BoolVar(&f.yes, "yes", false, "do not ask")
	flags.BoolVar(&f.dryRun, "dry-run", false, "only say what would be deleted")
	return cmd
}

func (f *deleteFlags) run(cmd *cobra.Command, _ []string) error {
	if len(f.match) == 0 {
		return usagef("--match is needed")
	}
	if _, err := selector.Unlimited().Parse(f.match...); err != nil {
		return usagef("--match: %v", err)
	}
	start, end, err := f.period.resolve(time.Now())
	if err != nil {
		return err
	}
	conn, err := f.servers.connect(cmd)
	if err != nil {
		return err
	}
	defer conn.Close()

	form := url.Values{"match[]": f.match, "start": {rfc3339(start)}, "end": {rfc3339(end)}}
	found, err := countSamples(cmd, conn, form)
	// A sample that is contested, or lost from the archive, ends every read of it. Deleting it is one of the cures.
	isUnreadable := fault.ReasonOf(err) == fault.Contested || fault.ReasonOf(err) == fault.ArchiveUnreadable
	if err != nil && !isUnreadable {
		return fmt.Errorf("nothing was deleted, since counting failed: %w", err)
	}
	amount := fmt.Sprintf("%s %s of %s series", humanize.Comma(found.Samples),
		english.PluralWord(int(found.Samples), "sample", ""), humanize.Comma(found.Series))
	fmt.Fprintf(cmd.OutOrStdout(), "%s would be deleted, from %s to %s\n", amount, rfc3339(start), rfc3339(end))
	if isUnreadable {
		fmt.Fprintf(cmd.OutOrStdout(), "and so would any number of others, since counting has stopped here: %v\n", err)
	}
	if isNothing := found.Samples == 0 && !isUnreadable; f.dryRun || isNothing && !f.yes {
		return nil
	}
	if !f.yes && !confirm(cmd, "Delete them for good?") {
		return errors.New("nothing was deleted; answer y, or add --yes")
	}

	response, err := conn.Edit(cmd.Context(), fetch.Form(prom.DeletePath, form))
	if err != nil {
		return err
	}
	fmt.Fprintln(cmd.OutOrStdout(), "deleted")
	defer warnOfSetAside(cmd, conn)
	return response.Body.Close()
}

// statusPatience is how long a deletion that has succeeded waits for the status. Each tier with a frozen node takes 1.5 s.
const statusPatience = 10 * time.Second

// warnOfSetAside names the folders that no deletion reaches.
func warnOfSetAside(cmd *cobra.Command, conn *fetch.Client) {
	ctx, cancel := context.WithTimeout(cmd.Context(), statusPatience)
	defer cancel()
	warn := warner(cmd)
	cluster, err := askStatus(ctx, conn, false)
	if err != nil {
		warn(fmt.Errorf("it is unknown whether a damaged/ or overridden/ folder still holds the samples: %w", err))
	}
	var silent []string
	for _, n := range cluster.Nodes {
		if n.Disk != nil {
			for _, folder := range n.Disk.SetAside {
				warn(fmt.Errorf("%s has set a store aside in %q, which may still hold the samples; "+
					"remove it once you need nothing else in it", n.Name, folder))
			}
		} else if n.Role == topology.Storage && (n.Shard != nil || n.State != status.Ready) { // a ready spare has no store
			silent = append(silent, n.Name)
		}
	}
	if len(silent) > 0 {
		warn(fmt.Errorf("%s, such as %s, did not answer, and may still hold the samples",
			english.Plural(len(silent), "storage node", ""), silent[0]))
	}
}

// countSamples reads a count to its last line.
func countSamples(cmd *cobra.Command, conn *fetch.Client, form url.Values) (count export.Count, _ error) {
	err := conn.Read(cmd.Context(), fetch.Form(export.CountPath, form), func(body io.Reader) error {
		for lines := json.NewDecoder(body); ; {
			count = export.Count{}
			if err := lines.Decode(&count); err != nil || count.Complete {
				return err
			}
			if count.Error != nil {
				return count.Error
			}
		}
	})
	return count, err
}

func rfc3339(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339Nano) }

// confirm asks a question on the terminal. No answer, as from a script, or an interrupt means no.
func confirm(cmd *cobra.Command, question string) bool {
	cmd.PrintErr(question, " [y/N] ")
	line, _ := bufio.NewReader(cancelio.Reader(cmd.Context(), cmd.InOrStdin())).ReadString('\n')
	answer := strings.ToLower(strings.TrimSpace(line))
	return answer == "y" || answer == "yes"
}
