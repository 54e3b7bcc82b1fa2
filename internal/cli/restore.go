package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/restore"
)

type restoreFlags struct {
	server     serverFlags
	job        restore.Job
	times      rangeFlags
	from, asOf string
	quiet      bool
}

func newRestoreCommand() *cobra.Command {
	var f restoreFlags
	cmd := &cobra.Command{
		Use:   "restore --server URL --from PLACE",
		Short: "Write a backup, or a part of one, into a cluster of any shape",
		Long: `Restore writes the latest backup of ` + "`sluice backup`" + ` into a cluster, the newest day
first. It deletes nothing, and can be run again. Where the cluster has another value, that
stays unless you give --replace, and all other samples are still restored.

With the admin token, and a bucket below the topology's export_to, the query servers
read the backup themselves. Otherwise the samples pass through this process.

Exit status: 0 complete, 1 failed or some samples refused, 2 wrong usage,
3 if all selected samples had expired.`,
		Example: `  sluice restore --server $URL --from s3://lake/backup
  sluice restore --server $URL --from s3://lake/backup --as-of 2027-01-03T09:00:00Z --match '{site="north"}'`,
		Args: cobra.NoArgs,
		RunE: f.run,
	}
	f.server.register(cmd)
	f.times.register(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.from, "from", "", "`place` of the backups: s3://BUCKET/PREFIX, or a folder")
	flags.StringVar(&f.asOf, "as-of", "", "take the last backup that had finished by this `time`")
	flags.StringVar(&f.job.Backup, "backup", "", "take the backup with this `name` or run number, as sluice backup --list shows them")
	flags.StringArrayVar(&f.job.Match, "match", nil, "PromQL series `selector`; repeat it for the union (default: all series)")
	flags.BoolVar(&f.job.Replace, "replace", false, "replace saved values at the same series and times")
	flags.BoolVar(&f.job.DryRun, "dry-run", false, "name the backup and count the samples; save nothing")
	flags.IntVar(&f.job.Parallel, "parallel", 0, "`number` of shards' days to work on at once (default: two for each shard)")
	flags.BoolVar(&f.quiet, "quiet", false, "print only warnings and errors")
	flags.Lookup("all-time").Usage = "all the time that the backup has (the default)"
	flags.Lookup("tz").Usage = "time `zone` of dates, such as Europe/Oslo (default UTC)"
	_ = cmd.MarkFlagRequired("from") // the flag exists
	cmd.MarkFlagsMutuallyExclusive("as-of", "backup")
	return cmd
}

func (f *restoreFlags) resolve(cmd *cobra.Command) (err error) {
	// An unset variable in a script must not widen a restore, which revives deleted samples.
	for _, name := range []string{"as-of", "backup", "day", "month", "year", "start", "end"} {
		if flag := cmd.Flag(name); flag.Changed && flag.Value.String() == "" {
			return usagef("--%s is empty", name)
		}
	}
	job, now := &f.job, time.Now()
	if _, err := selector.Unlimited().Parse(job.Match...); err != nil {
		return usagef("--match: %v", err)
	}
	f.times.allTime = f.times.allTime || f.times == rangeFlags{zone: f.times.zone}
	if job.Start, job.End, err = f.times.resolve(now); err != nil {
		return err
	}
	if job.AsOf = series.MaxTime; f.asOf != "" {
		until := rangeFlags{start: f.asOf, end: f.asOf, zone: f.times.zone}
		if _, job.AsOf, err = until.resolve(now); err != nil {
			return usagef("--as-of: %q is not RFC 3339, Unix seconds, a date, or so long ago, as in -7d", f.asOf)
		}
	}
	return checkTasks(job.Parallel)
}

func (f *restoreFlags) run(cmd *cobra.Command, _ []string) (err error) {
	if err := f.resolve(cmd); err != nil {
		return err
	}
	job := f.job
	if job.From, err = openRepository(cmd, f.from, &f.server); err != nil {
		return err
	}
	notices, bar := newMeter(cmd.ErrOrStderr(), f.quiet), newBar(cmd, f.quiet, "samples", progressbar.OptionSetPredictTime(true))
	f.server.config.Notify, job.Notify = notices.relay, notices.relay
	job.Progress = func(done, total int64) {
		bar.ChangeMax64(total)
		_ = bar.Set64(done)
	}
	if !job.DryRun || len(f.server.settings(cmd).Servers) > 0 {
		if job.Client, err = f.server.connect(cmd); err != nil {
			return err
		}
		defer job.Client.Close()
	}
	report, err := job.Run(cmd.Context())
	if _ = bar.Clear(); report.Backup.Run == 0 {
		return err
	}
	return f.end(cmd, report, err)
}

// end ends every run that has found its backup with one line of counts.
func (f *restoreFlags) end(cmd *cobra.Command, report restore.Report, err error) error {
	verb := "saved"
	if f.job.DryRun {
		verb = "would be saved"
	}
	outcome := fmt.Sprintf("%s %s, from backup %d of %s",
		count(report.Saved, "sample"), verb, report.Backup.Run, utcText(report.Backup.Finished.UnixMilli()))
	if report.Expired > 0 {
		outcome += "; skipped " + count(report.Expired, "expired sample")
	}
	if report.Refused > 0 {
		err = errors.Join(err, fmt.Errorf("the cluster has refused %s, such as %s; --replace puts the backup's values in the place of saved ones",
			count(report.Refused, "sample"), report.Refusal))
	}
	switch {
	case err != nil:
		return fmt.Errorf("%w\nat least %s; restoring again is safe", err, outcome)
	case report.Saved+report.Expired == 0:
		cmd.PrintErrln("sluice: warning: the backup has no sample of these series and times")
	}
	if !f.quiet {
		fmt.Fprintln(cmd.OutOrStdout(), outcome)
	}
	if report.Saved == 0 && report.Expired > 0 {
		return exitPartial
	}
	return nil
}
