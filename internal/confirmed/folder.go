package confirmed

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// DefaultFolders returns the folders that may stand in for --state-dir, in order of preference.
func DefaultFolders(topologyFile string) []string {
	folders := append([]string{filepath.Dir(topologyFile)}, filepath.SplitList(os.Getenv("STATE_DIRECTORY"))...) // systemd sets it
	if state := os.Getenv("XDG_STATE_HOME"); state != "" {
		return append(folders, filepath.Join(state, "sluice"))
	}
	if home, err := os.UserHomeDir(); err == nil {
		return append(folders, filepath.Join(home, ".local", "state", "sluice"))
	}
	return folders
}

// ChooseFolder returns the one of some folders in which a server should keep its record. That is the folder which has the
// record already, even if it has turned read-only, since a fresh record elsewhere would forget the floors. Without one, it is
// the first that can be written, or else the first of all.
func ChooseFolder(folders []string, t *topology.Topology, server string) string {
	for _, folder := range folders {
		for _, suffix := range suffixes {
			if _, err := os.Stat(FilesIn(folder, t, server).Prefix + suffix); err == nil {
				return folder
			}
		}
	}
	for _, folder := range folders {
		if canWrite(folder) {
			return folder
		}
	}
	return folders[0]
}

// canWrite reports whether this process may make files in a folder, which need not exist yet.
func canWrite(folder string) bool {
	err := unix.Access(folder, unix.W_OK|unix.X_OK)
	if parent := filepath.Dir(folder); errors.Is(err, fs.ErrNotExist) && parent != folder {
		return canWrite(parent)
	}
	return err == nil
}
