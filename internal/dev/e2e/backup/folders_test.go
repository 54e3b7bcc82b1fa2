package backup_test

import (
	"strings"
	"testing"
)

func TestAFolderOfParquetExportsIsVerifiedAndTheLaterOneDecides(t *testing.T) {
	t.Parallel()
	o, yesterday := newOperator(t), today()-day
	kept := sample("a", yesterday-day).With(sample("a", yesterday)).With(sample("b", yesterday))
	o.old.Save(kept.With(sample("a", yesterday+1)))
	const export = "sluice export --server $OLD --match '*' --parallel 2 "
	o.shell(export+"--all-time --out backup/1-full", o.old).Succeeded()
	o.delete("a", yesterday+1)
	o.shell(export+"--day yesterday --out backup/2-day && touch backup/2-day/_SUCCESS", o.old).Succeeded()

	restored := up(t)
	o.shell("sluice import --server $NEW backup", restored).Exited(0, "backup/2-day/_SUCCESS: passed over")
	restored.RequireHolds(0, kept)

	names := []string{"backup", "backup/*", "'backup/*'", "backup/*/*"}
	for _, name := range append(names, "backup/*/*.parquet") {
		if said := o.shell("sluice import --dry-run "+name, o.old).Succeeded().Stdout; !strings.Contains(said, "3 samples would be saved, in 2 series") {
			t.Errorf("a dry run of %s says %s", name, said)
		}
		if said := o.shell("sluice verify "+name, o.old).Succeeded().Stdout; strings.Count(said, "\n") != 2 {
			t.Errorf("verifying %s says %s", name, said)
		}
	}
	o.shell("rm $(ls backup/2-day/*.parquet | tail -1)", o.old).Succeeded()
	for _, name := range names {
		o.shell("sluice import --dry-run "+name, o.old).Exited(1, "backup/2-day/part-", "no such file")
		o.shell("sluice verify "+name, o.old).Exited(1, "backup/2-day/part-", "no such file")
	}
	o.shell("rm backup/1-full/_manifest.json; sluice import --dry-run backup", o.old).Exited(1, "there is no _manifest.json")
}
