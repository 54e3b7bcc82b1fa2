package e2e_test

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// The demo is the main job in small: an export through the whole tree, beside a killed server, checked against the reference.
func TestMain(m *testing.M) { e2e.Main(m, "TestDemo") }
