package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/transfer/export"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// A meter follows an export on standard error: notices, timings, and on a terminal a progress bar.
type meter struct {
	out    io.Writer
	quiet  bool
	warned sync.Map // each range of keys repeats a warning

	mu                 sync.Mutex
	bar                *progressbar.ProgressBar // nil unless an export runs on a terminal
	expected           int64                    // series, once they are estimated
	began, first, last time.Time
	longestPause       time.Duration
	progress           export.Progress
}

func newMeter(out io.Writer, quiet bool) *meter { return &meter{out: out, quiet: quiet} }

func (m *meter) notify(message string) {
	if !m.quiet {
		m.print(message)
	}
}

// relay is notify for what concerns the servers. Their warnings may say that data is missing, so they are never quiet.
func (m *meter) relay(message string) {
	if !strings.HasPrefix(message, fetch.WarningPrefix) {
		m.notify(message)
	} else if _, repeated := m.warned.LoadOrStore(message, true); !repeated {
		m.print(message)
	}
}

func (m *meter) print(message string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.bar != nil {
		_ = m.bar.Clear() // a bar that cannot be drawn is no reason to fail an export
	}
	fmt.Fprintln(m.out, "sluice:", message)
}

func (m *meter) run(ctx context.Context, job export.Job, earlierDays ...export.Job) (result.Trailer, error) {
	m.began, job.Progress = time.Now(), m.update
	// A bar would garble results that go to the same terminal.
	garbles := (job.Out == "" || job.Out == "-") && job.Format != "none" && isTerminal(job.Stdout)
	if !m.quiet && isTerminal(m.out) && !garbles {
		defer m.showBar(ctx, job)()
	}
	if len(earlierDays) == 0 {
		return export.RunAndReport(ctx, job)
	}
	jobs := append([]export.Job{job}, earlierDays...)
	for i := range jobs {
		jobs[i].Progress = m.update
	}
	days, trailer, err := export.RunDays(ctx, jobs)
	for _, day := range days {
		switch {
		case day.Err != nil:
			m.print(fmt.Sprintf("%s: %s", day.Out, fault.Printable(day.Err.Error())))
		case day.Trailer.Partial() || !m.quiet:
			m.print(fmt.Sprintf("%s: %s", day.Out, bytes.TrimSpace(day.Trailer.Line())))
		}
	}
	return trailer, err
}

func (m *meter) showBar(ctx context.Context, job export.Job) (hide func()) {
	m.bar = progressbar.NewOptions64(-1, progressbar.OptionSetWriter(m.out),
		progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionSetSpinnerChangeInterval(0),
		progressbar.OptionFullWidth(), progressbar.OptionSetPredictTime(true))
	ctx, cancel := context.WithCancel(ctx)
	var surveying sync.WaitGroup
	surveying.Go(func() {
		if survey, err := job.Client.Survey(ctx, job.Query, 1); err == nil && survey.Series > 0 {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.expected = survey.Series
		}
	})
	return func() {
		cancel()
		surveying.Wait()
		_ = m.bar.Clear()
		m.bar = nil
	}
}

func (m *meter) update(progress export.Progress) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	if m.first.IsZero() {
		m.first, m.last = now, now
	}
	m.longestPause, m.last, m.progress = max(m.longestPause, now.Sub(m.last)), now, progress
	if m.bar == nil {
		return
	}
	if total := max(m.expected, progress.Series+1); m.expected > 0 && total != m.bar.GetMax64() {
		m.bar.ChangeMax64(total) // the estimate may be short, and only the trailer says "done"
	}
	m.bar.Describe(humanize.Comma(progress.Series) + " series, " + humanize.Comma(progress.Samples) + " samples")
	_ = m.bar.Set64(progress.Series)
}

// statistics returns the line that --stats prints.
func (m *meter) statistics() []byte {
	text, _ := json.Marshal(map[string]any{"stats": map[string]any{ // numbers always marshal
		"seconds":               time.Since(m.began).Seconds(),
		"first_series_seconds":  max(0, m.first.Sub(m.began).Seconds()),
		"longest_pause_seconds": m.longestPause.Seconds(),
		"wire_bytes":            m.progress.WireBytes,
	}})
	return text
}

// newBar returns a count that shows on a terminal. A bar that cannot be drawn fails no command, so its errors are ignored.
func newBar(cmd *cobra.Command, quiet bool, description string, options ...progressbar.Option) *progressbar.ProgressBar {
	return progressbar.NewOptions64(-1, append(options,
		progressbar.OptionSetWriter(cmd.ErrOrStderr()), progressbar.OptionSetVisibility(!quiet && isTerminal(cmd.ErrOrStderr())),
		progressbar.OptionSetDescription(description), progressbar.OptionShowCount(),
		progressbar.OptionSetSpinnerChangeInterval(0), progressbar.OptionThrottle(100*time.Millisecond))...)
}

func isTerminal(w io.Writer) bool {
	file, ok := w.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}
