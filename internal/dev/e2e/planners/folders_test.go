package planners_test

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

// A newcomer runs these pages in one folder, and an export refuses to mix days of two zones.
func TestTheManualsExportsToOneFolderAgreeOnItsZone(t *testing.T) {
	export, zoneFlag := regexp.MustCompile(`(?m)^sluice export .*--out (\S+).*`), regexp.MustCompile(`--tz \S+`)
	zones := make(map[string]string)
	for _, page := range []string{"README.md", "docs/planners.md", "docs/exporting.md"} {
		text, err := os.ReadFile("../../../../" + page)
		check(t, err)
		commands := export.FindAllStringSubmatch(strings.ReplaceAll(string(text), "\\\n", ""), -1)
		if commands == nil {
			t.Errorf("%s has no export", page)
		}
		for _, command := range commands {
			folder, zone := command[1], zoneFlag.FindString(command[0])
			if first, ok := zones[folder]; ok && first != zone {
				t.Errorf("%s exports to %s with %q, after %q", page, folder, zone, first)
			}
			zones[folder] = zone
		}
	}
}
