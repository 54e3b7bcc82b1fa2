// Package wrongclock builds a sluice binary whose time of day can be set wrong for
// one process. The shift is compiled into Go's time package from an overlay, so it
// reaches every use of the clock, and the product needs no switch for it.
//
//	program, err := wrongclock.Build(ctx, dir)
//	cmd := exec.Command(program, args...)
//	cmd.Env = append(os.Environ(), wrongclock.Env(24*time.Hour))
package wrongclock

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// variable holds the shift. Without it, the binary's clock is right.
const variable = "SLUICE_TEST_CLOCK_ERROR"

// Env returns the environment entry that puts the clock of a binary from Build ahead, or behind if negative.
func Env(ahead time.Duration) string { return variable + "=" + ahead.String() }

const (
	reading = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	shift   = "\tsec += clockError\n"
	parsing = `
var clockError = func() int64 {
	text, _ := syscall.Getenv("` + variable + `")
	ahead, _ := ParseDuration(text)
	return int64(ahead / Second)
}()
`
)

// Build compiles the sluice command of the current module into dir, and returns its path.
func Build(ctx context.Context, dir string) (string, error) {
	root, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("finding Go's source: %w", err)
	}
	original := filepath.Join(strings.TrimSpace(string(root)), "src", "time", "time.go")
	source, err := os.ReadFile(original)
	if err != nil {
		return "", err
	}
	if !strings.Contains(string(source), reading) {
		return "", fmt.Errorf("%s no longer holds %q", original, reading)
	}
	edits := strings.NewReplacer(reading, reading+shift, "\npackage time\n", "\npackage time\nimport \"syscall\"\n")
	shifted, overlay := filepath.Join(dir, "time.go"), filepath.Join(dir, "overlay.json")
	replace, _ := json.Marshal(map[string]any{"Replace": map[string]string{original: shifted}}) // strings always marshal
	files := map[string]string{shifted: edits.Replace(string(source)) + parsing, overlay: string(replace)}
	for path, content := range files {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			return "", err
		}
	}
	program := filepath.Join(dir, "sluice-wrong-clock")
	const command = "kestrelgrid.example/sluice/cmd/sluice"
	build := exec.CommandContext(ctx, "go", "build", "-overlay", overlay, "-o", program, command)
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building sluice with a wrong clock: %w\n%s", err, output)
	}
	return program, nil
}
