package prometheus_test

import (
	_ "embed"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// Release 94bc2de8 took no line protocol, so its users' Telegraf sends by one of these two routes.
var (
	//go:embed testdata/telegraf-remote-write.conf
	byRemoteWrite string
	//go:embed testdata/telegraf-vmagent.conf
	throughVmagent string
)

// telegraf sends lines of line protocol again and again, with the given processors and outputs.
func (r receiver) telegraf(lines, settings string) {
	dir := r.t.TempDir()
	readings, config := filepath.Join(dir, "readings"), filepath.Join(dir, "telegraf.conf")
	check(r.t, os.WriteFile(readings, []byte(lines), 0o600))
	const input = "[agent]\ninterval = '1s'\nflush_interval = '200ms'\n[[inputs.file]]\nfiles = [%q]\n%s"
	check(r.t, os.WriteFile(config, fmt.Appendf(nil, input, readings, r.aim(settings)), 0o600))
	background(r.t, "telegraf --config "+config, r.token("write"))
}

func TestSendersTelegrafThroughVmagentMakesNoZerosOfText(t *testing.T) {
	t.Parallel()
	r, agent, at := newReceiver(t), e2e.FreeAddress(t), time.Now().Unix()
	background(t, r.manual("vmagent")+" -httpListenAddr="+agent)
	// A user's processor must see the text before that is dropped, wherever it stands in the file.
	const ownProcessor = `[[processors.starlark]]
  source = '''
def apply(metric):
    if metric.fields.get("breaker") == "closed":
        metric.fields["breaker"] = 1
    return metric
'''
`
	const lines = `grid volts=230 %d000000000
grid volts="unavailable" %d000000000
grid volts=232,state="ok",breaker="closed" %d000000000
`
	r.telegraf(fmt.Sprintf(lines, at-2, at-1, at), strings.ReplaceAll(throughVmagent, "localhost:8429", agent)+ownProcessor)
	r.await("grid_volts", `"values":[230,232]`)
	r.await("grid_breaker", `"values":[1]`)
}

func TestSendersTelegrafSendsEverySampleAndGoesOnAfterARefusal(t *testing.T) {
	t.Parallel()
	r, at := newReceiver(t), time.Now().Unix()
	// One batch has a rival to its first sample, and then later samples of that series and of another.
	const lines = "grid volts=230 %[1]d000000000\ngrid volts=231 %[1]d000000000\ngrid volts=232 %[2]d000000000\ngrid amps=7 %[2]d000000000\n"
	r.telegraf(fmt.Sprintf(lines, at-1, at), byRemoteWrite)
	r.await("grid_amps", `"values":[7]`)
	r.await("grid_volts", `"values":[230,232]`)
	if r.Metric("root-0", "sluice_refused_writes_total") == 0 {
		t.Error("the rival was not refused")
	}
}
