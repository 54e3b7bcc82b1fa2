package importer

import (
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
)

func TestALossIsNoDeletionBesideABackupThatCannotShowIt(t *testing.T) {
	const before, after = "a@1=1 a@2=1 b@1=1", "a@1=1 a@2=1"
	rolledBack := logged(900, [2]uint64{4, 4})
	twoShards := logged(7, [2]uint64{5, 5}, [2]uint64{5, 5})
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
		"the earlier backup has no log": {
			[]backup{{before, all(idleAt(5), withoutLog(0))}, {after, idleAt(6)}}, "every shard's log", before,
		},
		"the first backup after a rollback has no log": {
			[]backup{{before, idleAt(5)}, {after, all(rolledBack, withoutLog(0))}, {after, rolledBack}}, "every shard's log", before,
		},
		"only a missing shard reported no log": {
			[]backup{{before, all(twoShards, withoutLog(1), missing(1))}, {after, twoShards}}, "", after,
		},
		"a deletion, and restarts that are all remembered": {
			[]backup{{before, idleAt(5)}, {after, leaping(7, 9, 2007, 10, 4007, 11, 6007)}}, "", after,
		},
		"a deletion, and restarts that the earlier backup shows": {
			[]backup{{before, leaping(2007, 9, 4007)}, {after, leaping(4007, 10, 6007, 11, 8007, 12, 10007)}}, "", after,
		},
		"restarts between each two of three backups": {
			[]backup{{before, idleAt(5)}, {before, leaping(7, 9, 2007, 10, 4007)}, {after, leaping(4007, 11, 6007, 12, 8007, 13, 10007)}},
			"", after,
		},
	} {
		t.Run(name, func(t *testing.T) {
			cfg := Config{AllowPartial: true}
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

func withoutLog(shard int) change {
	return func(m *files.Manifest) { m.History.Shards[shard] = files.ShardHistory{} }
}

// leaping gives a backup a log that began in term 7, and remembers only these leaps: from a term, and then to pairs of index and term.
func leaping(term uint64, leaps ...uint64) change {
	return all(idleAt(leaps[len(leaps)-2]), func(m *files.Manifest) {
		log, from := &m.History.Shards[0].Log, term
		log.Entries = log.Entries[:1]
		for leap := range slices.Chunk(leaps, 2) {
			log.Entries = append(log.Entries, result.Entry{Index: leap[0] - 1, Term: from}, result.Entry{Index: leap[0], Term: leap[1]})
			from = leap[1]
		}
		log.Entries = append(log.Entries, log.Entries[len(log.Entries)-1]) // the last committed entry
	})
}

// Each restart of a whole shard leaps, and a replica remembers only its first leap and the last three.
func TestARestoreAsksAboutARollbackWhoseLeapIsForgotten(t *testing.T) {
	restarted := leaping(16000, 9, 18000, 10, 20000, 11, 22000)
	paths := []string{exported(t, 10, "a@1=1 a@2=1 b@1=1", idleAt(5)), exported(t, 20, "a@1=1", restarted)}
	requireAsks(t, Config{Paths: paths}, "--lost restore", "restarted too often")
}
