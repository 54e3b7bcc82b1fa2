package datadir

import (
	"errors"
	"strings"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// DamagedStores returns the folders of the stores in DamagedDir, relative to the data folder.
func (d Dir) DamagedStores() (folders []string) {
	names, _ := d.FS.List(d.Path(DamagedDir)) // usually there is no such folder
	for _, name := range names {
		if strings.HasPrefix(name, StoreDir) {
			folders = append(folders, d.FS.PathJoin(DamagedDir, name))
		}
	}
	return folders
}

// RenameDamagedStores moves the stores in DamagedDir on to a new history, if that continues all of their entries.
// They can then still supply its mends.
func (d Dir) RenameDamagedStores(former raft.Ancestor, h raft.History) (err error) {
	for _, folder := range d.DamagedStores() {
		path := d.Path(folder)
		name, _, nameErr := ReadHistory(d.FS, path)
		reach, reachErr := ReadReach(d.FS, path)
		if nameErr == nil && reachErr == nil && name.ID == former.ID && name.Founding == h.Founding && reach <= former.Through {
			err = errors.Join(err, NameHistory(d.FS, path, h))
		}
	}
	return err
}
