package datadir

import (
	"errors"
	"maps"
	"os"

	"kestrelgrid.example/sluice/internal/storage/store/offload"
)

// OverriddenSources returns the Sources of all stores in OverriddenDir, which may have the only stubs of what was given up.
func (d Dir) OverriddenSources() (map[string]int64, error) {
	sources := make(map[string]int64)
	return sources, d.addSources(sources, d.Path(OverriddenDir))
}

func (d Dir) addSources(sources map[string]int64, path string) error {
	if info, err := d.FS.Stat(path); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil || !info.IsDir() {
		return err
	}
	archived, err := offload.ReadArchived(d.FS, path)
	if maps.Copy(sources, archived.Sources); err != nil || archived.Sources != nil {
		return err
	}
	names, err := d.FS.List(path)
	for _, name := range names {
		err = errors.Join(err, d.addSources(sources, d.FS.PathJoin(path, name)))
	}
	return err
}
