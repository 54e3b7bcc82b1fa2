package datadir

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// A store knows its entries only by index, and a reseed may give indexes out again. So an empty file in the store's
// folder names its history, unless that is 0. It needs no room. Earlier releases named each era in the same way.
const historyPrefix, eraPrefix = "HISTORY-", "ERA-"

// ReadHistory returns that of the store in a folder, and whether this release has named it.
func ReadHistory(fs vfs.FS, dir string) (id raft.HistoryID, isNamed bool, _ error) {
	names, err := fs.List(dir)
	for _, name := range names {
		if number, ok := numberAfter(historyPrefix, name, 16); ok {
			id, isNamed = max(id, raft.HistoryID(number)), true
		} else if era, ok := numberAfter(eraPrefix, name, 10); ok {
			id = max(id, raft.FoundingHistory(era))
		}
	}
	return id, isNamed, err
}

func numberAfter(prefix, name string, base int) (number uint64, ok bool) {
	digits, ok := strings.CutPrefix(name, prefix)
	number, err := strconv.ParseUint(digits, base, 64)
	return number, ok && err == nil
}

// NameHistory durably makes the store in a folder one of a history.
func NameHistory(fs vfs.FS, dir string, id raft.HistoryID) error {
	names, err := fs.List(dir)
	if err != nil || id == 0 {
		return err
	}
	wanted := fmt.Sprintf("%s%016x", historyPrefix, uint64(id))
	names = slices.DeleteFunc(names, func(name string) bool { _, ok := numberAfter(historyPrefix, name, 16); return !ok })
	for _, name := range names { // a crash may have left two
		if name == wanted {
			continue
		}
		if err := fs.Rename(fs.PathJoin(dir, name), fs.PathJoin(dir, wanted)); err != nil {
			return disk.WriteError(err)
		}
	}
	if len(names) > 0 { // even the right name may not be synced yet
		return disk.SyncDir(fs, dir)
	}
	return disk.Replace(fs, dir, wanted, nil)
}
