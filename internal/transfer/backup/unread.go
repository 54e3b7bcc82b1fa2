package backup

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/catalog"
)

// unreadDays have changed, but the cluster cannot read them from its archive. They stay as the last backup
// has them, or one lost file would keep every new day out of the backups.
type unreadDays struct {
	mu    sync.Mutex
	dates []string
	cause error
}

// note records a day if err says that the archive cannot be read.
func (u *unreadDays) note(start int64, err error) (isUnread bool) {
	if fault.ReasonOf(err) != fault.ArchiveUnreadable {
		return false
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.dates, u.cause = append(u.dates, catalog.Date(start)), err
	slices.Sort(u.dates)
	return true
}

// err names the recorded days, if there are any. It must not be called before all days are done.
func (u *unreadDays) err() error {
	if u.cause == nil {
		return nil
	}
	return fmt.Errorf("the backup is published, but lacks the changes to %.200s, and nothing was removed: %w", strings.Join(u.dates, ", "), u.cause)
}
