package promql

import (
	"log"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
)

func brokenKernel(func(int) error) error { panic("a bug") }

func TestAPanicIsLoggedWithItsOwnStack(t *testing.T) {
	var logged strings.Builder
	defer log.SetOutput(log.Writer())
	log.SetOutput(&logged)
	next, stop := pull(brokenKernel)
	defer stop()
	err := fault.Contain(func() error { _, err := next(); return err })
	if !fault.Is(err, fault.Internal) || !strings.Contains(logged.String(), "brokenKernel") {
		t.Errorf("got %v, and the log has: %s", err, &logged)
	}
}
