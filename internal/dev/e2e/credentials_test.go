package e2e_test

import (
	"path/filepath"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestUpDoesNotKeepCredentialsThatItCannotRead(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, tiny()...)
	c.Down()
	e2e.Run(t, "up", "--dir", c.Dir, "--credentials", filepath.Join(t.TempDir(), "misspelt")).Exited(1, "misspelt")
	c.Up()
}
