package datadir

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// A store knows its entries only by index, and a reseed may give indexes out again. So an empty file in the store's
// folder names its history, and another its founding, unless that is 0. They need no room.
// Earlier releases named each era in the same way.
const historyPrefix, foundingPrefix, eraPrefix = "HISTORY-", "FOUNDING-", "ERA-"

// ReadHistory returns the id and the founding of the store in a folder, and whether this release has named that id.
func ReadHistory(fs vfs.FS, dir string) (h raft.History, isNamed bool, _ error) {
	names, err := fs.List(dir)
	for _, name := range names {
		if number, ok := numberAfter(historyPrefix, name, 16); ok {
			h.ID, isNamed = max(h.ID, raft.HistoryID(number)), true
		} else if era, ok := numberAfter(eraPrefix, name, 10); ok {
			h.ID = max(h.ID, logid.FoundingHistory(era))
		} else if number, ok := numberAfter(foundingPrefix, name, 16); ok {
			h.Founding = raft.Founding(number)
		}
	}
	return h, isNamed, err
}

func numberAfter(prefix, name string, base int) (number uint64, ok bool) {
	digits, ok := strings.CutPrefix(name, prefix)
	number, err := strconv.ParseUint(digits, base, 64)
	return number, ok && err == nil
}

// NameHistory durably makes the store in a folder one of a history. With disk.ErrCorrupt, that folder can get no other name.
func NameHistory(fs vfs.FS, dir string, h raft.History) error {
	if err := setName(fs, dir, foundingPrefix, uint64(h.Founding)); err != nil {
		return err
	}
	return setName(fs, dir, historyPrefix, uint64(h.ID))
}

func setName(fs vfs.FS, dir, prefix string, number uint64) error {
	names, err := fs.List(dir)
	names = slices.DeleteFunc(names, func(name string) bool { _, ok := numberAfter(prefix, name, 16); return !ok })
	if err != nil || number == 0 && len(names) == 0 {
		return err
	}
	wanted := fmt.Sprintf("%s%016x", prefix, number)
	for _, name := range names { // a crash may have left two
		if name == wanted {
			continue
		}
		if err := fs.Rename(fs.PathJoin(dir, name), fs.PathJoin(dir, wanted)); err != nil {
			return cmp.Or(checkInode(fs, fs.PathJoin(dir, name)), disk.WriteError(err))
		}
	}
	if len(names) > 0 { // even the right name may not be synced yet
		return disk.SyncDir(fs, dir)
	}
	return disk.Replace(fs, dir, wanted, nil)
}

// checkInode fails with disk.ErrCorrupt if that of a file stays unreadable.
func checkInode(fs vfs.FS, path string) error {
	return Persistently(func() error {
		if _, err := fs.Stat(path); disk.IsUnreadable(err) {
			return disk.ReadError(path, err)
		}
		return nil
	})
}
