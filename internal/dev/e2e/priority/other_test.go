//go:build !linux

package priority_test

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
