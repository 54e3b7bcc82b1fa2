package check_test

import (
	"log/slog"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/check"
	"kestrelgrid.example/sluice/internal/check/lab"
	"kestrelgrid.example/sluice/internal/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }

func TestShortRun(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a cluster")
	}
	report, err := check.Run(t.Context(), check.Config{
		Program: e2e.Program(t), Dir: filepath.Join(t.TempDir(), "run"), Seed: 1, Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
		Duration: 20 * time.Second, Round: 10 * time.Second, Patience: e2e.Patience, FreeWithin: e2e.Patience, // speed is not judged here
		Samples: 200_000, Shards: 2, Synthetic: lab.Synthetic{Series: 10_000, Seed: 1}, Memory: 128 << 20, StorageMemory: 128 << 20,
	})
	if report.Tally != nil {
		if err := report.Print(t.Output()); err != nil {
			t.Error(err)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	if err := report.Err(); err != nil {
		t.Fatal(err)
	}
	if report.Faults() == 0 {
		t.Error("the run had no faults")
	}
}

func TestImportsNothingOfTheProduct(t *testing.T) {
	const module = "kestrelgrid.example/sluice/"
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", module+"cmd/sluice-check").Output()
	if err != nil {
		t.Fatal(err)
	}
	for path := range strings.FieldsSeq(string(output)) {
		if own, ours := strings.CutPrefix(path, module); ours && !strings.HasPrefix(own, "internal/check") && own != "cmd/sluice-check" {
			t.Errorf("the checker imports %s", path)
		}
	}
}
