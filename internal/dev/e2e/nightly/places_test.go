package nightly_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// exportTwice is a script that makes an export at $OUT, replaces it, and verifies it.
const exportTwice = `
for night in 1 2; do
	sluice export --server $URL --match '{source="synthetic"}' --day 2027-01-0$night \
		--out $OUT --resume --parallel $night
done
sluice verify $OUT
test ! -e $OUT.partial -a ! -e $OUT/.partial
`

func TestARemotePathIsRefused(t *testing.T) {
	t.Parallel()
	c, dir := up(t, "--synthetic-series", "10"), t.TempDir()
	e2e.Shell(t, dir, exportTwice, "URL="+c.URL, "OUT=gs://bucket/night").Exited(2, "URL")
	if exists(filepath.Join(dir, "gs:")) {
		t.Error("there is a local folder gs:")
	}
}

func TestIncidentalFilesStayInTheFolder(t *testing.T) {
	t.Parallel()
	c, dir := up(t, "--synthetic-series", "10"), t.TempDir()
	script := "mkdir -p night/lost+found; touch night/.DS_Store" + exportTwice +
		"test -e night/.DS_Store -a -d night/lost+found"
	e2e.Shell(t, dir, script, "URL="+c.URL, "OUT=night").Succeeded()
	e2e.Shell(t, t.TempDir(), exportTwice, "URL="+c.URL, "OUT=.").Succeeded()
}

// withMounts runs a script in a mount namespace of its own, so that nothing stays mounted.
func withMounts(t *testing.T, script string, environment ...string) e2e.Outcome {
	if out, err := exec.CommandContext(t.Context(), "unshare", "--mount", "true").CombinedOutput(); err != nil {
		e2e.Lacks(t, "this user cannot mount: %v: %s", err, out)
	}
	return e2e.Shell(t, t.TempDir(), `unshare --mount bash -eu -c "$SCRIPT"`, append(environment, "SCRIPT="+script)...)
}

func TestTheOutputMayBeAMountPoint(t *testing.T) {
	t.Parallel()
	c := up(t, "--synthetic-series", "10")
	for _, mount := range []string{"mount --bind volume night", "mount -t tmpfs tmpfs night"} {
		withMounts(t, "mkdir volume night; "+mount+exportTwice, "URL="+c.URL, "OUT=night").Succeeded()
	}
	withMounts(t, "touch file night.csv; mount --bind file night.csv"+exportTwice, "URL="+c.URL, "OUT=night.csv").
		Exited(1, "mount its folder")
}

// FUSE, like NFS, keeps a file that is removed while it is open under a hidden name.
func TestTheOutputMayLieOnFUSE(t *testing.T) {
	t.Parallel()
	e2e.Tool(t, "bindfs")
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		e2e.Lacks(t, "this user cannot mount FUSE: %v", err)
	}
	device.Close()
	c := up(t, "--synthetic-series", "10")
	const mount = "mkdir disk share; bindfs disk share; trap 'umount --lazy share' EXIT"
	for _, out := range []string{"share/night", "share/night.csv", "share"} {
		withMounts(t, mount+exportTwice, "URL="+c.URL, "OUT="+out).Succeeded()
	}
}
