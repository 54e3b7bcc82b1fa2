package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/backup"
	"kestrelgrid.example/sluice/internal/transfer/repository"
)

// findRepository returns the one at path, or nil if path is anything else. An export's verification then says what is wrong with it.
func findRepository(cmd *cobra.Command, path string, servers *serverFlags) *repository.Repository {
	from, err := openRepository(cmd, path, servers)
	if err != nil {
		return nil
	}
	if _, err := from.Folder.Size(cmd.Context(), catalog.HeadName); errors.Is(err, fs.ErrNotExist) {
		if _, err := from.Inventory(cmd.Context()); !errors.Is(err, repository.ErrHeadLost) {
			return nil
		}
	} else if err != nil {
		return nil
	}
	return from
}

func verifyBackups(cmd *cobra.Command, from *repository.Repository, servers *serverFlags, minimum files.Minimum) (err error) {
	if cmd.Flags().Changed("min-series") {
		return usagef("a backup does not count its series; give --min-samples")
	}
	ctx, tasks := cmd.Context(), repository.Tasks{Notify: servers.settings(cmd).Notify}
	if cmd.Flags().Changed("server") {
		if tasks.Client, err = servers.connect(cmd); err != nil {
			return err
		}
		defer tasks.Client.Close()
	}
	in, err := inventoryOf(cmd, from)
	if err != nil {
		return err
	}
	runner, err := from.Fastest(ctx, tasks)
	if err != nil {
		return err
	}
	bar := newBar(cmd, false, "read", progressbar.OptionShowBytes(true))
	err = cmp.Or(backup.Verify(ctx, from, in.All(), runner, func(bytes int64) { _ = bar.Add64(bytes) }), runner.Close(ctx))
	_ = bar.Clear()
	latest, _ := in.Latest()
	if err := cmp.Or(err, minimum.Check(series.Totals{Samples: latest.Samples})); err != nil {
		return fmt.Errorf("%v: %w", from, err)
	}
	for _, b := range in.All() {
		fmt.Fprintln(cmd.OutOrStdout(), describeBackup(b))
	}
	if tasks.Client == nil {
		return nil
	}
	manifest, err := from.Manifest(ctx, latest.Manifest)
	if err != nil {
		return err
	}
	stale, err := backup.StaleDays(ctx, tasks.Client, manifest)
	if err != nil || len(stale) == 0 {
		return err
	}
	for _, day := range stale {
		cmd.PrintErrf("sluice: %v is stale: the cluster now has other samples for %s\n", from, catalog.Date(day))
	}
	return exitStale
}
