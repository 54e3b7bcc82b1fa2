package e2e_test

import (
	"os"
	"path/filepath"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestUpLeavesALinkThatNowLeadsToACopy(t *testing.T) {
	t.Parallel()
	c, copied := e2e.New(t), e2e.New(t)
	folder, link := c.Dir, filepath.Join(t.TempDir(), "current")
	must(t, os.Symlink(folder, link))
	c.Dir = link
	c.Up(tiny()...)
	c.Dir = folder
	c.Save(e2e.Samples{{Name: "kw", Time: 1000}: 1})
	c.Down()
	must(t, os.CopyFS(copied.Dir, os.DirFS(folder)))
	c.Up()
	c.Save(e2e.Samples{{Name: "kw", Time: 2000}: 2})
	c.Down()

	must(t, os.Remove(link))
	must(t, os.Symlink(copied.Dir, link))
	c.Up()
	requireSamples(t, c, "2")
}

func TestUpTakesACopyWhoseOriginalCannotBeRead(t *testing.T) {
	t.Parallel()
	original, copied := e2e.Up(t, tiny()...), e2e.New(t)
	original.Save(e2e.Samples{{Name: "kw", Time: 1000}: 1})
	original.Down()
	must(t, os.CopyFS(copied.Dir, os.DirFS(original.Dir)))
	must(t, os.WriteFile(original.TopologyFile(), []byte("{"), 0o644))
	copied.Up()
	requireSamples(t, copied, "1")
}
