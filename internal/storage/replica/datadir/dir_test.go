package datadir

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAFolderThatWasCopiedInOutlastsAPowerCutOnceItIsSynced(t *testing.T) {
	fs := vfs.NewCrashableMem()
	d := Dir{FS: fs, Root: "/node", Log: slog.New(slog.DiscardHandler)}
	names := []string{"seat", StoreDir + "/MANIFEST", LogDir + "/00000001.log"}
	for _, name := range names {
		err := fs.MkdirAll(fs.PathDir(d.Path(name)), 0o700)
		f, createErr := fs.Create(d.Path(name), vfs.WriteCategoryUnspecified)
		if err = errors.Join(err, createErr); err == nil {
			_, err = f.Write([]byte(name))
			err = errors.Join(err, f.Close())
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	d.Sync()
	after := fs.CrashClone(vfs.CrashCloneCfg{})
	for _, name := range names {
		if info, err := after.Stat(d.Path(name)); err != nil || info.Size() != int64(len(name)) {
			t.Errorf("%s is lost: %v", name, err)
		}
	}
}
