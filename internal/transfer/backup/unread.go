package backup

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/catalog"
)

// unreadDays have changed or lost a file, but the cluster cannot read them from its archive. They stay as the last backup
// has them, or one lost file would keep every new day out of the backups.
type unreadDays struct {
	mu                 sync.Mutex
	changed, unchanged []string // dates
	cause              error
}

// note records a day if err says that the archive cannot be read.
func (u *unreadDays) note(start int64, isUnchanged bool, err error) (isUnread bool) {
	if fault.ReasonOf(err) != fault.ArchiveUnreadable {
		return false
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	dates := &u.changed
	if isUnchanged { // the backup is whole again once the file is back
		dates = &u.unchanged
	}
	*dates, u.cause = append(*dates, catalog.Date(start)), err
	slices.Sort(*dates)
	return true
}

// err names the recorded days, if there are any. It must not be called before all days are done.
func (u *unreadDays) err() error {
	if u.cause == nil {
		return nil
	}
	var lacks []string
	if len(u.changed) > 0 {
		lacks = append(lacks, fmt.Sprintf("the changes to %.200s", strings.Join(u.changed, ", ")))
	}
	if len(u.unchanged) > 0 {
		lacks = append(lacks, fmt.Sprintf("new files for %.200s", strings.Join(u.unchanged, ", ")))
	}
	return fmt.Errorf("the backup is published, but lacks %s, and nothing was removed: %w", strings.Join(lacks, " and "), u.cause)
}
