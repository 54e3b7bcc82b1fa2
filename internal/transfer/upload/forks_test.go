package upload

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
)

func TestALossIsNoDeletionBesideABackupThatCannotShowIt(t *testing.T) {
	const before, after = "a@1=1 a@2=1 b@1=1", "a@1=1 a@2=1"
	rolledBack := logged(900, [2]uint64{4, 4})
	forked := func(m *files.Manifest) { m.History.Forked = true }
	type backup struct {
		samples string
		change  change
	}
	for name, c := range map[string]struct {
		backups []backup // they begin at 10, 20, ...
		// asks is part of the error without flags, or empty if there is none.
		asks, restore string
	}{
		"disks were rolled back during a backup": {
			[]backup{{before, all(rolledBack, forked)}, {after, rolledBack}}, "another history", before,
		},
		"a deletion after the backup that follows such a one": {
			[]backup{{before, all(rolledBack, forked)}, {before, rolledBack}, {after, rolledBack}}, "", after,
		},
		"an earlier release made the first backup after a rollback": {
			[]backup{{before, idleAt(5)}, {after, withoutLineage}, {after, rolledBack}}, "another history", before,
		},
		"an earlier release made the last backup before a rollback": {
			[]backup{{after, idleAt(5)}, {before, withoutLineage}, {after, rolledBack}}, "another history", before,
		},
		"the logs show no rollback around an earlier release's backup": {
			[]backup{{before, idleAt(5)}, {after, withoutLineage}, {after, idleAt(6)}, {after, rolledBack}}, "", after,
		},
		"an earlier release made the first backup after an override": {
			[]backup{{before, withoutLineage}, {after, withoutLineage}, {after, formattedAt(15)}}, "was run at", before,
		},
		"an earlier release's backup shows a deletion before an override": {
			[]backup{{before, withoutLineage}, {after, withoutLineage}, {after, all(formattedAt(5000), beganLater(6000))}}, "", after,
		},
		"most was lost since an earlier release's backup": {
			[]backup{{before, withoutLineage}, {"a@1=1", all(rolledBack, formattedAt(1))}}, "at least 2 of 3", before,
		},
	} {
		t.Run(name, func(t *testing.T) {
			var cfg Config
			for i, b := range c.backups {
				cfg.Paths = append(cfg.Paths, exported(t, 10+10*int64(i), b.samples, b.change))
			}
			if c.asks != "" {
				requireAsks(t, cfg, c.asks)
				cfg.Lost = Restore
			}
			if got, _ := restored(t, cfg); got != c.restore {
				t.Errorf("got %s, want %s", got, c.restore)
			}
		})
	}
}

func beganLater(millis int64) change { return func(m *files.Manifest) { m.BeganMillis += millis } }

// Each restart of a whole shard leaps, and a replica remembers only its first leap and the last three.
func TestARestoreAsksAboutARollbackWhoseLeapIsForgotten(t *testing.T) {
	knownbug.Expect(t, "got the error <nil>", func(t *testing.T) {
		restarted := func(m *files.Manifest) {
			log := &m.History.Shards[0].Log
			log.Entries = log.Entries[:1]
			for index := uint64(8); index <= 11; index++ {
				log.Entries = append(log.Entries, result.Entry{Index: index, Term: 2000 * index})
			}
		}
		paths := []string{exported(t, 10, "a@1=1 a@2=1 b@1=1", idleAt(5)), exported(t, 20, "a@1=1", all(idleAt(11), restarted))}
		requireAsks(t, Config{Paths: paths}, "--lost restore")
	})
}
