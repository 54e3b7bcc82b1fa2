package cli

import (
	"errors"
	"fmt"
	"text/tabwriter"
	"time"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/launch/cluster"
	"kestrelgrid.example/sluice/internal/transfer/backup"
	"kestrelgrid.example/sluice/internal/transfer/driver"
	"kestrelgrid.example/sluice/internal/transfer/export"
	"kestrelgrid.example/sluice/internal/transfer/repository"
)

type backupFlags struct {
	server               serverFlags
	job                  backup.Job
	to, keep, name, hold string
	rewrite              []string
	list, quiet          bool
}

func newBackupCommand() *cobra.Command {
	var f backupFlags
	cmd := &cobra.Command{
		Use:   "backup --server URL --to PLACE",
		Short: "Back up a cluster: everything the first time, and then what has changed",
		Long: `Backup adds the cluster's present state to the backups in s3://BUCKET/PREFIX or in a
folder. Each backup is whole by itself, and has every write that was saved before it
began. It shares all unchanged files with the earlier ones, and changes none of those.

The query servers write to a bucket themselves, below the topology's export_to. They
get no credentials. For a folder, the samples pass through this process.
An interrupted backup goes on where it was when it is run again.`,
		Example: `  sluice backup --server $URL --to s3://lake/backup --keep 35d
  sluice backup --to s3://lake/backup --list`,
		Args: cobra.NoArgs,
		RunE: f.run,
	}
	f.server.register(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.to, "to", "", "`place` of the backups: s3://BUCKET/PREFIX, or a folder")
	flags.StringVar(&f.keep, "keep", "", "afterwards, remove what no restore to a time in the last `duration` needs, such as 35d, and no cluster reads")
	flags.BoolVar(&f.list, "list", false, "list the backups, and make none")
	flags.BoolVar(&f.job.TakeOver, "take-over", false,
		"go on with the backups of the cluster that this one was restored from, or after a loss; give it once")
	flags.StringArrayVar(&f.job.Release, "release", nil, "stop keeping files for the archiving cluster with this `id`, which is gone for good, "+
		"or for the date that a take-over found damaged")
	flags.StringVar(&f.hold, "hold", "", "make no backup, but keep the present files for a copy of disks with this `name`, until --release")
	flags.StringArrayVar(&f.rewrite, "rewrite", nil, "write this `date` anew, as after damage to its files; may repeat")
	flags.IntVar(&f.job.Parallel, "parallel", 0, "`number` of shards' days to work on at once (default: what there are cores for)")
	f.job.SliceBytes = backup.DefaultSliceBytes
	flags.Var(cluster.SizeFlag(&f.job.SliceBytes), "file-size", "cut each shard's day into files of about this size; a deletion rewrites those that it touches")
	flags.StringVar(&f.name, "name", "", "`name` under which the cluster notes each run, so that an alert fires if they stop")
	flags.BoolVar(&f.quiet, "quiet", false, "print only warnings and errors")
	_ = cmd.MarkFlagRequired("to") // the flag exists
	for _, other := range []string{"keep", "take-over", "release", "rewrite"} {
		cmd.MarkFlagsMutuallyExclusive("list", "hold", other)
	}
	return cmd
}

func (f *backupFlags) resolve() error {
	if f.keep != "" {
		keep, err := timing.ParseKeep(f.keep)
		if f.job.Keep = &keep; err != nil {
			return usagef("--keep: %v", err)
		} else if f.job.TakeOver {
			return usagef("--take-over does not go with --keep: in a job that recurs, it would let a loss replace the last good backup")
		}
	}
	for _, text := range f.rewrite {
		date, ok := parseDate(text, time.Now().UTC())
		if !ok {
			return usagef("--rewrite: %q is not a date such as 2027-01-03", text)
		}
		f.job.Rewrite = append(f.job.Rewrite, date.UnixMilli())
	}
	if len(f.name) > result.MaxJobName {
		return usagef("--name may have %d bytes", result.MaxJobName)
	}
	return checkTasks(f.job.Parallel)
}

func checkTasks(parallel int) error {
	if parallel < 0 || parallel > driver.MaxPoolTasks {
		return usagef("--parallel must be from 1 to %d", driver.MaxPoolTasks)
	}
	return nil
}

func openRepository(cmd *cobra.Command, place string, servers *serverFlags) (*repository.Repository, error) {
	if place == "" {
		return nil, usagef("the place of the backups is empty")
	}
	if err := export.CheckPath(place); err != nil && !s3.IsURL(place) {
		return nil, usagef("%v", err)
	}
	return repository.Open(cmd.Context(), place, s3.Link{Patience: servers.config.RetryFor})
}

func (f *backupFlags) run(cmd *cobra.Command, _ []string) (err error) {
	if err := f.resolve(); err != nil {
		return err
	}
	job := f.job
	if job.To, err = openRepository(cmd, f.to, &f.server); err != nil {
		return err
	}
	if f.list {
		return listBackups(cmd, job.To)
	}
	if cmd.Flags().Changed("hold") {
		return holdForCopy(cmd, job.To, f.hold)
	}
	notices, bar := newMeter(cmd.ErrOrStderr(), f.quiet), newBar(cmd, f.quiet, "written", progressbar.OptionShowBytes(true))
	f.server.config.Notify, job.Notify = notices.relay, notices.relay
	job.Progress = func(bytes int64) { _ = bar.Add64(bytes) }
	if job.Client, err = f.server.connect(cmd); err != nil {
		return err
	}
	defer job.Client.Close()

	began := time.Now()
	report, err := job.Run(cmd.Context())
	_ = bar.Clear()
	if report.IsWhole && !f.quiet {
		fmt.Fprintf(cmd.OutOrStdout(), "%s; %s written\n", describeBackup(report.Backup), byteSize(report.Written))
		if job.Keep != nil {
			fmt.Fprintf(cmd.OutOrStdout(), "removed %s and %s\n", count(report.Backups, "backup"), count(report.Objects, "object"))
		}
	}
	if f.name != "" && cmd.Context().Err() == nil {
		ended := result.Job{Name: f.name, Out: f.to, Outcome: "complete", Samples: report.Samples, Seconds: time.Since(began).Seconds()}
		if err != nil {
			ended.Outcome, ended.Error = string(fault.From(err).Code), fmt.Sprintf("%.1000v", err)
		}
		if unheard := job.Client.Report(cmd.Context(), ended); unheard != nil && err == nil {
			notices.print(fmt.Sprintf("warning: no server has noted this run, so an alert may take it for missing: %v", unheard))
		}
	}
	return err
}

func describeBackup(b catalog.Backup) string {
	return fmt.Sprintf("backup %d of %s is complete: %s, %s, %s",
		b.Run, utcText(b.Finished.UnixMilli()), count(int64(b.Days), "day"), count(b.Samples, "sample"), byteSize(b.Bytes))
}

func byteSize(bytes int64) string { return humanize.Bytes(uint64(bytes)) }

func holdForCopy(cmd *cobra.Command, in *repository.Repository, name string) error {
	if name == "" || len(name) > result.MaxJobName || !utf8.ValidString(name) {
		return usagef("--hold needs a name of 1 to %d bytes of UTF-8", result.MaxJobName)
	}
	if _, err := inventoryOf(cmd, in); err != nil { // a place without any would keep nothing
		return err
	}
	holder := "copy:" + name // which is no cluster's, and no date
	if err := in.Hold(cmd.Context(), holder); err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "the present files stay until a backup with --release %q\n", holder)
	return nil
}

// inventoryOf only warns a client that may not list, since it can still work on the backups that the catalog names.
func inventoryOf(cmd *cobra.Command, from *repository.Repository) (repository.Inventory, error) {
	in, err := from.Inventory(cmd.Context())
	if errors.Is(err, repository.ErrMayNotList) {
		cmd.PrintErrf("sluice: warning: %v\n", repository.ErrMayNotList)
		return in, nil
	}
	return in, err
}

func listBackups(cmd *cobra.Command, from *repository.Repository) error {
	in, err := inventoryOf(cmd, from)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "RUN\tBEGAN\tFINISHED\tDAYS\tSAMPLES\tSIZE\tWRITTEN\tCLUSTER\tNAME")
	for _, b := range in.All() {
		began := "unknown"
		if !b.Began.IsZero() {
			began = utcText(b.Began.UnixMilli())
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%d\t%d\t%s\t%s\t%s\t%s\n", b.Run, began, utcText(b.Finished.UnixMilli()),
			b.Days, b.Samples, byteSize(b.Bytes), byteSize(b.Written), fault.Printable(b.Cluster), fault.Printable(b.Name()))
	}
	for _, b := range in.Doubtful {
		cmd.PrintErrf("sluice: %s does not list %s, so only `sluice restore --backup` takes it\n", catalog.HeadName, b.Name())
	}
	for _, holder := range in.Holders {
		cmd.PrintErrf("sluice: the archive of %s may read the day files of runs up to %d\n", fault.Printable(holder.ID), holder.Through)
	}
	return table.Flush()
}
